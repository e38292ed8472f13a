// The option of the commands that read numbers from a spreadsheet.
#pragma once

#include <CLI/CLI.hpp>
#include <optional>

namespace pomona {

// Adds --decimal-mark. `decimal_mark` must outlive `command`.
void add_decimal_mark_option(CLI::App& command, std::optional<char>& decimal_mark);

}  // namespace pomona

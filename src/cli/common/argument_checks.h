// Refuses the arguments to which CLI11 would silently give another meaning.
#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace pomona {

// Parses `arguments`, of which the first is the program's name. Also throws CLI::ValidationError for an empty
// value, an option in the position of a value, and a number that would wrap or saturate.
void parse_arguments(CLI::App& root, std::span<const char* const> arguments);

}  // namespace pomona

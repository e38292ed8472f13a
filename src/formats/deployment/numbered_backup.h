// Keeps a file that may be an operator's when another takes its name.
#pragma once

#include <filesystem>
#include <string>
#include <tl/expected.hpp>

namespace pomona {

// Renames `file`, if it exists, to the first unused name of FILE.1, FILE.2 and so on.
tl::expected<void, std::string> move_to_numbered_backup(const std::filesystem::path& file);

}  // namespace pomona

// Copies of a router's data directory.
#pragma once

#include <filesystem>
#include <string>
#include <tl/expected.hpp>

namespace pomona {

// Replaces the database in `output_directory`, which is created if missing, with what a router would find in
// `data_directory` after a crash during this call. The router may be running, paused or dead; the function
// takes no lock. If `data_directory` holds no database, neither does `output_directory` afterwards.
// With the arguments exchanged, it restores a snapshot for a router that is not running.
tl::expected<void, std::string> save_snapshot(const std::filesystem::path& data_directory,
                                              const std::filesystem::path& output_directory);

}  // namespace pomona

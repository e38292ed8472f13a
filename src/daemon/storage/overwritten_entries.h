// Saves the requests of an overwritten copy of a log as a backup that `pomona apply` reads.
#pragma once

#include <filesystem>
#include <tl/expected.hpp>

#include "core/model/storage.h"

namespace pomona {

// Returns once the files in `directory` are synced. A repeated call has the same result.
tl::expected<void, std::string> write_overwritten_entries(const OverwrittenEntries& entries,
                                                          const std::filesystem::path& directory);

}  // namespace pomona

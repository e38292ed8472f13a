#include "formats/deployment/numbered_backup.h"

#include <fmt/core.h>

namespace pomona {

tl::expected<void, std::string> move_to_numbered_backup(const std::filesystem::path& file) {
  std::error_code error;
  for (int number = 1; exists(file, error); ++number) {
    if (const std::filesystem::path backup = fmt::format("{}.{}", file.string(), number);
        !exists(backup, error)) {
      rename(file, backup, error);
    }
    if (error) {
      return tl::unexpected(fmt::format("{}: {}", file.string(), error.message()));
    }
  }
  return {};
}

}  // namespace pomona

#include "formats/workload/workload_files.h"

namespace pomona {

tl::expected<std::filesystem::path, std::string> find_workload_file(const std::filesystem::path& directory,
                                                                    std::string_view name) {
  const std::filesystem::path plain_path = directory / name;
  const std::filesystem::path compressed_path = plain_path.string() + ".gz";
  std::error_code ignored;
  const bool has_plain = exists(plain_path, ignored);
  if (has_plain != exists(compressed_path, ignored)) {
    return has_plain ? plain_path : compressed_path;
  }
  return tl::unexpected(
      has_plain
          ? fmt::format("{0}: both {1} and {1}.gz exist; remove one", directory.string(), name)
          : fmt::format("{0}: expected a workload directory with {1} or {1}.gz", directory.string(), name));
}

}  // namespace pomona

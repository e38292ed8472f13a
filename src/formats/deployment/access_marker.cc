#include "formats/deployment/access_marker.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "formats/deployment/host_directories.h"
#include "formats/files/files.h"

namespace pomona {
namespace {

void reset_access_time(const std::filesystem::path& path) {
  const std::array<timespec, 2> times{timespec{}, timespec{.tv_nsec = UTIME_OMIT}};
  utimensat(AT_FDCWD, path.c_str(), times.data(), 0);
}

bool is_access_time_reset(const std::filesystem::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 && status.st_atim.tv_sec == 0;
}

}  // namespace

void mark_host_files_unread(const std::filesystem::path& root, const DeploymentPlan& plan) {
  const std::filesystem::path probe = root / "plan.json";
  reset_access_time(probe);
  if (!read_file(probe) || is_access_time_reset(probe)) {
    return;
  }
  for (const auto& [router, placement] : plan.routers) {
    const std::filesystem::path file = get_generated_config_file(root, plan, router);
    reset_access_time(file);
    reset_access_time(file.parent_path());
  }
}

bool are_host_files_unread(const std::filesystem::path& root, const DeploymentPlan& plan) {
  return std::ranges::all_of(plan.routers, [&](const auto& entry) {
    const std::filesystem::path file = get_generated_config_file(root, plan, entry.first);
    return is_access_time_reset(file) && is_access_time_reset(file.parent_path());
  });
}

}  // namespace pomona

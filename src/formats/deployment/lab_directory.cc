#include "formats/deployment/lab_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <system_error>

namespace pomona {
namespace {

FileDescriptor lock_file(const std::filesystem::path& path) {
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_open() || flock(file.get(), LOCK_EX) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot lock " + path.string());
  }
  return file;
}

}  // namespace

LabDirectory::LabDirectory(const std::filesystem::path& root) : root_(weakly_canonical(absolute(root))) {}

std::vector<std::string> LabDirectory::list_router_directories() const {
  std::vector<std::string> routers;
  if (exists(root_ / "routers")) {
    for (const auto& entry : std::filesystem::directory_iterator(root_ / "routers")) {
      routers.push_back(entry.path().filename());
    }
  }
  return routers;
}

FileDescriptor LabDirectory::lock_commands() const {
  return lock_file(root_ / "commands.lock");
}

FileDescriptor LabDirectory::lock_files() const {
  return lock_file(root_ / "files.lock");
}

}  // namespace pomona

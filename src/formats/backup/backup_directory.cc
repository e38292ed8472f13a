#include "formats/backup/backup_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <csignal>

#include "formats/workload/workload_files.h"

namespace pomona {
namespace {

namespace fs = std::filesystem;

using Status = tl::expected<void, std::string>;

bool is_existing_path(const fs::path& path) {
  std::error_code ignored;
  return exists(path, ignored);
}

bool has_plain_or_compressed_file(const fs::path& path) {
  return is_existing_path(path) || is_existing_path(path.string() + ".gz");
}

Status convert_error_code(const fs::path& path, const std::error_code& error) {
  return error ? tl::unexpected(fmt::format("{}: {}", path.string(), error.message())) : Status();
}

Status remove_path(const fs::path& path) {
  std::error_code error;
  remove_all(path, error);
  return convert_error_code(path, error);
}

// Does nothing if an interrupted run has already moved `source`.
Status move_file(const fs::path& source, const fs::path& destination) {
  if (!is_existing_path(source)) {
    return {};
  }
  // A reader refuses a directory that also has the compressed form.
  return remove_path(destination.string() + ".gz").and_then([&] {
    std::error_code error;
    rename(source, destination, error);
    return convert_error_code(destination, error);
  });
}

// Every user who may replace the backup must be able to lock it. Only NFS needs write access for that.
FileDescriptor open_lock_file(const fs::path& path, bool is_writer) {
  if (is_writer) {
    constexpr mode_t kMode = 0664;
    if (FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, kMode));
        file.is_open()) {
      ::fchmod(file.get(), kMode);
      return file;
    }
    if (FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC)); file.is_open()) {
      return file;
    }
  }
  return FileDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

}  // namespace

BackupDirectory::BackupDirectory(fs::path root, FileDescriptor lock)
    : root_(std::move(root)), staging_directory_(root_ / ".pomona-export"), lock_(std::move(lock)) {}

tl::expected<BackupDirectory, std::string> BackupDirectory::open_with_lock(const fs::path& root,
                                                                           int operation) {
  // A lock on the directory itself would wait for a parent process such as `flock DIR pomona export DIR`.
  const bool is_writer = operation == LOCK_EX;
  const fs::path path = root / kLockFileName;
  FileDescriptor lock = open_lock_file(path, is_writer);
  // A copy may lack the file and be read-only. Its checksums still show a concurrent change.
  if (lock.is_open() ? ::flock(lock.get(), operation) != 0 : is_writer) {
    return tl::unexpected(fmt::format("{}: {}", path.string(), format_system_error()));
  }
  return BackupDirectory(root, std::move(lock));
}

tl::expected<BackupDirectory, std::string> BackupDirectory::open_for_reading(const fs::path& root) {
  return open_with_lock(root, LOCK_SH);
}

tl::expected<BackupDirectory, std::string> BackupDirectory::open_for_writing(const fs::path& root) {
  return create_directory_tree(root).and_then([&] { return open_with_lock(root, LOCK_EX); });
}

bool BackupDirectory::has_committed_files() const {
  return is_existing_path(staging_directory_ / kDrainsFileName) &&
         !has_plain_or_compressed_file(root_ / kDrainsFileName);
}

fs::path BackupDirectory::locate_file(std::string_view name) const {
  return has_committed_files() && is_existing_path(staging_directory_ / name)
             ? staging_directory_ / name
             : find_workload_file(root_, name).value_or(root_ / name);
}

bool BackupDirectory::has_file(std::string_view name) const {
  return is_existing_path(locate_file(name));
}

Status BackupDirectory::stage_files(const FileContents& files) const {
  // The staged drains.csv marks the others as complete, so it is removed first and written last.
  const auto discard_files = [&] {
    return remove_path(staging_directory_ / kDrainsFileName).and_then([&] {
      return remove_path(staging_directory_);
    });
  };
  Status status = discard_files().and_then([&] { return create_directory_tree(staging_directory_); });
  for (const auto& file : files) {
    if (file.first != kDrainsFileName) {
      status = status.and_then([&] { return write_file(staging_directory_ / file.first, file.second); });
    }
  }
  return status
      .and_then([&] { return write_file(staging_directory_ / kDrainsFileName, files.at(kDrainsFileName)); })
      .and_then([&] { return sync_directory(root_); })
      .or_else([&](const std::string& /*error*/) { std::ignore = discard_files(); });
}

Status BackupDirectory::move_committed_files() const {
  if (!has_committed_files()) {
    return {};
  }
  Status status = sync_directory(root_);
  for (const std::string_view name :
       {kTopologyFileName, kTunnelsFileName, kPathsFileName, kMissingRoutersFileName, kChecksumsFileName}) {
    status = status.and_then([&] { return move_file(staging_directory_ / name, root_ / name); });
  }
  if (!has_plain_or_compressed_file(root_ / kEventsFileName)) {  // Any events are the user's.
    status = status.and_then([&] { return write_file(root_ / kEventsFileName, ""); });
  }
  return status.and_then([&] { return sync_directory(root_); })
      .and_then([&] { return move_file(staging_directory_ / kDrainsFileName, root_ / kDrainsFileName); })
      .and_then([&] { return sync_directory(root_); })
      .and_then([&] { return remove_path(staging_directory_); });
}

Status BackupDirectory::replace_files(const FileContents& files) const {
  return move_committed_files().and_then([&] { return stage_files(files); }).and_then([&] {
    // Other programs do not know the staging directory, so Ctrl-C waits until it is empty.
    sigset_t all_signals{};
    sigset_t previous_signals{};
    sigfillset(&all_signals);
    pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
    const fs::path drains_path = root_ / kDrainsFileName;
    Status status = remove_path(drains_path.string() + ".gz")
                        .and_then([&] { return remove_path(drains_path); })
                        .and_then([&] { return move_committed_files(); });
    pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
    return status;
  });
}

}  // namespace pomona

// Replaces the files of a backup so that a reader finds the old or the new ones, whatever is interrupted.
//
// The new files are first written to a staging directory. Removing the old drains.csv then commits them: from
// there on, a staged file takes precedence, until the new drains.csv is moved in as the last one.
#pragma once

#include <filesystem>

#include "formats/backup/checksums.h"
#include "formats/files/file_descriptor.h"

namespace pomona {

inline constexpr std::string_view kDrainsFileName = "drains.csv";
inline constexpr std::string_view kMissingRoutersFileName = "missing-routers.csv";
inline constexpr std::string_view kPathsFileName = "paths.csv";
inline constexpr std::string_view kLockFileName = ".pomona-lock";

class BackupDirectory {
 public:
  // Both wait for a lock on `root`, which lasts as long as the result. A writer's lock is exclusive.
  static tl::expected<BackupDirectory, std::string> open_for_reading(const std::filesystem::path& root);
  static tl::expected<BackupDirectory, std::string> open_for_writing(const std::filesystem::path& root);

  // Returns where the backup's file `name` is, or would be. It may be staged or compressed.
  [[nodiscard]] std::filesystem::path locate_file(std::string_view name) const;
  [[nodiscard]] bool has_file(std::string_view name) const;

  // Returns once `files` are synced to the disk.
  [[nodiscard]] tl::expected<void, std::string> replace_files(const FileContents& files) const;

 private:
  BackupDirectory(std::filesystem::path root, FileDescriptor lock);
  static tl::expected<BackupDirectory, std::string> open_with_lock(const std::filesystem::path& root,
                                                                   int operation);

  [[nodiscard]] bool has_committed_files() const;
  [[nodiscard]] tl::expected<void, std::string> stage_files(const FileContents& files) const;
  [[nodiscard]] tl::expected<void, std::string> move_committed_files() const;

  std::filesystem::path root_;
  std::filesystem::path staging_directory_;
  FileDescriptor lock_;
};

}  // namespace pomona

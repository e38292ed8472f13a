#include "formats/files/files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>
#include <zlib.h>

#include <memory>
#include <random>
#include <system_error>
#include <tuple>

namespace pomona {
namespace {

tl::unexpected<std::string> make_file_error(const std::filesystem::path& path, std::string_view cause) {
  return tl::unexpected(fmt::format("{}: {}", path.string(), cause));
}

std::string describe_errno() {
  return std::generic_category().message(errno);
}

// Writes `content` and closes `descriptor`. On failure errno holds the cause.
bool write_and_close(int descriptor, std::string_view content, bool is_compressed) {
  // Debian requires level 9 for the man pages. The mode "T" makes zlib write the bytes as they are.
  gzFile file = gzdopen(descriptor, is_compressed ? "wb9" : "wbT");
  if (file == nullptr) {
    close(descriptor);
    return false;
  }
  const bool is_written = gzfwrite(content.data(), 1, content.size(), file) == content.size();
  return gzclose(file) == Z_OK && is_written;
}

// On failure errno holds the cause.
bool sync_path(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) {
    return false;
  }
  const bool is_synced = fsync(descriptor) == 0;
  return close(descriptor) == 0 && is_synced;
}

// Only root can keep another user as the owner. That user then needs the access that a new file gives.
void copy_permissions(const struct stat& source, int descriptor) {
  std::ignore = fchown(descriptor, static_cast<uid_t>(-1), source.st_gid);
  struct stat created{};
  if (fchown(descriptor, source.st_uid, static_cast<gid_t>(-1)) != 0) {
    fstat(descriptor, &created);
  }
  fchmod(descriptor, (source.st_mode | created.st_mode) & ACCESSPERMS);
}

}  // namespace

tl::expected<std::string, std::string> read_file(const std::filesystem::path& path) {
  const std::unique_ptr<gzFile_s, decltype(&gzclose)> file(gzopen(path.c_str(), "rbe"), &gzclose);
  if (!file) {
    return make_file_error(path, describe_errno());
  }
  constexpr unsigned kChunkBytes = 1U << 16U;
  std::string content;
  int byte_count = 0;
  do {
    const std::size_t offset = content.size();
    content.resize(offset + kChunkBytes);
    byte_count = gzread(file.get(), content.data() + offset, kChunkBytes);
    content.resize(offset + std::max(byte_count, 0));
    if (content.size() > kMaxInputFileBytes) {
      return make_file_error(
          path, fmt::format("the content exceeds the limit of {} MiB", kMaxInputFileBytes >> 20U));
    }
  } while (byte_count > 0);
  // A truncated gzip stream ends like a complete one, and only gzerror tells them apart.
  int error_code = Z_OK;
  const char* message_with_path = gzerror(file.get(), &error_code);
  if (error_code != Z_OK) {
    return tl::unexpected<std::string>(message_with_path);
  }
  return content;
}

tl::expected<void, std::string> create_directory_tree(const std::filesystem::path& path) {
  std::error_code error;
  create_directories(path, error);
  if (error) {
    return make_file_error(path, error.message());
  }
  return {};
}

tl::expected<void, std::string> write_file(const std::filesystem::path& path, std::string_view content,
                                           FileAccess access, FileDurability durability) {
  const bool needs_sync = durability == FileDurability::kSynced;
  const bool is_compressed = path.extension() == ".gz";
  struct stat status{};
  const bool is_replacement = lstat(path.c_str(), &status) == 0;
  if (is_replacement && !S_ISREG(status.st_mode)) {
    const int descriptor = open(path.c_str(), O_WRONLY | O_TRUNC | O_CLOEXEC);
    if (descriptor < 0 || !write_and_close(descriptor, content, is_compressed)) {
      return make_file_error(path, describe_errno());
    }
    return {};
  }
  // Unlike mkstemp, open applies the umask.
  const std::string temporary_path = fmt::format("{}.{:08x}", path.string(), std::random_device()());
  const int descriptor = open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                              access == FileAccess::kShared ? 0644 : 0600);
  if (descriptor < 0) {
    return make_file_error(path, describe_errno());
  }
  if (is_replacement && access == FileAccess::kShared) {
    copy_permissions(status, descriptor);
  }
  if (!write_and_close(descriptor, content, is_compressed) || (needs_sync && !sync_path(temporary_path)) ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    const std::string cause = describe_errno();
    unlink(temporary_path.c_str());
    return make_file_error(path, cause);
  }
  if (needs_sync && !sync_path(path.has_parent_path() ? path.parent_path() : ".")) {
    return make_file_error(path, describe_errno());
  }
  return {};
}

tl::expected<void, std::string> sync_file(const std::filesystem::path& path) {
  if (!sync_path(path)) {
    return make_file_error(path, describe_errno());
  }
  return {};
}

tl::expected<void, std::string> sync_directory(const std::filesystem::path& directory) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    // Another process may rename its temporary file meanwhile.
    if (std::error_code ignored;
        entry.is_regular_file(ignored) && !sync_path(entry.path()) && errno != ENOENT) {
      return make_file_error(entry.path(), describe_errno());
    }
  }
  if (error || !sync_path(directory)) {
    return make_file_error(directory, error ? error.message() : describe_errno());
  }
  return {};
}

}  // namespace pomona

// Whole-file input and output. Every error message starts with the path.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

namespace pomona {

inline constexpr std::size_t kMaxInputFileBytes = std::size_t{256} << 20U;

// Returns the content of `path`, decompressed if it is in gzip format. Content of more than
// kMaxInputFileBytes is refused.
tl::expected<std::string, std::string> read_file(const std::filesystem::path& path);

// Returns what `parse`, which returns a tl::expected, makes of the content of `path`.
template <typename Parser>
auto parse_file(const std::filesystem::path& path, const Parser& parse) {
  return read_file(path).and_then([&](const std::string& text) {
    return parse(text).map_error([&](const std::string& error) { return path.string() + ": " + error; });
  });
}

// Creates the directory `path` and its parents, unless they exist.
tl::expected<void, std::string> create_directory_tree(const std::filesystem::path& path);

enum class FileAccess : std::uint8_t {
  kShared,     // Mode 0644, less the umask.
  kOwnerOnly,  // Mode 0600, for secrets.
};

enum class FileDurability : std::uint8_t {
  kSynced,
  kCached,  // A power loss may empty the file. For one that is written anew before its next use after a boot.
};

// Replaces `path` atomically: a reader sees the old content or the new one, also after a power loss. The
// content is compressed if `path` ends in ".gz". A symbolic link, a device or a pipe is written through, not
// replaced. With kShared, an existing file keeps its mode and its owner.
tl::expected<void, std::string> write_file(const std::filesystem::path& path, std::string_view content,
                                           FileAccess access = FileAccess::kShared,
                                           FileDurability durability = FileDurability::kSynced);

// Syncs one file, or the entries of one directory, to the disk.
tl::expected<void, std::string> sync_file(const std::filesystem::path& path);

// Syncs `directory` and the files directly in it to the disk.
tl::expected<void, std::string> sync_directory(const std::filesystem::path& directory);

}  // namespace pomona

#include "formats/backup/checksums.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>
#include <set>

namespace pomona {
namespace {

std::string format_checksum_line(std::string_view name, std::string_view content) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  EVP_Digest(content.data(), content.size(), digest.data(), nullptr, EVP_sha256(), nullptr);
  return fmt::format("{:02x}  {}\n", fmt::join(digest, ""), name);
}

// Returns the lines as format_checksum_line writes them. On Windows, a name follows "*" and a digest may be
// in upper case.
std::set<std::string> normalize_checksum_lines(const std::string& checksums) {
  std::set<std::string> lines;
  for (const absl::string_view line : absl::StrSplit(checksums, absl::ByAnyChar("\r\n"), absl::SkipEmpty())) {
    constexpr std::size_t kMaxLineBytes = 200;
    const std::vector<std::string> words =
        absl::StrSplit(line.substr(0, kMaxLineBytes), absl::ByAnyChar(" \t*\xEF\xBB\xBF"), absl::SkipEmpty());
    if (words.size() == 2) {
      lines.insert(fmt::format("{}  {}\n", absl::AsciiStrToLower(words[0]), words[1]));
    }
  }
  return lines;
}

}  // namespace

std::string format_checksums(const FileContents& files) {
  std::string text;
  for (const auto& [name, content] : files) {
    text += format_checksum_line(name, content);
  }
  return text;
}

tl::expected<void, std::string> verify_checksums(const std::string& checksums, const FileContents& files) {
  const std::set<std::string> lines = normalize_checksum_lines(checksums);
  for (const auto& [name, content] : files) {
    if (!lines.contains(format_checksum_line(name, content))) {
      return tl::unexpected(fmt::format(
          "{0} does not match {1}, so one of them is truncated or changed. After a deliberate edit, run "
          "`sha256sum *.csv topology.json > {1}` in the directory",
          name, kChecksumsFileName));
    }
  }
  return {};
}

}  // namespace pomona

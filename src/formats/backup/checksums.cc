#include "formats/backup/checksums.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>

namespace pomona {
namespace {

std::string format_checksum_line(std::string_view name, std::string_view content) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  EVP_Digest(content.data(), content.size(), digest.data(), nullptr, EVP_sha256(), nullptr);
  return fmt::format("{:02x}  {}\n", fmt::join(digest, ""), name);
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
  for (const auto& [name, content] : files) {
    if (checksums.find(format_checksum_line(name, content)) == std::string::npos) {
      return tl::unexpected(fmt::format(
          "{0} does not match {1}, so one of them is truncated or changed. After a deliberate edit, run "
          "`sha256sum *.csv topology.json > {1}` in the directory",
          name, kChecksumsFileName));
    }
  }
  return {};
}

}  // namespace pomona

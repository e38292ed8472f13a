// The file SHA256SUMS of a backup, in the format of `sha256sum`.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

namespace pomona {

inline constexpr std::string_view kChecksumsFileName = "SHA256SUMS";

using FileContents = std::map<std::string_view, std::string>;  // By file name.

std::string format_checksums(const FileContents& files);

// Fails unless `checksums` lists each of `files` with the digest of its content.
tl::expected<void, std::string> verify_checksums(const std::string& checksums, const FileContents& files);

}  // namespace pomona

#include "formats/api/target.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

namespace pomona {
namespace {

// A percent sign that no two hexadecimal digits follow stands for itself, as in the WHATWG URL standard.
std::string decode_percent(absl::string_view text) {
  std::string decoded;
  while (!text.empty()) {
    const bool is_escape =
        text.size() >= 3 && text[0] == '%' && absl::ascii_isxdigit(text[1]) && absl::ascii_isxdigit(text[2]);
    decoded += is_escape ? absl::HexStringToBytes(text.substr(1, 2)).front() : text.front();
    text.remove_prefix(is_escape ? 3 : 1);
  }
  return decoded;
}

}  // namespace

std::string encode_percent(std::string_view text) {
  std::string encoded;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) || character == '-' || character == '.' || character == '_') {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<unsigned char>(character));
    }
  }
  return encoded;
}

Decoded<RequestTarget> parse_target(std::string_view target) {
  // A server must accept the absolute form, which clients send to proxies (RFC 9112, section 3.2.2).
  for (const absl::string_view scheme : {"http://", "https://"}) {
    if (absl::StartsWithIgnoreCase({target.data(), target.size()}, scheme)) {
      const std::size_t path_index = target.find_first_of("/?", scheme.size());
      target = path_index == std::string_view::npos ? "/" : target.substr(path_index);
    }
  }
  if (!target.starts_with('/')) {
    return tl::unexpected<std::string>("the request target does not start with /");
  }
  using TextPair = std::pair<absl::string_view, absl::string_view>;
  const TextPair path_and_query =
      absl::StrSplit(absl::string_view(target.data() + 1, target.size() - 1), absl::MaxSplits('?', 1));
  RequestTarget parsed;
  for (const absl::string_view segment : absl::StrSplit(path_and_query.first, '/')) {
    parsed.segments.push_back(decode_percent(segment));
  }
  for (const absl::string_view parameter : absl::StrSplit(path_and_query.second, '&', absl::SkipEmpty())) {
    const TextPair name_and_value = absl::StrSplit(parameter, absl::MaxSplits('=', 1));
    const std::string name = decode_percent(name_and_value.first);
    // The query encoders of most libraries write a space as a plus sign.
    std::string value = decode_percent(absl::StrReplaceAll(name_and_value.second, {{"+", " "}}));
    if (!parsed.parameters.emplace(name, std::move(value)).second) {
      return tl::unexpected(fmt::format("the parameter \"{:.80}\" appears twice", name));
    }
  }
  return parsed;
}

}  // namespace pomona

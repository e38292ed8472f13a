#include "formats/config/toml_document.h"

#include <fmt/core.h>

#include <algorithm>

namespace pomona {
namespace {

// toml++ limits nested values, but walks and destroys the tables of a dotted key recursively.
constexpr std::size_t kMaxKeyPartCount = 8;

// Returns the index after the string whose first quote is at `start`.
std::size_t find_string_end(std::string_view text, std::size_t start) {
  const char quote = text[start];
  const bool is_multiline = text.substr(start, 3) == std::string(3, quote);
  const std::string delimiter(is_multiline ? 3 : 1, quote);
  std::size_t index = start + delimiter.size();
  while (index < text.size() && !text.substr(index).starts_with(delimiter)) {
    index += quote == '"' && text[index] == '\\' ? 2 : 1;
  }
  // A multi-line string may end with quotes of its own.
  return is_multiline ? text.find_first_not_of(quote, index) : index + 1;
}

// Returns the index of the first dot that gives a key too many parts.
std::optional<std::size_t> find_excess_key_part(std::string_view text) {
  std::size_t part_count = 1;
  for (std::size_t index = 0; index < text.size();) {
    const char character = text[index];
    if (character == '"' || character == '\'') {
      index = find_string_end(text, index);
    } else if (character == '#') {
      index = text.find('\n', index);
    } else if (character == '.' && ++part_count > kMaxKeyPartCount) {
      return index;
    } else {
      part_count = character == ',' || character == '=' || character == '\n' ? 1 : part_count;
      ++index;
    }
  }
  return std::nullopt;
}

}  // namespace

tl::expected<toml::table, std::string> parse_toml(std::string_view text) {
  if (const auto index = find_excess_key_part(text)) {
    return tl::unexpected(fmt::format("{}: a key or an unquoted value has more than {} dotted parts",
                                      1 + std::ranges::count(text.substr(0, *index), '\n'),
                                      kMaxKeyPartCount));
  }
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return tl::unexpected(fmt::format("{}: {}", error.source().begin.line, error.description()));
  }
}

}  // namespace pomona

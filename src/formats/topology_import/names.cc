#include "formats/topology_import/names.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <iconv.h>

#include <array>
#include <clocale>
#include <map>
#include <set>

#include "core/model/identifiers.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxStemLength = 56;  // Leaves 8 of a name's 64 characters for a suffix.

// Returns "Zurich" for "Zürich". A character without an ASCII form becomes "?". The result does not depend on
// the user's locale.
std::string transliterate_to_ascii(std::string text) {
  static const locale_t utf8_locale = ::newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  const locale_t previous_locale = ::uselocale(utf8_locale);
  iconv_t converter = ::iconv_open("ASCII//TRANSLIT//IGNORE", "UTF-8");
  std::array<char, 1024> ascii{};  // A longer result is truncated, as a name is.
  char* input = text.data();
  char* output = ascii.data();
  std::size_t input_bytes = text.size();
  std::size_t output_bytes = ascii.size();
  ::iconv(converter, &input, &input_bytes, &output, &output_bytes);
  ::iconv_close(converter);
  ::uselocale(previous_locale);
  return {ascii.data(), output};
}

}  // namespace

std::string make_valid_name(const std::string& label) {
  if (is_valid_name(label)) {
    return label;
  }
  std::string name;
  for (const char character : transliterate_to_ascii(label)) {
    if (absl::ascii_isalnum(character) || (!name.empty() && (character == '.' || character == '_'))) {
      name += character;
    } else if (!name.empty() && name.back() != '-') {
      name += '-';
    }
  }
  name.resize(std::min(name.find_last_not_of('-') + 1, kMaxStemLength));
  return name.empty() ? "unnamed" : name;
}

std::vector<std::string> make_distinct_names(std::span<const std::string> labels) {
  std::vector<std::string> names(labels.size());
  std::set<std::string> used_names;
  for (std::size_t index = 0; index < labels.size(); ++index) {
    if (is_valid_name(labels[index]) && used_names.insert(labels[index]).second) {
      names[index] = labels[index];
    }
  }
  std::map<std::string, std::size_t> suffix_counts;
  for (std::size_t index = 0; index < labels.size(); ++index) {
    if (names[index].empty()) {
      names[index] = make_valid_name(labels[index]);
      const std::string stem = names[index].substr(0, kMaxStemLength);
      while (!used_names.insert(names[index]).second) {
        names[index] = fmt::format("{}-{}", stem, 2 + suffix_counts[stem]++);
      }
    }
  }
  return names;
}

}  // namespace pomona

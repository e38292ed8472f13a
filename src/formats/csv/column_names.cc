#include "formats/csv/column_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <unicode/normalizer2.h>
#include <unicode/uchar.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <vector>

namespace pomona {
namespace {

bool is_unit_sign(UChar32 character) {
  return character == '%' || u_charType(character) == U_CURRENCY_SYMBOL;
}

bool is_significant_character(UChar32 character) {
  return u_isalnum(character) != 0 || (U_GET_GC_MASK(character) & U_GC_M_MASK) != 0 ||
         is_unit_sign(character);
}

std::string select_characters(const icu::UnicodeString& text, bool (*is_selected)(UChar32)) {
  icu::UnicodeString selected;
  for (std::int32_t index = 0; index < text.length(); index = text.moveIndex32(index, 1)) {
    if (is_selected(text.char32At(index))) {
      selected.append(text.char32At(index));
    }
  }
  std::string bytes;
  return selected.toUTF8String(bytes);
}

// Also turns fullwidth forms into ASCII, and the micro sign into a Greek mu. A superscript marks a footnote,
// and must not become a digit.
icu::UnicodeString fold_title(const std::string& title) {
  const std::string plain_title =
      select_characters(icu::UnicodeString::fromUTF8(title),
                        [](UChar32 character) { return u_charType(character) != U_OTHER_NUMBER; });
  UErrorCode status = U_ZERO_ERROR;
  return icu::Normalizer2::getNFKCCasefoldInstance(status)->normalize(
      icu::UnicodeString::fromUTF8(plain_title), status);
}

void normalize_final_unit(std::string& name) {
  constexpr auto kSpellings =
      std::to_array<std::pair<std::string_view, std::string_view>>({{"milliseconds", "ms"},
                                                                    {"microseconds", "us"},
                                                                    {"seconds", "s"},
                                                                    {"sec", "s"},
                                                                    {"\u03bcs", "us"},
                                                                    {"bitss", "bps"},
                                                                    {"bits", "bps"},
                                                                    {"bit", "bps"},
                                                                    {"bs", "bps"}});
  for (const auto& [spelling, unit] : kSpellings) {
    if (name.ends_with(spelling)) {
      name.replace(name.size() - spelling.size(), spelling.size(), unit);
    }
  }
}

// A transposition of adjacent characters is one edit, unless `second` is so short that it may give another
// word.
std::size_t compute_edit_distance(std::string_view first, std::string_view second) {
  const bool allows_transposition = second.size() > 4;
  std::vector distances(first.size() + 1, std::vector<std::size_t>(second.size() + 1));
  std::iota(distances[0].begin(), distances[0].end(), 0);
  for (std::size_t row = 1; row <= first.size(); ++row) {
    distances[row][0] = row;
    for (std::size_t column = 1; column <= second.size(); ++column) {
      std::size_t& distance = distances[row][column];
      distance = std::min({distances[row - 1][column - 1] + (first[row - 1] == second[column - 1] ? 0 : 1),
                           distances[row - 1][column] + 1, distances[row][column - 1] + 1});
      if (allows_transposition && row > 1 && column > 1 && first[row - 1] == second[column - 2] &&
          first[row - 2] == second[column - 1]) {
        distance = std::min(distance, distances[row - 2][column - 2] + 1);
      }
    }
  }
  return distances.back().back();
}

}  // namespace

std::string normalize_column_name(std::string_view name) {
  constexpr std::size_t kMaxTitleBytes = 1000;  // A longer cell matches no column, and is not worth the time.
  name = name.substr(0, kMaxTitleBytes);
  // A capital B means bytes, which must survive the folding of letter case.
  const std::string title = absl::StrReplaceAll(std::string(name), {{"B/s", "byteps"}, {"Bps", "byteps"}});
  std::string normalized;
  if (std::ranges::all_of(title, absl::ascii_isascii)) {  // An import looks up 60 such names for each link.
    std::ranges::copy_if(absl::AsciiStrToLower(title), std::back_inserter(normalized),
                         is_significant_character);
  } else {
    normalized = select_characters(fold_title(title), is_significant_character);
  }
  normalize_final_unit(normalized);
  return normalized.empty() ? title : normalized;
}

std::optional<std::size_t> find_misspelling_distance(std::string_view title, std::string_view name,
                                                     std::size_t characters_per_edit) {
  const std::string normalized_title = normalize_column_name(title);
  const std::string normalized_name = normalize_column_name(name);
  const std::size_t max_distance = normalized_name.size() / characters_per_edit;
  if (normalized_title.size() > normalized_name.size() + max_distance ||
      !select_characters(fold_title(normalized_title), is_unit_sign).empty()) {
    return std::nullopt;
  }
  const std::size_t distance = compute_edit_distance(normalized_title, normalized_name);
  return distance <= max_distance ? std::optional(distance) : std::nullopt;
}

}  // namespace pomona

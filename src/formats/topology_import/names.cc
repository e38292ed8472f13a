#include "formats/topology_import/names.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <libxml/HTMLparser.h>
#include <unicode/normalizer2.h>
#include <unicode/translit.h>
#include <unicode/uchar.h>

#include <algorithm>
#include <memory>
#include <regex>
#include <set>

#include "core/model/identifiers.h"
#include "core/model/invariant.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxStemLength = 56;  // Leaves 8 of a name's 64 characters for a suffix.
constexpr std::string_view kUnnamed = "unnamed";

bool is_ascii(std::string_view text) {
  return std::ranges::all_of(text, absl::ascii_isascii);
}

std::string encode_utf8(const icu::UnicodeString& text) {
  std::string bytes;
  return text.toUTF8String(bytes);
}

// Returns "Zurich" for "Zürich", and "Moskva" for "Москва". A character without an ASCII form stays.
icu::UnicodeString transliterate_to_ascii(const std::string& label) {
  icu::UnicodeString text = icu::UnicodeString::fromUTF8(label);
  if (!is_ascii(label)) {
    UErrorCode status = U_ZERO_ERROR;
    static const std::unique_ptr<icu::Transliterator> transliterator(
        icu::Transliterator::createInstance("Any-Latin; Latin-ASCII", UTRANS_FORWARD, status));
    POMONA_CHECK(transliterator != nullptr, "ICU has no transliterator: {}", u_errorName(status));
    transliterator->transliterate(text);
  }
  return text;
}

std::string decode_entities(std::string_view text) {
  constexpr std::size_t kMaxEntityLength = 10;
  std::string decoded;
  for (std::size_t start = text.find('&'); start != std::string::npos; start = text.find('&')) {
    const std::size_t length = text.substr(start, kMaxEntityLength).find(';');
    const std::string name(length == std::string::npos ? "" : text.substr(start + 1, length - 1));
    const htmlEntityDesc* entity = htmlEntityLookup(reinterpret_cast<const xmlChar*>(name.c_str()));
    decoded += text.substr(0, start);
    decoded += entity != nullptr ? encode_utf8(icu::UnicodeString(static_cast<UChar32>(entity->value))) : "&";
    text.remove_prefix(start + 1 + (entity != nullptr ? length : 0));
  }
  return decoded += text;
}

}  // namespace

std::string normalize_text(std::string_view text) {
  std::string normalized = decode_entities(text);
  if (!is_ascii(normalized)) {
    UErrorCode status = U_ZERO_ERROR;
    icu::UnicodeString composed =
        icu::Normalizer2::getNFCInstance(status)->normalize(icu::UnicodeString::fromUTF8(normalized), status);
    // These come with text that is pasted from a web page.
    normalized = encode_utf8(composed.findAndReplace(u"\u00a0", u" ").findAndReplace(u"\u200b", u""));
  }
  absl::StripAsciiWhitespace(&normalized);
  return normalized;
}

std::optional<std::string> find_label_error(const std::string& label) {
  constexpr UChar32 kReplacementCharacter = 0xFFFD;
  constexpr UChar32 kMaxAscii = 0x7F;
  if (label.starts_with('#') && (label.ends_with('!') || label.ends_with('?'))) {
    return fmt::format("\"{:.80}\" is an error value of a spreadsheet", label);
  }
  static const std::regex scientific_number(R"(\d{1,3}(\.\d{1,20})?[eE]\+\d{1,3})");
  if (std::regex_match(label, scientific_number)) {
    return fmt::format(
        "\"{}\" is a name that a spreadsheet has rounded as a number; format its column as text", label);
  }
  const icu::UnicodeString text = transliterate_to_ascii(label);
  for (std::int32_t index = 0; index < text.length(); index = text.moveIndex32(index, 1)) {
    const UChar32 character = text.char32At(index);
    if (character == kReplacementCharacter) {
      return fmt::format("\"{:.80}\" is not UTF-8; save the file as UTF-8", label);
    }
    if (character > kMaxAscii && u_charType(character) == U_OTHER_LETTER) {
      return fmt::format("\"{:.80}\" has letters without a Latin form; write it in Latin letters", label);
    }
  }
  return std::nullopt;
}

std::string make_valid_name(const std::string& label) {
  if (is_valid_name(label)) {
    return label;
  }
  std::string name;
  for (const char character : encode_utf8(transliterate_to_ascii(label))) {
    if (absl::ascii_isalnum(character) || (!name.empty() && (character == '.' || character == '_'))) {
      name += character;
    } else if (!name.empty() && name.back() != '-') {
      name += '-';
    }
  }
  name.resize(std::min(name.find_last_not_of('-') + 1, kMaxStemLength));
  return name.empty() ? std::string(kUnnamed) : name;
}

std::string add_name_suffix(std::string_view name, std::size_t number) {
  return fmt::format("{}-{}", name.substr(0, kMaxStemLength), number);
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
        names[index] = add_name_suffix(stem, 2 + suffix_counts[stem]++);
      }
    }
  }
  return names;
}

std::optional<std::string> SpellingChecker::add_label(const std::string& label) {
  if (auto error = find_label_error(label)) {
    return error;
  }
  std::string key = absl::AsciiStrToLower(make_valid_name(label));
  if (key == kUnnamed && absl::AsciiStrToLower(label) != kUnnamed) {
    return fmt::format("the {} \"{:.80}\" has no letter or digit", kind_, label);
  }
  key.erase(key.find_last_not_of('.') + 1);
  // A spreadsheet or a script may have written 17 as 017 or 17.0.
  static const std::regex whole_number(R"(^0*(\d+)(\.0+)?$)");
  key = std::regex_replace(key, whole_number, "$1");
  const std::string& earlier = labels_.emplace(std::move(key), label).first->second;
  if (earlier == label) {
    return std::nullopt;
  }
  return fmt::format(
      "\"{:.80}\" and the earlier \"{:.80}\" may be one {} or two; spell them alike, or rename one", label,
      earlier, kind_);
}

}  // namespace pomona

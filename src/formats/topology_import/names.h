// Turns labels into names that are valid and distinct.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace pomona {

// Decodes HTML entities such as "&ouml;", composes accents (NFC) and trims spaces, so that equal texts
// compare equal. Bytes that are not UTF-8 become U+FFFD.
std::string normalize_text(std::string_view text);

// Returns a message if a name derived from `label` would lack some of its letters, or hide an error.
std::optional<std::string> find_label_error(const std::string& label);

// Transliterates to ASCII, replaces each other run of invalid characters with "-", and leaves room for a
// suffix. A valid name is returned as it is.
std::string make_valid_name(const std::string& label);

// Returns the name that make_distinct_names gives to occurrence `number` of `name`.
std::string add_name_suffix(std::string_view name, std::size_t number);

// Returns one name for each of `labels`. A valid label keeps its name at its first occurrence. Where names
// would collide, the later ones get the suffixes -2, -3 and so on.
std::vector<std::string> make_distinct_names(std::span<const std::string> labels);

// Finds labels that differ only in letter case, accents, separators or a final period, and so may be meant as
// one.
class SpellingChecker {
 public:
  // `kind` is the noun for messages, such as "router".
  explicit SpellingChecker(std::string_view kind) : kind_(kind) {}

  // Returns a message if `label` resembles an earlier one.
  std::optional<std::string> add_label(const std::string& label);

 private:
  std::string_view kind_;
  std::map<std::string, std::string> labels_;  // By their names in lower case.
};

}  // namespace pomona

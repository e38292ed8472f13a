#include "formats/topology_import/names.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <map>
#include <set>

#include "core/model/identifiers.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxStemLength = 56;  // Leaves 8 of a name's 64 characters for a suffix.

}  // namespace

std::string make_valid_name(const std::string& label) {
  if (is_valid_name(label)) {
    return label;
  }
  std::string name;
  for (const char character : label) {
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

#include "core/model/field_checks.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/model/identifiers.h"

namespace pomona {

ErrorMessage find_name_error(std::string_view field, std::string_view name) {
  if (is_valid_name(name)) {
    return std::nullopt;
  }
  return fmt::format("{} \"{:.80}\" does not match {}", field, name, kNamePattern);
}

ErrorMessage find_list_error(std::string_view field, const std::vector<std::string>& names,
                             std::size_t max_count) {
  if (names.size() > max_count) {
    return fmt::format("{} has {} entries; the limit is {}", field, names.size(), max_count);
  }
  const auto invalid = std::ranges::find_if_not(names, is_valid_name);
  return invalid == names.end() ? std::nullopt : find_name_error(field, *invalid);
}

ErrorMessage find_range_error(std::string_view field, std::int64_t value, std::int64_t minimum,
                              std::int64_t maximum) {
  if (value >= minimum && value <= maximum) {
    return std::nullopt;
  }
  return fmt::format("{} is {}; expected {} to {}", field, value, minimum, maximum);
}

}  // namespace pomona

// Text forms of enumerations. An enumeration provides `get_enum_names(Enum)`, in the order of its values.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <string_view>

namespace pomona {

template <typename Enum>
constexpr std::string_view get_enum_name(Enum value) {
  return get_enum_names(value).at(static_cast<std::size_t>(value));
}

template <typename Enum>
constexpr std::optional<Enum> parse_enum(std::string_view name) {
  const auto names = get_enum_names(Enum{});
  const auto match = std::ranges::find(names, name);
  return match == names.end() ? std::nullopt : std::optional(static_cast<Enum>(match - names.begin()));
}

}  // namespace pomona

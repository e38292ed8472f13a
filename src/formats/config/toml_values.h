// Conversions between TOML values and the types of configuration fields.
#pragma once

#include <fmt/format.h>
#include <toml++/toml.h>

#include <concepts>
#include <filesystem>
#include <limits>
#include <optional>
#include <sstream>

#include "core/model/enum_names.h"
#include "core/model/units.h"
#include "formats/config/endpoint.h"

namespace pomona {

// A Duration field that the file gives as a whole number of `Unit`.
template <typename Unit>
struct DurationField {
  Duration& duration;
};

template <typename Type>
concept Integer = std::integral<Type> && !std::same_as<Type, bool>;

template <typename Type>
concept Enumeration = std::is_enum_v<Type>;

// Each decode_value assigns `value`, or returns what it expected and what it found.
using DecodeResult = tl::expected<void, std::string>;

inline DecodeResult make_mismatch(std::string_view expected, const toml::node& node) {
  std::ostringstream found;
  if (node.is_value()) {
    found << toml::toml_formatter(node, toml::format_flags::none);
  } else {
    found << (node.is_array() ? "an array" : "a table");
  }
  return tl::unexpected(fmt::format("expected {}, found {}", expected, found.str()));
}

inline DecodeResult decode_value(const toml::node& node, bool& value) {
  value = node.value_or(false);
  return node.is_boolean() ? DecodeResult() : make_mismatch("true or false", node);
}

inline DecodeResult decode_value(const toml::node& node, std::string& value) {
  value = node.value_or(std::string());
  return value.empty() ? make_mismatch("a non-empty string", node) : DecodeResult();
}

template <Integer Value>
DecodeResult decode_value(const toml::node& node, Value& value) {
  const std::int64_t number = node.value_exact<std::int64_t>().value_or(-1);
  if (number < 0) {
    return make_mismatch("a non-negative integer", node);
  }
  if (!std::in_range<Value>(number)) {
    return make_mismatch(fmt::format("at most {}", std::numeric_limits<Value>::max()), node);
  }
  value = static_cast<Value>(number);
  return {};
}

inline DecodeResult decode_value(const toml::node& node, double& value) {
  value = node.value_or(-1.0);
  return node.is_number() && value >= 0 ? DecodeResult() : make_mismatch("a non-negative number", node);
}

template <Enumeration Value>
DecodeResult decode_value(const toml::node& node, Value& value) {
  const std::optional<Value> parsed = parse_enum<Value>(node.value_or(std::string_view()));
  value = parsed.value_or(value);
  return parsed
             ? DecodeResult()
             : make_mismatch(fmt::format("one of \"{}\"", fmt::join(get_enum_names(value), "\", \"")), node);
}

template <typename Unit>
DecodeResult decode_value(const toml::node& node, DurationField<Unit> field) {
  std::uint32_t count = 0;
  return decode_value(node, count).map([&] { field.duration = Unit(count); });
}

inline DecodeResult decode_value(const toml::node& node, std::filesystem::path& value) {
  std::string text;
  return decode_value(node, text).map([&] { value = text; });
}

inline DecodeResult decode_value(const toml::node& node, Endpoint& value) {
  if (!node.is_string()) {
    return make_mismatch("a string of the form HOST:PORT", node);
  }
  return parse_endpoint(node.as_string()->get()).map([&](Endpoint parsed) { value = std::move(parsed); });
}

inline DecodeResult decode_value(const toml::node& node, std::vector<std::string>& values) {
  if (!node.is_array()) {
    return make_mismatch("an array of strings", node);
  }
  for (const toml::node& element : *node.as_array()) {
    if (DecodeResult result = decode_value(element, values.emplace_back()); !result) {
      return result;
    }
  }
  return {};
}

template <typename Value>
DecodeResult decode_value(const toml::node& node, std::optional<Value>& value) {
  return decode_value(node, value.emplace());
}

inline bool encode_value(bool value) {
  return value;
}

inline std::string encode_value(const std::string& value) {
  return value;
}

inline double encode_value(double value) {
  return value;
}

std::int64_t encode_value(Integer auto value) {
  return static_cast<std::int64_t>(value);
}

std::string_view encode_value(Enumeration auto value) {
  return get_enum_name(value);
}

template <typename Unit>
std::int64_t encode_value(DurationField<Unit> field) {
  return std::chrono::ceil<Unit>(field.duration).count();
}

inline std::string encode_value(const std::filesystem::path& value) {
  return value.string();
}

inline std::string encode_value(const Endpoint& value) {
  return format_endpoint(value);
}

inline toml::array encode_value(const std::vector<std::string>& values) {
  toml::array array;
  array.insert(array.end(), values.begin(), values.end());
  return array;
}

template <typename Value>
auto encode_value(const std::optional<Value>& value) {
  return encode_value(*value);
}

}  // namespace pomona

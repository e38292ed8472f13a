// The visitor that writes fields as JSON text. Building a tree first would cost a router several allocations
// for each field.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>
#include <utility>

#include "core/model/enum_names.h"
#include "core/model/identifiers.h"
#include "core/model/units.h"
#include "formats/api/field_adapters.h"
#include "formats/api/json.h"

namespace pomona::codec {

class Encoder {
 public:
  template <typename Value>
  void add(std::string_view key, const Value& value) {
    text_.append(std::exchange(separator_, ",")).append("\"").append(key).append("\":");
    encode(value);
  }

  // A field that a document may omit.
  template <typename Value>
  void add_optional(std::string_view key, const Value& value) {
    if (empty_fields_ == EmptyFields::kInclude || !is_empty(value)) {
      add(key, value);
    }
  }

  // A field that is present exactly if `value` is set.
  template <typename Value>
  void add_if_set(std::string_view key, const std::optional<Value>& value) {
    if (value) {
      add(key, *value);
    }
  }

  void refuse_unknown_fields() {}

  template <typename Value>
  static void append_value(std::string& text, const Value& value, EmptyFields empty_fields) {
    Encoder(text, empty_fields).encode(value);
  }

 private:
  Encoder(std::string& text, EmptyFields empty_fields) : text_(text), empty_fields_(empty_fields) {}

  template <typename Value>
  static bool is_empty(const Value& value) {
    if constexpr (std::ranges::range<Value>) {
      return value.empty();
    } else if constexpr (requires { value.has_value(); }) {
      return !value.has_value();
    } else if constexpr (std::is_enum_v<Value>) {
      return value == Value{};  // The default of every optional enumeration.
    } else {
      return false;
    }
  }

  template <typename Value>
  void encode(const Value& value) {
    if constexpr (std::is_enum_v<Value>) {
      encode_identifier(get_enum_name(value));
    } else if constexpr (std::is_integral_v<Value>) {
      text_.append(fmt::format_int(value).c_str());
    } else if constexpr (std::ranges::range<Value>) {
      constexpr bool kIsMap = requires { typename Value::mapped_type; };
      text_ += kIsMap ? '{' : '[';
      std::string_view separator;
      for (const auto& element : value) {
        text_.append(std::exchange(separator, ","));
        encode(element);
      }
      text_ += kIsMap ? '}' : ']';
    } else {
      text_ += '{';
      Encoder fields(text_, empty_fields_);
      visit_fields(fields, value);
      text_ += '}';
    }
  }

  // An entry of a map.
  template <typename Value>
  void encode(const std::pair<const std::string, Value>& entry) {
    encode(entry.first);
    text_ += ':';
    encode(entry.second);
  }

  template <typename Value>
  void encode(const std::optional<Value>& value) {
    if (value) {
      encode(*value);
    } else {
      text_ += "null";
    }
  }

  template <typename Value>
  void encode(const Hex<Value>& field) {
    encode_identifier(format_hex(to_integer(field.value)));
  }

  template <typename Value>
  void encode(const UpOrDown<Value>& field) {
    encode_identifier(field.is_up ? "up" : "down");
  }

  template <typename Count, typename Period>
  void encode(std::chrono::duration<Count, Period> duration) {
    encode(duration.count());
  }

  void encode(UnixTime time) { encode(time.time_since_epoch()); }
  void encode(bool flag) { text_ += flag ? "true" : "false"; }

  void encode(const std::string& string) {
    const auto is_plain = [](char byte) { return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\'; };
    if (std::ranges::all_of(string, is_plain)) {
      encode_identifier(string);
    } else {
      text_ += format_json(string);
    }
  }

  // `identifier` has no character that needs an escape.
  void encode_identifier(std::string_view identifier) { text_.append("\"").append(identifier).append("\""); }

  std::string& text_;
  EmptyFields empty_fields_;
  std::string_view separator_;
};

}  // namespace pomona::codec

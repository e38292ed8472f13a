// Converts between JSON and structures that list their fields once, for both directions:
//
//   void visit_fields(auto& fields, Is<NextHop> auto& hop) { fields.add("link", hop.link); ... }
#pragma once

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>
#include <utility>

#include "core/model/enum_names.h"
#include "core/model/identifiers.h"
#include "core/model/units.h"
#include "formats/api/json.h"

namespace pomona::codec {

template <typename Candidate, typename Value>
concept Is = std::same_as<std::remove_const_t<Candidate>, Value>;

// Adapters for fields whose JSON form does not follow from their type. Value may be const.
template <typename Value>
struct Hex {
  Value& value;
};

template <typename Value>
struct UpOrDown {
  Value& is_up;
};

template <typename Value>
Hex(Value&) -> Hex<Value>;
template <typename Value>
UpOrDown(Value&) -> UpOrDown<Value>;

// Unwinds a decoding to decode_json, and collects the path of the invalid field on the way.
struct Failure {
  std::string problem;
  std::string path;
};

class Encoder {
 public:
  template <typename Value>
  void add(std::string_view key, const Value& value) {
    object_.emplace(key, encode(value));
  }

  // A field that a document may omit.
  template <typename Value>
  void add_optional(std::string_view key, const Value& value) {
    add(key, value);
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
  static Json encode(const Value& value) {
    if constexpr (std::is_enum_v<Value>) {
      return get_enum_name(value);
    } else if constexpr (std::is_integral_v<Value> || Is<Value, std::string>) {
      return value;
    } else if constexpr (requires { typename Value::mapped_type; }) {
      return Json(value);
    } else if constexpr (std::ranges::range<Value>) {
      Json::array_t elements;
      elements.reserve(value.size());
      for (const auto& element : value) {
        elements.push_back(encode(element));
      }
      return elements;
    } else {
      Encoder fields;
      visit_fields(fields, value);
      return std::move(fields.object_);
    }
  }

  template <typename Value>
  static Json encode(const std::optional<Value>& value) {
    return value ? encode(*value) : Json();
  }

  template <typename Value>
  static Json encode(const Hex<Value>& field) {
    return format_hex(to_integer(field.value));
  }

  template <typename Value>
  static Json encode(const UpOrDown<Value>& field) {
    return field.is_up ? "up" : "down";
  }

  template <typename Count, typename Period>
  static Json encode(std::chrono::duration<Count, Period> duration) {
    return duration.count();
  }

  static Json encode(UnixTime time) { return time.time_since_epoch().count(); }

 private:
  Json::object_t object_;
};

class Decoder {
 public:
  template <typename Value>
  void add(std::string_view key, Value&& value) {
    if (!decode_field(key, value)) {
      throw Failure{.problem = "the field is required", .path = fmt::format(".{}", key)};
    }
  }

  template <typename Value>
  void add_optional(std::string_view key, Value&& value) {
    decode_field(key, value);
  }

  template <typename Value>
  void add_if_set(std::string_view key, std::optional<Value>& value) {
    if (object_.contains(key)) {
      add(key, value.emplace());
    } else {
      known_keys_.push_back(key);
    }
  }

  // Follows the last field of a request type.
  void refuse_unknown_fields() const {
    for (const auto& field : object_.items()) {
      if (std::ranges::find(known_keys_, field.key()) == known_keys_.end()) {
        throw Failure{
            fmt::format("unknown field \"{:.80}\"; expected {}", field.key(), fmt::join(known_keys_, ", "))};
      }
    }
  }

  template <typename Value>
  static void decode(const Json& json, Value& value) {
    if constexpr (std::is_enum_v<Value>) {
      const auto parsed = parse_enum<Value>(get_string(json));
      require(parsed.has_value(), json,
              [] { return fmt::format("{}", fmt::join(get_enum_names(Value{}), " or ")); });
      value = *parsed;
    } else if constexpr (std::is_integral_v<Value>) {
      value = get_integer<Value>(json);
    } else if constexpr (requires { typename Value::mapped_type; }) {
      require(json.is_object(), json, "an object");
      for (const auto& field : json.items()) {
        decode(field.value(), value[field.key()]);
      }
    } else if constexpr (std::ranges::range<Value>) {
      decode_elements(json, value);
    } else {
      require(json.is_object(), json, "an object");
      Decoder fields(json);
      visit_fields(fields, value);
    }
  }

  template <typename Value>
  static void decode(const Json& json, std::optional<Value>& value) {
    if (!json.is_null()) {
      decode(json, value.emplace());
    }
  }

  template <typename Value>
  static void decode(const Json& json, Hex<Value>& field) {
    const std::string& text = get_string(json);
    std::uint64_t number = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number, 16);
    require(error == std::errc{} && end == text.data() + text.size(), json, "hexadecimal digits");
    field.value = static_cast<Value>(number);
  }

  static void decode(const Json& json, UpOrDown<bool>& field) {
    const std::string& text = get_string(json);
    require(text == "up" || text == "down", json, "up or down");
    field.is_up = text == "up";
  }

  template <typename Count, typename Period>
  static void decode(const Json& json, std::chrono::duration<Count, Period>& duration) {
    duration = std::chrono::duration<Count, Period>(get_integer<Count>(json));
  }

  static void decode(const Json& json, UnixTime& time) {
    time = UnixTime(Duration(get_integer<Duration::rep>(json)));
  }

  static void decode(const Json& json, std::string& text) { text = get_string(json); }

  static void decode(const Json& json, bool& flag) {
    require(json.is_boolean(), json, "true or false");
    flag = json.get<bool>();
  }

 private:
  explicit Decoder(const Json& object) : object_(object) {}

  // `expectation` is a text, or a function that returns one.
  template <typename Expectation>
  static void require(bool is_valid, const Json& json, const Expectation& expectation) {
    if (is_valid) {
      return;
    }
    const std::string actual =
        json.is_structured() ? fmt::format("an {}", json.type_name()) : format_json(json);
    if constexpr (std::is_invocable_v<Expectation>) {
      throw Failure{fmt::format("expected {}, got {:.80}", expectation(), actual)};
    } else {
      throw Failure{fmt::format("expected {}, got {:.80}", expectation, actual)};
    }
  }

  static const std::string& get_string(const Json& json) {
    require(json.is_string(), json, "a string");
    return json.get_ref<const std::string&>();
  }

  // Accepts 2500.0 and 2.5e3, which many JSON encoders produce for whole numbers.
  template <typename Integer>
  static Integer get_integer(const Json& json) {
    constexpr double kLargestExactDouble = 0x1p53;
    require(json.is_number() && std::trunc(json.get<double>()) == json.get<double>(), json, "a whole number");
    const bool is_exact = !json.is_number_float() || std::abs(json.get<double>()) <= kLargestExactDouble;
    const bool is_in_range =
        is_exact && (json.is_number_unsigned() ? std::in_range<Integer>(json.get<std::uint64_t>())
                                               : std::in_range<Integer>(json.get<std::int64_t>()));
    require(is_in_range, json, "a whole number within the field's range");
    return json.get<Integer>();
  }

  template <typename Elements>
  static void decode_elements(const Json& json, Elements& elements) {
    require(json.is_array(), json, "an array");
    if constexpr (requires { elements.resize(0); }) {
      elements.resize(json.size());
    }
    require(json.size() == elements.size(), json,
            [&] { return fmt::format("{} elements", elements.size()); });
    for (std::size_t index = 0; index < elements.size(); ++index) {
      try {
        decode(json[index], elements[index]);
      } catch (Failure& failure) {
        failure.path.insert(0, fmt::format("[{}]", index));
        throw;
      }
    }
  }

  // Returns whether the object has the field.
  template <typename Value>
  bool decode_field(std::string_view key, Value& value) {
    known_keys_.push_back(key);
    const auto field = object_.find(key);
    if (field == object_.end()) {
      return false;
    }
    try {
      decode(*field, value);
    } catch (Failure& failure) {
      failure.path.insert(0, fmt::format(".{}", key));
      throw;
    }
    return true;
  }

  const Json& object_;
  absl::InlinedVector<std::string_view, 32> known_keys_;
};

}  // namespace pomona::codec

namespace pomona {

template <typename Value>
Json encode_json(const Value& value) {
  return codec::Encoder::encode(value);
}

template <typename Value>
Decoded<Value> decode_json(const Json& json) {
  Value value{};
  try {
    codec::Decoder::decode(json, value);
  } catch (const codec::Failure& failure) {
    const std::string path = failure.path.substr(failure.path.starts_with('.') ? 1 : 0);
    return tl::unexpected(path.empty() ? failure.problem : fmt::format("{}: {}", path, failure.problem));
  }
  return value;
}

}  // namespace pomona

// Provides encode_json and decode_json of `Value` to the code that includes only json.h.
#define POMONA_INSTANTIATE_JSON(Value)            \
  template Json encode_json<Value>(const Value&); \
  template Decoded<Value> decode_json<Value>(const Json&)

// The visitor that reads fields from parsed JSON, and names the first that is invalid.
#pragma once

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>
#include <utility>
#include <variant>

#include "core/model/enum_names.h"
#include "core/model/identifiers.h"
#include "core/model/overloaded.h"
#include "core/model/units.h"
#include "formats/api/field_adapters.h"
#include "formats/api/json.h"

namespace pomona::codec {

// Unwinds a decoding to decode_value, and collects the path of the invalid field on the way.
struct Failure {
  std::string problem;
  std::string path;
};

using Number = std::variant<std::int64_t, std::uint64_t, double>;

// A value in a Json tree, as Decoder reads it. A getter returns nullopt for a value of another type.
class TreeNode {
 public:
  explicit TreeNode(const Json& json) : json_(&json) {}

  [[nodiscard]] bool is_null() const { return json_->is_null(); }
  [[nodiscard]] bool is_object() const { return json_->is_object(); }
  [[nodiscard]] bool is_array() const { return json_->is_array(); }
  [[nodiscard]] std::size_t count_elements() const { return json_->size(); }
  [[nodiscard]] std::string format_value() const { return format_json(*json_); }

  [[nodiscard]] std::optional<bool> get_flag() const {
    return json_->is_boolean() ? std::optional(json_->get<bool>()) : std::nullopt;
  }

  [[nodiscard]] std::optional<std::string_view> get_string() const {
    return json_->is_string() ? std::optional(json_->get<std::string_view>()) : std::nullopt;
  }

  [[nodiscard]] std::optional<Number> get_number() const {
    if (json_->is_number_unsigned()) {
      return json_->get<std::uint64_t>();
    }
    if (json_->is_number_integer()) {
      return json_->get<std::int64_t>();
    }
    return json_->is_number() ? std::optional<Number>(json_->get<double>()) : std::nullopt;
  }

  [[nodiscard]] std::optional<TreeNode> find_field(std::string_view key) const {
    const auto field = json_->find(key);
    return field == json_->end() ? std::nullopt : std::optional(TreeNode(*field));
  }

  void for_each_field(const auto& visit) const {
    for (const auto& field : json_->items()) {
      visit(field.key(), TreeNode(field.value()));
    }
  }

  void for_each_element(const auto& visit) const {
    for (const Json& element : *json_) {
      visit(TreeNode(element));
    }
  }

 private:
  const Json* json_;
};

// Node has the members of TreeNode.
template <typename Node>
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
    if (object_.find_field(key)) {
      add(key, value.emplace());
    } else {
      known_keys_.push_back(key);
    }
  }

  // Follows the last field of a request type.
  void refuse_unknown_fields() const {
    object_.for_each_field([&](std::string_view key, Node /*field*/) {
      if (std::ranges::find(known_keys_, key) == known_keys_.end()) {
        throw Failure{
            fmt::format("unknown field \"{:.80}\"; expected {}", key, fmt::join(known_keys_, ", "))};
      }
    });
  }

  // Decodes `node`, or its field `key` if that is not empty.
  template <typename Value>
  static Decoded<Value> decode_value(Node node, std::string_view key = {}) {
    Value value{};
    try {
      if (key.empty()) {
        decode(node, value);
      } else {
        Decoder(node).add(key, value);
      }
    } catch (const Failure& failure) {
      const std::string path = failure.path.substr(failure.path.starts_with('.') ? 1 : 0);
      return tl::unexpected(path.empty() ? failure.problem : fmt::format("{}: {}", path, failure.problem));
    }
    return value;
  }

 private:
  explicit Decoder(Node object) : object_(object) { require(object.is_object(), object, "an object"); }

  template <typename Value>
  static void decode(Node node, Value& value) {
    if constexpr (std::is_enum_v<Value>) {
      const auto parsed = parse_enum<Value>(get_string(node));
      require(parsed.has_value(), node,
              [] { return fmt::format("{}", fmt::join(get_enum_names(Value{}), " or ")); });
      value = *parsed;
    } else if constexpr (std::is_integral_v<Value>) {
      value = get_integer<Value>(node);
    } else if constexpr (requires { typename Value::mapped_type; }) {
      require(node.is_object(), node, "an object");
      node.for_each_field([&](std::string_view key, Node field) { decode(field, value[std::string(key)]); });
    } else if constexpr (std::ranges::range<Value>) {
      decode_elements(node, value);
    } else {
      Decoder fields(node);
      visit_fields(fields, value);
    }
  }

  template <typename Value>
  static void decode(Node node, std::optional<Value>& value) {
    if (!node.is_null()) {
      decode(node, value.emplace());
    }
  }

  template <typename Value>
  static void decode(Node node, Hex<Value>& field) {
    const std::string_view text = get_string(node);
    std::uint64_t number = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number, 16);
    require(error == std::errc{} && end == text.data() + text.size(), node, "hexadecimal digits");
    field.value = static_cast<Value>(number);
  }

  static void decode(Node node, UpOrDown<bool>& field) {
    const std::string_view text = get_string(node);
    require(text == "up" || text == "down", node, "up or down");
    field.is_up = text == "up";
  }

  template <typename Count, typename Period>
  static void decode(Node node, std::chrono::duration<Count, Period>& duration) {
    duration = std::chrono::duration<Count, Period>(get_integer<Count>(node));
  }

  static void decode(Node node, UnixTime& time) {
    time = UnixTime(Duration(get_integer<Duration::rep>(node)));
  }

  static void decode(Node node, std::string& text) { text = get_string(node); }

  static void decode(Node node, double& real) {
    const std::optional<Number> number = node.get_number();
    require(number.has_value(), node, "a number");
    real = std::visit([](auto value) { return static_cast<double>(value); }, *number);
  }

  static void decode(Node node, bool& flag) {
    const std::optional<bool> value = node.get_flag();
    require(value.has_value(), node, "true or false");
    flag = *value;
  }

  // `expectation` is a text, or a function that returns one.
  template <typename Expectation>
  static void require(bool is_valid, Node node, const Expectation& expectation) {
    if (is_valid) {
      return;
    }
    if constexpr (std::is_invocable_v<Expectation>) {
      throw_mismatch(node, expectation());
    } else {
      throw_mismatch(node, expectation);
    }
  }

  [[noreturn]] static void throw_mismatch(Node node, std::string_view expectation) {
    const std::string actual = node.is_object()  ? "an object"
                               : node.is_array() ? "an array"
                                                 : node.format_value();
    throw Failure{fmt::format("expected {}, got {:.80}", expectation, actual)};
  }

  static std::string_view get_string(Node node) {
    const std::optional<std::string_view> text = node.get_string();
    require(text.has_value(), node, "a string");
    return *text;
  }

  // Accepts 2500.0 and 2.5e3, which many JSON encoders produce for whole numbers.
  template <typename Integer>
  static Integer get_integer(Node node) {
    constexpr double kLargestExactDouble = 0x1p53;
    constexpr std::string_view kWithinRange = "a whole number within the field's range";
    const auto narrow = [&](auto integer) {
      require(std::in_range<Integer>(integer), node, kWithinRange);
      return static_cast<Integer>(integer);
    };
    const auto convert = [&](double real) {
      require(std::trunc(real) == real, node, "a whole number");
      require(std::abs(real) <= kLargestExactDouble, node, kWithinRange);
      return narrow(static_cast<std::int64_t>(real));
    };
    const std::optional<Number> number = node.get_number();
    require(number.has_value(), node, "a whole number");
    return std::visit(Overloaded{narrow, convert}, *number);
  }

  template <typename Elements>
  static void decode_elements(Node node, Elements& elements) {
    require(node.is_array(), node, "an array");
    const std::size_t element_count = node.count_elements();
    if constexpr (requires { elements.resize(0); }) {
      elements.resize(element_count);
    }
    require(element_count == elements.size(), node,
            [&] { return fmt::format("{} elements", elements.size()); });
    std::size_t index = 0;
    try {
      node.for_each_element([&](Node element) {
        decode(element, elements.at(index));
        ++index;
      });
    } catch (Failure& failure) {
      failure.path.insert(0, fmt::format("[{}]", index));
      throw;
    }
  }

  // Returns whether the object has the field.
  template <typename Value>
  bool decode_field(std::string_view key, Value& value) {
    known_keys_.push_back(key);
    const std::optional<Node> field = object_.find_field(key);
    if (!field) {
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

  Node object_;
  absl::InlinedVector<std::string_view, 32> known_keys_;
};

}  // namespace pomona::codec

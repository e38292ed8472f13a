// Reads the fields of one JSON object, and keeps the first error, so that a reader checks once at its end.
#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "core/model/enum_names.h"
#include "formats/api/json.h"

namespace pomona {

// A null field counts as missing. A `take_` function marks its field as known. It returns `fallback` if the
// field is missing, which is an error without a fallback. After an error its result has no meaning.
class JsonFields {
 public:
  // `object` must outlive this reader.
  explicit JsonFields(const Json& object);

  [[nodiscard]] bool has_field(std::string_view key) const;

  std::string take_text(std::string_view key, const std::optional<std::string>& fallback = std::nullopt);
  // The text must match kNamePattern.
  std::string take_name(std::string_view key);
  std::vector<std::string> take_text_list(std::string_view key);
  const Json& take_array(std::string_view key);
  std::int64_t take_integer(std::string_view key, std::int64_t maximum,
                            std::optional<std::int64_t> fallback = std::nullopt);
  std::optional<double> take_optional_number(std::string_view key, double minimum, double maximum);

  template <typename Enum>
  Enum take_enum(std::string_view key, std::optional<Enum> fallback = std::nullopt) {
    const std::string text =
        take_text(key, fallback ? std::optional<std::string>(get_enum_name(*fallback)) : std::nullopt);
    const std::optional<Enum> value = parse_enum<Enum>(text);
    if (!value) {
      add_error(fmt::format("{} is \"{:.80}\"; expected one of {}", key, text,
                            fmt::join(get_enum_names(Enum{}), ", ")));
    }
    return value.value_or(Enum{});
  }

  // Returns an object with the fields that have not been taken.
  Json take_remaining_fields();
  void refuse_remaining_fields();

  void add_error(std::string message);

  template <typename Value>
  [[nodiscard]] Decoded<Value> make_result(Value value) const {
    return error_ ? Decoded<Value>(tl::unexpect, *error_) : Decoded<Value>(std::move(value));
  }

 private:
  const Json* take_field(std::string_view key, bool is_required);
  void add_value_error(std::string_view key, const Json& value, std::string_view expectation);

  const Json* object_;
  std::vector<std::string_view> taken_keys_;  // The callers pass literals.
  bool is_exhausted_ = false;
  std::optional<std::string> error_;
};

}  // namespace pomona

// The JSON forms of the model's types. docs/openapi.yaml describes them.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

namespace pomona {

using Json = nlohmann::json;

// A value read from untrusted text, or a message that names the invalid field.
template <typename Value>
using Decoded = tl::expected<Value, std::string>;

// They bound the size of a tree, which can be 50 times that of its text.
struct JsonLimits {
  std::size_t max_value_count = SIZE_MAX;
  std::size_t max_string_bytes = SIZE_MAX;
  std::size_t max_field_count = SIZE_MAX;  // Of one object.
};

// Refuses invalid syntax, a repeated key, and nesting deeper than any document of this project has.
Decoded<Json> parse_json(std::string_view text);
Decoded<Json> parse_limited_json(std::string_view text, const JsonLimits& limits);
// Makes the same checks, and builds no tree.
Decoded<void> check_json(std::string_view text, const JsonLimits& limits);

// Replaces invalid UTF-8 instead of throwing. A negative `indent` gives one line.
std::string format_json(const Json& json, int indent = -1);

// Whether an optional field is written if it is null, an empty string or an empty array.
enum class EmptyFields : std::uint8_t { kInclude, kOmit };

// Value is a view, a result, a request or an event of core/model; schema.cc lists them.
// The text is one line, and invalid UTF-8 is replaced.
template <typename Value>
void append_json(std::string& text, const Value& value, EmptyFields empty_fields = EmptyFields::kInclude);

template <typename Value>
std::string format_as_json(const Value& value, EmptyFields empty_fields = EmptyFields::kInclude) {
  std::string text;
  append_json(text, value, empty_fields);
  return text;
}

// For a caller that edits or embeds the document. It takes several times as long as append_json.
template <typename Value>
Json encode_json(const Value& value);

// Value is a request, which refuses unknown fields. response_json.h decodes responses.
template <typename Value>
Decoded<Value> decode_json(const Json& json);

}  // namespace pomona

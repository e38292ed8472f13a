// Converts between JSON and structures that list their fields once, for both directions:
//
//   void visit_fields(auto& fields, Is<NextHop> auto& hop) { fields.add("link", hop.link); ... }
#pragma once

#include "formats/api/decoder.h"
#include "formats/api/encoder.h"

namespace pomona {

template <typename Value>
void append_json(std::string& text, const Value& value, EmptyFields empty_fields) {
  codec::Encoder::append_value(text, value, empty_fields);
}

template <typename Value>
Json encode_json(const Value& value) {
  return Json::parse(format_as_json(value));
}

template <typename Value>
Decoded<Value> decode_json(const Json& json) {
  return codec::Decoder<codec::TreeNode>::decode_value<Value>(codec::TreeNode(json));
}

}  // namespace pomona

// These provide the conversions of `Value` to the code that includes only json.h.
#define POMONA_INSTANTIATE_JSON_ENCODER(Value)                               \
  template void append_json<Value>(std::string&, const Value&, EmptyFields); \
  template Json encode_json<Value>(const Value&)
#define POMONA_INSTANTIATE_JSON(Value)    \
  POMONA_INSTANTIATE_JSON_ENCODER(Value); \
  template Decoded<Value> decode_json<Value>(const Json&)

// What a visit_fields function needs besides its visitor; see codec.h.
#pragma once

#include <concepts>
#include <type_traits>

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

}  // namespace pomona::codec

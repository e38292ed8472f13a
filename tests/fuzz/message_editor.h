// Changes one field of any protobuf message, through reflection.
#pragma once

#include <google/protobuf/message.h>

#include <cstdint>
#include <span>

namespace pomona {

// Four bytes of fuzzer input. Each selector is taken modulo its number of choices.
struct FieldEdit {
  std::uint8_t field_selector = 0;
  std::uint8_t element_selector = 0;
  std::uint8_t operation_selector = 0;
  std::uint8_t operand = 0;
};

// `identifiers` are the hashes that occur in real frames. Random bytes would never name a router or a link.
void edit_message(google::protobuf::Message& message, const FieldEdit& edit,
                  std::span<const std::uint64_t> identifiers);

}  // namespace pomona

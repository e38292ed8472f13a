// The entry point of a fuzzer, and the check that all file readers share.
#pragma once

#include <cstdint>
#include <string_view>

#include "core/model/invariant.h"

namespace pomona {

// Each fuzzer defines this function. It aborts if the product misbehaves.
void run_input(std::string_view input);

// A reader must explain why it refuses `text`. What it accepts must survive being written and read again.
void check_round_trip(std::string_view text, const auto& parse, const auto& format) {
  const auto value = parse(text);
  if (!value) {
    POMONA_CHECK(!value.error().empty(), "the reader refused its input without a message");
    return;
  }
  const std::string written_text = format(*value);
  const auto reread_value = parse(written_text);
  POMONA_CHECK(reread_value.has_value(), "{}, in the written text:\n{}", reread_value.error(), written_text);
  POMONA_CHECK(*reread_value == *value, "the written text has another meaning:\n{}", written_text);
}

}  // namespace pomona

// NOLINTNEXTLINE(misc-definitions-in-headers): one source file of each fuzzer includes this header.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  pomona::run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}

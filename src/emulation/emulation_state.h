// The state of one end of an emulated link.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "core/model/enum_names.h"

namespace pomona {

enum class EmulationState : std::uint8_t {
  kUp,
  kSignal,  // Loss of signal: the host reports the connection closed at once, and nothing passes this end.
  kSilent,  // All that this end sends is dropped, and its router is not told.
};

constexpr auto get_enum_names(EmulationState /*tag*/) {
  return std::to_array<std::string_view>({"up", "signal", "silent"});
}

// A connection needs both directions, so a cut end neither opens nor accepts one.
constexpr bool can_connect(EmulationState state) {
  return state == EmulationState::kUp;
}

}  // namespace pomona

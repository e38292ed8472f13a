// The state of one end of an emulated link. Hosts apply it below the protocol, which cannot see it.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "core/model/enum_names.h"

namespace pomona {

enum class EmulationState : std::uint8_t {
  kUp,
  kSignal,  // This end sees a loss of signal.
  kSilent,  // Everything that this end sends is dropped.
};

constexpr auto get_enum_names(EmulationState /*tag*/) {
  return std::to_array<std::string_view>({"up", "signal", "silent"});
}

struct LinkEmulation {
  std::string link;
  EmulationState state = EmulationState::kUp;
};

}  // namespace pomona

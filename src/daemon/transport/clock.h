#pragma once

#include "core/model/units.h"

namespace pomona {

inline TimePoint read_monotonic_clock() {
  return std::chrono::floor<Duration>(std::chrono::steady_clock::now());
}

inline UnixTime read_wall_clock() {
  return std::chrono::floor<Duration>(std::chrono::system_clock::now());
}

inline Instant read_clocks() {
  return {.monotonic = read_monotonic_clock(), .wall = read_wall_clock()};
}

}  // namespace pomona

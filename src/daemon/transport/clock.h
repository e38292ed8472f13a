#pragma once

#include <ctime>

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

// `duration` is not negative.
inline timespec convert_to_timespec(std::chrono::nanoseconds duration) {
  return {.tv_sec = duration.count() / std::nano::den, .tv_nsec = duration.count() % std::nano::den};
}

}  // namespace pomona

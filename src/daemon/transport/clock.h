#pragma once

#include <ctime>
#include <string_view>

#include "core/model/units.h"

namespace pomona {

// Counts the time for which the machine was suspended, so that no lease or evidence outlasts a suspension.
inline constexpr clockid_t kMonotonicClock = CLOCK_BOOTTIME;

inline Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::floor<Duration>(std::chrono::seconds(time.tv_sec) +
                                      std::chrono::nanoseconds(time.tv_nsec));
}

inline TimePoint read_monotonic_clock() {
  return TimePoint(read_clock(kMonotonicClock));
}

// Equal for processes of one machine that read the same monotonic clock. It is 0 unless a time namespace
// shifts that clock.
std::int32_t read_clock_id();
// The same, from the text of /proc/self/timens_offsets.
std::int32_t parse_clock_id(std::string_view offsets);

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

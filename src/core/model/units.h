// Units of time, bandwidth and priority.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

namespace pomona {

using Duration = std::chrono::microseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using UnixTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

inline constexpr TimePoint kNever = TimePoint::max();

// One reading of both clocks. Timers use `monotonic`. `wall` may jump, so it only labels events, seeds the
// incarnation and aligns ticks between routers.
struct Instant {
  TimePoint monotonic;
  UnixTime wall;
};

// Bandwidth in Mbit/s. A single capacity, load or request is at most kMaxMbps; sums may be larger.
using Mbps = std::int64_t;
inline constexpr Mbps kMaxMbps = 1'000'000'000;

// 0 is the highest priority. A tunnel preempts only tunnels with a larger value.
using Priority = std::uint32_t;
inline constexpr Priority kLowestPriority = 7;
inline constexpr std::size_t kPriorityCount = kLowestPriority + 1;

inline constexpr std::uint32_t kMaxMetric = (1U << 24U) - 1;
inline constexpr std::uint32_t kMaxHopCount = 255;

}  // namespace pomona

#include "core/flooding/flood_timing.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;

// Returns how long a record waits that becomes pending 170 ms into a round of 200 ms, after all slots.
Duration compute_late_hold(std::uint32_t own_depth, FloodingRole role) {
  const Instant now{.monotonic = TimePoint(1h), .wall = UnixTime(1h + 170ms)};
  return compute_bandwidth_flush_time(now, 200ms, {.own_depth = own_depth, .max_depth = 4}, role) -
         now.monotonic;
}

TEST(FloodTiming, LateRecordReturnsFromTheRootBeforeItsOwnSubtreeGetsAFrameForIt) {
  const Duration round_trip =
      4 * compute_late_hold(4, FloodingRole::kParent) + compute_late_hold(0, FloodingRole::kChild);
  EXPECT_LT(round_trip, compute_late_hold(3, FloodingRole::kChild));
  EXPECT_LE(compute_late_hold(3, FloodingRole::kChild), 100ms);
}

}  // namespace
}  // namespace pomona

#include "core/model/overload_policy.h"

#include <gtest/gtest.h>

#include "core/model/settings.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

Duration measure_max_batching_delay(const Timers& timers) {
  OverloadPolicy policy;
  policy.reconfigure({.links = {{.delay = 1ms}, {.delay = 8ms}}, .timers = timers});
  for (TimePoint now{1h}; now < TimePoint(1h + 10s); now += 100ms) {
    policy.record_slice(now - 50ms, now);
  }
  return policy.get_batching_delay();
}

TEST(OverloadPolicy, BatchesAtBothEndsOfALinkLeaveALeaseAThirdOfItsSlack) {
  EXPECT_EQ(measure_max_batching_delay({}), 200ms);
  EXPECT_EQ(measure_max_batching_delay({.keepalive_interval = 20ms, .hold_time = 60ms}), 8ms);
  EXPECT_EQ(measure_max_batching_delay({.keepalive_interval = 50ms, .hold_time = 750ms}), 200ms);
}

}  // namespace
}  // namespace pomona

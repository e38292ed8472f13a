#include "core/adjacency/delay_monitor.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;

class DelayMonitorTest : public testing::Test {
 protected:
  // Sends a keepalive every 200 ms. The answer to any frame but a probe waits unread for `unread_time`.
  void run_for(Duration duration, Duration round_trip, bool has_waited = false) {
    for (const TimePoint end = now + duration; now < end; now += 200ms) {
      const bool is_probe = monitor.take_probe(now);
      probe_count += is_probe ? 1 : 0;
      monitor.record_sample({now, round_trip + (is_probe ? 0ms : unread_time), has_waited}, now + round_trip);
    }
  }

  DelayMonitor monitor;
  TimePoint now{1h};
  Duration unread_time = 150ms;
  int probe_count = 0;
};

TEST_F(DelayMonitorTest, AdvertisesTheLeastDelayAfterTenSeconds) {
  run_for(5s, 210ms);
  run_for(1s, 200ms);
  run_for(4s, 230ms);
  EXPECT_EQ(monitor.get_measured_delay(), 0ms);
  run_for(1s, 230ms);
  EXPECT_EQ(monitor.get_measured_delay(), 100ms);
}

TEST_F(DelayMonitorTest, UnreadKeepalivesAreNoDelayAndCostFewProbes) {
  run_for(10s, 1ms);
  probe_count = 0;
  run_for(62s, 1ms);
  EXPECT_EQ(monitor.get_measured_delay(), 0ms);
  EXPECT_EQ(probe_count, 12);
}

TEST_F(DelayMonitorTest, ToleratesTwiceTheDeclaredDelayPlusAllowanceWithoutProbes) {
  unread_time = 0ms;
  monitor.set_declared_delay(10ms);
  run_for(60s, 50ms);
  EXPECT_EQ(probe_count, 0);
  run_for(16s, 52ms);
  EXPECT_EQ(monitor.get_measured_delay(), 26ms);
}

TEST_F(DelayMonitorTest, OverloadOrAShortRoundTripRestartsTheTenSeconds) {
  run_for(9s, 200ms);
  run_for(200ms, 200ms, /*has_waited=*/true);
  run_for(9s, 200ms);
  run_for(1s, 1ms);
  run_for(9s, 200ms);
  EXPECT_EQ(monitor.get_measured_delay(), 0ms);
}

TEST_F(DelayMonitorTest, DeclaredDelayOfTheOppositeDirectionIsNotCounted) {
  monitor.set_declared_delay(1ms);
  monitor.set_reverse_delay(100ms);
  run_for(30s, 101ms);
  EXPECT_EQ(monitor.get_measured_delay(), 0ms);
}

TEST_F(DelayMonitorTest, FollowsOnlyLargeChanges) {
  run_for(12s, 200ms);
  run_for(30s, 210ms);
  run_for(30s, 190ms);
  EXPECT_EQ(monitor.get_measured_delay(), 100ms);
  run_for(6s, 100ms);
  EXPECT_EQ(monitor.get_measured_delay(), 50ms);
  run_for(16s, 300ms);
  EXPECT_EQ(monitor.get_measured_delay(), 150ms);
  run_for(6s, 2ms);
  EXPECT_EQ(monitor.get_measured_delay(), 0ms);
}

TEST_F(DelayMonitorTest, OutlastsAConnectionButNotACorrectedDeclaration) {
  run_for(12s, 200ms);
  monitor.restart_measurement(1);
  run_for(1s, 200ms);
  EXPECT_EQ(monitor.get_measured_delay(), 100ms);
  monitor.set_declared_delay(90ms);
  EXPECT_EQ(monitor.get_measured_delay(), 0ms);
}

}  // namespace
}  // namespace pomona

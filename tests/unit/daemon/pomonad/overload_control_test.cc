#include "daemon/pomonad/overload_control.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;

class OverloadControlTest : public testing::Test {
 protected:
  void SetUp() override { control.begin_work(WorkKind::kRouting, now); }

  void wait_for_core(Duration duration) {
    now += duration;
    run_queue_time += duration;
  }

  // Returns the pause that follows `duration` of CPU time for `kind`.
  Duration run_work(WorkKind kind, Duration duration) {
    EXPECT_LE(control.begin_work(kind, now), now);
    now += duration;
    cpu_time += duration;
    return std::max(control.begin_work(kind, now), now) - now;
  }

  TimePoint now{1h};
  Duration cpu_time{};
  Duration run_queue_time{};
  int cpu_clock_read_count = 0;
  OverloadControl control{{.read_cpu_time =
                               [this] {
                                 ++cpu_clock_read_count;
                                 return cpu_time;
                               },
                           .read_run_queue_time = [this] { return run_queue_time; }},
                          1};
};

TEST_F(OverloadControlTest, ShortQueueCausesNoPauseAndNoTiming) {
  for (int slice = 0; slice < 100; ++slice) {
    wait_for_core(10ms);
    EXPECT_EQ(run_work(WorkKind::kRouting, 10ms), 0ms);
  }
  EXPECT_EQ(cpu_clock_read_count, 0);
  EXPECT_EQ(control.get_pause_count(), 0);
}

TEST_F(OverloadControlTest, PauseGrowsWithQueueDelay) {
  wait_for_core(80ms);
  const Duration short_pause = run_work(WorkKind::kRouting, 500us);
  EXPECT_GT(short_pause, 10ms);
  now += short_pause;
  wait_for_core(160ms);
  EXPECT_GT(run_work(WorkKind::kRouting, 500us), 10 * short_pause);
}

TEST_F(OverloadControlTest, LargeNetworkToleratesLongerQueueUpToLimit) {
  control.set_network_size(60'000);
  wait_for_core(90ms);
  EXPECT_EQ(run_work(WorkKind::kRouting, 1ms), 0ms);
  wait_for_core(150ms);
  EXPECT_GT(run_work(WorkKind::kRouting, 1ms), 10ms);
}

TEST_F(OverloadControlTest, RoutingWorkDoesNotDelayApi) {
  wait_for_core(200ms);
  EXPECT_GT(run_work(WorkKind::kRouting, 5ms), 1s);
  EXPECT_EQ(run_work(WorkKind::kApi, 100us), 0ms);
}

TEST_F(OverloadControlTest, PausesAreLimited) {
  wait_for_core(10s);
  EXPECT_LT(run_work(WorkKind::kRouting, 1s), 2s);
  EXPECT_LT(run_work(WorkKind::kApi, 1s), 600ms);
}

TEST_F(OverloadControlTest, KeepalivesDuringPauseDoNotExtendIt) {
  wait_for_core(200ms);
  const Duration pause = run_work(WorkKind::kRouting, 1ms);
  const TimePoint resume_time = now + pause;
  now += 200ms;
  cpu_time += 5ms;
  EXPECT_EQ(control.begin_work(WorkKind::kRouting, now), resume_time);
}

TEST_F(OverloadControlTest, PausesEndWithOverload) {
  wait_for_core(500ms);
  EXPECT_GT(run_work(WorkKind::kRouting, 1ms), 0ms);
  now += 2s;
  EXPECT_EQ(run_work(WorkKind::kRouting, 10ms), 0ms);
}

}  // namespace
}  // namespace pomona

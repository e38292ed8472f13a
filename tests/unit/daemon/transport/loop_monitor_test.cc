#include "daemon/transport/loop_monitor.h"

#include <gtest/gtest.h>

#include <future>

#include "daemon/transport/clock.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

// The test's thread is the loop. Its samples pretend that a second has passed since it polled.
class LoopMonitorTest : public testing::Test {
 protected:
  LoopState sample_overdue_state() { return monitor.sample_state(poller.get_due_time() + 1s); }

  Poller poller;
  LoopMonitor monitor{poller};
};

TEST_F(LoopMonitorTest, RunnableLoopIsNotHungUntilItSpins) {
  monitor.sample_state(read_monotonic_clock());
  poller.run_ready_handlers();
  EXPECT_EQ(sample_overdue_state().hung_since, kNever);
  const Duration end = read_clock(CLOCK_THREAD_CPUTIME_ID) + LoopMonitor::kMaxSliceCpuTime;
  while (read_clock(CLOCK_THREAD_CPUTIME_ID) < end) {
  }
  EXPECT_NE(sample_overdue_state().hung_since, kNever);
  poller.run_ready_handlers();
  EXPECT_EQ(sample_overdue_state().hung_since, kNever);
}

TEST_F(LoopMonitorTest, LoopThatIsNotOverdueVouchesOnlyForItsLastProgress) {
  poller.run_ready_handlers();
  EXPECT_LT(monitor.sample_state(poller.get_due_time()).hung_since,
            poller.get_progress_time() + kMaxWakeupDelay);
}

TEST_F(LoopMonitorTest, BlockedLoopIsHung) {
  poller.run_ready_handlers();
  auto hang_time = std::async(std::launch::async, [this] {
    const TimePoint deadline = read_monotonic_clock() + 30s;
    TimePoint time = kNever;
    while (time == kNever && read_monotonic_clock() < deadline) {
      time = sample_overdue_state().hung_since;
    }
    return time;
  });
  EXPECT_NE(hang_time.get(), kNever);
}

}  // namespace
}  // namespace pomona

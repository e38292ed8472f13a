#include "daemon/pomonad/overload_control.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;

class OverloadControlTest : public testing::Test {
 protected:
  void SetUp() override { control.detect_overload(now, router_count); }

  // Returns whether the control then reports overload.
  bool wait_for_core(Duration duration) {
    now += duration;
    wait_time += duration;
    return control.detect_overload(now, router_count);
  }

  // Retries as the daemon does. Returns the delay that the admission reports.
  Duration wait_for_admission() {
    std::optional<Duration> delay;
    while (!(delay = control.admit_work(now))) {
      now = control.get_retry_time();
    }
    return *delay;
  }

  TimePoint now{1h};
  std::size_t router_count = 600;
  Duration wait_time{};
  double queue_length = 0;
  OverloadControl control{
      {.read_wait_time = [this] { return wait_time; }, .read_length = [this] { return queue_length; }}, 1};
};

TEST_F(OverloadControlTest, ShortWaitsAreNoOverload) {
  for (int slice = 0; slice < 100; ++slice) {
    now += 10ms;
    EXPECT_FALSE(wait_for_core(15ms));
  }
}

TEST_F(OverloadControlTest, LargeNetworkToleratesLongerWaitsUpToLimit) {
  router_count = 60'000;
  EXPECT_FALSE(wait_for_core(90ms));
  EXPECT_TRUE(wait_for_core(150ms));
}

TEST_F(OverloadControlTest, OverloadOutlastsItsLastLongWaitAndThenEnds) {
  EXPECT_TRUE(wait_for_core(60ms));
  now += 1500ms;
  EXPECT_TRUE(wait_for_core(0ms));
  now += 600ms;
  EXPECT_FALSE(wait_for_core(0ms));
}

TEST_F(OverloadControlTest, RestorationAtNormalDensityIsAdmittedAtOnce) {
  EXPECT_TRUE(wait_for_core(50ms));
  queue_length = 18;
  EXPECT_EQ(control.admit_work(now), 0ms);
  EXPECT_EQ(control.get_pause_count(), 0);
}

TEST_F(OverloadControlTest, LargeNetworkAdmitsShorterQueue) {
  router_count = 6000;
  EXPECT_FALSE(wait_for_core(50ms));
  queue_length = 18;
  EXPECT_EQ(control.admit_work(now), std::nullopt);
}

TEST_F(OverloadControlTest, WorkWaitsUntilQueueHasDrained) {
  const TimePoint start = now;
  queue_length = 150;
  EXPECT_EQ(control.admit_work(now), std::nullopt);
  now = control.get_retry_time();
  EXPECT_GE(now - start, 50ms);
  EXPECT_LE(now - start, 150ms);
  queue_length = 2;
  EXPECT_EQ(control.admit_work(now), now - start);
  EXPECT_EQ(control.get_pause_count(), 1);
}

TEST_F(OverloadControlTest, QueueThatNeverDrainsStarvesNoWork) {
  queue_length = 60;
  const Duration delay = wait_for_admission();
  EXPECT_GE(delay, 1s);
  EXPECT_LE(delay, 1150ms);
}

TEST_F(OverloadControlTest, NewWorkDoesNotInheritAgeOfCanceledWork) {
  queue_length = 30;
  EXPECT_EQ(control.admit_work(now), std::nullopt);
  control.cancel_wait();
  now += 10s;
  EXPECT_EQ(control.admit_work(now), std::nullopt);
}

TEST_F(OverloadControlTest, AdmissionCoversOnlyFewMilliseconds) {
  EXPECT_EQ(control.admit_work(now), 0ms);
  queue_length = 150;
  EXPECT_EQ(control.admit_work(now + 1ms), 0ms);
  EXPECT_EQ(control.admit_work(now + 5ms), std::nullopt);
}

TEST_F(OverloadControlTest, LongWaitsLowerAdmittedQueueLength) {
  queue_length = 5;
  EXPECT_TRUE(wait_for_core(400ms));
  EXPECT_EQ(control.admit_work(now), std::nullopt);
}

}  // namespace
}  // namespace pomona

#include "core/model/overload_policy.h"

#include <gtest/gtest.h>

#include "core/model/settings.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

class OverloadPolicyTest : public testing::Test {
 protected:
  OverloadPolicyTest() { policy.reconfigure({}); }

  // Records a slice every 100 ms.
  void run_with_lag(Duration duration, Duration lag) {
    for (const TimePoint end = now + duration; now < end;) {
      now += 100ms;
      policy.record_slice(now - lag, now);
    }
  }

  void record_ticks(int tick_count, Duration lag) {
    for (int count = 0; count < tick_count; ++count) {
      now += 200ms + lag;
      policy.record_tick(now - lag, now);
    }
  }

  OverloadPolicy policy;
  TimePoint now{1h};
};

TEST_F(OverloadPolicyTest, OneStallChangesNothing) {
  run_with_lag(1s, 1ms);
  run_with_lag(100ms, 5s);
  record_ticks(1, 5s);

  EXPECT_FALSE(policy.is_shedding_load());
  EXPECT_EQ(policy.get_batching_delay(), 0ms);
  EXPECT_EQ(policy.get_lease_grace().base, 0ms);
  EXPECT_EQ(policy.get_path_timeout(5, 30ms), 230ms);
}

TEST_F(OverloadPolicyTest, BatchingSlowsPlanningAndSuspendsRetransmissions) {
  run_with_lag(5s, 4ms);
  policy.record_planning(now);

  EXPECT_NEAR((policy.get_start_time(WorkClass::kPlanning) - now) / 1.0ms, 4000, 25);
  EXPECT_FALSE(policy.allows_retransmission());
  EXPECT_TRUE(policy.is_admitted(WorkClass::kMove));
  EXPECT_NEAR(policy.get_batching_delay() / 1.0ms, 64, 1);
  EXPECT_EQ(policy.get_input_delay(now), 0ms);
  EXPECT_NEAR(policy.get_timeout_grace() / 1.0ms, 2000, 10);
}

TEST_F(OverloadPolicyTest, BurstOfUnderASecondIsNotBatched) {
  run_with_lag(900ms, 10ms);
  EXPECT_FALSE(policy.is_batching());
  run_with_lag(400ms, 10ms);
  EXPECT_TRUE(policy.is_batching());
}

TEST_F(OverloadPolicyTest, BurstPausesPlanningAndIsBatchedInFullAboveItsLimit) {
  run_with_lag(400ms, 10ms);
  policy.record_planning(now);
  EXPECT_GT(policy.get_start_time(WorkClass::kPlanning), now + 1s);
  run_with_lag(400ms, 20ms);
  EXPECT_EQ(policy.get_batching_delay(), 100ms);
}

TEST_F(OverloadPolicyTest, RepairWindowsEndTheWaitOfInputsAndLeaveAGap) {
  run_with_lag(5s, 100ms);
  EXPECT_EQ(policy.get_input_delay(now), 100ms);
  ASSERT_TRUE(policy.open_repair_window(now, 1s));

  EXPECT_EQ(policy.get_input_delay(now), 0ms);
  EXPECT_EQ(policy.get_start_time(WorkClass::kRequest), now + kRepairWindow);
  EXPECT_LT(policy.get_start_time(WorkClass::kRestoration), now);
  EXPECT_FALSE(policy.open_repair_window(now + 10ms, kRepairWindow));
  for (const Duration time : {40ms, 80ms}) {
    EXPECT_TRUE(policy.open_repair_window(now + time, kRepairWindow));
  }
  EXPECT_EQ(policy.get_repair_window_end(), now + kMaxRepairWindow);
  EXPECT_EQ(policy.get_withdrawal_time(), now + kMaxRepairWindow - kWithdrawalLead);
  EXPECT_FALSE(policy.open_repair_window(now + kMaxRepairWindow + 49ms, kRepairWindow));
  EXPECT_TRUE(policy.open_repair_window(now + kMaxRepairWindow + 50ms, kRepairWindow));
}

TEST_F(OverloadPolicyTest, SaturationSuspendsMovesAndLengthensPathTimeouts) {
  run_with_lag(5s, 100ms);

  EXPECT_FALSE(policy.is_admitted(WorkClass::kMove));
  EXPECT_TRUE(policy.is_admitted(WorkClass::kRepair));
  EXPECT_EQ(policy.get_move_window(), 120);
  EXPECT_EQ(policy.get_path_timeout(5, 30ms), 230ms + 10 * 100ms);
  EXPECT_EQ(policy.get_lease_grace().base, Timers{}.hold_time);
}

TEST_F(OverloadPolicyTest, OverloadOutlastsAShortGapAndEndsAfterOneSecond) {
  run_with_lag(30s, 10ms);
  record_ticks(3, 100ms);
  run_with_lag(200ms, 10ms);
  const TimePoint gap_start = now;

  run_with_lag(900ms, 0ms);
  EXPECT_TRUE(policy.is_batching());
  EXPECT_GE(policy.get_lease_grace().base, 3s);
  EXPECT_TRUE(policy.is_sustained_after(gap_start - 1s));
  EXPECT_FALSE(policy.is_sustained_after(gap_start));

  run_with_lag(100ms, 0ms);
  EXPECT_FALSE(policy.is_batching());
  EXPECT_TRUE(policy.is_admitted(WorkClass::kMove));
  EXPECT_EQ(policy.get_lease_grace().base, 0ms);
  EXPECT_EQ(policy.get_lease_grace().max_renewal_grace, 0ms);
}

TEST_F(OverloadPolicyTest, ShedsLoadOnlyWhileConsecutiveSlicesAreVeryLate) {
  run_with_lag(200ms, 150ms);
  EXPECT_TRUE(policy.is_shedding_load());
  run_with_lag(100ms, 50ms);
  EXPECT_FALSE(policy.is_shedding_load());
}

TEST_F(OverloadPolicyTest, ShedsLoadAfterAFailureOnlyIfTheLagLasts) {
  policy.open_repair_window(now, kRepairWindow);
  run_with_lag(300ms, 150ms);
  EXPECT_FALSE(policy.is_shedding_load());
  run_with_lag(500ms, 150ms);
  EXPECT_TRUE(policy.is_shedding_load());
}

TEST_F(OverloadPolicyTest, SlippingTicksLengthenLeasesUpToALimit) {
  record_ticks(5, 2s);
  EXPECT_EQ(policy.get_lease_grace().base, Timers{}.hold_time + 3s);
  record_ticks(100, 0ms);
  EXPECT_EQ(policy.get_lease_grace().base, 0ms);
}

}  // namespace
}  // namespace pomona

#include "core/router/scheduler.h"

#include <gtest/gtest.h>

#include <deque>

#include "core/model/context.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

class SchedulerTest : public testing::Test {
 protected:
  struct FakeModule {
    TaskScheduler::TaskIndex index = 0;
    TimePoint deadline = kNever;
    int query_count = 0;
    std::function<void()> on_run = [] {};
  };

  // A run appends `name` to the slice's log, charges 5 units and clears the deadline.
  FakeModule& add_module(char name, WorkClass work_class, TaskTrigger trigger = TaskTrigger::kDeadlineOnly,
                         bool is_deferrable = false) {
    FakeModule& module = modules.emplace_back();
    const auto get_deadline = [&module] {
      ++module.query_count;
      return module.deadline;
    };
    const auto run = [this, &module, name] {
      run_log += name;
      context.budget.charge(5);
      module.deadline = kNever;
      module.on_run();
    };
    module.index = scheduler.add_task({work_class, trigger, is_deferrable, get_deadline, run});
    return module;
  }

  // Returns the names of the tasks that ran.
  std::string run_slice(Duration elapsed = 1ms) {
    now += elapsed;
    scheduler.run_ready_tasks();
    times = scheduler.plan_next_slice(kNever, 0ms);
    return std::exchange(run_log, {});
  }

  void run_until_quiet() {
    scheduler.record_change();
    run_slice(0ms);
    run_slice(0ms);
  }

  SliceTimes plan_batch(TimePoint payload_time = kNever) {
    scheduler.record_change();
    return scheduler.plan_next_slice(payload_time, 100ms);
  }

  Context context{.now = {.monotonic = TimePoint(1h)}};
  TimePoint& now = context.now.monotonic;
  TaskScheduler scheduler{context};
  std::deque<FakeModule> modules;
  std::string run_log;
  SliceTimes times;
};

TEST_F(SchedulerTest, RunsOnlyDueTasksInTheirOrder) {
  add_module('a', WorkClass::kRepair).deadline = now + 20ms;
  add_module('b', WorkClass::kRequest).deadline = now + 30ms;
  add_module('c', WorkClass::kMove).deadline = now + 10ms;
  run_until_quiet();
  EXPECT_EQ(times.next_deadline, now + 10ms);

  EXPECT_EQ(run_slice(20ms), "ac");
  EXPECT_EQ(times.next_deadline, now + 10ms);
}

TEST_F(SchedulerTest, QuietSliceTouchesOnlyLivenessAndWokenTasks) {
  add_module('l', WorkClass::kLiveness, TaskTrigger::kEverySlice).deadline = now;
  FakeModule& polled = add_module('p', WorkClass::kRequest, TaskTrigger::kChange);
  FakeModule& woken = add_module('w', WorkClass::kFlooding, TaskTrigger::kChange);
  run_until_quiet();
  polled.query_count = 0;
  woken.on_run = [&] { woken.deadline = now + 1s; };

  EXPECT_EQ(run_slice(), "l");
  scheduler.wake_task(woken.index);
  EXPECT_EQ(run_slice(), "lw");
  EXPECT_EQ(times.next_deadline, now + 1s);
  EXPECT_EQ(polled.query_count, 0);
}

TEST_F(SchedulerTest, ChangeRunsPollingTasksInTwoSlices) {
  add_module('d', WorkClass::kRepair);
  add_module('p', WorkClass::kRequest, TaskTrigger::kChange);
  run_until_quiet();

  scheduler.record_change();
  EXPECT_EQ(run_slice(), "p");
  EXPECT_EQ(times.next_deadline, kNever);
  EXPECT_EQ(run_slice(), "p");
  EXPECT_EQ(run_slice(), "");
}

TEST_F(SchedulerTest, WorkForALaterTaskRunsInTheSameSliceAndForAnEarlierOneInTheNext) {
  FakeModule& earlier = add_module('a', WorkClass::kRepair);
  FakeModule& source = add_module('b', WorkClass::kRequest);
  FakeModule& later = add_module('c', WorkClass::kMove);
  source.deadline = now + 1ms;
  source.on_run = [&] { earlier.deadline = later.deadline = now; };
  run_until_quiet();

  EXPECT_EQ(run_slice(), "bc");
  EXPECT_EQ(times.next_deadline, now);
  EXPECT_EQ(run_slice(0ms), "a");
}

TEST_F(SchedulerTest, CountsChargesByClass) {
  add_module('a', WorkClass::kRepair).deadline = now;
  add_module('b', WorkClass::kMove).deadline = now;
  add_module('c', WorkClass::kMove).deadline = now;
  run_slice();

  EXPECT_EQ(context.budget.get_total_units(WorkClass::kRepair), 5);
  EXPECT_EQ(context.budget.get_total_units(WorkClass::kMove), 10);
}

TEST_F(SchedulerTest, DeferrableTasksRunAtTheEndOfTheRepairWindow) {
  FakeModule& timed =
      add_module('t', WorkClass::kPlanning, TaskTrigger::kDeadlineOnly, /*is_deferrable=*/true);
  add_module('p', WorkClass::kRequest, TaskTrigger::kChange, /*is_deferrable=*/true);
  add_module('r', WorkClass::kRepair).deadline = now + 1ms;
  run_until_quiet();
  const TimePoint end_time = now + kRepairWindow;
  ASSERT_TRUE(context.overload.open_repair_window(now, kRepairWindow));
  timed.deadline = now;

  EXPECT_EQ(run_slice(), "r");
  EXPECT_EQ(run_slice(), "");
  EXPECT_EQ(run_slice(), "");
  EXPECT_EQ(times.next_deadline, end_time);
  EXPECT_EQ(run_slice(end_time - now), "tp");
}

TEST_F(SchedulerTest, EachClassMeetsTheBatchingInItsOwnWay) {
  FakeModule& liveness = add_module('l', WorkClass::kLiveness, TaskTrigger::kEverySlice);
  FakeModule& request = add_module('r', WorkClass::kRequest);
  FakeModule& flooding = add_module('f', WorkClass::kFlooding);

  request.deadline = now + 10ms;
  EXPECT_EQ(plan_batch().next_deadline, now + 100ms);
  EXPECT_EQ(plan_batch(/*payload_time=*/now).next_deadline, now);
  flooding.deadline = now;
  EXPECT_EQ(plan_batch().next_deadline, now + 50ms);
  liveness.deadline = now + 30ms;
  EXPECT_EQ(plan_batch().next_deadline, now + 30ms);
  request.deadline = now;
  EXPECT_EQ(plan_batch().next_deadline, now);
  EXPECT_EQ(plan_batch().read_deadline, now + 30ms);
}

}  // namespace
}  // namespace pomona

#include "testbed/sim/scheduler.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;

TEST(SchedulerTest, RunsTasksByTimeThenInTheOrderOfScheduling) {
  Scheduler scheduler;
  std::string order;
  scheduler.schedule_after(2ms, [&] { order += 'c'; });
  scheduler.schedule_after(1ms, [&] { order += 'a'; });
  scheduler.schedule_after(1ms, [&] { order += 'b'; });
  scheduler.schedule_after(4ms, [&] { order += 'd'; });

  EXPECT_FALSE(scheduler.run_until(TimePoint(3ms), [] { return false; }));

  EXPECT_EQ(order, "abc");
  EXPECT_EQ(scheduler.get_time(), TimePoint(3ms));
}

TEST(SchedulerTest, StopsAtTheHandlerThatMeetsThePredicate) {
  Scheduler scheduler;
  bool is_done = false;
  scheduler.schedule_after(1ms, [&] { scheduler.schedule_handler([&] { is_done = true; }); });

  EXPECT_TRUE(scheduler.run_until(TimePoint(1s), [&] { return is_done; }));

  EXPECT_EQ(scheduler.get_time(), TimePoint(1ms));
}

}  // namespace
}  // namespace pomona

#include "testbed/sim/machine.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;

TEST(MachineTest, JobsWaitForACoreInTheirOrder) {
  Scheduler scheduler;
  Machine machine(scheduler, 2);
  std::vector<Duration> start_times;
  for (const Duration cost : {5ms, 2ms, 4ms, 1ms, 1ms}) {
    machine.submit_job([&, cost] {
      start_times.push_back(scheduler.get_time().time_since_epoch());
      return cost;
    });
  }
  scheduler.run_until(TimePoint(1s), [] { return false; });
  EXPECT_THAT(start_times, testing::ElementsAre(0ms, 0ms, 2ms, 5ms, 6ms));
}

}  // namespace
}  // namespace pomona

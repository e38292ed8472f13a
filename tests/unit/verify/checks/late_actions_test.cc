#include "violation_matchers.h"

namespace pomona::verify {
namespace {

using namespace std::chrono_literals;

TEST(LateFault, InvalidatesTheRunInsteadOfBlamingARouter) {
  ViolationLog log;
  log.finish_action(log.begin_action(UnixTime(10s), "a punctual cut", {1}), UnixTime(10100ms));
  log.add_timing_violation(kUpMeansUp, "after the punctual cut", UnixTime(12s), 1);
  const auto late_kill = log.begin_action(UnixTime(20s), "a late kill", {1});
  log.add_timing_violation(kUpMeansUp, "before the kill", UnixTime(22s), 1);
  log.add_timing_violation(kUpMeansUp, "on another link", UnixTime(22s), 2);
  log.add_violation(kLiveness, "has no deadline", UnixTime(22s));
  log.finish_action(late_kill, UnixTime(24s));
  log.add_timing_violation(kOneMap, "within the deadline", UnixTime(25s), std::nullopt);
  log.add_timing_violation(kUpMeansUp, "after the deadline", UnixTime(27s), 1);

  EXPECT_THAT(log.get_violations(),
              testing::ElementsAre(
                  is_violation("P3", "punctual"), is_violation("testbed", "a late kill"),
                  is_violation("P3", "another link"), is_violation("liveness", "no deadline"),
                  is_violation("testbed", "within the deadline"), is_violation("P3", "after the deadline")));
}

}  // namespace
}  // namespace pomona::verify

#include "violation_matchers.h"

namespace pomona::verify {
namespace {

using namespace std::chrono_literals;

TEST(LateFault, InvalidatesTheRunInsteadOfBlamingARouter) {
  ViolationLog log;
  log.finish_action(log.begin_action(UnixTime(10s), "a punctual cut"), UnixTime(10100ms));
  log.add_violation(kUpMeansUp, "after the punctual cut", UnixTime(12s));
  const auto late_kill = log.begin_action(UnixTime(20s), "a late kill");
  log.add_violation(kUpMeansUp, "before the kill", UnixTime(22s));
  log.add_violation(kNoOverbooking, "has no deadline", UnixTime(22s));
  log.finish_action(late_kill, UnixTime(24s));
  log.add_violation(kUpMeansUp, "within the deadline", UnixTime(25s));
  log.add_violation(kUpMeansUp, "after the deadline", UnixTime(27s));

  EXPECT_THAT(log.get_violations(),
              testing::ElementsAre(is_violation("P3", "punctual"), is_violation("testbed", "a late kill"),
                                   is_violation("P1", "no deadline"), is_violation("testbed", "a late kill"),
                                   is_violation("P3", "after the deadline")));
}

}  // namespace
}  // namespace pomona::verify

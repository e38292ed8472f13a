// A write for a tunnel that a preemption has claimed as its victim.
#include "scenario.h"

namespace pomona {
namespace {

// The parameter is the delay in ms from the writes to the preempting request.
class VictimWrite : public Scenario, public testing::WithParamInterface<int> {};

TEST_P(VictimWrite, ThatHasWaitedInTheQueueIsNotRefusedForTheClaim) {
  start_network({{"ab"}, {.name = "bc", .delay = 100ms}, {"bd"}});
  add_tunnel("a/victim", {.tail_end = "b", .bandwidth_mbps = 600, .priority = 7});
  add_tunnel("b/blocker", {.tail_end = "d", .bandwidth_mbps = 1000, .priority = 0});
  wait_for_convergence();
  const PendingReply first = submit_put("a/victim", {.tail_end = "d", .bandwidth_mbps = 100, .priority = 7});
  const PendingReply second = submit_put("a/victim", {.tail_end = "b", .bandwidth_mbps = 100, .priority = 7});
  run_for(GetParam() * 1ms);
  const PendingReply preemptor =
      submit_put("a/gold", {.tail_end = "c", .bandwidth_mbps = 800, .priority = 0});

  EXPECT_EQ(get_outcome(wait_for_reply(first)), "refused: insufficient_bandwidth");
  EXPECT_EQ(get_outcome(wait_for_reply(second)), "ok");
  EXPECT_EQ(get_outcome(wait_for_reply(preemptor)), "ok");
}

INSTANTIATE_TEST_SUITE_P(Delays, VictimWrite, testing::Range(0, 3000, 100));

}  // namespace
}  // namespace pomona

// Routers that are short of CPU time, and so run late.
#include "scenario.h"

namespace pomona {
namespace {

class OverloadTest : public Scenario {
 protected:
  std::uint64_t count_adjacency_losses(const std::string& router) {
    return get_status(router).counters.at("adjacency_losses");
  }
};

// Each slice ends later than the lease that the slice before it had renewed.
TEST_F(OverloadTest, RoutersThatRunTwiceASecondKeepTheirAdjacency) {
  start_network({{"ab"}});
  for (int cycle = 0; cycle < 20; ++cycle) {
    for (const std::string router : {"a", "b"}) {
      apply_action(ResumeRouterAction{router});
      run_for(2ms);
      apply_action(PauseRouterAction{router});
      run_for(250ms);
    }
  }
  apply_action(ResumeRouterAction{"a"});
  apply_action(ResumeRouterAction{"b"});
  EXPECT_EQ(count_adjacency_losses("a") + count_adjacency_losses("b"), 0);
}

TEST_F(OverloadTest, RouterThatRunsLateExtendsItsLeasesUntilItRunsOnTime) {
  start_network({{"ab"}});
  for (int tick = 0; tick < 2; ++tick) {
    apply_action(PauseRouterAction{"a"});
    run_for(350ms);
    apply_action(ResumeRouterAction{"a"});
    run_for(10ms);
  }
  cut_link("ab", CutMode::kSilent);
  run_for(900ms);
  EXPECT_EQ(count_adjacency_losses("a"), 0);
  run_for(710ms);
  EXPECT_EQ(count_adjacency_losses("a"), 1);

  repair_link("ab");
  run_for(15s);
  cut_link("ab", CutMode::kSilent);
  run_for(810ms);
  EXPECT_EQ(count_adjacency_losses("a"), 2);
  repair_link("ab");
}

TEST_F(OverloadTest, RequestTimesOutWhileTheNextHopDoesNotRun) {
  start_network({{"ab"}}, {.timers = {.request_timeout = 300ms}});
  apply_action(PauseRouterAction{"b"});
  const auto start = get_simulator().get_time();
  EXPECT_EQ(get_outcome(put_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 1})), "timeout");
  EXPECT_LT(get_simulator().get_time() - start, 320ms);
  apply_action(ResumeRouterAction{"b"});
}

}  // namespace
}  // namespace pomona

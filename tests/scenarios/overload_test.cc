// Routers that are short of CPU time: they run late, and defer what can wait.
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

TEST_F(OverloadTest, SetupsTravelWithKeepalivesAndFailureNoticesAtOnce) {
  start_network(make_diamond());
  get_simulator().defer_work_for("b", 1h);
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  ASSERT_EQ(get_path("a/t"), (Path{"ab", "bd"}));

  cut_link("ac");  // Now only b can tell a.
  cut_link("bd");
  run_for(5ms);
  EXPECT_EQ(get_down_count("a/t"), 1);
  get_simulator().defer_work_for("b", 0s);
  repair_link("ac");
  repair_link("bd");
}

TEST_F(OverloadTest, RequestIsNotRefusedWhilePausesDelayTheRecordThatFreesItsPath) {
  start_network({{"ab"}, {"bc"}, {"cd"}});
  add_tunnel("c/full", {.tail_end = "d", .bandwidth_mbps = 1000});
  wait_for_convergence();

  // The record of c waits at b for longer than two pacing intervals.
  get_simulator().defer_work_for("b", 1500ms);
  get_simulator().defer_work_for("a", 1500ms);
  ASSERT_EQ(get_outcome(delete_tunnel("c/full")), "ok");
  run_for(10ms);
  const PendingReply reply = submit_put("a/t", {.tail_end = "d", .bandwidth_mbps = 1000});
  run_for(1s);
  get_simulator().defer_work_for("b", 1500ms);
  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
}

TEST_F(OverloadTest, RequestTimesOutWhileOnlyUrgentSlicesRun) {
  start_network({{"ab"}});
  run_for(50ms);  // The timeout must not depend on a keepalive tick.
  apply_action(PauseRouterAction{"b"});
  get_simulator().defer_work_for("a", 6s);
  const auto start = get_simulator().get_time();
  EXPECT_EQ(get_outcome(put_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 1})), "timeout");
  EXPECT_LT(get_simulator().get_time() - start, 5020ms);
  apply_action(ResumeRouterAction{"b"});
}

TEST_F(OverloadTest, RequestWithoutRoomIsRefusedAfterAPauseHasEnded) {
  start_network({{"ab"}});
  add_tunnel("a/full", {.tail_end = "b", .bandwidth_mbps = 1000});
  get_simulator().defer_work_for("a", 1500ms);
  EXPECT_EQ(get_outcome(put_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 1})),
            "refused: insufficient_bandwidth");
}

}  // namespace
}  // namespace pomona

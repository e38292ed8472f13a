// A failure is attributed to the right link, also across a pause or a quick restart.
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using FailureDetection = Scenario;

TEST_F(FailureDetection, RestartWithinTheHoldTimeIsDetectedAndReconciled) {
  start_network({{.name = "ab"}, {.name = "bc"}}, {}, {.power_loss_probability = 1});
  add_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 1000});

  restart_router("b");
  wait_for_convergence();

  EXPECT_GE(get_down_count("a/t"), 1);
  EXPECT_THAT(get_path("a/t"), ElementsAre("ab", "bc"));
  EXPECT_EQ(get_link("bc").reserved_mbps, 1000);
}

TEST_F(FailureDetection, FramesBufferedDuringAPauseDoNotRenewTheLease) {
  start_network({{.name = "ab"}});
  add_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 100});

  // The pause is too short to expire the lease, and at least one keepalive arrives during it.
  apply_action(PauseRouterAction{"a"});
  run_for(210ms);
  cut_link("ab", CutMode::kSilent);
  run_for(300ms);
  apply_action(ResumeRouterAction{"a"});
  run_for(Timers{}.hold_time - 300ms);

  EXPECT_FALSE(get_link("ab").is_up);
  run_for(2 * Timers{}.keepalive_interval + 10ms);  // The other end may still send a repair.
  EXPECT_FALSE(get_tunnel("a/t").is_up);
}

TEST_F(FailureDetection, LateResvDoesNotReportABrokenPathAsUp) {
  start_network(make_diamond());
  const PendingReply reply = submit_put("a/t", {.tail_end = "d", .bandwidth_mbps = 500});
  run_for(1ms);
  // The Resv waits in the head-end's socket while the path behind it fails.
  apply_action(PauseRouterAction{"a"});
  run_for(100ms);
  cut_link("bd");
  run_for(3s);
  apply_action(ResumeRouterAction{"a"});

  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "refused: unreachable");
  EXPECT_THAT(get_events("a/t"), IsEmpty());
}

class ParallelLinks : public Scenario, public testing::WithParamInterface<CutMode> {};

TEST_P(ParallelLinks, FailureMovesOnlyTheTunnelsOfThatLink) {
  start_network({{.name = "ab1"}, {.name = "ab2", .metric = 20}, {.name = "ab3", .metric = 30}});
  add_tunnel("a/first", {.tail_end = "b", .bandwidth_mbps = 1000});
  add_tunnel("a/second", {.tail_end = "b", .bandwidth_mbps = 1000});
  add_tunnel("b/reverse", {.tail_end = "a", .bandwidth_mbps = 1000});

  cut_link("ab1", GetParam());
  run_for(2s);

  EXPECT_THAT(get_path("a/first"), ElementsAre("ab3"));
  EXPECT_THAT(get_path("b/reverse"), ElementsAre("ab2"));
  EXPECT_THAT(get_path("a/second"), ElementsAre("ab2"));
  EXPECT_EQ(get_events("a/second").size(), 1);
}

INSTANTIATE_TEST_SUITE_P(CutModes, ParallelLinks,
                         testing::Values(CutMode::kSignal, CutMode::kSilent, CutMode::kOneWay),
                         [](const auto& lsp) { return std::string(get_enum_name(lsp.param)); });

}  // namespace
}  // namespace pomona

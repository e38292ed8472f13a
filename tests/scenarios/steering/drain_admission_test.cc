// A request that reaches its head-end before the record of a drain does.
#include "scenario.h"

namespace pomona {
namespace {

class DrainAdmission : public Scenario {
 protected:
  std::string put_after_drain(const Drain& drain, const std::string& tail_end) {
    start_network({{.name = "ab", .delay = 30ms}, {.name = "bc"}, {.name = "cd"}});
    wait_for_convergence();
    EXPECT_EQ(get_outcome(run_command("c", SetDrain{drain, true})), "ok");
    return get_outcome(put_tunnel("a/video", {.tail_end = tail_end, .bandwidth_mbps = 100}));
  }
};

TEST_F(DrainAdmission, OwnerRefusesItsDrainedOutgoingLink) {
  EXPECT_EQ(put_after_drain({DrainKind::kLink, "cd"}, "d"), "refused: drained");
}

TEST_F(DrainAdmission, FarEndRefusesItsDrainedIncomingLink) {
  EXPECT_EQ(put_after_drain({DrainKind::kLink, "bc"}, "c"), "refused: drained");
}

TEST_F(DrainAdmission, DrainedRouterRefusesTransit) {
  EXPECT_EQ(put_after_drain({DrainKind::kRouter, "c"}, "d"), "refused: drained");
}

TEST_F(DrainAdmission, OwnerRefusesAMoveOffAnotherDrain) {
  start_network({{"ad"}, {.name = "ac", .delay = 150ms}, {"cd"}});
  add_tunnel("a/video", {.tail_end = "d", .bandwidth_mbps = 100, .priority = 0});
  wait_for_convergence();
  set_drain({DrainKind::kLink, "ad"}, true);
  run_for(50ms);
  ASSERT_EQ(get_link("ac").reserved_mbps, 100);

  set_drain({DrainKind::kLink, "cd"}, true);
  ASSERT_EQ(get_link("cd").reserved_mbps, 0);
  wait_for_convergence();

  EXPECT_EQ(get_path("a/video"), LinkNames{"ad"});
}

TEST_F(DrainAdmission, RetryOfATunnelWithoutAnotherPathIsNoPendingWork) {
  start_network({{"ab"}});
  for (int index = 0; index < 500; ++index) {  // A retry takes several slices.
    add_tunnel("a/t" + std::to_string(index), {.tail_end = "b", .bandwidth_mbps = 1});
  }
  set_drain({DrainKind::kLink, "ab"}, true);
  wait_for_convergence();

  // The head-end retries every 2 s, so the polls cover one retry.
  int pending_count = 0;
  for (Duration delay{}; delay < 2100ms; delay += 20us) {
    get_simulator().fetch_status("a", [&](const QueryResult<StatusView>& status) {
      pending_count += status.value().has_pending_work ? 1 : 0;
    });
    run_for(20us);
  }
  run_for(100ms);
  EXPECT_EQ(pending_count, 0);
}

TEST_F(DrainAdmission, TunnelThatReturnsLateToItsSavedPathLeavesItsDrainSoon) {
  start_network({{"ab"}, {"bd"}, {"ac", 1000, 30}, {"cd", 1000, 30}, {"ae"}});
  add_tunnel("a/video", {.tail_end = "d", .bandwidth_mbps = 100});
  cut_link("cd");
  set_drain({DrainKind::kLink, "ab"}, true);
  wait_for_convergence();
  apply_action(KillRouterAction{"a"});
  cut_link("bd");
  apply_action(StartRouterAction{"a"});
  run_for(6s);
  repair_link("bd");
  run_for(500ms);
  ASSERT_THAT(get_path("a/video"), testing::ElementsAre("ab", "bd"));

  repair_link("cd");
  run_for(3s);
  EXPECT_THAT(get_path("a/video"), testing::ElementsAre("ac", "cd"));
}

TEST_F(DrainAdmission, KnownDrainOfARouterWaivesNoDrainOfItsLink) {
  start_network({{"ax"}, {"xd"}, {.name = "ac", .delay = 150ms}, {"cx"}});
  add_tunnel("a/video", {.tail_end = "d", .bandwidth_mbps = 100, .priority = 0});
  set_drain({DrainKind::kRouter, "x"}, true);
  wait_for_convergence();
  set_drain({DrainKind::kLink, "ax"}, true);
  run_for(50ms);
  ASSERT_EQ(get_link("ac").reserved_mbps, 100);

  set_drain({DrainKind::kLink, "cx"}, true);
  ASSERT_EQ(get_link("cx").reserved_mbps, 0);
  wait_for_convergence();

  EXPECT_EQ(get_path("a/video"), (LinkNames{"ax", "xd"}));
}

// The parameter is whether the link beside "cd" has room.
class DrainDuringAMove : public Scenario, public testing::WithParamInterface<bool> {};

TEST_P(DrainDuringAMove, IsALastResortForAConstraint) {
  start_network({{"ad"},
                 {.name = "ac", .delay = 150ms},
                 {"cd"},
                 {"cd2", GetParam() ? 1000 : 10, 90},
                 {.name = "ce", .srlgs = {"x"}}});
  add_tunnel("a/video", {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.exclude_srlgs = {"x"}}});
  wait_for_convergence();
  ASSERT_EQ(get_outcome(reconfigure_link("ad", [](LinkSettings& link) { link.srlgs = {"x"}; })), "ok");
  run_for(50ms);
  ASSERT_EQ(get_link("ac").reserved_mbps, 100);

  set_drain({DrainKind::kLink, "cd"}, true);
  run_for(3s);

  EXPECT_EQ(get_path("a/video"), (LinkNames{"ac", GetParam() ? "cd2" : "cd"}));
  EXPECT_EQ(get_events("a/video").size(), 2);
  // The final audit knows only the initial SRLGs.
  ASSERT_EQ(get_outcome(reconfigure_link("ad", [](LinkSettings& link) { link.srlgs = {}; })), "ok");
}

INSTANTIATE_TEST_SUITE_P(SpareLink, DrainDuringAMove, testing::Bool());

// `pomona drain router b --wait` does not count the victim, which starts at b.
TEST_F(DrainAdmission, LinkListsATransitSetupThatHoldsOnlyAClaim) {
  start_network({{"ab"}, {"bc"}, {.name = "cd", .delay = 150ms}});
  add_tunnel("b/local", {.tail_end = "c", .bandwidth_mbps = 900});
  wait_for_convergence();
  const PendingReply reply = submit_put("a/video", {.tail_end = "d", .bandwidth_mbps = 500, .priority = 0});
  run_for(1600ms);

  EXPECT_THAT(get_link("bc").claims, testing::Optional(testing::ElementsAre(testing::Field(
                                         &ReservationView::tunnel, TunnelName{"a", "video"}))));
  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
  EXPECT_FALSE(get_link("bc").claims.has_value());
}

TEST_F(DrainAdmission, DrainedRouterIsATailEnd) {
  EXPECT_EQ(put_after_drain({DrainKind::kRouter, "c"}, "c"), "ok");
}

using DrainedTailEnd = Scenario;

TEST_F(DrainedTailEnd, NewTailEndAddsNoTransitToADrainedRouter) {
  start_network({{"ab"}, {"bc"}});
  add_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 100});
  set_drain({DrainKind::kRouter, "b"}, true);
  wait_for_convergence();

  EXPECT_EQ(get_outcome(put_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 100})), "refused: drained");
}

}  // namespace
}  // namespace pomona

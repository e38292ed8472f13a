// Moves that a stale database, overlapping drains or the removal of several links could prevent.
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;

// The parameter shifts the trigger against the pacing interval of bandwidth records.
class MovesOnStaleDatabase : public Scenario, public testing::WithParamInterface<Duration> {
 protected:
  void SetUp() override {
    start_network({{"ab"}, {"bc"}, {"cz"}, {.name = "ad", .metric = 20}, {.name = "dz", .metric = 20}});
    add_tunnel("a/t", {.tail_end = "z", .bandwidth_mbps = 600});
  }

  void wait_for_trigger_time() {
    wait_for_convergence();
    run_for(GetParam());
  }
};

TEST_P(MovesOnStaleDatabase, TunnelReturnsAfterAShortCut) {
  wait_for_trigger_time();
  cut_link("ab");
  run_for(50ms);

  repair_link("ab");
  run_for(3s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ab", "bc", "cz"));
}

TEST_P(MovesOnStaleDatabase, TunnelReturnsAfterAShortDrain) {
  wait_for_trigger_time();
  set_drain({DrainKind::kLink, "ab"}, true);
  run_for(100ms);

  set_drain({DrainKind::kLink, "ab"}, false);
  run_for(3s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ab", "bc", "cz"));
}

TEST_P(MovesOnStaleDatabase, TunnelLeavesACongestedLinkForBandwidthThatWasJustFreed) {
  add_tunnel("d/other", {.tail_end = "z", .bandwidth_mbps = 600});
  wait_for_trigger_time();
  ASSERT_EQ(get_outcome(delete_tunnel("d/other")), "ok");

  set_load("ab", 900);
  run_for(3s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ad", "dz"));
}

INSTANTIATE_TEST_SUITE_P(Phases, MovesOnStaleDatabase, testing::Values(0ms, 200ms, 400ms, 600ms, 800ms));

using MandatoryMoves = Scenario;

TEST_F(MandatoryMoves, LeaveADrainedLinkIntoADrainedRouter) {
  start_network({{"ab"}, {.name = "ab2", .metric = 20}, {"bc"}});
  add_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 1});

  set_drain({DrainKind::kRouter, "b"}, true);
  set_drain({DrainKind::kLink, "ab"}, true);
  run_for(3s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ab2", "bc"));
}

TEST_F(MandatoryMoves, AvoidAllLinksThatOneReloadRemoves) {
  std::vector<ScenarioLink> links{{"ac"}, {"cb"}};
  for (int index = 0; index < 12; ++index) {
    links.push_back({"ab" + std::to_string(index)});
  }
  start_network(links);
  add_tunnel("b/t", {.tail_end = "a", .bandwidth_mbps = 1});
  const RouterSettings old_settings = get_simulator().get_settings("a");
  RouterSettings settings = old_settings;
  std::erase_if(settings.links, [](const LinkSettings& link) { return link.neighbor == "b"; });

  EXPECT_EQ(get_outcome(run_command("a", Reconfigure{settings})), "ok");

  EXPECT_THAT(get_path("b/t"), ElementsAre("cb", "ac"));
  EXPECT_EQ(get_events("b/t").size(), 2);
  ASSERT_EQ(get_outcome(run_command("a", Reconfigure{old_settings})), "ok");
}

}  // namespace
}  // namespace pomona

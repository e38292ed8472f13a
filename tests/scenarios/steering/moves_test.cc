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

using OptionalMoves = Scenario;

TEST_F(OptionalMoves, TunnelLeavesAConstantLoadOnceAnotherPathIsFree) {
  start_network({{.name = "ab"}, {.name = "ac"}, {.name = "cb"}});
  add_tunnel("c/blocker", {.tail_end = "b", .bandwidth_mbps = 900});
  set_load("ab", 900);
  wait_for_convergence();
  add_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 500});
  run_for(65s);  // The next periodic retry is over 10 s away.
  ASSERT_THAT(get_path("a/t"), ElementsAre("ab"));

  ASSERT_EQ(get_outcome(delete_tunnel("c/blocker")), "ok");
  run_for(10s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "cb"));
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(OptionalMoves, PassVisitsEveryTunnelAlthoughOthersAreAdded) {
  start_network(make_diamond());
  set_drain({DrainKind::kLink, "bd"}, true);
  wait_for_convergence();
  for (int index = 0; index < 20; ++index) {
    add_tunnel("a/old" + std::to_string(index), {.tail_end = "d", .bandwidth_mbps = 1});
  }

  set_drain({DrainKind::kLink, "bd"}, false);
  run_for(100ms);
  for (int index = 0; index < 20; ++index) {
    submit_put("a/new" + std::to_string(index), {.tail_end = "b", .bandwidth_mbps = 1});
  }
  run_for(3s);

  EXPECT_EQ(get_link("bd").reserved_mbps, 20);
}

class MandatoryMoves : public Scenario {
 protected:
  // Starts a reload of "a" without its links to "b".
  PendingReply submit_link_removal() {
    RouterSettings settings = old_settings_ = get_simulator().get_settings("a");
    std::erase_if(settings.links, [](const LinkSettings& link) { return link.neighbor == "b"; });
    return submit_command("a", Reconfigure{std::move(settings)});
  }

  void restore_links() { ASSERT_EQ(get_outcome(run_command("a", Reconfigure{old_settings_})), "ok"); }

 private:
  RouterSettings old_settings_;
};

TEST_F(MandatoryMoves, LeaveADrainedLinkIntoADrainedRouter) {
  start_network({{"ab"}, {.name = "ab2", .metric = 20}, {"bc"}});
  add_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 1});

  set_drain({DrainKind::kRouter, "b"}, true);
  set_drain({DrainKind::kLink, "ab"}, true);
  run_for(3s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ab2", "bc"));
}

TEST_F(MandatoryMoves, LeaveAPathThatARaisedDelayMakesTooLong) {
  start_network({{.name = "ab", .delay = 185ms},
                 {.name = "bx", .delay = 185ms},
                 {.name = "xy", .delay = 185ms},
                 {.name = "yc", .delay = 185ms},
                 {.name = "ac", .metric = 100}});
  add_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 1});

  ASSERT_EQ(get_outcome(reconfigure_link("ab", [](LinkSettings& link) { link.delay = 190ms; })), "ok");
  run_for(1s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ac"));
  ASSERT_EQ(get_outcome(reconfigure_link("ab", [](LinkSettings& link) { link.delay = 185ms; })), "ok");
}

using RaisedDelay = Scenario;

TEST_F(RaisedDelay, LeavesATunnelConfirmed) {
  const std::vector<ScenarioLink> links{{"ab"}, {"bc"}, {"cd"}, {"de"}, {"ef"}, {"fg"}, {"gh"}, {"hi"}};
  start_network(links);
  add_tunnel("a/t", {.tail_end = "i", .bandwidth_mbps = 1});
  const auto set_delays = [&](Duration delay) {
    for (const ScenarioLink& link : links) {
      ASSERT_EQ(
          get_outcome(reconfigure_link(link.name, [&](LinkSettings& settings) { settings.delay = delay; })),
          "ok");
      get_simulator().set_link_conditions(link.name, {.queueing_delay = delay - link.delay});
      run_for(1s);
    }
  };

  allow_violations("link_delay_exceeded");  // Only one end of each link declares the new delay.
  set_delays(85ms);
  run_for(20s);

  EXPECT_EQ(get_down_count("a/t"), 0);
  set_delays(1ms);
}

TEST_F(MandatoryMoves, AvoidAllLinksThatOneReloadRemoves) {
  std::vector<ScenarioLink> links{{"ac"}, {"cb"}};
  for (int index = 0; index < 12; ++index) {
    links.push_back({"ab" + std::to_string(index)});
  }
  start_network(links);
  add_tunnel("b/t", {.tail_end = "a", .bandwidth_mbps = 1});

  EXPECT_EQ(get_outcome(wait_for_reply(submit_link_removal())), "ok");

  EXPECT_THAT(get_path("b/t"), ElementsAre("cb", "ac"));
  EXPECT_EQ(get_events("b/t").size(), 2);
  restore_links();
}

TEST_F(MandatoryMoves, LinkThatIsBeingRemovedAdmitsNoArrivingTunnel) {
  start_network({{.name = "ab", .delay = 20ms}, {"ac"}, {"cb"}});
  add_tunnel("b/t", {.tail_end = "a", .bandwidth_mbps = 1});

  const PendingReply reply = submit_link_removal();
  for (int index = 0; !reply->has_value(); ++index) {
    submit_put("b/t" + std::to_string(index), {.tail_end = "a", .bandwidth_mbps = 1});
    run_for(10ms);
  }

  EXPECT_EQ(get_outcome(**reply), "ok");
  restore_links();
}

TEST_F(MandatoryMoves, LinkAdmitsArrivingTunnelsAgainOnceItsRemovalIsRefused) {
  start_network({{"ab"}, {"ac"}});
  add_tunnel("b/t", {.tail_end = "a", .bandwidth_mbps = 1});

  ASSERT_EQ(get_outcome(wait_for_reply(submit_link_removal())), "refused");

  add_tunnel("b/new", {.tail_end = "a", .bandwidth_mbps = 1});
}

// The tunnels "h/high" and "l/low" cross "mz", whose spare has room for one of them.
class DrainOrders : public Scenario {
 protected:
  void start_with_delay(Duration high_delay) {
    start_network({{.name = "hm", .delay = high_delay},
                   {"lm"},
                   {.name = "mz", .capacity_mbps = 2000},
                   {.name = "mz2", .metric = 20}});
    add_tunnel("l/low", {.tail_end = "z", .bandwidth_mbps = 600});
    wait_for_convergence();
    add_tunnel("h/high", {.tail_end = "z", .bandwidth_mbps = 600, .priority = 0});
  }

  void expect_that_high_leaves() {
    set_drain({DrainKind::kLink, "mz"}, true);
    run_for(3s);
    EXPECT_THAT(get_path("h/high"), ElementsAre("hm", "mz2"));
  }
};

TEST_F(DrainOrders, CountAPriorityThatIsNotAdvertisedYet) {
  start_with_delay(5ms);

  expect_that_high_leaves();
}

TEST_F(DrainOrders, IncludeATunnelThatCannotLeaveAnEarlierDrain) {
  start_with_delay(5ms);
  set_drain({DrainKind::kLink, "hm"}, true);
  run_for(3500ms);

  expect_that_high_leaves();
}

TEST_F(DrainOrders, AllowForADistantHeadEnd) {
  start_with_delay(150ms);
  wait_for_convergence();

  expect_that_high_leaves();
}

TEST_F(DrainOrders, DoNotStartAgainForATunnelThatAlreadyWaits) {
  std::vector<ScenarioLink> links = make_diamond();
  for (int index = 0; index < 10; ++index) {
    links.push_back({"de" + std::to_string(index)});
  }
  start_network(links);
  add_tunnel("a/low", {.tail_end = "d", .bandwidth_mbps = 1});
  add_tunnel("e/high", {.tail_end = "d", .bandwidth_mbps = 1, .priority = 0});
  set_drain({DrainKind::kRouter, "e"}, true);

  set_drain({DrainKind::kLink, "bd"}, true);
  for (int index = 0; index < 9; ++index) {
    run_for(100ms);
    set_drain({DrainKind::kLink, "de" + std::to_string(index)}, true);
  }

  EXPECT_THAT(get_path("a/low"), ElementsAre("ac", "cd"));
}

}  // namespace
}  // namespace pomona

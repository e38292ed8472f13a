// The moves that take no tunnel down: drains, capacity changes, congestion relief and reoptimization.
#include <fmt/core.h>

#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;

class Steering : public Scenario {
 protected:
  void SetUp() override {
    std::vector<ScenarioLink> links = make_diamond();
    std::ranges::find(links, "bd", &ScenarioLink::name)->srlgs = {"conduit"};
    start_network(links);
    add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 400, .priority = 3});
  }

  Reply set_capacity(const std::string& link, Mbps capacity_mbps) {
    return reconfigure_link(link, [capacity_mbps](LinkSettings& settings) {
      settings.capacity_mbps = capacity_mbps;
      settings.reservable_mbps = capacity_mbps;
    });
  }

  Reply remove_link(const std::string& router, const std::string& link) {
    RouterSettings settings = get_simulator().get_settings(router);
    std::erase_if(settings.links, [&](const LinkSettings& entry) { return entry.name == link; });
    return run_command(router, Reconfigure{std::move(settings)});
  }

  const LinkNames short_path{"ab", "bd"};
  const LinkNames long_path{"ac", "cd"};
};

class Draining : public Steering, public testing::WithParamInterface<Drain> {};

TEST_P(Draining, MovesTheTunnelAwayAndBackWithoutTakingItDown) {
  set_drain(GetParam(), true);
  run_for(1s);
  EXPECT_EQ(get_path("a/t"), long_path);
  EXPECT_EQ(get_events("a/t").back().cause, ChangeCause::kDrain);

  set_drain(GetParam(), false);
  wait_for_convergence();
  EXPECT_EQ(get_path("a/t"), short_path);
  EXPECT_EQ(get_down_count("a/t"), 0);
}

INSTANTIATE_TEST_SUITE_P(Steering, Draining,
                         testing::Values(Drain{DrainKind::kLink, "bd"}, Drain{DrainKind::kRouter, "b"},
                                         Drain{DrainKind::kSrlg, "conduit"}),
                         [](const auto& lsp) { return std::string(get_enum_name(lsp.param.kind)); });

TEST_F(Steering, RouterWithoutAnyCopyOfItsDrainsAttractsNoTunnel) {
  start_network({{.name = "ym"},
                 {.name = "mz"},
                 {.name = "yz", .metric = 100},
                 {.name = "zn"},
                 {.name = "zo"},
                 {.name = "zp"}});
  add_tunnel("y/t", {.tail_end = "z", .bandwidth_mbps = 100});
  const std::vector<ReplicaView> replicas = get_status("m").replicas;
  for (const ReplicaView& replica : replicas) {
    apply_action(KillRouterAction{replica.name});
  }

  restart_router("m", DiskChoice::kEmpty);
  run_for(30s);
  EXPECT_EQ(get_status("m").up_link_count, 2);
  EXPECT_THAT(get_path("y/t"), ElementsAre("yz"));

  for (const ReplicaView& replica : replicas) {
    apply_action(StartRouterAction{replica.name});
  }
  run_for(30s);
  EXPECT_THAT(get_path("y/t"), ElementsAre("ym", "mz"));
}

TEST_F(Steering, OverlappingDrainsClearIndependently) {
  set_drain({DrainKind::kLink, "bd"}, true);
  set_drain({DrainKind::kSrlg, "conduit"}, true);

  set_drain({DrainKind::kLink, "bd"}, false);
  wait_for_convergence();
  EXPECT_EQ(get_path("a/t"), long_path);

  set_drain({DrainKind::kSrlg, "conduit"}, false);
  wait_for_convergence();
  EXPECT_EQ(get_path("a/t"), short_path);
}

TEST_F(Steering, DrainCoversALinkThatJoinsItsSrlg) {
  set_drain({DrainKind::kSrlg, "conduit"}, true);
  const auto join_srlg = [](LinkSettings& link) { link.srlgs = {"conduit"}; };

  ASSERT_EQ(get_outcome(reconfigure_link("ac", join_srlg)), "ok");
  wait_for_convergence();
  EXPECT_TRUE(get_link("ac").is_drained);

  set_drain({DrainKind::kSrlg, "conduit"}, false);
  wait_for_convergence();
  EXPECT_FALSE(get_link("ac").is_drained);
}

TEST_F(Steering, DeadRouterIsDrainedThroughANeighbor) {
  const Drain drain{DrainKind::kRouter, "b"};
  apply_action(KillRouterAction{"b"});
  ASSERT_EQ(get_outcome(run_command("d", SetDrain{drain, true})), "ok");
  wait_for_convergence();

  apply_action(StartRouterAction{"b"});
  wait_for_convergence();
  EXPECT_EQ(get_path("a/t"), long_path);
  EXPECT_EQ(get_events("a/t").back().cause, ChangeCause::kRestoration);
  add_tunnel("a/terminating", {.tail_end = "b", .bandwidth_mbps = 100});

  ASSERT_EQ(get_outcome(run_command("d", SetDrain{drain, false})), "ok");
  wait_for_convergence();
  EXPECT_EQ(get_path("a/t"), short_path);
}

TEST_F(Steering, DrainSurvivesARestartOnEmptyDisks) {
  set_drain({DrainKind::kLink, "bd"}, true);

  restart_router("b", DiskChoice::kEmpty);
  restart_router("d", DiskChoice::kEmpty);
  wait_for_convergence();

  EXPECT_TRUE(get_link("bd").is_drained);
  EXPECT_EQ(get_path("a/t"), long_path);
}

TEST_F(Steering, DrainedLinkIsALastResortForRestoration) {
  set_drain({DrainKind::kLink, "bd"}, true);
  wait_for_convergence();

  cut_link("cd");
  run_for(500ms);
  EXPECT_EQ(get_path("a/t"), short_path);

  repair_link("cd");
  wait_for_convergence();
  EXPECT_EQ(get_path("a/t"), long_path);
}

TEST_F(Steering, TunnelWithoutAnAlternativeStaysUpOnADrainedLink) {
  cut_link("cd");

  set_drain({DrainKind::kLink, "bd"}, true);
  wait_for_convergence();

  EXPECT_EQ(get_path("a/t"), short_path);
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(Steering, LoweringACapacityFirstMovesTunnelsAway) {
  EXPECT_EQ(get_outcome(set_capacity("bd", 300)), "ok");

  EXPECT_EQ(get_link("bd").reservable_mbps, 300);
  EXPECT_EQ(get_path("a/t"), long_path);
  EXPECT_EQ(get_down_count("a/t"), 0);
  EXPECT_EQ(get_outcome(set_capacity("bd", 1000)), "ok");
}

TEST_F(Steering, LoweringACapacityIsRefusedWithTheTunnelsThatCannotMove) {
  cut_link("cd");

  const Reply reply = set_capacity("bd", 300);

  ASSERT_FALSE(reply.has_value());
  EXPECT_EQ(reply.error().code, ErrorCode::kRefused);
  EXPECT_THAT(reply.error().blocking_tunnels, ElementsAre(TunnelName{"a", "t"}));
  EXPECT_EQ(get_link("bd").reservable_mbps, 1000);
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(Steering, NewTunnelAvoidsALinkThatItWouldCongest) {
  set_load("bd", 500);
  run_for(2s);

  add_tunnel("a/new", {.tail_end = "d", .bandwidth_mbps = 200});

  EXPECT_EQ(get_path("a/new"), long_path);
  EXPECT_EQ(get_path("a/t"), short_path);
}

TEST_F(Steering, RemovingALinkFirstMovesTheTunnelsThatArriveOnIt) {
  const RouterSettings original = get_simulator().get_settings("d");

  EXPECT_EQ(get_outcome(remove_link("d", "bd")), "ok");

  run_for(1s);
  EXPECT_EQ(get_path("a/t"), long_path);
  EXPECT_EQ(get_down_count("a/t"), 0);
  EXPECT_EQ(get_outcome(run_command("d", Reconfigure{original})), "ok");
}

TEST_F(Steering, RemovingALinkIsRefusedIfAnArrivingTunnelCannotMove) {
  add_tunnel("a/pinned", {.tail_end = "d", .bandwidth_mbps = 400, .constraints = {.explicit_hops = {{"b"}}}});

  const Reply reply = remove_link("d", "bd");

  ASSERT_EQ(get_outcome(reply), "refused");
  EXPECT_THAT(reply.error().blocking_tunnels, ElementsAre(TunnelName{"a", "pinned"}));
  EXPECT_EQ(get_down_count("a/pinned"), 0);
}

TEST_F(Steering, CongestionMovesJustEnoughOfTheLowestPriorityAndTheyReturn) {
  add_tunnel("a/low", {.tail_end = "d", .bandwidth_mbps = 400});

  set_load("bd", 500);
  run_for(1s);
  EXPECT_EQ(get_path("a/low"), long_path);
  EXPECT_EQ(get_events("a/low").back().cause, ChangeCause::kCongestion);
  EXPECT_FALSE(get_link("bd").is_congested);

  set_load("bd", 0);
  wait_for_convergence();
  EXPECT_EQ(get_path("a/low"), short_path);
  EXPECT_EQ(get_down_count("a/low"), 0);
  EXPECT_EQ(get_events("a/t").size(), 1);
}

TEST_F(Steering, TunnelReturnsWhenTheLoadExpires) {
  ASSERT_EQ(get_outcome(run_command("b", SetLoads{.loads = {{"bd", 900}}, .expiry = 2s})), "ok");
  run_for(1s);
  EXPECT_EQ(get_path("a/t"), long_path);

  wait_for_convergence();
  EXPECT_EQ(get_path("a/t"), short_path);
}

TEST_F(Steering, NextTunnelMovesIfTheLowestPriorityCannot) {
  add_tunnel("a/pinned", {.tail_end = "d", .bandwidth_mbps = 400, .constraints = {.explicit_hops = {{"b"}}}});

  set_load("bd", 500);
  run_for(1s);

  EXPECT_EQ(get_path("a/pinned"), short_path);
  EXPECT_EQ(get_path("a/t"), long_path);
}

using SpreadingHotSpot = Scenario;

TEST_F(SpreadingHotSpot, TunnelDeclinesAThirdMoveAndTheNextOneMoves) {
  start_network({{"ab1", 1000, 10}, {"ab2", 1000, 20}, {"ab3", 1000, 30}, {"ab4", 1000, 40}});
  add_tunnel("a/low", {.tail_end = "b", .bandwidth_mbps = 400});
  for (const char* link : {"ab1", "ab2"}) {
    set_load(link, 900);
    run_for(200ms);
  }
  add_tunnel("a/high", {.tail_end = "b", .bandwidth_mbps = 400, .priority = 0});
  ASSERT_EQ(get_link("ab3").reserved_mbps, 800);

  set_load("ab3", 500);
  run_for(200ms);
  EXPECT_EQ(get_path("a/low"), LinkNames{"ab3"});
  EXPECT_EQ(get_path("a/high"), LinkNames{"ab4"});

  run_for(3s);
  set_load("ab3", 900);
  run_for(200ms);
  EXPECT_EQ(get_path("a/low"), LinkNames{"ab4"});
}

TEST_F(SpreadingHotSpot, NoiseDoesNotMoveATunnelAThirdTimeAfterAResize) {
  start_network({{"ab1", 1000, 10}, {"ab2", 1000, 20}, {"ab3", 1000, 30}});
  add_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 400});
  set_load("ab1", 630);
  run_for(200ms);
  set_load("ab2", 900);
  run_for(5s);
  set_load("ab1", 580);
  run_for(2s);
  ASSERT_EQ(get_outcome(resize_tunnel("a/t", 410)), "ok");
  ASSERT_EQ(get_path("a/t"), LinkNames{"ab1"});

  set_load("ab1", 620);
  run_for(1s);
  EXPECT_EQ(get_path("a/t"), LinkNames{"ab1"});

  set_load("ab1", 900);
  run_for(1s);
  EXPECT_EQ(get_path("a/t"), LinkNames{"ab3"});
}

TEST_F(Steering, TunnelMovesBackAfterARepair) {
  cut_link("bd");
  run_for(100ms);
  ASSERT_EQ(get_path("a/t"), long_path);
  const std::size_t down_count = get_down_count("a/t");

  repair_link("bd");
  wait_for_convergence();

  EXPECT_EQ(get_path("a/t"), short_path);
  EXPECT_EQ(get_down_count("a/t"), down_count);
}

using UnrelievableCongestion = Scenario;

TEST_F(UnrelievableCongestion, MovesStopUnderConstantLoadOnTwoEqualPaths) {
  start_network({{.name = "ab"}, {.name = "bd"}, {.name = "ac"}, {.name = "cd"}});
  for (int index = 0; index < 8; ++index) {
    add_tunnel(fmt::format("a/t{}", index), {.tail_end = "d", .bandwidth_mbps = 100});
  }

  // The two paths together lack 200 Mbit/s, so one of them stays congested whatever moves.
  set_load("bd", 700);
  set_load("cd", 700);
  run_for(60s);

  for (int index = 0; index < 8; ++index) {
    const std::string tunnel = fmt::format("a/t{}", index);
    EXPECT_LE(get_events(tunnel).size(), 2) << tunnel << " moved more than once";
    EXPECT_EQ(get_down_count(tunnel), 0) << tunnel;
  }
}

}  // namespace
}  // namespace pomona

// The tunnels that fitted together before routers or links went missing all return.
#include <fmt/format.h>

#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;

class EarlierPath : public Scenario {
 protected:
  static TunnelSpec make_protected_spec(const std::string& tail_end, Mbps bandwidth_mbps,
                                        Priority priority = kLowestPriority) {
    return {.tail_end = tail_end,
            .bandwidth_mbps = bandwidth_mbps,
            .priority = priority,
            .protection = Protection::kStandby};
  }

  void kill_routers(std::string_view routers) {
    std::ranges::for_each(routers, [this](char router) { apply_action(KillRouterAction{{router}}); });
  }
  void start_routers(std::string_view routers) {
    std::ranges::for_each(routers, [this](char router) { apply_action(StartRouterAction{{router}}); });
  }

  void cut_links_one_by_one(const LinkNames& links) {
    for (const std::string& link : links) {
      cut_link(link);
      run_for(2s);
    }
  }

  // a/plain fills ac on its way to x, so a/bank has its standby over d.
  void start_with_standby_beside_a_full_link() {
    start_network({{"ab"}, {"bz"}, {"ac"}, {"cz", 1000, 20}, {"cx"}, {"ad", 1000, 50}, {"dz", 1000, 50}});
    add_tunnel("a/plain", {.tail_end = "x", .bandwidth_mbps = 1000, .constraints = {.max_hops = 2}});
    add_tunnel("a/bank", make_protected_spec("z", 500));
    wait_for_convergence();
    ASSERT_THAT(get_tunnel("a/bank").standby_path, ElementsAre("ad", "dz"));
  }
};

TEST_F(EarlierPath, TunnelLeavesThePathOfALateHeadEnd) {
  start_network({{"ab", 5000, 20}, {"bd", 5000, 20}, {"ac", 6000, 15}, {"bc", 6000, 15}, {"cd", 6000, 15}});
  add_tunnel("b/large", {.tail_end = "d", .bandwidth_mbps = 6000});
  add_tunnel("a/small", {.tail_end = "d", .bandwidth_mbps = 5000});
  wait_for_convergence();
  kill_routers("b");
  run_for(3s);
  ASSERT_THAT(get_path("a/small"), ElementsAre("ac", "cd"));
  const std::size_t down_count = get_down_count("a/small");
  start_routers("b");
  wait_for_convergence();
  EXPECT_TRUE(get_tunnel("b/large").is_up);
  EXPECT_EQ(get_down_count("a/small"), down_count);
  EXPECT_TRUE(get_events("a/small").back().setup.gives_way);
  EXPECT_THAT(get_tunnel("a/small").history.back().message, testing::StartsWith("gave way"));

  // The earlier path outlives a crash of the head-end that has left it.
  run_for(4min);  // An earlier second loss would make the links of b unstable.
  kill_routers("b");
  run_for(5s);
  restart_router("a");
  run_for(5s);
  start_routers("b");
  wait_for_convergence();
  EXPECT_TRUE(get_tunnel("b/large").is_up);
}

TEST_F(EarlierPath, NewStandbyWaitsForTheLinksThatAreReturning) {
  start_with_standby_beside_a_full_link();
  kill_routers("xz");
  run_for(3s);
  start_routers("z");
  run_for(600ms);
  start_routers("x");
  wait_for_convergence();
  EXPECT_TRUE(get_tunnel("a/plain").is_up);
  for (const TunnelEvent& event : get_events("a/bank")) {
    EXPECT_THAT(event.standby_path, testing::Not(testing::Contains("ac")));
  }
}

TEST_F(EarlierPath, NewStandbyIsReleasedForADownTunnel) {
  start_with_standby_beside_a_full_link();
  kill_routers("dx");
  wait_for_convergence();
  ASSERT_THAT(get_tunnel("a/bank").standby_path, ElementsAre("ac", "cz"));
  start_routers("x");
  wait_for_convergence();
  EXPECT_TRUE(get_tunnel("a/plain").is_up);
  EXPECT_EQ(get_down_count("a/bank"), 0);
}

TEST_F(EarlierPath, StandbyReturnsAheadOfReoptimizationsAfterACrash) {
  start_network({{"ab"}, {"bz"}, {"am", 1000, 20}, {"mz"}, {"hm"}, {"hz", 1000, 100}});
  add_tunnel("a/bank", make_protected_spec("z", 1000, 0));
  add_tunnel("h/low", {.tail_end = "z", .bandwidth_mbps = 500});
  wait_for_convergence();
  kill_routers("a");
  run_for(1s);
  start_routers("a");
  wait_for_convergence();
  EXPECT_THAT(get_tunnel("a/bank").standby_path, ElementsAre("am", "mz"));
  EXPECT_THAT(get_path("h/low"), ElementsAre("hz"));
}

TEST_F(EarlierPath, ThatIsCongestedGetsNoTunnelBack) {
  start_network({{"az1", 1000, 10, 1ms, {}, {"red"}}, {"az2", 1000, 20}, {"ya", 1000, 100}, {"yw"}, {"wz"}});
  add_tunnel("a/video", {.tail_end = "z", .bandwidth_mbps = 600, .constraints = {.max_hops = 1}});
  TunnelSpec spec = make_protected_spec("z", 600);
  spec.constraints.exclude_admin_groups = {"red"};
  add_tunnel("y/bank", spec);
  cut_link("ya");
  run_for(2s);
  set_load("az1", 900);
  run_for(15s);
  ASSERT_THAT(get_path("a/video"), ElementsAre("az2"));
  repair_link("ya");
  wait_for_convergence();
  EXPECT_THAT(get_path("a/video"), ElementsAre("az2"));
}

// m/large and s/small have their first paths over k and p. On their second ones, they would hold each other's
// first paths, and leave no room for e/extra.
TEST_F(EarlierPath, ThroughARouterThatStartsLateIsAwaited) {
  start_network({{"sp", 9000, 1},
                 {"pm", 9000, 1},
                 {"em", 9000, 1},
                 {"sk", 9000, 30},
                 {"mk", 9000},
                 {"mz"},
                 {"kz", 800}});
  add_tunnel("s/small", {.tail_end = "z", .bandwidth_mbps = 600});
  add_tunnel("e/extra", {.tail_end = "z", .bandwidth_mbps = 400});
  add_tunnel("m/large", {.tail_end = "z", .bandwidth_mbps = 800});
  wait_for_convergence();
  kill_routers("ekmpsz");
  for (const std::string_view routers : {"mz", "ks", "ep"}) {
    run_for(5s);
    start_routers(routers);
  }
  wait_for_convergence();
  EXPECT_THAT(get_path("e/extra"), ElementsAre("em", "mz"));
}

TEST_F(EarlierPath, ThroughARouterThatStaysDownIsGivenUp) {
  start_network(make_diamond());
  add_tunnel("a/bank", {.tail_end = "d", .bandwidth_mbps = 600});
  wait_for_convergence();
  kill_routers("ab");
  run_for(2s);
  start_routers("a");
  wait_for_convergence();
  EXPECT_THAT(get_path("a/bank"), ElementsAre("ac", "cd"));
}

TEST_F(EarlierPath, ThroughARouterThatStaysDownIsGivenUpBeforeARequestTakesTheOtherPath) {
  start_network({{"ab"}, {"bd"}, {"ac", 1000, 30}, {"cd", 1000, 30}, {"ae"}});
  const TunnelSpec spec{.tail_end = "d", .bandwidth_mbps = 600};
  add_tunnel("a/saved", spec);
  wait_for_convergence();
  kill_routers("a");
  run_for(1s);
  kill_routers("b");
  run_for(2s);
  start_routers("a");
  run_for(3s);
  ASSERT_FALSE(get_tunnel("a/saved").is_up);
  EXPECT_EQ(get_outcome(put_tunnel("a/new", spec)), "refused: insufficient_bandwidth");
  EXPECT_TRUE(get_tunnel("a/saved").is_up);
}

// y/owner fills az, on which a/waiting has no room.
class DownTunnel : public EarlierPath {
 protected:
  DownTunnel() {
    start_network({{"az"}, {"ya"}, {"wa"}, {"wz", 1}});
    add_tunnel("y/owner", spec_);
    EXPECT_TRUE(run_command("a", PutTunnel{.name = "waiting", .spec = spec_, .restore = RestoreOptions()}));
    wait_for_convergence();
  }

  const TunnelSpec spec_{.tail_end = "z", .bandwidth_mbps = 600};
};

TEST_F(DownTunnel, TakesFreedBandwidthAtOnceBesideAnUnreachableRouter) {
  kill_routers("w");
  run_for(2s);
  ASSERT_TRUE(delete_tunnel("y/owner"));
  run_for(1s);
  EXPECT_TRUE(get_tunnel("a/waiting").is_up);
  start_routers("w");
}

TEST_F(DownTunnel, LeavesTheBandwidthOfAHeadEndThatStartsLate) {
  kill_routers("awyz");
  start_routers("awz");
  run_for(5s);
  start_routers("y");
  wait_for_convergence();
  EXPECT_TRUE(get_tunnel("y/owner").is_up);
}

TEST_F(DownTunnel, TakesTheBandwidthOfAHeadEndThatStaysDown) {
  kill_routers("ay");
  start_routers("a");
  wait_for_convergence();
  EXPECT_TRUE(get_tunnel("a/waiting").is_up);
}

// y/bulk is down, and needs 600 of the 1000 Mbit/s of the link `azspare` once `ya` is repaired.
class ClaimedLink : public EarlierPath {
 protected:
  void start_with_down_tunnel(std::vector<ScenarioLink> links) {
    links.insert(links.end(), {{"azspare", 1000, 30}, {"ya"}, {"yw", 1}, {"wz", 1}});
    start_network(links);
    add_tunnel("y/bulk", {.tail_end = "z", .bandwidth_mbps = 600});
    cut_link("ya");
  }

  void expect_standby_on_spare_link() {
    for (int step = 0; step < 100; ++step) {
      ASSERT_THAT(get_tunnel("a/voice").standby_path, ElementsAre("azspare"));
      run_for(100ms);
    }
  }
};

TEST_F(ClaimedLink, KeepsAStandbyWhoseBandwidthCannotSuffice) {
  start_with_down_tunnel({{"az1", 100, 10}, {"az2", 100, 15}});
  add_tunnel("a/voice", make_protected_spec("z", 10));
  add_tunnel("a/new", {.tail_end = "z", .bandwidth_mbps = 700});
  cut_link("az2");
  run_for(3s);
  repair_link("ya");
  expect_standby_on_spare_link();
}

TEST_F(ClaimedLink, KeepsAStandbyIfAnotherLinkOfThePathStaysFull) {
  start_network(
      {{"az1", 500, 10}, {"az2", 500, 15}, {"azspare", 1000, 30}, {"zx"}, {"ya"}, {"yw", 1}, {"wz", 1}});
  add_tunnel("y/bulk", {.tail_end = "x", .bandwidth_mbps = 600});
  cut_link("ya");
  add_tunnel("a/voice", make_protected_spec("z", 500));
  cut_link("az2");
  run_for(3s);
  add_tunnel("z/new", {.tail_end = "x", .bandwidth_mbps = 600});
  repair_link("ya");
  expect_standby_on_spare_link();
}

TEST_F(ClaimedLink, KeepsAStandbyIfTheOtherOfferCannotMove) {
  start_with_down_tunnel({{"az1", 100, 10}, {"az2", 100, 15}, {"az3", 700, 20}});
  add_tunnel("a/voice", make_protected_spec("z", 10));
  add_tunnel("a/video", {.tail_end = "z", .bandwidth_mbps = 700});
  cut_link("az2");
  cut_link("az3");
  run_for(3s);
  repair_link("ya");
  expect_standby_on_spare_link();
}

TEST_F(ClaimedLink, IsLeftByTheStandbysOfTwoHeadEndsThatSufficeTogether) {
  start_with_down_tunnel(
      {{"bz1", 500, 10}, {"bz2", 500, 15}, {"ba", 500}, {"cz1", 500, 10}, {"cz2", 500, 15}, {"ca", 500}});
  add_tunnel("b/t", make_protected_spec("z", 450));
  add_tunnel("c/t", make_protected_spec("z", 450));
  cut_link("bz2");
  cut_link("cz2");
  run_for(3s);
  ASSERT_EQ(get_link("azspare").reserved_mbps, 900);
  repair_link("ya");
  wait_for_convergence();
  EXPECT_TRUE(get_tunnel("y/bulk").is_up);
}

TEST_F(ClaimedLink, KeepsTheStandbyThatHadItBeforeAllRoutersStopped) {
  start_with_down_tunnel({{"az1"}});
  add_tunnel("a/voice", make_protected_spec("z", 500));
  repair_link("ya");
  run_for(35s);
  kill_routers("awyz");
  run_for(1s);
  start_routers("awyz");
  wait_for_convergence();
  EXPECT_THAT(get_tunnel("a/voice").standby_path, ElementsAre("azspare"));
}

TEST_F(ClaimedLink, IsLeftWhileAnUnrelatedRouterIsUnreachable) {
  start_with_down_tunnel({{"az1", 500, 30}, {"zx"}});
  cut_link("azspare");
  add_tunnel("a/voice", {.tail_end = "z", .bandwidth_mbps = 500});
  repair_link("azspare");
  cut_link("az1");
  run_for(8s);
  kill_routers("x");
  run_for(2s);
  repair_link("az1");
  repair_link("ya");
  wait_for_convergence();
  EXPECT_TRUE(get_tunnel("y/bulk").is_up);
  start_routers("x");
}

TEST_F(ClaimedLink, IsNotLeftAtTheCostOfAStandbyOfAHigherPriority) {
  start_with_down_tunnel(
      {{"az1", 500, 10, 1ms, {"conduit"}}, {"az2", 500, 15}, {"az3", 500, 40, 1ms, {"conduit"}}});
  add_tunnel("a/voice", make_protected_spec("z", 500, 0));
  cut_links_one_by_one({"az1", "az2"});
  ASSERT_THAT(get_path("a/voice"), ElementsAre("azspare"));
  repair_link("ya");
  repair_link("az1");
  wait_for_convergence();
  EXPECT_THAT(get_tunnel("a/voice").standby_path, testing::Not(testing::IsEmpty()));
}

TEST_F(ClaimedLink, IsNotLeftForADrainedLinkOfTheStandby) {
  start_with_down_tunnel({{"am1", 500, 5}, {"mz", 500, 5}, {"az2", 500, 20}, {"am2", 500, 40}});
  add_tunnel("a/voice", make_protected_spec("z", 500));
  cut_links_one_by_one({"am1", "az2"});
  set_drain({DrainKind::kLink, "mz"}, true);
  run_for(4s);
  ASSERT_THAT(get_tunnel("a/voice").standby_path, ElementsAre("am2", "mz"));
  repair_link("ya");
  repair_link("am1");
  wait_for_convergence();
  EXPECT_THAT(get_path("a/voice"), ElementsAre("azspare"));
}

TEST_F(ClaimedLink, IsNotLeftByTwoTunnelsThatTogetherCongestALink) {
  start_with_down_tunnel({{"az1", 590, 10}, {"ba", 290}, {"ca", 290}});
  for (const char* name : {"b/t", "c/t"}) {
    add_tunnel(name, {.tail_end = "z", .bandwidth_mbps = 290, .priority = 0});
  }
  cut_links_one_by_one({"az1"});
  set_load("az1", 200);
  run_for(3s);
  repair_link("ya");
  repair_link("az1");
  for (int step = 0; step < 100; ++step) {
    run_for(50ms);
    ASSERT_LE(get_link("az1").reserved_mbps, 290);
  }
}

TEST_F(EarlierPath, LinkThatATunnelHasKeptIsNotVacated) {
  start_network({{"am"}, {"mz"}, {"mz2", 1000, 20}, {"az", 1000, 50}, {"mx"}});
  add_tunnel("a/bank", make_protected_spec("z", 400));
  add_tunnel("a/small", {.tail_end = "m", .bandwidth_mbps = 300, .constraints = {.max_hops = 1}});
  add_tunnel("a/gold",
             {.tail_end = "m", .bandwidth_mbps = 500, .priority = 3, .constraints = {.max_hops = 1}});
  set_drain({DrainKind::kLink, "mz"}, true);
  cut_links_one_by_one({"mx"});
  ASSERT_FALSE(get_tunnel("a/small").is_up);
  repair_link("mx");
  wait_for_convergence();
  EXPECT_THAT(get_tunnel("a/bank").standby_path, testing::Not(testing::IsEmpty()));
}

TEST_F(ClaimedLink, DoesNotEndAHoldDownWhenItReturns) {
  start_with_down_tunnel({});
  run_for(3s);
  ASSERT_TRUE(run_command("y", PutTunnel{.name = "bulk",
                                         .spec = get_tunnel("y/bulk").spec,
                                         .restore = RestoreOptions{.hold_down = true}}));
  repair_link("ya");
  run_for(8s);
  EXPECT_FALSE(get_tunnel("y/bulk").is_up);
}

TEST_F(ClaimedLink, IsNotLeftForAnUnstableLink) {
  start_with_down_tunnel({{"az1", 500, 10}});
  add_tunnel("a/voice", {.tail_end = "z", .bandwidth_mbps = 500});
  for (int count = 0; count < 2; ++count) {
    cut_link("az1");
    run_for(500ms);
    repair_link("az1");
    run_for(1s);
  }
  run_for(5s);
  ASSERT_THAT(get_path("a/voice"), ElementsAre("azspare"));
  repair_link("ya");
  wait_for_convergence();
  EXPECT_THAT(get_path("a/voice"), ElementsAre("azspare"));
}

TEST_F(ClaimedLink, IsNotLeftForAStandbyOnAnUnstableLink) {
  start_with_down_tunnel({{"az1", 500, 10}, {"az2", 500, 15}});
  add_tunnel("a/voice", {.tail_end = "z", .bandwidth_mbps = 500, .protection = Protection::kStandby});
  cut_link("az1");
  run_for(2s);
  for (int count = 0; count < 2; ++count) {
    cut_link("az2");
    run_for(500ms);
    repair_link("az2");
    run_for(1s);
  }
  run_for(5s);
  ASSERT_THAT(get_path("a/voice"), ElementsAre("azspare"));
  repair_link("ya");
  wait_for_convergence();
  EXPECT_THAT(get_path("a/voice"), ElementsAre("azspare"));
}

TEST_F(ClaimedLink, IsNotLeftForAStandbyOnACongestedLink) {
  start_with_down_tunnel({{"az1", 500, 10}, {"az2", 500, 15}});
  add_tunnel("a/voice", {.tail_end = "z", .bandwidth_mbps = 500, .protection = Protection::kStandby});
  cut_link("az1");
  run_for(2s);
  cut_link("az2");
  set_load("az2", 500);
  run_for(5s);
  repair_link("az2");
  run_for(5s);
  ASSERT_THAT(get_path("a/voice"), ElementsAre("azspare"));
  repair_link("ya");
  run_for(5s);
  EXPECT_THAT(get_path("a/voice"), ElementsAre("azspare"));
}

TEST_F(EarlierPath, OfADownTunnelOutlivesACrash) {
  start_network({{"ab", 1000, 10}, {"ab2", 1000, 20}, {"ab3", 10, 30}});
  // A search by size would put the two largest tunnels on the first link, and leave one down.
  const std::array<Mbps, 6> bandwidths_mbps{450, 300, 250, 440, 290, 270};
  for (const Mbps bandwidth_mbps : bandwidths_mbps) {
    add_tunnel(fmt::format("a/t{}", bandwidth_mbps), {.tail_end = "b", .bandwidth_mbps = bandwidth_mbps});
  }
  cut_link("ab");
  cut_link("ab2");
  wait_for_convergence();
  restart_router("a");
  wait_for_convergence();
  repair_link("ab");
  repair_link("ab2");
  wait_for_convergence();
  EXPECT_EQ(get_status("a").down_tunnel_count, 0);
}

}  // namespace
}  // namespace pomona

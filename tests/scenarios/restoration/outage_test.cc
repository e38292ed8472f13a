// What a tunnel reports while it is down, and how it returns.
#include <fmt/core.h>

#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Three paths lead from h to z. The tunnel of the far head-end f fits only on the shortest,
// which the tunnels of the near head-end n would prefer.
class SharedConduit : public Scenario {
 protected:
  void SetUp() override {
    start_network({{.name = "fh", .delay = 15ms},
                   {.name = "nh"},
                   {.name = "hz"},
                   {.name = "hp"},
                   {.name = "pz", .capacity_mbps = 500},
                   {.name = "hq"},
                   {.name = "qz", .capacity_mbps = 500}});
    add_tunnel("f/large", {.tail_end = "z", .bandwidth_mbps = 1000});
    add_tunnel("n/small1", {.tail_end = "z", .bandwidth_mbps = 400});
    add_tunnel("n/small2", {.tail_end = "z", .bandwidth_mbps = 400});
    wait_for_convergence();
  }

  void expect_all_tunnels_up() {
    wait_for_convergence();
    EXPECT_EQ(get_status("f").up_tunnel_count + get_status("n").up_tunnel_count, 3);
  }
};

TEST_F(SharedConduit, TunnelsReturnAlthoughItsLinksReturnOneByOne) {
  for (const char* link : {"hz", "pz", "qz"}) {
    cut_link(link);
  }
  wait_for_convergence();

  for (const char* link : {"hz", "pz", "qz"}) {
    repair_link(link);
    run_for(300ms);
  }

  expect_all_tunnels_up();
}

TEST_F(SharedConduit, TunnelsReturnAlthoughAllRoutersStartOneByOne) {
  for (const char* router : {"n", "h", "z", "p", "q", "f"}) {
    apply_action(KillRouterAction{router});
  }

  for (const char* router : {"n", "h", "z", "p", "q", "f"}) {
    apply_action(StartRouterAction{router});
    run_for(400ms);
  }

  expect_all_tunnels_up();
}

using Outages = Scenario;

TEST_F(Outages, RestorationWaitsForTheVictimsOfEachLinkInTurn) {
  const std::string chain = "abcdefghijklm";
  const std::string head_ends = "nopqrstuvwxy";
  std::vector<ScenarioLink> links{{"am"}};
  for (std::size_t index = 0; index < head_ends.size(); ++index) {
    links.push_back({.name = chain.substr(index, 2), .delay = 20ms});
    links.push_back({.name = {head_ends[index], chain[index]}, .delay = 100ms});
  }
  start_network(links);
  add_tunnel("a/gold", {.tail_end = "m", .bandwidth_mbps = 600, .priority = 0});
  for (std::size_t index = 0; index < head_ends.size(); ++index) {
    add_tunnel(head_ends.substr(index, 1) + "/victim",
               {.tail_end = chain.substr(index + 1, 1), .bandwidth_mbps = 600});
  }
  wait_for_convergence();

  cut_link("am");
  run_for(5s);

  EXPECT_TRUE(get_tunnel("a/gold").is_up);
  EXPECT_EQ(get_down_count("y/victim"), 1);
}

TEST_F(Outages, RestoredTunnelsKeepTheirOldPathsAlthoughOneIsDrained) {
  start_network({{.name = "az", .delay = 9ms}, {.name = "az2", .metric = 20}});
  set_drain({DrainKind::kLink, "az"}, true);
  wait_for_convergence();
  PutTunnel put{
      .name = "storage", .spec = {.tail_end = "z", .bandwidth_mbps = 600}, .restore = RestoreOptions{{"az"}}};
  ASSERT_EQ(get_outcome(run_command("a", put)), "ok");
  run_for(500ms);

  put.name = "trading";
  put.spec.constraints.max_delay = 2ms;
  put.restore = RestoreOptions{{"az2"}};

  EXPECT_THAT(get_tunnel_result(run_command("a", put)).tunnel.path, ElementsAre("az2"));
  EXPECT_THAT(get_path("a/storage"), ElementsAre("az"));
}

TEST_F(Outages, LastPathIsCompleteAfterARestartBehindTheCut) {
  start_network({{"ab"}, {"bc"}, {"cd"}});
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 1});
  cut_link("ab");
  run_for(3s);

  restart_router("a");
  wait_for_convergence();

  EXPECT_THAT(get_tunnel("a/t").last_path, ElementsAre("ab", "bc", "cd"));
}

TEST_F(Outages, TunnelThatStaysDownAfterItsTailEndReturnsDisplacesNoneInARestart) {
  start_network({{"ab"}, {"bc"}});
  add_tunnel("a/old", {.tail_end = "c", .bandwidth_mbps = 800});
  cut_link("bc");
  run_for(4s);
  add_tunnel("a/new", {.tail_end = "b", .bandwidth_mbps = 500});
  repair_link("bc");
  wait_for_convergence();

  restart_router("a");
  wait_for_convergence();

  EXPECT_TRUE(get_tunnel("a/new").is_up);
}

// Searches would place "third" on "ab", and leave one of the others no path.
TEST_F(Outages, TunnelsThatAreStuckOnADrainReturnToTheirPathsAfterARestart) {
  start_network({{.name = "ab", .srlgs = {"s"}},
                 {.name = "ac", .capacity_mbps = 600},
                 {.name = "cb", .capacity_mbps = 600, .srlgs = {"s"}}});
  add_tunnel("a/first", {.tail_end = "b", .bandwidth_mbps = 500});
  add_tunnel("a/second", {.tail_end = "b", .bandwidth_mbps = 500});
  add_tunnel("a/third", {.tail_end = "b", .bandwidth_mbps = 600});
  set_drain({DrainKind::kSrlg, "s"}, true);
  wait_for_convergence();

  restart_router("a");
  wait_for_convergence();

  EXPECT_THAT(get_path("a/first"), ElementsAre("ab"));
  EXPECT_THAT(get_path("a/second"), ElementsAre("ab"));
  EXPECT_THAT(get_path("a/third"), ElementsAre("ac", "cb"));
}

TEST_F(Outages, TunnelLeavesALastPathThatWasDrainedWhileItsHeadEndWasDown) {
  start_network(make_diamond());
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 500});
  apply_action(KillRouterAction{"a"});
  run_for(1s);
  set_drain({DrainKind::kLink, "bd"}, true);

  apply_action(StartRouterAction{"a"});
  wait_for_convergence();

  EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "cd"));
}

TEST_F(Outages, RevertedChangeRevertsTheSavedPath) {
  start_network({{.name = "ab", .capacity_mbps = 600}, {.name = "ab2", .metric = 20}});
  add_tunnel("a/video", {.tail_end = "b", .bandwidth_mbps = 600});
  run_for(1s);
  get_network().set_disk_health("a", DiskHealth::kStalled);
  ASSERT_EQ(get_outcome(resize_tunnel("a/video", 900)), "timeout");
  cut_link("ab2");
  get_network().set_disk_health("a", DiskHealth::kHealthy);
  wait_for_convergence();
  repair_link("ab2");
  wait_for_convergence();

  restart_router("a");
  wait_for_convergence();

  EXPECT_EQ(std::ranges::count(get_events("a/video"), LinkNames{"ab2"}, &TunnelEvent::path), 0);
}

// "a/t" is down because "bc" has only 400 Mbit/s available.
class OutageReason : public Scenario {
 protected:
  void SetUp() override {
    start_network({{"az"}, {"ab"}, {"bc"}, {"cz"}});
    add_tunnel("a/t", {.tail_end = "z", .bandwidth_mbps = 600});
    add_tunnel("b/other", {.tail_end = "c", .bandwidth_mbps = 600});
    cut_link("az");
    wait_for_convergence();
  }

  Reason get_reason() {
    run_for(3s);
    return get_tunnel("a/t").reason.value();
  }
};

TEST_F(OutageReason, FollowsASecondCut) {
  cut_link("bc");

  const Reason reason = get_reason();
  EXPECT_EQ(reason.code, ReasonCode::kUnreachable);
  EXPECT_THAT(reason.blocking_links, IsEmpty());
}

TEST_F(OutageReason, FollowsTheAvailableBandwidth) {
  ASSERT_EQ(get_outcome(resize_tunnel("b/other", 900)), "ok");

  EXPECT_THAT(get_reason().blocking_links,
              ElementsAre(BlockingLink{"bc", "b", ReasonCode::kInsufficientBandwidth, 600, 100}));
}

TEST_F(OutageReason, NamesTheLinkThatStillBlocks) {
  add_tunnel("c/other", {.tail_end = "z", .bandwidth_mbps = 700});
  run_for(2s);
  ASSERT_EQ(get_outcome(delete_tunnel("b/other")), "ok");

  EXPECT_THAT(get_reason().blocking_links,
              ElementsAre(BlockingLink{"cz", "c", ReasonCode::kInsufficientBandwidth, 600, 300}));
}

TEST_F(Outages, RerouteOf3000TunnelsTakesFewAttemptsAndExplainsEachLoss) {
  constexpr int kTunnelCount = 3000;
  // The three alternatives to hz hold 2,400 of the tunnels together.
  std::vector<ScenarioLink> links{{.name = "hz", .capacity_mbps = 30'000}};
  for (const std::uint32_t metric : {20U, 30U, 40U}) {
    links.push_back({.name = fmt::format("hz{}", metric), .capacity_mbps = 8000, .metric = metric});
  }
  std::vector<std::string> tunnels;
  for (const char head_end : {'a', 'b', 'c'}) {
    links.push_back({.name = fmt::format("{}h", head_end), .capacity_mbps = 30'000});
    for (int index = 0; index < kTunnelCount / 3; ++index) {
      tunnels.push_back(fmt::format("{}/t{}", head_end, index));
    }
  }
  start_network(links);
  for (const std::string& tunnel : tunnels) {
    submit_put(tunnel, {.tail_end = "z", .bandwidth_mbps = 10});
  }
  wait_for_convergence();
  ASSERT_EQ(get_link("hz").reserved_mbps, 30'000);

  cut_link("hz");
  wait_for_convergence();

  int up_count = 0;
  for (const std::string& tunnel : tunnels) {
    if (const TunnelView view = get_tunnel(tunnel); view.is_up) {
      ++up_count;
      EXPECT_LE(get_events(tunnel).back().setup.attempt_count, 4) << tunnel;
    } else {
      EXPECT_EQ(view.reason.value().code, ReasonCode::kInsufficientBandwidth) << tunnel;
    }
  }
  EXPECT_EQ(up_count, 2400);
}

}  // namespace
}  // namespace pomona

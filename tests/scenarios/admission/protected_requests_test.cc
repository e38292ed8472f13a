// The rules for requests, applied to the two paths of a protected tunnel.
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

class ProtectedRequest : public Scenario {
 protected:
  static TunnelSpec make_spec(Mbps bandwidth_mbps, Priority priority = kLowestPriority) {
    return {.tail_end = "z",
            .bandwidth_mbps = bandwidth_mbps,
            .priority = priority,
            .protection = Protection::kStandby};
  }

  // Three disjoint paths from a to z: over b, c and d, in ascending order of their metrics.
  void start_three_paths(Mbps last_capacity_mbps = 1000) {
    start_network({{"ab"},
                   {"bz"},
                   {"ac", 1000, 20},
                   {"cz", 1000, 20},
                   {"ad", last_capacity_mbps, 30},
                   {"dz", 1000, 30}});
  }

  void fill_last_link(const std::string& router, Mbps bandwidth_mbps) {
    add_tunnel(router + "/low",
               {.tail_end = "z", .bandwidth_mbps = bandwidth_mbps, .constraints = {.max_hops = 1}});
  }
};

TEST_F(ProtectedRequest, ExactlyOneOfTwoThatRaceForTheSameLinksWins) {
  start_network({{"am", 1000, 10, 5ms},
                 {"an", 1000, 20, 30ms},
                 {"bm", 1000, 20, 30ms},
                 {"bn", 1000, 10, 5ms},
                 {"mz"},
                 {"nz"}});
  wait_for_convergence();
  const PendingReply first = submit_put("a/t", make_spec(700));
  const PendingReply second = submit_put("b/t", make_spec(700));
  EXPECT_THAT((std::array{get_outcome(wait_for_reply(first)), get_outcome(wait_for_reply(second))}),
              UnorderedElementsAre("ok", "refused: insufficient_bandwidth"));
}

TEST_F(ProtectedRequest, NotifiesNoVictimBeforeBothPathsAreAdmitted) {
  start_network({{"ab", 1000, 10, 100ms}, {"bz"}, {"ac", 1000, 20, 20ms}, {"cz", 1000, 20}});
  fill_last_link("c", 1000);
  wait_for_convergence();
  const PendingReply reply = submit_put("a/t", make_spec(700, 1));
  while (get_down_count("c/low") == 0 && !reply->has_value()) {
    run_for(1ms);
  }
  EXPECT_FALSE(put_tunnel(
      "b/rival", {.tail_end = "z", .bandwidth_mbps = 700, .priority = 1, .constraints = {.max_hops = 1}}));
  EXPECT_THAT(get_tunnel_result(wait_for_reply(reply)).victims, ElementsAre(TunnelName{"c", "low"}));
}

TEST_F(ProtectedRequest, ListsTheVictimsOfBothPaths) {
  start_network({{"ab"}, {"bz"}, {"ac"}, {"cz"}});
  fill_last_link("b", 1000);
  fill_last_link("c", 1000);
  EXPECT_THAT(get_tunnel_result(put_tunnel("a/t", make_spec(100, 0))).victims,
              ElementsAre(TunnelName{"b", "low"}, TunnelName{"c", "low"}));
}

TEST_F(ProtectedRequest, IncreaseTakesAnEmptyPathInPlaceOfAVictim) {
  start_three_paths();
  add_tunnel("a/t", make_spec(100, 1));
  fill_last_link("b", 800);
  fill_last_link("c", 800);
  const TunnelResult result = get_tunnel_result(resize_tunnel("a/t", 500));
  EXPECT_EQ(result.victims.size(), 1);
  EXPECT_THAT(result.tunnel.standby_path, ElementsAre("ad", "dz"));
}

TEST_F(ProtectedRequest, MovesThePartnerThatBlocksOneOfItsPaths) {
  start_three_paths(/*last_capacity_mbps=*/100);
  add_tunnel("a/partner", {.tail_end = "z", .bandwidth_mbps = 100});
  TunnelSpec spec = make_spec(500);
  spec.constraints.diverse_from = "partner";
  EXPECT_THAT(get_tunnel_result(put_tunnel("a/t", spec)).tunnel.standby_path, ElementsAre("ac", "cz"));
  EXPECT_THAT(get_path("a/partner"), ElementsAre("ad", "dz"));
  EXPECT_EQ(get_down_count("a/partner"), 0);
}

TEST_F(ProtectedRequest, MovesThePartnerAndPreempts) {
  start_three_paths(/*last_capacity_mbps=*/100);
  add_tunnel("a/partner", {.tail_end = "z", .bandwidth_mbps = 100, .priority = 0});
  fill_last_link("c", 1000);
  TunnelSpec spec = make_spec(500, 0);
  spec.constraints.diverse_from = "partner";
  EXPECT_THAT(get_tunnel_result(put_tunnel("a/t", spec)).victims, ElementsAre(TunnelName{"c", "low"}));
  EXPECT_THAT(get_path("a/partner"), ElementsAre("ad", "dz"));
}

TEST_F(ProtectedRequest, IsRefusedIfThePartnerHasNoThirdPath) {
  start_three_paths(/*last_capacity_mbps=*/50);
  add_tunnel("a/partner", {.tail_end = "z", .bandwidth_mbps = 100});
  TunnelSpec spec = make_spec(500);
  spec.constraints.diverse_from = "partner";
  EXPECT_THAT(get_outcome(put_tunnel("a/t", spec)), testing::StartsWith("refused"));
  EXPECT_THAT(get_path("a/partner"), ElementsAre("ab", "bz"));
}

TEST_F(ProtectedRequest, IsRefusedIfItsPartnersLeaveTooFewLinksToTheTailEnd) {
  std::vector<ScenarioLink> links;
  for (const char* name : {"mn", "mo", "mp", "mq", "no", "np", "nq", "op", "oq", "pq", "am", "an", "ao", "ap",
                           "oz", "pz", "qz"}) {
    links.push_back({name});
  }
  start_network(links);
  for (const auto& [name, partner] : {std::pair("a/t0", ""), {"a/t2", "t0"}, {"a/t1", "t2"}}) {
    add_tunnel(name, {.tail_end = "z", .bandwidth_mbps = 100, .constraints = {.diverse_from = partner}});
  }
  TunnelSpec spec = make_spec(100);
  spec.constraints.diverse_from = "t1";
  EXPECT_EQ(get_outcome(put_tunnel("a/t0", spec)), "refused: diversity");
}

TEST_F(ProtectedRequest, DecreaseOfADownTunnelNeedsNoPair) {
  start_three_paths(/*last_capacity_mbps=*/300);
  add_tunnel("a/t", make_spec(500));
  cut_link("bz");
  cut_link("cz");
  wait_for_convergence();
  EXPECT_THAT(get_tunnel_result(resize_tunnel("a/t", 200)).tunnel.path, ElementsAre("ad", "dz"));
}

TEST_F(ProtectedRequest, LeavesTheRoomOfItsActivePathToADownTunnel) {
  start_network({{"ab", 2000},
                 {"bz"},
                 {.name = "ac", .capacity_mbps = 5000, .metric = 20, .admin_groups = {"slow"}},
                 {"cz", 5000, 20},
                 {"az"}});
  add_tunnel("a/saved",
             {.tail_end = "z", .bandwidth_mbps = 1000, .constraints = {.exclude_admin_groups = {"slow"}}});
  cut_link("bz");
  cut_link("az");
  wait_for_convergence();
  repair_link("bz");
  run_for(400ms);
  EXPECT_FALSE(put_tunnel("a/t", make_spec(500)));
  EXPECT_TRUE(get_tunnel("a/saved").is_up);
}

TEST_F(ProtectedRequest, KeepsItsTrafficOffACongestedLink) {
  start_network({{"ab"}, {"bz"}, {"ac", 1000, 20}, {"cz", 1000, 20}});
  set_load("bz", 980);
  wait_for_convergence();
  add_tunnel("a/t", make_spec(300));
  EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "cz"));
  ASSERT_TRUE(run_command("a", ReoptimizeTunnels{}));
  wait_for_convergence();
  EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "cz"));
  set_load("bz", 0);
  wait_for_convergence();
  EXPECT_THAT(get_path("a/t"), ElementsAre("ab", "bz"));
}

// Proving that no three diverse paths exist takes several hundred branches, but little effort. Each entry has
// the name of a link, and the numbers of its SRLGs.
TEST_F(ProtectedRequest, GetsAVerdictAmongManyOverlappingSrlgs) {
  std::vector<ScenarioLink> links;
  for (const std::string_view text :
       {"ba1 04", "za1 23", "da1 02", "ad2 013", "ab2 0", "bc1 0", "be1 124", "zb1 134", "zb2 ", "cd1 4",
        "zc1 4", "dc2 04", "de1 3", "zd1 0123", "ez1 "}) {
    ScenarioLink& link = links.emplace_back(ScenarioLink{std::string(text.substr(0, 3))});
    for (const char srlg : text.substr(4)) {
      link.srlgs.push_back({'s', srlg});
    }
  }
  start_network(links);
  add_tunnel("b/partner", {.tail_end = "z", .bandwidth_mbps = 100});
  TunnelSpec spec = make_spec(100);
  spec.constraints.diverse_from = "partner";

  EXPECT_EQ(get_outcome(put_tunnel("b/t", spec)), "refused: diversity");
}

}  // namespace
}  // namespace pomona

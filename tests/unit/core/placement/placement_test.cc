#include "core/placement/placement.h"

#include <gmock/gmock.h>

#include <map>

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::Pair;
using testing::UnorderedElementsAre;

// a - b = c. Three links of 1000 Mbit/s join b and c: "cut", which fails, "near" and "far".
class PlacementTest : public testing::Test {
 protected:
  PlacementTest() {
    const auto make_link = [](const std::string& name, const std::string& neighbor) {
      const Mbps capacity_mbps = name == "ab" ? 10'000 : 1000;
      return AdvertisedLink{{name, neighbor, capacity_mbps, capacity_mbps, name == "far" ? 13U : 10U}, 1};
    };
    graph.set_router("a", std::array{make_link("ab", "b")});
    graph.set_router("b", std::array{make_link("ab", "a"), make_link("cut", "c"), make_link("near", "c"),
                                     make_link("far", "c")});
    graph.set_router("c", std::array{make_link("cut", "b"), make_link("near", "b"), make_link("far", "b")});
    failure.edges = {find_edge("b", "cut"), find_edge("c", "cut")};
  }

  [[nodiscard]] EdgeIndex find_edge(std::string_view router, std::string_view link) const {
    return graph.find_edge(graph.find_node(make_router_id(router)), make_link_id(link));
  }

  void add_tunnel(Mbps bandwidth_mbps, Priority priority) {
    tunnels.push_back({.id = TunnelId{tunnels.size()},
                       .bandwidth_mbps = bandwidth_mbps,
                       .priority = priority,
                       .current_edges = {find_edge("a", "ab"), find_edge("b", "cut")}});
  }

  void run_placement() {
    Placement placement(graph, finder, failure, list_addresses(tunnels));
    for (WorkBudget budget; !placement.run_step(budget); budget.begin_slice()) {
    }
  }

  // Adds tunnels from a to c. Returns the last link that the plan gives each tunnel so far, by its bandwidth.
  std::map<Mbps, std::string> compute_plan(const std::map<Mbps, Priority>& priorities_by_bandwidth) {
    for (const auto& [bandwidth_mbps, priority] : priorities_by_bandwidth) {
      add_tunnel(bandwidth_mbps, priority);
    }
    run_placement();
    std::map<Mbps, std::string> last_links;
    for (const PlannedTunnel& tunnel : tunnels) {
      if (const EdgeList path = tunnel.make_planned_path();
          tunnel.choice.outcome != PlanOutcome::kUnplanned) {
        last_links[tunnel.bandwidth_mbps] = path.empty() ? "none" : graph.get_link_name(path.back());
        last_links[tunnel.bandwidth_mbps] += tunnel.choice.needs_preemption ? ", preempting" : "";
      }
    }
    return last_links;
  }

  std::vector<PlannedTunnel> tunnels;
  Graph graph;
  PathFinder finder{graph, make_router_id("b")};
  FailureScenario failure;
};

TEST_F(PlacementTest, PlannedPathsFitTogether) {
  EXPECT_THAT(compute_plan({{700, 7}, {600, 7}, {200, 7}}),
              UnorderedElementsAre(Pair(700, "near"), Pair(600, "far"), Pair(200, "near")));
}

TEST_F(PlacementTest, PlanServesHigherPrioritiesFirstAndFillsTheMargin) {
  EXPECT_THAT(compute_plan({{1000, 0}, {900, 7}, {600, 1}}),
              ElementsAre(Pair(600, "far"), Pair(900, "none"), Pair(1000, "near")));
}

TEST_F(PlacementTest, TunnelsBehindAFullCutNeedNoSearch) {
  std::map<Mbps, Priority> priorities_by_bandwidth;
  for (Mbps bandwidth_mbps = 600; bandwidth_mbps < 700; ++bandwidth_mbps) {
    priorities_by_bandwidth[bandwidth_mbps] = kLowestPriority;
  }

  std::map<Mbps, std::string> last_links = compute_plan(priorities_by_bandwidth);
  EXPECT_EQ(std::erase_if(last_links, [](const auto& entry) { return entry.second == "none"; }), 98);
  // The largest two of the tunnels that have a fifth of the bandwidth.
  EXPECT_THAT(last_links, ElementsAre(Pair(619, "far"), Pair(620, "near")));
  EXPECT_LT(finder.get_search_count(), 10);
}

TEST_F(PlacementTest, PlanUnderShortageRestoresTheSmallTunnelsAndThenTheLargest) {
  EXPECT_THAT(compute_plan({{950, 7}, {780, 7}, {550, 7}, {520, 7}, {100, 7}, {90, 7}}),
              ElementsAre(Pair(90, "near"), Pair(100, "near"), Pair(520, "none"), Pair(550, "none"),
                          Pair(780, "near"), Pair(950, "far")));
}

TEST_F(PlacementTest, SmallTunnelsOfAnyPriorityGetTheShortestBypass) {
  EXPECT_THAT(compute_plan({{950, 0}, {60, 7}, {50, 7}, {40, 4}}),
              ElementsAre(Pair(40, "near"), Pair(50, "near"), Pair(60, "near"), Pair(950, "far")));
}

TEST_F(PlacementTest, SmallTunnelsYieldToAHigherPriorityWithoutABypass) {
  EXPECT_THAT(compute_plan({{970, 0}, {960, 4}, {60, 7}, {35, 7}}),
              ElementsAre(Pair(35, "near"), Pair(60, "none"), Pair(960, "near"), Pair(970, "far")));
}

TEST_F(PlacementTest, SmallTunnelsPrecedeTheirOwnPriorityAfterYielding) {
  EXPECT_THAT(compute_plan({{1100, 0}, {970, 7}, {960, 7}, {60, 7}}),
              ElementsAre(Pair(60, "near"), Pair(960, "none"), Pair(970, "far"), Pair(1100, "none")));
}

TEST_F(PlacementTest, PlanPreemptsOnlyForWhatFreeBandwidthCannotHold) {
  // Tunnels of priority 7 fill "near".
  graph.set_bandwidth(find_edge("b", "near"),
                      {.unreserved_mbps = {1000, 1000, 1000, 1000, 1000, 1000, 1000, 0}});

  EXPECT_THAT(
      compute_plan({{600, 4}, {700, 4}, {800, 4}, {500, 7}}),
      ElementsAre(Pair(500, "none"), Pair(600, "none"), Pair(700, "near, preempting"), Pair(800, "far")));
}

TEST_F(PlacementTest, ReleasedBandwidthIsNotAlsoPreemptible) {
  // "near" carries 300 Mbit/s of priority 0, and 700 of priority 7 that the failure releases.
  graph.set_bandwidth(find_edge("b", "near"), {.unreserved_mbps = {700, 700, 700, 700, 700, 700, 700, 0}});
  graph.set_bandwidth(find_edge("b", "far"), {});
  const EdgeIndex cut = find_edge("b", "cut");
  failure.edges.push_back(find_edge("a", "ab"));
  failure.edges.push_back(find_edge("b", "ab"));

  tunnels = {{.id = TunnelId{1}, .bandwidth_mbps = 800, .priority = 0, .current_edges = {cut}},
             {.id = TunnelId{2},
              .bandwidth_mbps = 700,
              .current_edges = {find_edge("a", "ab"), find_edge("b", "near")}}};
  run_placement();

  EXPECT_EQ(tunnels.front().choice.outcome, PlanOutcome::kNoCapacity);
}

TEST_F(PlacementTest, NewTunnelDisplacesNoBypassOfItsPriority) {
  compute_plan({{300, 7}, {400, 7}});
  const std::uint64_t search_count = finder.get_search_count();

  EXPECT_THAT(compute_plan({{900, 7}}), ElementsAre(Pair(300, "near"), Pair(400, "near"), Pair(900, "far")));
  EXPECT_EQ(finder.get_search_count(), search_count + 1);
}

TEST_F(PlacementTest, NewTunnelDisplacesTheLargestBypassOfALowerPriority) {
  compute_plan({{100, 7}, {200, 7}, {600, 7}});

  EXPECT_THAT(compute_plan({{500, 0}}),
              ElementsAre(Pair(100, "near"), Pair(200, "near"), Pair(500, "near"), Pair(600, "far")));
}

TEST_F(PlacementTest, TunnelWithoutCapacityGetsABypassOnceOneFits) {
  ASSERT_EQ(compute_plan({{600, 7}, {700, 7}, {800, 7}}).at(600), "none");
  tunnels.pop_back();

  EXPECT_THAT(compute_plan({}), ElementsAre(Pair(600, "near"), Pair(700, "far")));
}

TEST_F(PlacementTest, SmallTunnelsShareBypassesUntilThoseAreFull) {
  std::map<Mbps, Priority> priorities_by_bandwidth;
  for (Mbps bandwidth_mbps = 1; bandwidth_mbps <= 55; ++bandwidth_mbps) {
    priorities_by_bandwidth[bandwidth_mbps] = kLowestPriority;
  }

  std::map<std::string, Mbps> loads_mbps;
  for (const auto& [bandwidth_mbps, link] : compute_plan(priorities_by_bandwidth)) {
    loads_mbps[link] += bandwidth_mbps;
  }
  EXPECT_THAT(loads_mbps, ElementsAre(Pair("far", 561), Pair("near", 979)));
  EXPECT_EQ(finder.get_search_count(), 2);
}

TEST(BypassPoolTest, ReturnsTheCheapestPartOfABypassWithinTheWindow) {
  // The path is a-b-c-d, and loses "ab". Router x reaches b and d.
  const std::map<std::string, std::uint32_t> metrics{{"ab", 10}, {"bc", 10}, {"cd", 10}, {"wa", 10},
                                                     {"ax", 10}, {"xb", 10}, {"xd", 10}};
  std::map<std::string, std::vector<AdvertisedLink>> links_by_router;
  for (const auto& [name, metric] : metrics) {
    for (const std::size_t end : {0, 1}) {
      links_by_router[name.substr(end, 1)].push_back(
          {{name, name.substr(1 - end, 1), 1000, 1000, metric}, 1});
    }
  }
  Graph graph;
  for (const auto& [router, links] : links_by_router) {
    graph.set_router(router, links);
  }
  const auto find_edges = [&](const std::vector<std::string>& names) {
    EdgeList edges;
    for (const std::string& name : names) {
      edges.push_back(
          graph.find_edge(graph.find_node(make_router_id(name.substr(0, 1))), make_link_id(name)));
    }
    return edges;
  };
  BypassPool pool(graph, 0);
  pool.add_bypass(find_edges({"wa", "ax", "xd"}));
  pool.add_bypass(find_edges({"ax", "xb"}));
  const auto find_bypass_edges = [&](BypassWindow window, std::int64_t max_added_cost) {
    return pool
        .find_bypass(find_edges({"ab", "bc", "cd"}), {0, 1}, window, max_added_cost,
                     [](EdgeIndex) { return true; })
        .value_or(Bypass{})
        .edges;
  };

  EXPECT_EQ(find_bypass_edges({}, 10), find_edges({"ax", "xd"}));
  EXPECT_EQ(find_bypass_edges({.downstream_edge_count = 1}, 10), find_edges({"ax", "xb"}));
  EXPECT_EQ(find_bypass_edges({.downstream_edge_count = 1}, 9), EdgeList());
}

TEST_F(PlacementTest, TunnelWithOneEnclosedEndIsOnlyReleased) {
  failure.enclosed_nodes = {graph.find_node(make_router_id("c"))};

  EXPECT_THAT(compute_plan({{100, 7}}), testing::IsEmpty());
}

}  // namespace
}  // namespace pomona

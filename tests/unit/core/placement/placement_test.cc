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

  // Returns the last link that the plan gives each tunnel from a to c, by its bandwidth.
  std::map<Mbps, std::string> compute_plan(const std::map<Mbps, Priority>& priorities_by_bandwidth) {
    std::vector<PlannedTunnel> tunnels;
    tunnels.reserve(priorities_by_bandwidth.size());
    for (const auto& [bandwidth_mbps, priority] : priorities_by_bandwidth) {
      tunnels.push_back({.id = TunnelId{tunnels.size()},
                         .bandwidth_mbps = bandwidth_mbps,
                         .priority = priority,
                         .current_edges = {find_edge("a", "ab"), find_edge("b", "cut")}});
    }
    Placement placement(graph, finder, failure, tunnels);
    for (WorkBudget budget; !placement.run_step(budget); budget.begin_slice()) {
    }
    std::map<Mbps, std::string> last_links;
    for (const PlannedTunnel& tunnel : placement.get_tunnels()) {
      last_links[tunnel.bandwidth_mbps] =
          tunnel.planned_edges.empty() ? "none" : graph.get_link_name(tunnel.planned_edges.back());
      last_links[tunnel.bandwidth_mbps] += tunnel.needs_preemption ? ", preempting" : "";
    }
    return last_links;
  }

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

  EXPECT_THAT(compute_plan(priorities_by_bandwidth),
              testing::IsSupersetOf({Pair(600, "near"), Pair(601, "far"), Pair(602, "none")}));
  EXPECT_LT(finder.get_search_count(), 10);
}

TEST_F(PlacementTest, PlanUnderShortageRestoresTheMostTunnels) {
  EXPECT_THAT(compute_plan({{950, 7}, {940, 7}, {310, 7}, {300, 7}, {290, 7}}),
              ElementsAre(Pair(290, "near"), Pair(300, "near"), Pair(310, "near"), Pair(940, "far"),
                          Pair(950, "none")));
}

TEST_F(PlacementTest, PlanPreemptsOnlyForWhatFreeBandwidthCannotHold) {
  // Tunnels of priority 7 fill "near".
  graph.set_bandwidth(find_edge("b", "near"),
                      {.unreserved_mbps = {1000, 1000, 1000, 1000, 1000, 1000, 1000, 0}});

  EXPECT_THAT(
      compute_plan({{600, 4}, {700, 4}, {800, 4}, {500, 7}}),
      ElementsAre(Pair(500, "none"), Pair(600, "far"), Pair(700, "none"), Pair(800, "near, preempting")));
}

TEST_F(PlacementTest, ReleasedBandwidthIsNotAlsoPreemptible) {
  // "near" carries 300 Mbit/s of priority 0, and 700 of priority 7 that the failure releases.
  graph.set_bandwidth(find_edge("b", "near"), {.unreserved_mbps = {700, 700, 700, 700, 700, 700, 700, 0}});
  graph.set_bandwidth(find_edge("b", "far"), {});
  const EdgeIndex cut = find_edge("b", "cut");
  failure.edges.push_back(find_edge("a", "ab"));
  failure.edges.push_back(find_edge("b", "ab"));

  Placement placement(graph, finder, failure,
                      {{.id = TunnelId{1}, .bandwidth_mbps = 800, .priority = 0, .current_edges = {cut}},
                       {.id = TunnelId{2},
                        .bandwidth_mbps = 700,
                        .current_edges = {find_edge("a", "ab"), find_edge("b", "near")}}});
  for (WorkBudget budget; !placement.run_step(budget); budget.begin_slice()) {
  }

  EXPECT_TRUE(placement.get_tunnels().front().is_unplaced());
}

TEST_F(PlacementTest, TunnelWithOneEnclosedEndIsOnlyReleased) {
  failure.enclosed_nodes = {graph.find_node(make_router_id("c"))};

  EXPECT_THAT(compute_plan({{100, 7}}), testing::IsEmpty());
}

}  // namespace
}  // namespace pomona

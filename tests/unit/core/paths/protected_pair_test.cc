#include "core/paths/protected_pair.h"

#include <gmock/gmock.h>

#include <set>

#include "random_queries.h"

namespace pomona {
namespace {

bool have_no_common_element(const Graph& graph, const EdgeList& first, const EdgeList& second) {
  const auto list_elements = [&](const EdgeList& edges) {
    std::set<std::pair<char, std::uint64_t>> elements;
    for (const EdgeIndex edge : edges) {
      elements.emplace('l', to_integer(graph.get_details(edge).link));
      for (const GroupId srlg : graph.get_srlgs(edge)) {
        elements.emplace('s', to_integer(srlg));
      }
      if (edge != edges.back()) {
        elements.emplace('r', graph.get_edge(edge).to);
      }
    }
    return elements;
  };
  const auto elements = list_elements(first);
  return std::ranges::none_of(list_elements(second),
                              [&](const auto& element) { return elements.contains(element); });
}

struct ExhaustiveResult {
  bool has_pair = false;
  bool has_pair_with_best_path = false;
};

ExhaustiveResult search_all_pairs(TestNetwork& network, const PathQuery& query) {
  std::vector<EdgeList> paths = list_simple_paths(network.graph, query.source, query.destination);
  std::erase_if(paths, [&](const EdgeList& edges) { return !score_path(network.view, query, edges); });
  const auto has_counterpart = [&](const EdgeList& first) {
    return std::ranges::any_of(paths,
                               std::bind_front(have_no_common_element, std::cref(network.graph), first));
  };
  const std::optional<Path> best_path = network.finder.find_path(network.view, query);
  return {std::ranges::any_of(paths, has_counterpart), best_path && has_counterpart(best_path->edges)};
}

// Returns whether the best path has no counterpart, although a pair exists.
bool compare_with_exhaustive_search(TestNetwork& network, const PathQuery& query) {
  const ExhaustiveResult expected = search_all_pairs(network, query);
  const std::optional<ProtectedPair> pair = find_protected_pair(network.finder, network.view, query);
  EXPECT_EQ(pair.has_value(), expected.has_pair);
  if (pair) {
    EXPECT_TRUE(score_path(network.view, query, pair->active.edges));
    EXPECT_TRUE(score_path(network.view, query, pair->standby.edges));
    EXPECT_TRUE(have_no_common_element(network.graph, pair->active.edges, pair->standby.edges));
  }
  return expected.has_pair && !expected.has_pair_with_best_path;
}

TEST(ProtectedPairTest, AgreesWithExhaustiveSearchForRandomQueries) {
  int trap_count = 0;
  for (std::uint64_t seed = 0; seed < 1500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomSource random(seed);
    const auto network = make_random_network(random, 4 + random.draw_below(5));
    for (int count = 0; count < 8; ++count) {
      trap_count +=
          compare_with_exhaustive_search(*network, RandomQuery(random, network->graph).query) ? 1 : 0;
    }
  }
  EXPECT_GT(trap_count, 20);
}

TEST(ProtectedPairTest, AgreesWithExhaustiveSearchWithManySrlgs) {
  int trap_count = 0;
  for (std::uint64_t seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomSource random(seed);
    const NodeIndex node_count = 6 + random.draw_below(5);
    std::vector<TestLink> links(node_count + 2 + random.draw_below(node_count));
    for (TestLink& link : links) {
      link.a = random.draw_below(node_count);
      link.b = (link.a + 1 + random.draw_below(3)) % node_count;
      link.metric = 1 + random.draw_below(20);
      std::set<std::string> srlgs;
      while (random.draw_chance(20 * (seed % 4))) {
        srlgs.insert("s" + std::to_string(random.draw_below(8)));
      }
      link.srlgs.assign(srlgs.begin(), srlgs.end());
    }
    TestNetwork network(node_count, links);
    const ResolvedConstraints constraints;
    const PathQuery query{.source = 0, .destination = node_count / 2, .constraints = &constraints};
    trap_count += compare_with_exhaustive_search(network, query) ? 1 : 0;
    EXPECT_EQ(network.finder.get_truncation_count(), 0);
  }
  EXPECT_GT(trap_count, 100);
}

Reason explain_query(TestNetwork& network, NodeIndex destination, Mbps bandwidth_mbps = 1) {
  return explain_missing_pair(
      network.finder, network.view,
      {.source = 0, .destination = destination, .bandwidth_mbps = bandwidth_mbps},
      [](EdgeIndex, GroupId srlg) { return srlg == make_group_id("duct") ? "duct" : "other"; });
}

TEST(ProtectedPairTest, ReasonNamesOnlyWhatEveryPathHas) {
  TestNetwork network(
      4, {{0, 1}, {0, 1}, {.a = 1, .b = 2, .srlgs = {"duct"}}, {.a = 1, .b = 2, .srlgs = {"duct"}}, {2, 3}});
  const Reason reason = explain_query(network, 3);
  EXPECT_EQ(reason.code, ReasonCode::kDiversity);
  EXPECT_EQ(
      reason.message,
      "the active and the standby path from r0 to r3 would share router r1, router r2, link l4, SRLG duct");
}

TEST(ProtectedPairTest, ReasonNamesTheFullLinkOfTheSecondPath) {
  TestNetwork network(3, {{0, 1}, {0, 2}, {2, 1}});
  network.set_free(2, 10);
  const Reason reason = explain_query(network, 1, 50);
  EXPECT_EQ(reason.code, ReasonCode::kInsufficientBandwidth);
  EXPECT_THAT(reason.message, testing::HasSubstr("would share link l0"));
  EXPECT_THAT(reason.blocking_links, testing::ElementsAre(testing::Field(&BlockingLink::link, "l2")));
}

TEST(ProtectedPairTest, LinksOfOneNameAreOneRisk) {
  const auto make_link = [](const char* name, const char* neighbor) {
    return AdvertisedLink{{name, neighbor, 100, 100}, /*adjacency_id=*/1};
  };
  Graph graph;
  graph.set_router("a", std::array{make_link("uplink", "b"), make_link("ac", "c")});
  graph.set_router("b", std::array{make_link("uplink", "a"), make_link("bd", "d")});
  graph.set_router("c", std::array{make_link("ac", "a"), make_link("uplink", "d")});
  graph.set_router("d", std::array{make_link("bd", "b"), make_link("uplink", "c")});
  PathFinder finder(graph, make_router_id("a"));
  const PathQuery query{graph.find_node(make_router_id("a")), graph.find_node(make_router_id("d")), 1};
  ASSERT_TRUE(finder.find_path(BandwidthView(graph), query));
  EXPECT_FALSE(find_protected_pair(finder, BandwidthView(graph), query));
}

}  // namespace
}  // namespace pomona

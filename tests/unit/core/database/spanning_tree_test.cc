#include "core/database/spanning_tree.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

namespace pomona {
namespace {

constexpr std::size_t kRouterCount = 40;
constexpr std::size_t kLinkCount = 90;

std::string make_router_name(std::size_t index) {
  return fmt::format("r{}", index);
}

std::vector<std::vector<AdvertisedLink>> make_random_links(std::mt19937& random) {
  std::vector<std::vector<AdvertisedLink>> links(kRouterCount);
  for (std::size_t link = 0; link < kLinkCount; ++link) {
    const std::size_t first = link % kRouterCount;
    const std::size_t second = (first + 1 + (random() % 3)) % kRouterCount;
    for (const auto& [owner, neighbor] : {std::pair(first, second), std::pair(second, first)}) {
      links[owner].push_back(
          {.settings = {.name = fmt::format("l{}", link), .neighbor = make_router_name(neighbor)},
           .adjacency_id = 1});
    }
  }
  return links;
}

std::map<NodeIndex, std::uint32_t> search_depths(const Graph& graph, NodeIndex source) {
  std::map<NodeIndex, std::uint32_t> depths{{source, 0}};
  for (std::queue<NodeIndex> queue({source}); !queue.empty(); queue.pop()) {
    for (const EdgeIndex index : graph.get_node(queue.front()).out_edges) {
      if (const Edge& edge = graph.get_edge(index);
          edge.is_usable && depths.emplace(edge.to, depths.at(edge.from) + 1).second) {
        queue.push(edge.to);
      }
    }
  }
  return depths;
}

void expect_full_search_result(const Graph& graph, const SpanningTree& tree, NodeIndex own_node) {
  const auto get_rank = [&](const auto& entry) { return tree.get_rank(entry.first); };
  const auto partition = search_depths(graph, own_node);
  const NodeIndex root = std::ranges::min_element(partition, {}, get_rank)->first;
  const auto expected_depths = search_depths(graph, root);
  std::map<NodeIndex, std::uint32_t> depths;
  std::uint32_t max_depth = 0;
  for (NodeIndex node = 0; node < kRouterCount; ++node) {
    if (tree.contains(node)) {
      max_depth = std::max(max_depth, depths[node] = tree.get_depth(node));
    }
  }
  EXPECT_EQ(depths, expected_depths);
  EXPECT_EQ(tree.get_node_count(), expected_depths.size());
  EXPECT_EQ(tree.get_max_depth(), max_depth);
}

TEST(SpanningTreeTest, EqualsAFullSearchAfterRandomCutsRepairsAndRemovals) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must be reproducible.
  auto links = make_random_links(random);
  Graph graph;
  const RouterId own_router = make_router_id("r0");
  SpanningTree tree(graph, own_router);
  const auto set_router = [&](std::size_t router, std::size_t link_count) {
    tree.handle_changed_node(
        graph.set_router(make_router_name(router), std::span(links[router]).first(link_count)));
    const GraphChanges changes = graph.take_changes();
    tree.handle_changed_edges(changes.lost_edges);
    tree.handle_changed_edges(changes.gained_edges);
  };
  for (std::size_t router = 0; router < kRouterCount; ++router) {
    set_router(router, links[router].size());
  }
  std::size_t partitioned_count = 0;
  std::size_t root_change_count = 0;
  NodeIndex root = kNoNode;
  for (int round = 0; round < 2000 && !HasFailure(); ++round) {
    SCOPED_TRACE(testing::Message() << "round " << round);
    for (std::size_t count = random() % 4; count > 0; --count) {
      const std::size_t router = random() % kRouterCount;
      links[router][random() % links[router].size()].adjacency_id = random() % 6 == 0 ? 0 : 1;
      set_router(router, links[router].size() - (random() % 8 == 0 ? 1 : 0));
    }
    // In most rounds the update advances by a few nodes only, and so overlaps the next changes.
    tree.advance_update(round % 4 == 0 ? std::numeric_limits<WorkUnits>::max() : random() % kRouterCount / 4);
    if (tree.is_current()) {
      expect_full_search_result(graph, tree, graph.find_node(own_router));
      partitioned_count += tree.get_node_count() < kRouterCount ? 1 : 0;
      root_change_count += std::exchange(root, tree.get_root()) != tree.get_root() ? 1 : 0;
    }
  }
  EXPECT_GT(partitioned_count, 100);
  EXPECT_LT(partitioned_count, 1900);
  EXPECT_GT(root_change_count, 10);
}

}  // namespace
}  // namespace pomona

#include "core/paths/obstacles.h"

#include <algorithm>
#include <ranges>

#include "core/paths/best_values.h"
#include "core/paths/edge_filter.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxDetourObstacles = 32;
constexpr std::size_t kMaxSideRouters = 64;

void add_detour_obstacles(const Graph& graph, const EdgeFilter& filter, const PathQuery& query,
                          std::vector<EdgeIndex>& obstacles) {
  const auto add_metric = [&](std::int64_t metric, EdgeIndex edge) {
    return graph.get_edge(edge).is_usable ? metric + graph.get_edge(edge).metric : kNotReached;
  };
  const auto from_source = compute_best_values(graph, query.source, 0, add_metric);
  const auto from_destination = compute_best_values(graph, query.destination, 0, add_metric);
  if (from_source[query.destination] == kNotReached) {
    return;
  }
  std::vector<std::pair<std::int64_t, EdgeIndex>> detours;
  for (EdgeIndex index = 0; index < graph.get_edges().size(); ++index) {
    if (const Edge& edge = graph.get_edge(index);
        edge.is_usable && from_source[edge.from] != kNotReached && filter.assess_edge(index).rejection) {
      detours.emplace_back(from_source[edge.from] + edge.metric + from_destination[edge.to], index);
    }
  }
  std::ranges::sort(detours);
  detours.resize(std::min(detours.size(), kMaxDetourObstacles));
  for (const auto& [metric, edge] : detours) {
    obstacles.push_back(edge);
  }
}

}  // namespace

std::vector<EdgeIndex> list_obstacles(const BandwidthView& view, const PathQuery& query) {
  std::vector<EdgeIndex> obstacles;
  if (query.destination == kNoNode) {
    return obstacles;
  }
  const Graph& graph = view.get_graph();
  const EdgeFilter filter(view, query);
  const auto source_side = compute_best_values(graph, query.source, 0, [&](std::int64_t, EdgeIndex edge) {
    if (!filter.assess_edge(edge).rejection) {
      return std::int64_t{0};
    }
    obstacles.push_back(edge);
    return kNotReached;
  });
  const auto destination_side =
      compute_best_values(graph, query.destination, 0, [&](std::int64_t, EdgeIndex edge) {
        return source_side[graph.get_edge(edge).to] == kNotReached ? 0 : kNotReached;
      });
  const bool has_cut = source_side[query.destination] == kNotReached;
  std::erase_if(obstacles, [&](EdgeIndex edge) {
    return !has_cut || destination_side[graph.get_edge(edge).to] == kNotReached;
  });
  if (!has_cut || !query.diverse_links.empty()) {
    add_detour_obstacles(graph, filter, query, obstacles);
  }
  return obstacles;
}

SideEdges list_side_edges(const BandwidthView& view, const PathQuery& query) {
  const Graph& graph = view.get_graph();
  const EdgeFilter filter(view, query);
  const auto list_routers = [&](NodeIndex start, const auto& admits_edge) {
    const auto values = compute_best_values(graph, start, 0, [&](std::int64_t, EdgeIndex edge) {
      return graph.get_edge(edge).is_usable && admits_edge(edge) ? 0 : kNotReached;
    });
    std::vector<NodeIndex> nodes;
    std::ranges::copy_if(std::views::iota(NodeIndex{0}, static_cast<NodeIndex>(values.size())),
                         std::back_inserter(nodes),
                         [&](NodeIndex node) { return values[node] != kNotReached; });
    return nodes;
  };
  std::vector<NodeIndex> side =
      list_routers(query.source, [&](EdgeIndex edge) { return !filter.assess_edge(edge).rejection; });
  // No query gets to a router that is cut off.
  const bool is_connected = std::ranges::binary_search(
      list_routers(query.source, [](EdgeIndex) { return true; }), query.destination);
  if (is_connected) {
    std::vector<NodeIndex> other_side = list_routers(query.destination, [&](EdgeIndex edge) {
      return !filter.assess_edge(graph.get_edge(edge).reverse).rejection;
    });
    if (other_side.size() < side.size()) {
      side = std::move(other_side);
    }
  }
  SideEdges result{.is_complete = side.size() <= kMaxSideRouters};
  const auto is_usable = [&](EdgeIndex edge) { return graph.get_edge(edge).is_usable; };
  for (const NodeIndex node : side) {
    const std::vector<EdgeIndex>& edges = graph.get_node(node).out_edges;
    if (!edges.empty() &&
        (result.is_complete || node == query.destination ||
         (result.edges.size() < kMaxSideRouters && !std::ranges::all_of(edges, is_usable)))) {
      result.edges.push_back(edges.front());
    }
  }
  return result;
}

}  // namespace pomona

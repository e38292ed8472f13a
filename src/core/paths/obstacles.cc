#include "core/paths/obstacles.h"

#include <algorithm>

#include "core/paths/best_values.h"
#include "core/paths/edge_filter.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxDetourObstacles = 32;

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

// An edge cannot matter if no path of `max_hops` reaches it, even with all links up. A fault near its owner
// would otherwise keep a refusal from being confirmed.
void remove_distant_obstacles(const Graph& graph, const PathQuery& query, std::int64_t max_hops,
                              std::vector<EdgeIndex>& obstacles) {
  const auto hop_counts = compute_best_values(graph, query.source, 0, [&](std::int64_t hop_count, EdgeIndex) {
    return hop_count + 1 < max_hops ? hop_count + 1 : kNotReached;
  });
  std::erase_if(obstacles,
                [&](EdgeIndex edge) { return hop_counts[graph.get_edge(edge).from] == kNotReached; });
}

// In ascending order. `extend` is that of compute_best_values, and gets only usable edges.
template <typename Extend>
std::vector<NodeIndex> list_reached_nodes(const Graph& graph, NodeIndex start, const Extend& extend) {
  const auto values = compute_best_values(graph, start, 0, [&](std::int64_t value, EdgeIndex edge) {
    return graph.get_edge(edge).is_usable ? extend(value, edge) : kNotReached;
  });
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < values.size(); ++node) {
    if (values[node] != kNotReached) {
      nodes.push_back(node);
    }
  }
  return nodes;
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
  if (const auto max_hops = get_constraints(query).max_hops; max_hops && query.diverse_links.empty()) {
    remove_distant_obstacles(graph, query, *max_hops, obstacles);
  }
  return obstacles;
}

std::vector<EdgeIndex> list_side_edges(const BandwidthView& view, const PathQuery& query) {
  const Graph& graph = view.get_graph();
  const EdgeFilter filter(view, query);
  // Returns the routers within `radius` of the source or the destination, over admitted edges.
  const auto list_side = [&](bool is_source, std::int64_t radius, const auto& get_length) {
    return list_reached_nodes(
        graph, is_source ? query.source : query.destination, [&](std::int64_t length, EdgeIndex edge) {
          const EdgeIndex forward = is_source ? edge : graph.get_edge(edge).reverse;
          length += get_length(graph.get_edge(forward));
          return length <= radius && !filter.assess_edge(forward).rejection ? length : kNotReached;
        });
  };
  const auto get_zero = [](const Edge& /*edge*/) { return 0; };
  std::vector<std::vector<NodeIndex>> sides{list_side(true, 0, get_zero)};
  // No query gets to a destination that is cut off.
  const bool is_connected = std::ranges::binary_search(
      list_reached_nodes(graph, query.source, [](std::int64_t, EdgeIndex) { return 0; }), query.destination);
  if (is_connected) {
    sides.push_back(list_side(false, 0, get_zero));
  }
  // Under a bound, the path's part before its first new link, or that after its last one, takes at most half
  // of the bound. The former takes at most all of it.
  const auto add_bounded_side = [&](std::int64_t bound, const auto& get_length) {
    if (is_connected) {
      std::ranges::set_union(list_side(true, bound / 2, get_length), list_side(false, bound / 2, get_length),
                             std::back_inserter(sides.emplace_back()));
    } else {
      sides.push_back(list_side(true, bound, get_length));
    }
  };
  if (const auto max_hops = get_constraints(query).max_hops) {
    add_bounded_side(*max_hops - 1, [](const Edge& /*edge*/) { return 1; });
  }
  if (const auto max_delay = get_constraints(query).max_delay) {
    add_bounded_side(max_delay->count(), [](const Edge& edge) { return edge.delay_us; });
  }
  const std::vector<NodeIndex>& side = *std::ranges::min_element(sides, {}, &std::vector<NodeIndex>::size);
  std::vector<EdgeIndex> side_edges;
  for (const NodeIndex node : side) {
    if (const std::vector<EdgeIndex>& edges = graph.get_node(node).out_edges; !edges.empty()) {
      side_edges.push_back(edges.front());
    }
  }
  return side_edges;
}

}  // namespace pomona

#include "core/restoration/ted_transit_router.h"

#include <algorithm>

namespace pomona {
namespace {

// One detour may lengthen the whole path by this much. Beyond it, the head-end likely knows a better one.
constexpr std::uint64_t kMaxStretchPercent = 40;
// From this far, a refusal and its retry take so long that only a few setups of a race would win in time. So
// any detour is allowed.
constexpr Duration kMinDistantHeadEndDelay = std::chrono::milliseconds(100);
// A bottleneck may receive thousands of blocked setups at once. Beyond this much work in one slice, about
// 2 ms, they return to their head-ends, which share the searches.
constexpr WorkUnits kMaxBudgetMultiple = 8;

// Returns what `path`'s bounds leave after `passed_edges`, or nullopt if they leave nothing.
std::optional<ResolvedConstraints> compute_remaining_constraints(const PathMessage& path,
                                                                 Duration passed_delay) {
  ResolvedConstraints remaining = path.constraints ? *path.constraints : ResolvedConstraints{};
  if ((remaining.max_hops && *remaining.max_hops <= path.hop_index) ||
      (remaining.max_delay && *remaining.max_delay < passed_delay)) {
    return std::nullopt;
  }
  if (remaining.max_hops) {
    *remaining.max_hops -= path.hop_index;
  }
  if (remaining.max_delay) {
    *remaining.max_delay -= passed_delay;
  }
  return remaining;
}

}  // namespace

Mbps TedTransitRouter::get_incoming_reservable_mbps(LinkId link) const {
  const Graph& graph = ted_.get_graph();
  const EdgeIndex edge = graph.find_edge(ted_.get_own_node(), link);
  return edge != kNoEdge && graph.get_edge(edge).is_usable
             ? graph.get_details(graph.get_edge(edge).reverse).reservable_mbps
             : kMaxMbps;
}

Duration TedTransitRouter::estimate_round_trip(const PathMessage& path) const {
  return 2 * ted_.measure_path(ted_.resolve_route(path.head_end, path.explicit_route)).delay;
}

bool TedTransitRouter::route_detour(PathMessage& path) {
  if (ted_.get_budget().is_exhausted(kMaxBudgetMultiple)) {
    return false;
  }
  const Graph& graph = ted_.get_graph();
  const EdgeList edges = ted_.resolve_route(path.head_end, path.explicit_route);
  if (edges.size() != path.explicit_route.size() ||
      graph.get_edge(edges[path.hop_index]).from != ted_.get_own_node()) {
    return false;
  }
  const auto passed_edges = std::span(edges).first(path.hop_index);
  const PathCost passed = ted_.measure_path(passed_edges);
  const std::optional<ResolvedConstraints> constraints = compute_remaining_constraints(path, passed.delay);
  if (!constraints) {
    return false;
  }

  absl::InlinedVector<NodeIndex, 16> passed_nodes;
  for (const EdgeIndex edge : passed_edges) {
    passed_nodes.push_back(graph.get_edge(edge).from);
  }
  const auto failed_edges = ted_.get_failed_edges();
  absl::InlinedVector<EdgeIndex, 32> excluded_edges(failed_edges.begin(), failed_edges.end());
  excluded_edges.push_back(edges[path.hop_index]);
  const std::uint64_t max_metric =
      ted_.measure_path(edges).metric * (100 + kMaxStretchPercent) / 100 - passed.metric;
  const PathQuery query{
      .source = ted_.get_own_node(),
      .destination = graph.find_node(path.tail_end),
      .bandwidth_mbps = path.bandwidth_mbps,
      .priority = path.priority,
      .constraints = path.constraints ? &*constraints : nullptr,
      .excluded_edges = excluded_edges,
      .excluded_nodes = passed_nodes,
      .max_metric = passed.delay < kMinDistantHeadEndDelay ? std::optional(max_metric) : std::nullopt,
      .spread_seed = to_integer(path.lsp.tunnel) + path.lsp.lsp_id,
      .honors_avoided = true};
  const std::optional<Path> detour = ted_.get_finder().find_path(ted_.get_bandwidth(), query);
  if (!detour || detour->edges.empty() || path.hop_index + detour->edges.size() > kMaxHopCount) {
    return false;
  }
  ted_.assume_reserved(detour->edges, path.bandwidth_mbps);
  const Route suffix = ted_.make_route(detour->edges);
  path.explicit_route.resize(path.hop_index);
  path.explicit_route.insert(path.explicit_route.end(), suffix.begin(), suffix.end());
  return true;
}

}  // namespace pomona

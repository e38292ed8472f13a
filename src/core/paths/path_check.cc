#include "core/paths/path_check.h"

#include "core/model/evidence_limits.h"
#include "core/paths/explicit_route.h"

namespace pomona {
namespace {

bool is_simple_path(const Graph& graph, const PathQuery& query, std::span<const EdgeIndex> edges) {
  absl::InlinedVector<NodeIndex, 32> nodes{query.source};
  for (const EdgeIndex index : edges) {
    if (index >= graph.get_edges().size()) {
      return false;
    }
    const Edge& edge = graph.get_edge(index);
    if (edge.from != nodes.back() || edge.to == kNoNode || std::ranges::count(nodes, edge.to) > 0) {
      return false;
    }
    nodes.push_back(edge.to);
  }
  return !edges.empty() && nodes.back() == query.destination;
}

bool visits_waypoints(const Graph& graph, const PathQuery& query, std::span<const EdgeIndex> edges) {
  const auto waypoints = resolve_waypoints(graph, query);
  if (!waypoints) {
    return false;
  }
  // A simple path reaches the last waypoint with its last edge, so `segment` stays in range.
  std::size_t segment = 0;
  for (const EdgeIndex edge : edges) {
    const Waypoint& waypoint = (*waypoints)[segment];
    if (graph.get_edge(edge).to == waypoint.node) {
      ++segment;
    } else if (waypoint.is_strict) {
      return false;
    }
  }
  return segment == waypoints->size();
}

}  // namespace

std::optional<ReasonCode> check_path(const BandwidthView& view, const PathQuery& query,
                                     std::span<const EdgeIndex> edges) {
  const Graph& graph = view.get_graph();
  const ResolvedConstraints& constraints = get_constraints(query);
  if (edges.size() > std::min(constraints.max_hops.value_or(kMaxHopCount), kMaxHopCount)) {
    return ReasonCode::kMaxHops;
  }
  if (!is_simple_path(graph, query, edges)) {
    return ReasonCode::kUnreachable;
  }
  const EdgeFilter filter(view, query);
  std::uint64_t metric = 0;
  Duration delay{};
  for (const EdgeIndex edge : edges) {
    if (const auto rejection = filter.assess_edge(edge).rejection) {
      return rejection;
    }
    metric += graph.get_edge(edge).metric;
    delay += Duration(graph.get_edge(edge).delay_us);
  }
  if ((constraints.max_delay && delay > *constraints.max_delay) ||
      (query.limits_path_length && delay > get_max_path_delay(edges.size()))) {
    return ReasonCode::kMaxDelay;
  }
  if (!visits_waypoints(graph, query, edges)) {
    return ReasonCode::kExplicitHop;
  }
  if (query.max_metric && metric > *query.max_metric) {
    return ReasonCode::kUnreachable;
  }
  return std::nullopt;
}

Path describe_path(const BandwidthView& view, const PathQuery& query, std::span<const EdgeIndex> edges) {
  const EdgeFilter filter(view, query);
  Path path{.edges = EdgeList(edges.begin(), edges.end())};
  for (const EdgeIndex index : edges) {
    const Edge& edge = view.get_graph().get_edge(index);
    const EdgeVerdict verdict = filter.assess_edge(index);
    path.metric += edge.metric;
    path.delay += Duration(edge.delay_us);
    path.needs_preemption = path.needs_preemption || verdict.needs_preemption;
    path.is_drained = path.is_drained || verdict.is_drained;
    path.is_congested = path.is_congested || verdict.is_congested;
  }
  return path;
}

std::ptrdiff_t count_preempting_edges(const BandwidthView& view, const PathQuery& query,
                                      std::span<const EdgeIndex> edges) {
  const EdgeFilter filter(view, query);
  return std::ranges::count_if(edges,
                               [&](EdgeIndex edge) { return filter.assess_edge(edge).needs_preemption; });
}

}  // namespace pomona

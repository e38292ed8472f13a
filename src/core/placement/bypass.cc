#include "core/placement/bypass.h"

#include <algorithm>

#include "core/paths/edge_filter.h"
#include "core/paths/path_check.h"

namespace pomona {
namespace {

NodeList list_nodes(const Graph& graph, std::span<const EdgeIndex> path) {
  NodeList nodes{graph.get_edge(path.front()).from};
  for (const EdgeIndex edge : path) {
    nodes.push_back(graph.get_edge(edge).to);
  }
  return nodes;
}

std::optional<Bypass> search_bypass(PathFinder& finder, const BandwidthView& view, PathQuery query,
                                    std::span<const EdgeIndex> path, const NodeList& nodes, LostRange lost,
                                    BypassWindow window) {
  const Graph& graph = view.get_graph();
  const std::size_t source_index = lost.begin - std::min(lost.begin, window.upstream_edge_count);
  const std::size_t destination_index =
      std::min<std::size_t>(lost.end + window.downstream_edge_count, path.size());
  absl::InlinedVector<Credit, 24> credits;
  for (const EdgeIndex edge : path.subspan(source_index, destination_index - source_index)) {
    credits.push_back({edge, query.bandwidth_mbps});
  }
  // A lost edge is no bypass, even where only its neighbors show that it is lost.
  absl::InlinedVector<EdgeIndex, 48> excluded_edges(query.excluded_edges.begin(), query.excluded_edges.end());
  excluded_edges.insert(excluded_edges.end(), path.begin() + lost.begin, path.begin() + lost.end);
  query.source = nodes[source_index];
  query.destination = nodes[destination_index];
  query.credits = credits;
  query.excluded_edges = excluded_edges;
  query.excluded_nodes = std::span(nodes).subspan(lost.begin + 1, lost.end - lost.begin - 1);
  query.honors_avoided = true;
  // A wider window may avoid the drain or the congestion.
  const bool is_widest = source_index == 0 && destination_index == path.size();
  query.allows_drained = is_widest;
  const std::optional<Path> found = finder.find_path(view, query);
  if (!found || found->edges.empty() || (found->is_congested && !is_widest)) {
    return std::nullopt;
  }
  Bypass bypass = trim_to_bypass(graph, nodes, lost.begin, found->edges);
  return meets_constraints(view, query.constraints, bypass.apply(path)) ? std::optional(std::move(bypass))
                                                                        : std::nullopt;
}

}  // namespace

Bypass trim_to_bypass(const Graph& graph, const NodeList& nodes, std::uint32_t prefix_size,
                      std::span<const EdgeIndex> found) {
  const auto find_index = [&](NodeIndex node) {
    return static_cast<std::uint32_t>(std::ranges::find(nodes, node) - nodes.begin());
  };
  Bypass bypass{.branch_index = find_index(graph.get_edge(found.front()).from)};
  for (const EdgeIndex edge : found) {
    bypass.edges.push_back(edge);
    const std::uint32_t index = find_index(graph.get_edge(edge).to);
    if (index <= prefix_size) {
      bypass = {.branch_index = index};
    } else if (index < nodes.size()) {
      bypass.merge_index = index;
      break;
    }
  }
  return bypass;
}

EdgeList Bypass::apply(std::span<const EdgeIndex> path) const {
  EdgeList result(path.begin(), path.begin() + branch_index);
  result.insert(result.end(), edges.begin(), edges.end());
  result.insert(result.end(), path.begin() + merge_index, path.end());
  return result;
}

LostRange find_lost_range(const BandwidthView& view, std::span<const EdgeIndex> excluded_edges,
                          std::span<const EdgeIndex> path) {
  LostRange lost;
  for (std::uint32_t index = 0; index < path.size(); ++index) {
    const Edge& edge = view.get_graph().get_edge(path[index]);
    if (!edge.is_usable || view.is_avoided(path[index]) || view.is_avoided(edge.reverse) ||
        std::ranges::count(excluded_edges, path[index]) > 0) {
      lost = {lost.end == 0 ? index : lost.begin, index + 1};
    }
  }
  return lost;
}

bool meets_constraints(const BandwidthView& view, const ResolvedConstraints* constraints,
                       std::span<const EdgeIndex> path) {
  return !check_path(view,
                     {.source = view.get_graph().get_edge(path.front()).from,
                      .destination = view.get_graph().get_edge(path.back()).to,
                      .level = AdmissionLevel::kIgnoreBandwidth,
                      .constraints = constraints,
                      .allows_drained = true},
                     path);
}

RoutePenalties assess_penalties(const BandwidthView& view, std::span<const EdgeIndex> edges,
                                std::span<const EdgeIndex> path, Mbps bandwidth_mbps) {
  const PathQuery query{.source = view.get_graph().get_edge(path.front()).from,
                        .destination = view.get_graph().get_edge(path.back()).to,
                        .bandwidth_mbps = bandwidth_mbps,
                        .level = AdmissionLevel::kUnreservedOnly};
  const EdgeFilter filter(view, query);
  RoutePenalties penalties;
  for (const EdgeIndex edge : edges) {
    const EdgeVerdict verdict = filter.assess_edge(edge);
    penalties.is_drained |= verdict.is_drained;
    penalties.is_congested |= verdict.is_congested && std::ranges::count(path, edge) == 0;
  }
  return penalties;
}

std::optional<Bypass> find_bypass(PathFinder& finder, const BandwidthView& view, PathQuery query,
                                  std::span<const EdgeIndex> path, LostRange lost, BypassWindow window) {
  return search_bypass(finder, view, query, path, list_nodes(view.get_graph(), path), lost, window);
}

std::optional<Bypass> find_bypass(PathFinder& finder, const BandwidthView& view, const PathQuery& query,
                                  const BrokenPath& path) {
  return search_bypass(finder, view, query, path.edges, path.nodes, {path.gap_index, path.gap_index + 1}, {});
}

}  // namespace pomona

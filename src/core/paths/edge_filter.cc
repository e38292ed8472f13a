#include "core/paths/edge_filter.h"

#include <bitset>

namespace pomona {
namespace {

// A search charges the same effort for each edge, so long lists are not compared pairwise. An ID is a hash.
bool intersects(std::span<const GroupId> first, std::span<const GroupId> second) {
  constexpr std::size_t kMaxPairCount = 64;
  if (first.size() * second.size() <= kMaxPairCount) {
    return std::ranges::find_first_of(first, second) != first.end();
  }
  std::bitset<4096> filter;
  for (const GroupId group : second) {
    filter[to_integer(group) % filter.size()] = true;
  }
  return std::ranges::any_of(first, [&](GroupId group) {
    return filter[to_integer(group) % filter.size()] && std::ranges::find(second, group) != second.end();
  });
}

}  // namespace

std::vector<EdgeIndex> list_other_drained_edges(const Graph& graph, std::span<const EdgeIndex> path) {
  const auto get_far_end = [&](EdgeIndex edge) { return graph.get_edge(edge).to; };
  std::vector<EdgeIndex> edges;
  for (EdgeIndex index = 0; index < graph.get_edges().size(); ++index) {
    const Edge& edge = graph.get_edge(index);
    if (edge.is_usable &&
        ((edge.is_drained && std::ranges::count(path, index) == 0) ||
         (graph.get_node(edge.to).is_drained && std::ranges::count(path, edge.to, get_far_end) == 0))) {
      edges.push_back(index);
    }
  }
  return edges;
}

bool RiskSet::covers_edge(const Graph& graph, EdgeIndex edge, NodeIndex destination) const {
  const NodeIndex router = graph.get_edge(edge).to;
  return (!routers_.empty() && router != destination && contains(router)) ||
         (!links_.empty() && contains(graph.get_details(edge).link)) ||
         (!srlgs_.empty() &&
          std::ranges::any_of(graph.get_srlgs(edge), [this](GroupId srlg) { return contains(srlg); }));
}

const ResolvedConstraints& get_constraints(const PathQuery& query) {
  static const ResolvedConstraints no_constraints;
  return query.constraints == nullptr ? no_constraints : *query.constraints;
}

EdgeFilter::EdgeFilter(const BandwidthView& view, const PathQuery& query)
    : graph_(view.get_graph()),
      view_(view),
      query_(query),
      diverse_risks_(query.diverse_links, query.diverse_srlgs, query.diverse_routers) {
  for (const Credit& credit : query.credits) {
    listed_edges_.set(credit.edge % listed_edges_.size());
  }
  for (const EdgeIndex edge : query.excluded_edges) {
    listed_edges_.set(edge % listed_edges_.size());
  }
  const ResolvedConstraints& constraints = get_constraints(query);
  has_restrictions_ = !query.excluded_nodes.empty() || !query.diverse_links.empty() ||
                      !query.diverse_srlgs.empty() || !query.diverse_routers.empty() ||
                      !constraints.include_admin_groups.empty() ||
                      !constraints.exclude_admin_groups.empty() || !constraints.exclude_srlgs.empty();
}

Mbps EdgeFilter::get_available_mbps(EdgeIndex index) const {
  const Credit credit = merge_credits(index);
  Mbps residual_mbps = get_free_mbps(index);
  switch (query_.level) {
    case AdmissionLevel::kUncongested:
      residual_mbps += std::min(graph_.get_edge(index).congestion_offset_mbps, 0);
      break;
    case AdmissionLevel::kUnreservedOnly:
      break;
    case AdmissionLevel::kPreempt:
      residual_mbps += get_preemptible_mbps(index, credit);
      break;
    case AdmissionLevel::kEmptyNetwork:
      return graph_.get_details(index).reservable_mbps;
    case AdmissionLevel::kIgnoreBandwidth:
      return std::numeric_limits<Mbps>::max();
  }
  return std::max<Mbps>(residual_mbps, 0) + credit.bandwidth_mbps;
}

std::optional<ReasonCode> EdgeFilter::find_restriction(EdgeIndex index) const {
  if (std::ranges::count(query_.excluded_nodes, graph_.get_edge(index).to) > 0) {
    return ReasonCode::kLinkDown;
  }
  if (const ResolvedConstraints* constraints = query_.constraints) {
    const auto& included = constraints->include_admin_groups;
    const auto& excluded = constraints->exclude_admin_groups;
    if ((!included.empty() && !intersects(graph_.get_admin_groups(index), included)) ||
        (!excluded.empty() && intersects(graph_.get_admin_groups(index), excluded))) {
      return ReasonCode::kAdminGroup;
    }
    if (!constraints->exclude_srlgs.empty() &&
        intersects(graph_.get_srlgs(index), constraints->exclude_srlgs)) {
      return ReasonCode::kExcludedSrlg;
    }
  }
  if (diverse_risks_.covers_edge(graph_, index, query_.destination)) {
    return ReasonCode::kDiversity;
  }
  return std::nullopt;
}

}  // namespace pomona

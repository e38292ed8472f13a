#include "core/tunnels/obstacle_check.h"

#include "core/paths/edge_filter.h"
#include "core/paths/obstacles.h"

namespace pomona {
namespace {

// With `accepts_unknown_drains`, a router that may be drained confirms its links like any other.
std::vector<EdgeIndex> check_obstacles(TeDatabase& network, const PathQuery& query, Consequence consequence,
                                       TimePoint since, bool accepts_unknown_drains) {
  const BandwidthView& view = network.get_bandwidth();
  const Graph& graph = network.get_graph();
  const LedgerQueries& queries = network.get_ledger_queries();
  const EdgeFilter filter(view, query);
  const bool is_refusal = consequence == Consequence::kRefusal;
  const Priority priority = query.level == AdmissionLevel::kPreempt ? query.priority : kLowestPriority;

  const auto has_confirmed_topology = [&](EdgeIndex edge) {
    const LedgerReport* report = queries.find_report(edge, since);
    return report != nullptr && (report->topology_digest == queries.compute_topology_digest(edge) ||
                                 (accepts_unknown_drains && report->topology_digest == kUnknownDrainsDigest));
  };
  const auto has_confirmed_shortage = [&](EdgeIndex edge) {
    const LedgerReport* report = queries.find_report(edge, since);
    // Other feedback may have replaced the report in the view.
    return report != nullptr &&
           report->unreserved_mbps[priority] <=
               view.get_unreserved_mbps(edge, priority) + view.get_pending_mbps(edge) &&
           (!is_refusal || filter.get_available_mbps(edge) + report->claimed_mbps < query.bandwidth_mbps);
  };

  std::vector<EdgeIndex> edges;
  network.get_finder().record_other_search(2 * graph.get_nodes().size());
  for (const EdgeIndex edge : list_obstacles(view, query)) {
    const std::optional<ReasonCode> rejection = filter.assess_edge(edge).rejection;
    if ((rejection == ReasonCode::kInsufficientBandwidth && !has_confirmed_shortage(edge)) ||
        (is_refusal && !has_confirmed_topology(edge))) {
      edges.push_back(edge);
    }
    // The far end may be the one that has the drain.
    if (const EdgeIndex reverse = graph.get_edge(edge).reverse;
        is_refusal && rejection == ReasonCode::kDrained && !has_confirmed_topology(reverse)) {
      edges.push_back(reverse);
    }
  }
  return edges;
}

}  // namespace

std::vector<EdgeIndex> list_unconfirmed_obstacles(TeDatabase& network, const PathQuery& query,
                                                  Consequence consequence, TimePoint since) {
  std::vector<EdgeIndex> edges = check_obstacles(network, query, consequence, since, false);
  const auto has_unknown_drains = [&](EdgeIndex edge) {
    const LedgerReport* report = network.get_ledger_queries().find_report(edge, since);
    return report != nullptr && report->topology_digest == kUnknownDrainsDigest;
  };
  // Unknown drains do not matter to a query that has no path even without drains.
  PathQuery undrained = query;
  undrained.allows_drained = true;
  if (std::ranges::any_of(edges, has_unknown_drains) &&
      !network.get_finder().find_path(network.get_bandwidth(), undrained)) {
    return check_obstacles(network, undrained, consequence, since, true);
  }
  return edges;
}

std::vector<EdgeIndex> list_unconfirmed_room(TeDatabase& network, std::span<const EdgeIndex> path,
                                             TimePoint since) {
  const BandwidthView& view = network.get_bandwidth();
  std::vector<EdgeIndex> edges;
  std::ranges::copy_if(path, std::back_inserter(edges), [&](EdgeIndex edge) {
    const LedgerReport* report = network.get_ledger_queries().find_report(edge, since);
    return report == nullptr || report->unreserved_mbps.back() < view.get_free_mbps(edge);
  });
  return edges;
}

}  // namespace pomona

#include "core/tunnels/obstacle_check.h"

#include <fmt/core.h>

#include "core/paths/edge_filter.h"
#include "core/paths/obstacles.h"

namespace pomona {
namespace {

// A larger side is polled. If that fails, it is asked only once the obstacles are confirmed, since their
// replies often reveal a path.
constexpr std::size_t kMaxEarlySideQueries = 32;
// The longest damping, and a handshake. A link that is still coming up this long after a request's arrival
// has failed meanwhile, which justifies the refusal.
constexpr Duration kMaxComingUpTime = kMaxConvergenceStep + std::chrono::milliseconds(500);

bool has_unknown_drains(const TeDatabase& ted, EdgeIndex edge, TimePoint since) {
  const LedgerReport* report =
      edge == kPolledEdges ? nullptr : ted.get_ledger_queries().find_report(edge, since);
  return report != nullptr && report->topology_digest == kUnknownDrainsDigest;
}

bool is_topology_confirmed(const LedgerQueries& queries, EdgeIndex edge, TimePoint since) {
  const LedgerReport* report = queries.find_report(edge, since);
  return report != nullptr && report->topology_digest == queries.compute_topology_digest(edge);
}

// Whether `edge` is down in the TED, but may have worked since the arrival of `setup`.
bool is_coming_up(const TeDatabase& ted, const Setup& setup, EdgeIndex edge) {
  const LedgerReport* report =
      edge == kPolledEdges || ted.get_graph().get_edge(edge).is_usable
          ? nullptr
          : ted.get_ledger_queries().find_report(edge, setup.round.confirmation_start);
  return report != nullptr && report->is_working &&
         report->query_time < std::min(setup.arrival_time, setup.started) + kMaxComingUpTime;
}

// Returns the excluded edges of `query`, and those that it rejects for a drain which is certainly set.
std::vector<EdgeIndex> exclude_known_drains(TeDatabase& ted, const PathQuery& query, TimePoint since) {
  const Graph& graph = ted.get_graph();
  const EdgeFilter filter(ted.get_bandwidth(), query);
  std::vector<EdgeIndex> edges(query.excluded_edges.begin(), query.excluded_edges.end());
  for (EdgeIndex index = 0; index < graph.get_edges().size(); ++index) {
    if (const Edge& edge = graph.get_edge(index);
        filter.assess_edge(index).rejection == ReasonCode::kDrained &&
        (edge.is_drained || (ted.get_ledger_queries().find_report(edge.reverse, since) != nullptr &&
                             !has_unknown_drains(ted, edge.reverse, since)))) {
      edges.push_back(index);
    }
  }
  return edges;
}

bool needs_poll(TopologyPoll& poll, std::size_t router_count) {
  return router_count > kMaxEarlySideQueries && poll.can_replace_queries(router_count);
}

void append_side_edges(TopologyPoll& poll, std::span<const EdgeIndex> side_edges,
                       std::vector<EdgeIndex>& edges) {
  if (needs_poll(poll, side_edges.size())) {
    edges.push_back(kPolledEdges);
  } else if (edges.empty() || side_edges.size() <= kMaxEarlySideQueries) {
    edges.insert(edges.end(), side_edges.begin(), side_edges.end());
  }
}

// The setups that share a cut also share its queries.
std::vector<EdgeIndex> find_obstacles(TeDatabase& ted, const PathQuery& query, bool needs_down_links) {
  if (const std::vector<EdgeIndex>* cut =
          needs_down_links || !query.diverse_links.empty()
              ? nullptr
              : ted.get_finder().find_blocking_cut(ted.get_bandwidth(), query)) {
    // The cut may be older than a partition, and no query gets to an owner beyond that.
    std::vector<EdgeIndex> edges;
    std::ranges::copy_if(*cut, std::back_inserter(edges), [&](EdgeIndex edge) {
      return ted.get_finder().is_reachable(ted.get_graph().get_edge(edge).from);
    });
    return edges;
  }
  ted.get_finder().record_other_search(2 * ted.get_graph().get_nodes().size());
  return list_obstacles(ted.get_bandwidth(), query);
}

// The far end may be the one that has the drain, or that lists the SRLG.
bool depends_on_far_end(const Graph& graph, EdgeIndex edge, std::optional<ReasonCode> rejection) {
  return rejection == ReasonCode::kDrained || rejection == ReasonCode::kExcludedSrlg ||
         (rejection == ReasonCode::kDiversity && !graph.get_srlgs(edge).empty());
}

// Before a request preempts: appends the `obstacles` that may only seem to be down or drained. The record of
// a link that has returned can wait for seconds, and a router without a copy of its log advertises a drain.
void append_uncertain_links(TeDatabase& ted, const PathQuery& query, const Setup& setup,
                            std::span<const EdgeIndex> obstacles, std::vector<EdgeIndex>& edges) {
  const Graph& graph = ted.get_graph();
  const EdgeFilter filter(ted.get_bandwidth(), query);
  const TimePoint since = setup.round.confirmation_start;
  const auto lacks_report = [&](EdgeIndex edge) {
    return ted.get_ledger_queries().find_report(edge, since) == nullptr;
  };
  for (const EdgeIndex edge : obstacles) {
    if (filter.assess_edge(edge).rejection == ReasonCode::kDrained) {
      std::ranges::copy_if(std::array{edge, graph.get_edge(edge).reverse}, std::back_inserter(edges),
                           [&](EdgeIndex direction) {
                             return lacks_report(direction) || has_unknown_drains(ted, direction, since);
                           });
    } else if (!graph.get_edge(edge).is_usable &&
               graph.get_details(edge).reservable_mbps >= query.bandwidth_mbps &&
               !filter.find_restriction(edge) && (lacks_report(edge) || is_coming_up(ted, setup, edge))) {
      edges.push_back(edge);
    }
  }
}

// With `accepts_unknown_drains`, a router that may be drained confirms its links like any other.
std::vector<EdgeIndex> check_obstacles(TeDatabase& ted, const PathQuery& query,
                                       LedgerQueryReason query_reason, const Setup& setup,
                                       bool accepts_unknown_drains) {
  const TimePoint since = setup.round.confirmation_start;
  const TimePoint start_time = setup.started;
  const BandwidthView& view = ted.get_bandwidth();
  const Graph& graph = ted.get_graph();
  const LedgerQueries& queries = ted.get_ledger_queries();
  const EdgeFilter filter(view, query);
  const bool is_refusal = query_reason == LedgerQueryReason::kRefusal;
  const Priority priority = query.level == AdmissionLevel::kPreempt ? query.priority : kLowestPriority;

  const auto has_confirmed_topology = [&](EdgeIndex edge, TimePoint time) {
    return is_topology_confirmed(queries, edge, time) ||
           (accepts_unknown_drains && has_unknown_drains(ted, edge, time));
  };
  const auto has_confirmed_shortage = [&](EdgeIndex edge) {
    const LedgerReport* report = queries.find_report(edge, since);
    if (report == nullptr) {
      return query_reason == LedgerQueryReason::kOutage && query.level != AdmissionLevel::kPreempt &&
             queries.is_full_by_notice(edge, since, query.bandwidth_mbps);
    }
    // Other feedback may have replaced the report in the view.
    const Mbps surplus_mbps =
        std::max<Mbps>(report->unreserved_mbps[priority] - view.get_unreserved_mbps(edge, priority) -
                           view.get_pending_mbps(edge),
                       0);
    return filter.get_available_mbps(edge) + surplus_mbps +
               (is_refusal ? report->claimed_mbps[priority] : 0) <
           query.bandwidth_mbps;
  };

  // These confirm that no link was up at `start_time` that the TED lacks, so each setup needs them only once.
  std::vector<EdgeIndex> side_edges;
  bool is_polled = is_refusal && ted.get_topology_poll().is_confirmed(start_time);
  if (is_refusal && !is_polled) {
    side_edges = list_side_edges(view, query);
    std::erase_if(side_edges, [&](EdgeIndex edge) { return has_confirmed_topology(edge, start_time); });
    is_polled = needs_poll(ted.get_topology_poll(), side_edges.size());
  }

  std::vector<EdgeIndex> edges;
  std::vector<EdgeIndex> obstacles =
      find_obstacles(ted, query, /*needs_down_links=*/is_refusal && !is_polled);
  // A poll confirms all links that are down, except for those that damping may hold down.
  std::erase_if(obstacles, [&](EdgeIndex edge) {
    return is_polled && !graph.get_edge(edge).is_usable && !graph.get_edge(edge).is_unstable;
  });
  for (const EdgeIndex edge : obstacles) {
    const std::optional<ReasonCode> rejection = filter.assess_edge(edge).rejection;
    if ((rejection == ReasonCode::kInsufficientBandwidth && !has_confirmed_shortage(edge)) ||
        (is_refusal && (!has_confirmed_topology(edge, since) || is_coming_up(ted, setup, edge)))) {
      edges.push_back(edge);
    }
    if (const EdgeIndex reverse = graph.get_edge(edge).reverse;
        is_refusal && depends_on_far_end(graph, edge, rejection) && !has_confirmed_topology(reverse, since)) {
      edges.push_back(reverse);
    }
  }
  if (!is_refusal && setup.kind == SetupKind::kRequest) {
    append_uncertain_links(ted, query, setup, obstacles, edges);
  }
  append_side_edges(ted.get_topology_poll(), side_edges, edges);
  return edges;
}

// For an unreachable tail-end: returns the unstable links to unreachable routers that may be about to return.
std::vector<EdgeIndex> check_unstable_boundary(TeDatabase& ted, const PathQuery& query, const Setup& setup) {
  const LedgerQueries& queries = ted.get_ledger_queries();
  const TimePoint since = setup.round.confirmation_start;
  std::optional<std::vector<EdgeIndex>> obstacles;
  std::vector<EdgeIndex> edges = ted.get_topology_poll().list_unstable_down_edges();
  std::erase_if(edges, [&](EdgeIndex edge) {
    if (ted.get_finder().is_reachable(ted.get_graph().get_edge(edge).to)) {
      return true;
    }
    if (!is_coming_up(ted, setup, edge) &&
        (is_topology_confirmed(queries, edge, since) || has_unknown_drains(ted, edge, since))) {
      return true;
    }
    if (queries.find_report(edge, since) == nullptr) {
      return false;
    }
    if (!obstacles) {
      obstacles = find_obstacles(ted, query, /*needs_down_links=*/true);
    }
    return std::ranges::count(*obstacles, edge) == 0;
  });
  return edges;
}

}  // namespace

std::vector<EdgeIndex> list_unconfirmed_obstacles(TeDatabase& ted, const PathQuery& query,
                                                  LedgerQueryReason query_reason, const Setup& setup) {
  const TimePoint since = setup.round.confirmation_start;
  // The poll alone proves that a tail-end is unreachable, which saves four visits of the whole graph.
  if (TopologyPoll& poll = ted.get_topology_poll(); query_reason == LedgerQueryReason::kRefusal &&
                                                    !ted.get_finder().is_reachable(query.destination) &&
                                                    needs_poll(poll, poll.get_router_count())) {
    std::vector<EdgeIndex> edges = check_unstable_boundary(ted, query, setup);
    if (!poll.is_partition_confirmed(setup.started)) {
      edges.push_back(kPolledEdges);
    }
    return edges;
  }
  std::vector<EdgeIndex> edges = check_obstacles(ted, query, query_reason, setup, false);
  const auto may_be_drained = [&](EdgeIndex edge) { return has_unknown_drains(ted, edge, since); };
  if (std::ranges::none_of(edges, may_be_drained)) {
    return edges;
  }
  // Unknown drains do not matter to a query that has no path even without them.
  const std::vector<EdgeIndex> excluded_edges = exclude_known_drains(ted, query, since);
  PathQuery undrained = query;
  undrained.allows_drained = true;
  undrained.excluded_edges = excluded_edges;
  if (!ted.get_finder().find_path(ted.get_bandwidth(), undrained)) {
    std::erase_if(edges, may_be_drained);
    std::ranges::copy(check_obstacles(ted, undrained, query_reason, setup, true), std::back_inserter(edges));
  }
  return edges;
}

void prefetch_poll(TeDatabase& ted, const Setup& setup) {
  if (TopologyPoll& poll = ted.get_topology_poll();
      !ted.get_finder().is_reachable(ted.get_graph().find_node(setup.demand->tail_end)) &&
      needs_poll(poll, poll.get_router_count()) && !poll.is_partition_confirmed(setup.started)) {
    poll.request_poll(setup.started);
  }
}

std::vector<EdgeIndex> list_unconfirmed_free_bandwidth(TeDatabase& ted, std::span<const EdgeIndex> path,
                                                       TimePoint since) {
  const BandwidthView& view = ted.get_bandwidth();
  std::vector<EdgeIndex> edges;
  std::ranges::copy_if(path, std::back_inserter(edges), [&](EdgeIndex edge) {
    const LedgerReport* report = ted.get_ledger_queries().find_report(edge, since);
    return report == nullptr || report->unreserved_mbps.back() < view.get_free_mbps(edge);
  });
  return edges;
}

bool request_ledger_reports(TeDatabase& ted, Setup& setup, std::vector<EdgeIndex> edges, TimePoint now) {
  LedgerQueries& queries = ted.get_ledger_queries();
  const TimePoint since = setup.round.confirmation_start;
  setup.unconfirmed_edges = std::move(edges);
  for (const EdgeIndex edge : setup.unconfirmed_edges) {
    if (edge == kPolledEdges) {
      ted.get_topology_poll().request_poll(setup.started);
      continue;
    }
    // A restoration asks again at once if later feedback contradicts a report.
    const bool is_repeated = setup.is_restoration() && queries.find_report(edge, since) != nullptr;
    queries.request_report(edge, is_repeated ? now : since);
  }
  return !setup.unconfirmed_edges.empty();
}

bool is_awaiting_reports(TeDatabase& ted, const Setup& setup) {
  const auto* state = std::get_if<setup_state::AwaitingLedgerReports>(&setup.state);
  // Once a link has failed or returned, the obstacles may be other edges.
  return state != nullptr && ted.get_last_link_change_time() <= state->query_time &&
         std::ranges::any_of(setup.unconfirmed_edges, [&](EdgeIndex edge) {
           return edge == kPolledEdges
                      ? ted.get_topology_poll().is_awaiting_result(setup.started, state->query_time)
                      : ted.get_ledger_queries().is_awaiting_report(edge, state->query_time);
         });
}

bool needs_every_report(const TeDatabase& ted, const Setup& setup, LedgerQueryReason query_reason) {
  const auto may_give_free_path = [&](EdgeIndex edge) {
    return has_unknown_drains(ted, edge, setup.round.confirmation_start) || is_coming_up(ted, setup, edge);
  };
  return setup.get_policy().failure_action == FailureAction::kRefuse &&
         (query_reason == LedgerQueryReason::kRefusal ||
          std::ranges::any_of(setup.unconfirmed_edges, may_give_free_path));
}

CommandError make_confirmation_error(const TeDatabase& ted, std::span<const EdgeIndex> edges,
                                     TimePoint since) {
  const Graph& graph = ted.get_graph();
  for (const EdgeIndex edge : edges) {
    if (has_unknown_drains(ted, edge, since)) {
      return CommandError{
          ErrorCode::kNotReady,
          fmt::format("the path needs router {}, which has no copy of its request log and may be drained",
                      graph.get_router_name(graph.get_edge(edge).from))};
    }
  }
  // The oldest unanswered query is the likeliest cause: the reply to a recent one may be in transit.
  const EdgeIndex named_edge = std::ranges::min(edges, {}, [&](EdgeIndex edge) {
    return edge == kPolledEdges ? kNever : ted.get_ledger_queries().get_unanswered_since(edge);
  });
  if (named_edge == kPolledEdges) {
    return {ErrorCode::kTimeout,
            "request timed out: no path is known, but not all routers have confirmed which links are up"};
  }
  return CommandError{
      ErrorCode::kTimeout,
      fmt::format("request timed out: no path is known, but router {}, the owner of {}, has not confirmed "
                  "that it has no room",
                  graph.get_router_name(graph.get_edge(named_edge).from), ted.describe_link(named_edge))};
}

CommandError make_no_path_error(const Reason& reason, bool has_truncated_search) {
  if (has_truncated_search) {
    return {ErrorCode::kTimeout,
            "the path search reached its effort limit, so a path may exist; further or strict explicit_hops "
            "narrow it. As far as it went: " +
                reason.message};
  }
  return {ErrorCode::kRefused, reason.message, reason};
}

}  // namespace pomona

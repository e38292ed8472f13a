#include "core/tunnels/drain_mover.h"

#include <algorithm>

namespace pomona {
namespace {

// For a few attempts, beyond the time that the drain's record and a Path need to cross the network.
constexpr Duration kMinDrainPriorityInterval = std::chrono::milliseconds(200);
// `pomona drain --wait` gives up after 3 s in which no tunnel has left.
constexpr Duration kMaxDrainDelay = std::chrono::milliseconds(2400);
constexpr Duration kDrainReportCheckInterval = std::chrono::milliseconds(10);
// Routers that start together all count as drained for a moment. Then the records must do.
constexpr std::size_t kMaxQueriedDrainedEdges = 256;
// A tunnel that could not leave a drain tries again soon after the TED improves, and also without that: what
// blocked it may have been a reservation too brief to be advertised.
constexpr Duration kMinRetryInterval = std::chrono::milliseconds(250);
constexpr Duration kMaxRetryInterval = std::chrono::seconds(2);

}  // namespace

void DrainMover::handle_graph_changes(const GraphChanges& changes) {
  if (changes.has_set_drain) {
    drain_time_ = next_check_time_ = get_now();
    query_time_ = kNever;
    blocked_tunnels_.clear();
    retried_tunnels_.clear();
  }
  has_ted_improved_ |= changes.has_external_trigger() || changes.has_bandwidth_increase;
}

bool DrainMover::schedule_move(Tunnel& tunnel) {
  if (blocked_tunnels_.contains(tunnel.id)) {
    return false;
  }
  if (get_now() < tunnel.earliest_drain_move) {
    reviews_.deferred.emplace(tunnel.earliest_drain_move, tunnel.id);
    return true;
  }
  tunnel.latest_drain_move = std::min(tunnel.latest_drain_move, get_start_time(tunnel.saved->spec.priority));
  if (get_now() < tunnel.latest_drain_move) {
    reviews_.deferred.emplace(std::min(tunnel.latest_drain_move, next_check_time_), tunnel.id);
  } else {
    tunnel.latest_drain_move = kNever;
    setups_.add_setup(tunnel, {.kind = SetupKind::kDrainMove,
                               .moves_standby = ted_.count_drained(tunnel.active->edges) == 0});
  }
  return true;
}

void DrainMover::handle_move_ended(const Setup& move) {
  // An attempt that has failed may have been in the way of other moves, which must precede the next priority.
  if (move.trace.attempt_count > (move.lsp ? 1U : 0U)) {
    for (const TunnelId id : std::exchange(unsignaled_tunnels_, {})) {
      reviews_.due.insert(blocked_tunnels_.extract(id));
    }
  }
  if (!move.lsp) {
    blocked_tunnels_.insert(move.tunnel->id);
  }
  if (move.trace.attempt_count == 0) {
    unsignaled_tunnels_.insert(move.tunnel->id);
  }
}

void DrainMover::run_due_work() {
  has_ted_improved_ &= !blocked_tunnels_.empty();
  if (get_next_deadline() <= get_now()) {
    retried_tunnels_ = std::exchange(has_ted_improved_, false) ? std::set<TunnelId>() : blocked_tunnels_;
    last_retry_time_ = get_now();
    unsignaled_tunnels_.clear();
    reviews_.due.merge(std::exchange(blocked_tunnels_, {}));
  }
}

TimePoint DrainMover::get_next_deadline() const {
  const TimePoint time = last_retry_time_ + (has_ted_improved_ ? kMinRetryInterval : kMaxRetryInterval);
  return blocked_tunnels_.empty() ? kNever : std::max(time, hold_down_.get_move_time(SetupKind::kDrainMove));
}

TimePoint DrainMover::get_start_time(Priority priority) {
  const TimePoint now = get_now();
  if (priority == 0) {
    return now;
  }
  if (next_check_time_ <= now) {
    const std::vector<EdgeIndex> edges = list_drained_edges();
    LedgerQueries& queries = ted_.get_ledger_queries();
    if (query_time_ == kNever && edges.size() <= kMaxQueriedDrainedEdges) {
      std::ranges::for_each(edges, [&](EdgeIndex edge) { queries.request_report(edge, drain_time_); });
    }
    query_time_ = std::min(query_time_, now);
    if (std::ranges::any_of(edges,
                            [&](EdgeIndex edge) { return queries.is_awaiting_report(edge, query_time_); })) {
      next_check_time_ = now + kDrainReportCheckInterval;
    } else {
      next_check_time_ = kNever;
      compute_start_times(edges);
    }
  }
  return next_check_time_ == kNever ? start_times_[priority] : drain_time_ + kMaxDrainDelay;
}

std::vector<EdgeIndex> DrainMover::list_drained_edges() const {
  const Graph& graph = ted_.get_graph();
  std::vector<EdgeIndex> edges;
  for (const Node& node : graph.get_nodes()) {
    std::ranges::copy_if(node.out_edges, std::back_inserter(edges), [&](EdgeIndex edge) {
      return graph.get_edge(edge).is_usable && (node.is_drained || graph.get_edge(edge).is_drained);
    });
  }
  context_.budget.charge(graph.get_nodes().size() * kNodeVisitUnits);
  return edges;
}

void DrainMover::compute_start_times(std::span<const EdgeIndex> drained_edges) {
  // A record may lack a new tunnel. A report may lack one that has left one drained link for another.
  std::array<bool, kLowestPriority> is_reserved{};
  for (const EdgeIndex edge : drained_edges) {
    const EdgeDetails& details = ted_.get_graph().get_details(edge);
    const auto add_priorities = [&](const auto& unreserved_mbps) {
      Mbps previous_mbps = details.reservable_mbps;
      for (Priority priority = 0; priority < kLowestPriority; ++priority) {
        is_reserved[priority] |=
            unreserved_mbps[priority] < std::exchange(previous_mbps, unreserved_mbps[priority]);
      }
    };
    add_priorities(details.unreserved_mbps);
    if (const LedgerReport* report = ted_.get_ledger_queries().find_report(edge, drain_time_)) {
      add_priorities(report->unreserved_mbps);
    }
  }
  // The last move also needs its record, its Path, its Resv and its teardown.
  const Duration diameter = diameter_.get_delay();
  const Duration max_interval =
      (kMaxDrainDelay - 4 * diameter) / std::max<Duration::rep>(std::ranges::count(is_reserved, true), 1);
  const Duration interval =
      std::clamp(max_interval, kMinDrainPriorityInterval, kMinDrainPriorityInterval + 2 * diameter);
  start_times_.front() = drain_time_;
  for (Priority priority = 0; priority < kLowestPriority; ++priority) {
    start_times_[priority + 1] = start_times_[priority] + (is_reserved[priority] ? interval : Duration{});
  }
}

}  // namespace pomona

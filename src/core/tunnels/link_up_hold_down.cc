#include "core/tunnels/link_up_hold_down.h"

#include <numeric>

namespace pomona {
namespace {

// Longer than the 1 s after which a starting router without a quorum signals its tunnels.
constexpr Duration kLinkUpHoldDown = std::chrono::milliseconds(1250);
constexpr Duration kMaxHoldDown = std::chrono::seconds(3);
// A tunnel that comes up after this wait still leaves the databases time to agree within P4's 10 s.
constexpr Duration kAbsenceHoldDown = std::chrono::seconds(6);
constexpr Duration kMaxAbsenceHoldDown = std::chrono::seconds(20);
constexpr Duration kHeldPathRetryInterval = std::chrono::milliseconds(500);
// Head-ends exchange no message about their setups, so only time can order the setups of two head-ends.
constexpr Duration kMoveOrderInterval = std::chrono::milliseconds(75);

TimePoint compute_end_time(TimePoint held_since, TimePoint last_return_time) {
  return std::min(last_return_time + kLinkUpHoldDown, held_since + kMaxHoldDown);
}

}  // namespace

void LinkUpHoldDown::handle_links_returned(std::span<const EdgeIndex> edges) {
  if (last_return_time_ + kTopologySettlingTime <= get_now()) {
    returned_links_.clear();
  }
  last_return_time_ = get_now();
  // In a network that starts, no link has been lost.
  for (const EdgeIndex edge : has_seen_loss_ ? edges : edges.first(0)) {
    returned_links_[ted_.get_graph().get_details(edge).link] = get_now();
  }
}

bool LinkUpHoldDown::has_unreachable_router() const {
  const Graph& graph = ted_.get_graph();
  return std::ranges::any_of(graph.get_nodes(), [&](const Node& node) {
    const NodeIndex index = graph.find_node(node.id);
    return index != kNoNode && !ted_.get_finder().is_reachable(index);
  });
}

bool LinkUpHoldDown::crosses_unreachable_router(const Route& route) const {
  const Graph& graph = ted_.get_graph();
  NodeIndex node = ted_.get_own_node();
  for (const LinkId link : route) {
    const EdgeIndex edge = graph.find_edge(node, link);
    if (edge == kNoEdge) {
      return false;
    }
    node = graph.get_edge(edge).to;
    if (!ted_.get_finder().is_reachable(node)) {
      return true;
    }
  }
  return false;
}

std::optional<TimePoint> LinkUpHoldDown::hold_path(const Setup& setup, std::span<const EdgeIndex> path) {
  const TimePoint limit = setup.started + kMaxAbsenceHoldDown;
  // Requests and moves wait only for the hold-down of a link that has returned, and would then take it.
  const auto has_returned = [this](EdgeIndex edge) {
    return returned_links_.contains(ted_.get_graph().get_details(edge).link);
  };
  if (setup.kind != SetupKind::kStart || limit <= get_now() || setup.started <= last_conflict_time_ ||
      std::ranges::any_of(path, has_returned)) {
    return std::nullopt;
  }
  // A tunnel without a last path was down before the start. Those that were up make their claims first.
  const Route& last_route = setup.tunnel->state.find<tunnel_state::Down>()->last_path.route;
  const bool awaits_router =
      last_route.empty() ? has_unreachable_router() : crosses_unreachable_router(last_route);
  const Duration wait = awaits_router ? kAbsenceHoldDown : last_route.empty() ? kMaxHoldDown : Duration{};
  // The database may show a return seconds after the last change, so a return renews only part of the wait.
  const TimePoint end = std::min(
      limit, std::max(setup.started + wait, last_return_time_ + std::min(wait, kTopologySettlingTime)));
  if (end <= get_now()) {
    return std::nullopt;
  }
  const TimePoint retry_time = std::min(end, get_now() + kHeldPathRetryInterval);
  for (const EdgeIndex edge : path) {
    held_edges_[edge] = std::max(held_edges_[edge], retry_time + kMoveOrderInterval);
  }
  return retry_time;
}

bool LinkUpHoldDown::is_on_held_path(EdgeIndex edge) const {
  const auto held = held_edges_.find(edge);
  return held != held_edges_.end() && get_now() < held->second;
}

std::optional<TimePoint> LinkUpHoldDown::hold_search(Setup& setup) {
  const bool follows_return =
      setup.is_restoration() && setup.has_waited() && last_return_time_ >= setup.started;
  const TimePoint since = std::min(setup.claiming_since, get_now());
  const TimePoint end = compute_end_time(since, std::max(last_return_time_, setup.started));
  if ((setup.kind != SetupKind::kStart && !follows_return) || end <= get_now()) {
    return std::nullopt;
  }
  set_claim(setup, since);
  return end;
}

void LinkUpHoldDown::set_claim(Setup& setup, TimePoint time) {
  const TunnelSpec& spec = setup.demand->spec;
  claimed_mbps_[spec.priority] -=
      std::exchange(setup.claiming_since, time) == kNever ? 0 : spec.bandwidth_mbps;
  claimed_mbps_[spec.priority] += time == kNever ? 0 : spec.bandwidth_mbps;
}

TimePoint LinkUpHoldDown::get_standby_search_time(TimePoint time) const {
  return std::max(time, compute_end_time(time, last_return_time_) + kMoveOrderInterval);
}

bool LinkUpHoldDown::has_just_returned(EdgeIndex edge) const {
  const auto link = returned_links_.find(ted_.get_graph().get_details(edge).link);
  return link != returned_links_.end() &&
         get_now() < compute_end_time(link->second, last_return_time_) + kMoveOrderInterval;
}

// A request does not wait for a lower priority, which it would then preempt, and neither does a new standby.
// A mandatory move does not wait. No message tells of the held restorations of other head-ends, which may
// need any link that has just returned.
bool LinkUpHoldDown::must_yield(const Setup& setup, std::span<const EdgeIndex> path) {
  const Tunnel& tunnel = *setup.tunnel;
  const bool is_new = setup.is_request() || (setup.moves_standby && tunnel.find_standby() == nullptr);
  if ((!is_new && !setup.is_optional()) || setup.displacement_time != kNever) {
    return false;
  }
  const bool may_wait = get_now() < (setup.is_request() ? setup.arrival_time : setup.started) + kMaxHoldDown;
  const TunnelSpec& spec = setup.demand->spec;
  const Priority lowest_priority = is_new ? spec.priority : kStandbyClaimPriority;
  const auto claims = std::span(claimed_mbps_).first(std::min(lowest_priority, kLowestPriority) + 1);
  const Mbps claimed_mbps = std::reduce(claims.begin(), claims.end());
  return std::ranges::any_of(path, [&](EdgeIndex edge) {
    const Lsp* own = tunnel.find_lsp_on(ted_.get_graph().get_details(edge).link);
    const bool is_own = own != nullptr && std::ranges::count(own->edges, edge) > 0;
    const Mbps growth_mbps = spec.bandwidth_mbps - (is_own ? own->demand->spec.bandwidth_mbps : 0);
    const LinkClaim* claim = link_claims_.find_claim(edge);
    // A request cannot wait for a router, so the held tunnels take their paths at their next retry.
    if (growth_mbps > 0 && is_on_held_path(edge)) {
      last_conflict_time_ = setup.is_request() ? get_now() : last_conflict_time_;
      return true;
    }
    return growth_mbps > 0 && may_wait &&
           ((claim != nullptr && claim->priority <= lowest_priority) ||
            (setup.kind == SetupKind::kRequest && has_just_returned(edge)) ||
            (claimed_mbps > 0 && ted_.get_bandwidth().get_free_mbps(edge) - growth_mbps < claimed_mbps));
  });
}

void LinkUpHoldDown::hold_moves(TimePoint since) {
  end_time_ = compute_end_time(since, get_now());
}

TimePoint LinkUpHoldDown::get_move_time(SetupKind kind) const {
  return end_time_ + (kind == SetupKind::kDrainMove ? 1 : 2) * kMoveOrderInterval;
}

}  // namespace pomona

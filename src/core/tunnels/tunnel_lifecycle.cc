#include "core/tunnels/tunnel_lifecycle.h"

#include <fmt/core.h>

#include "core/model/link_state_timing.h"

namespace pomona {
namespace {

// About 10 ms of work.
constexpr std::size_t kMaxTakeDownsPerSlice = 1024;

}  // namespace

void TunnelLifecycle::load_saved_tunnel(const std::string& name, TunnelSpec spec, std::uint64_t revision) {
  Tunnel& tunnel = table_.find_or_insert(name);
  tunnel.revision = revision;
  if (tunnel.saved && tunnel.saved->spec == spec) {
    return;
  }
  tunnel.saved = make_demand(table_.get_own_id(), std::move(spec));
  tunnel.last_path = path_hints_.load_hint(name);
  take_down(tunnel, ChangeCause::kStart,
            {ReasonCode::kStarting, "the head-end has started and has not signaled the tunnel yet"});
}

void TunnelLifecycle::load_invalid_tunnel(const std::string& name, TunnelSpec spec, std::uint64_t revision,
                                          const std::string& error) {
  Tunnel& tunnel = table_.find_or_insert(name);
  engine_.cancel_setup(tunnel, SetupPurpose::kRestore);
  release_active(tunnel, ChangeCause::kStart);
  tunnel.revision = revision;
  tunnel.saved = make_demand(table_.get_own_id(), std::move(spec));
  tunnel.path_changed = context_.now.wall;
  tunnel.reason = {ReasonCode::kInvalidSavedTunnel, "the saved request is invalid: " + error};
  table_.record_change(tunnel, ChangeCause::kStart, tunnel.reason->message);
}

void TunnelLifecycle::commit_change(Tunnel& tunnel, std::shared_ptr<const Demand> demand,
                                    std::uint64_t revision) {
  tunnel.saved = std::move(demand);
  tunnel.revision = revision;
}

void TunnelLifecycle::release_change(Tunnel& tunnel) {
  engine_.cancel_setup(tunnel, SetupPurpose::kRequest);
  if (const std::unique_ptr<Lsp> lsp = std::move(tunnel.uncommitted)) {
    signaling_.tear_down(lsp->id);
    tunnel.released.add_lsp(*lsp, get_now(), settings_.timers);
    engine_.wake_partners(tunnel);
  }
  table_.update_diversity(tunnel);
  mark_settled(tunnel.id);
}

void TunnelLifecycle::remove_tunnel(TunnelId id) {
  Tunnel& tunnel = *table_.find(id);
  release_change(tunnel);
  engine_.cancel_setup(tunnel, SetupPurpose::kRestore);
  release_active(tunnel, ChangeCause::kRequest);
  if (tunnel.saved) {
    table_.record_deletion(tunnel);
    path_hints_.remove_hint(tunnel.name);
  }
  table_.erase(id);
}

void TunnelLifecycle::cancel_replacement(Tunnel& tunnel) {
  if (tunnel.reroute && tunnel.reroute->cause == ChangeCause::kUnconfirmed) {
    engine_.cancel_setup(tunnel, SetupPurpose::kMove);
    mark_settled(tunnel.id);
  }
}

void TunnelLifecycle::set_confirmed(Tunnel& tunnel, bool is_confirmed) {
  tunnel.unconfirmed_since = is_confirmed ? kNever : get_now();
  tunnel.path_changed = context_.now.wall;
  if (is_confirmed) {
    tunnel.reason.reset();
    cancel_replacement(tunnel);
  } else {
    tunnel.reason = {ReasonCode::kUnconfirmed, fmt::format("the path has not been confirmed for {} ms",
                                                           kMaxEvidenceAge / std::chrono::milliseconds(1))};
  }
  table_.record_change(tunnel, ChangeCause::kUnconfirmed,
                       is_confirmed ? "the path is confirmed again" : tunnel.reason->message);
}

void TunnelLifecycle::handle_active_lost(Tunnel& tunnel, ChangeCause cause, Reason reason,
                                         PlannedRoute planned_route) {
  if (tunnel.active->is_lost) {
    return;
  }
  if (lost_lsps_.empty() && take_down_count_ < kMaxTakeDownsPerSlice) {
    take_down(tunnel, cause, std::move(reason), std::move(planned_route));
    return;
  }
  tunnel.active->is_lost = true;
  tunnel.unconfirmed_since = get_now();
  tunnel.path_changed = context_.now.wall;
  tunnel.reason = std::move(reason);
  lost_lsps_.push_back({tunnel.active->id, cause, std::move(planned_route)});
}

void TunnelLifecycle::take_down_lost_tunnels() {
  for (; !lost_lsps_.empty() && take_down_count_ < kMaxTakeDownsPerSlice; lost_lsps_.pop_front()) {
    LostLsp& lost = lost_lsps_.front();
    if (Tunnel* tunnel = table_.find(lost.id.tunnel);
        tunnel != nullptr && tunnel->active && tunnel->active->id == lost.id) {
      take_down(*tunnel, lost.cause, *tunnel->reason, std::move(lost.planned_route));
    }
  }
  take_down_count_ = 0;
}

void TunnelLifecycle::take_down(Tunnel& tunnel, ChangeCause cause, Reason reason,
                                PlannedRoute planned_route) {
  const bool is_start = cause == ChangeCause::kStart;
  const bool is_failure = cause == ChangeCause::kLinkFailure || cause == ChangeCause::kUnconfirmed;
  ++take_down_count_;
  // After a restart, the TED shows this head-end's old reservations until the link owners advertise again.
  SetupGoal goal{.purpose = SetupPurpose::kRestore,
                 .cause = is_start ? ChangeCause::kStart : ChangeCause::kRestoration,
                 .demand = tunnel.saved,
                 .preempt_from = get_now() + (is_start ? get_refusal_delay(settings_.timers) : Duration{}),
                 .allows_drained = true,
                 .follows_link_failure = is_failure};
  if (tunnel.active) {
    tunnel.last_path = {tunnel.active->route, ted_.find_route_names(tunnel.active->route)};
  }
  // Tunnels that go down together fit together on their last routes, which new searches may not repeat.
  if (is_start || is_failure) {
    goal.suggested_route = tunnel.last_path.route;
  }
  const bool has_no_capacity = planned_route && planned_route->empty();
  if (has_no_capacity) {
    // Until the next bandwidth records, it would try every link that the planned tunnels have just filled.
    goal.search_from = get_now() + get_restoration_time(settings_.timers);
  } else if (planned_route) {
    goal.suggested_route = std::move(*planned_route);
    goal.follows_link_failure = false;
    goal.is_planned = true;
  }
  engine_.cancel_setup(tunnel, SetupPurpose::kRestore);
  release_active(tunnel, cause);
  if (has_no_capacity) {
    tunnel.released.clear();
  }
  tunnel.move_requests.clear();
  tunnel.path_changed = context_.now.wall;
  tunnel.reason = std::move(reason);
  table_.record_change(tunnel, cause, tunnel.reason->message);
  engine_.start_setup(tunnel, std::move(goal));
  if (!is_start) {
    path_hints_.schedule_save(tunnel.id, /*follows_outage=*/true);
  }
}

void TunnelLifecycle::hold_down(Tunnel& tunnel, bool is_changed) {
  if (is_changed || tunnel.active) {
    take_down(tunnel, ChangeCause::kRequest, {ReasonCode::kHeldDown, "a restore holds the tunnel down"});
  }
  restart_restoration(tunnel, {}, get_now() + kHoldDownTime);
}

void TunnelLifecycle::restart_restoration(Tunnel& tunnel, Route route, TimePoint search_from) {
  if (!tunnel.reroute) {
    return;  // The saved request is invalid.
  }
  engine_.cancel_setup(tunnel, SetupPurpose::kRestore);
  engine_.start_setup(tunnel, {.purpose = SetupPurpose::kRestore,
                               .cause = ChangeCause::kRestoration,
                               .demand = tunnel.saved,
                               .preempt_from = get_now(),
                               .suggested_route = std::move(route),
                               .allows_drained = true,
                               .search_from = search_from});
}

// Make-before-break (RFC 3209 section 2.5): the old LSP is torn down only now that the new one is up.
void TunnelLifecycle::activate_lsp(Tunnel& tunnel, Lsp lsp, ChangeCause cause, const SetupTrace& trace) {
  if (!tunnel.is_up() || tunnel.active->route != lsp.route) {
    tunnel.path_changed = context_.now.wall;
  }
  if (cause == ChangeCause::kCongestion) {
    tunnel.congestion_move_times = {tunnel.congestion_move_times.back(), get_now()};
    tunnel.congestion_move_penalty.add_event(get_now());
  }
  engine_.cancel_setup(tunnel, SetupPurpose::kRestore);
  release_active(tunnel, cause);
  tunnel.active = std::move(lsp);
  record_activation(tunnel, cause, trace);
}

// The tunnel has not been reported down, so only its history records the outage.
void TunnelLifecycle::finish_repair(Tunnel& tunnel, EdgeList edges, Route route, bool is_planned) {
  table_.add_history_entry(
      tunnel, false, ChangeCause::kLinkFailure,
      "a link failed; its repair was the first notice, so this time is the end of the outage");
  tunnel.active->edges = std::move(edges);
  tunnel.active->route = std::move(route);
  tunnel.active->lost_edge = kNoEdge;
  tunnel.active->delay_digest = ted_.compute_delay_digest(tunnel.active->edges);
  tunnel.unconfirmed_since = kNever;
  cancel_replacement(tunnel);
  tunnel.path_changed = context_.now.wall;
  record_activation(tunnel, ChangeCause::kRestoration, {.used_plan = is_planned});
}

void TunnelLifecycle::record_activation(Tunnel& tunnel, ChangeCause cause, const SetupTrace& trace) {
  path_hints_.schedule_save(tunnel.id, cause == ChangeCause::kRestoration);
  engine_.wake_partners(tunnel);
  table_.update_diversity(tunnel);
  tunnel.last_path = {};
  tunnel.reason.reset();
  const PathCost cost = ted_.measure_path(tunnel.active->edges);
  table_.record_change(
      tunnel, cause,
      fmt::format("{} Mbit/s over {} links, metric {}, delay {} us", tunnel.saved->spec.bandwidth_mbps,
                  tunnel.active->edges.size(), cost.metric, cost.delay.count()),
      trace);
  mark_settled(tunnel.id);
}

void TunnelLifecycle::release_active(Tunnel& tunnel, ChangeCause cause) {
  if (tunnel.active) {
    // After these causes, the bandwidth is not the tunnel's to take again.
    if (cause == ChangeCause::kPreemption || cause == ChangeCause::kCongestion ||
        cause == ChangeCause::kCapacityChange) {
      tunnel.released.clear();
    } else {
      tunnel.released.add_lsp(*tunnel.active, get_now(), settings_.timers);
    }
    signaling_.tear_down(tunnel.active->id);
    tunnel.active.reset();
    tunnel.unconfirmed_since = kNever;
    engine_.wake_partners(tunnel);
  }
}

}  // namespace pomona

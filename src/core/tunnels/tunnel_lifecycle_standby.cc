// The transitions of a protected tunnel's standby path, and the switch to it.
#include <fmt/core.h>

#include "core/tunnels/tunnel_lifecycle.h"

namespace pomona {
namespace {

// The tunnels that a failure or a preemption has taken down get the free bandwidth first.
constexpr Duration kRebuildDelay = std::chrono::milliseconds(250);

constexpr Duration kBackupBuildDelay = std::chrono::seconds(5);

bool is_held_down(const Standby& standby) {
  const auto* missing = std::get_if<standby_state::Missing>(&standby.state);
  return missing != nullptr && missing->reason.code == ReasonCode::kHeldDown;
}

}  // namespace

void TunnelLifecycle::update_standby(Tunnel& tunnel, std::optional<Lsp> standby, ChangeCause cause) {
  if (standby) {
    release_standby(tunnel);
    tunnel.standby->state = standby_state::Ready{std::move(*standby)};
    tunnel.standby->suggested_route.clear();
  } else if (is_held_down(*tunnel.standby)) {
    return;
  }
  const Lsp* lsp = tunnel.find_standby();
  if (lsp == nullptr || needs_new_lsp(lsp->demand->spec, tunnel.saved->spec) ||
      assess_diversity(ted_.get_graph(), tunnel.active->edges, lsp->edges) != Diversity::kNode) {
    // After a start, the tunnels of all head-ends first return to their last paths.
    const Duration delay = cause == ChangeCause::kStart         ? get_refusal_delay(settings_.timers)
                           : cause == ChangeCause::kRestoration ? kRebuildDelay
                                                                : Duration{};
    release_standby(tunnel, {.build_time = get_now() + delay});
  }
}

void TunnelLifecycle::release_standby(Tunnel& tunnel, standby_state::Missing state) {
  if (!tunnel.standby) {
    return;
  }
  const Lsp* lsp = tunnel.find_standby();
  const bool had_lsp = lsp != nullptr;
  if (had_lsp) {
    signaling_.tear_down(lsp->id);
    if (state.reason.code != ReasonCode::kPreempted) {
      tunnel.released.add_lsp(*lsp, get_now(), settings_.timers);
    }
  }
  tunnel.standby->state = std::move(state);
  if (had_lsp) {
    reviews_.lost[tunnel.id] = kNever;
    diversity_.wake_partners(tunnel);
  }
}

void TunnelLifecycle::report_standby_change(Tunnel& tunnel, std::string message, const SetupTrace& trace) {
  reviews_.due.insert(tunnel.id);
  if (tunnel.is_up()) {
    apply_transition(tunnel, tunnel.state.state_, ChangeCause::kStandby, std::move(message), trace);
  }
}

void TunnelLifecycle::suggest_standby_route(Tunnel& tunnel, Route route) {
  Standby& standby = tunnel.get_or_add_standby();
  if (auto* missing = std::get_if<standby_state::Missing>(&standby.state)) {
    if (is_held_down(standby)) {
      *missing = {};
    }
    missing->build_time = get_now() + (route.empty() ? kBackupBuildDelay : Duration{});
  }
  standby.suggested_route = std::move(route);
  reviews_.due.insert(tunnel.id);
}

void TunnelLifecycle::hold_down_standby(Tunnel& tunnel, Route route) {
  if (tunnel.reroute && tunnel.reroute->moves_standby) {
    engine_.cancel_setup(tunnel.reroute.get());
  }
  const bool had_standby = tunnel.find_standby() != nullptr;
  const Reason reason{ReasonCode::kHeldDown, "a restore holds the standby path down"};
  release_standby(tunnel, {reason, get_now() + (route.empty() ? kHoldDownTime : kShortHoldDownTime)});
  tunnel.standby->suggested_route = std::move(route);
  reviews_.due.insert(tunnel.id);
  if (had_standby) {
    report_standby_change(tunnel, "standby path lost: " + reason.message);
  }
}

void TunnelLifecycle::activate_standby(Tunnel& tunnel, Lsp lsp, const SetupTrace& trace) {
  const PathCost cost = ted_.measure_path(lsp.edges);
  std::string message = fmt::format("standby path over {} links, metric {}, delay {} us", lsp.edges.size(),
                                    cost.metric, cost.delay.count());
  tunnel.record_path_change(get_now());
  update_standby(tunnel, std::move(lsp), ChangeCause::kStandby);
  path_hints_.schedule_save(tunnel.id, /*follows_outage=*/false);
  report_standby_change(tunnel, tunnel.find_standby() != nullptr ? std::move(message) : "no standby path",
                        trace);
}

void TunnelLifecycle::handle_standby_lost(Tunnel& tunnel, Reason reason) {
  std::string message = "standby path lost: " + reason.message;
  tunnel.record_path_change(get_now());
  release_standby(tunnel, {std::move(reason), get_now() + kRebuildDelay});
  report_standby_change(tunnel, std::move(message));
}

void TunnelLifecycle::set_standby_confirmed(Tunnel& tunnel, bool is_confirmed) {
  standby_state::Variant& state = tunnel.standby->state;
  if (is_confirmed == std::holds_alternative<standby_state::Ready>(state)) {
    return;
  }
  Lsp lsp = std::move(*tunnel.find_standby());
  state = is_confirmed ? standby_state::Variant(standby_state::Ready{std::move(lsp)})
                       : standby_state::Unconfirmed{std::move(lsp), get_now()};
  if (tunnel.state.get_kind() == tunnel_state::Kind::kUnconfirmed && can_switch(tunnel)) {
    switch_from_unconfirmed(tunnel, TimePoint::min());
  } else {
    report_standby_change(tunnel, is_confirmed ? "the standby path is confirmed again"
                                               : "standby path lost: " + make_unconfirmed_reason().message);
  }
}

// The hop is read, because a message about the standby may wait behind the one that is being handled.
bool TunnelLifecycle::can_switch(const Tunnel& tunnel) const {
  const auto* ready = tunnel.standby ? std::get_if<standby_state::Ready>(&tunnel.standby->state) : nullptr;
  const Hop* hop = ready != nullptr ? signaling_.get_hops().find(ready->lsp.id) : nullptr;
  return hop != nullptr && hop->has_state<downstream::Bound>() && !tunnel.is_teardown_pending() &&
         signaling_.get_evidence().has_evidence_since(hop->in_label, get_now() - kMaxEvidenceAge) &&
         (ted_.has_unproven_failures() ||
          std::ranges::find_first_of(ready->lsp.edges, ted_.get_failed_edges()) == ready->lsp.edges.end());
}

void TunnelLifecycle::exchange_lsps(Tunnel& tunnel) {
  engine_.cancel_setup(tunnel.reroute.get());
  std::swap(*tunnel.active, *tunnel.find_standby());
  tunnel.standby->is_pinned = false;
  tunnel.path_changed = context_.now.wall;
}

// A preempted LSP keeps its bandwidth until this teardown, so only a failure is an outage.
void TunnelLifecycle::switch_after_loss(Tunnel& tunnel, LspLoss loss) {
  const bool is_preemption = loss.cause == ChangeCause::kPreemption;
  if (!is_preemption) {
    record_loss(tunnel, loss);
  }
  tunnel.record_path_change(get_now());
  exchange_lsps(tunnel);
  const std::string prefix = fmt::format("switched to the standby path ({}): ", loss.reason.message);
  release_standby(tunnel, {std::move(loss.reason), get_now() + kRebuildDelay});
  record_activation(tunnel, is_preemption ? ChangeCause::kSwitchover : ChangeCause::kRestoration, {}, prefix);
}

void TunnelLifecycle::switch_from_unconfirmed(Tunnel& tunnel, TimePoint evidence_time) {
  record_loss(tunnel, {.cause = ChangeCause::kUnconfirmed, .evidence_time = evidence_time});
  exchange_lsps(tunnel);
  Lsp lsp = std::move(*tunnel.find_standby());
  tunnel.standby->state = standby_state::Unconfirmed{std::move(lsp), get_now()};
  record_activation(tunnel, ChangeCause::kRestoration, {},
                    fmt::format("switched to the standby path ({}): ", make_unconfirmed_reason().message));
}

void TunnelLifecycle::switch_on_request(Tunnel& tunnel) {
  switch_to_standby(tunnel, "on request");
  tunnel.standby->is_pinned = true;
}

void TunnelLifecycle::switch_to_standby(Tunnel& tunnel, std::string_view purpose) {
  exchange_lsps(tunnel);
  record_activation(tunnel, ChangeCause::kSwitchover, {},
                    fmt::format("switched to the standby path {}: ", purpose));
}

}  // namespace pomona

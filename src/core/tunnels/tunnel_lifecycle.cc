#include "core/tunnels/tunnel_lifecycle.h"

#include <fmt/core.h>

#include "core/model/invariant.h"
#include "core/model/link_state_timing.h"

namespace pomona {
namespace {

using namespace tunnel_state;

constexpr WorkUnits kTakeDownUnits = 40;
// Within the budget of this many slices, about 100 tunnels, a lost tunnel goes down as its notice arrives.
constexpr WorkUnits kImmediateTakeDownSlices = 4;
// The events of the others have P3's deadline too, so they do not share the slice's budget. About 2 ms.
constexpr std::size_t kMaxTakeDownsPerSlice = 200;

bool is_path_failure(ChangeCause cause) {
  return cause == ChangeCause::kLinkFailure || cause == ChangeCause::kUnconfirmed;
}

}  // namespace

void TunnelLifecycle::apply_transition(Tunnel& tunnel, Variant state, ChangeCause cause, std::string message,
                                       const SetupTrace& trace) {
  TunnelTransition transition{
      context_.now.wall,    tunnel.state.get_kind(), static_cast<Kind>(state.index()), cause,
      tunnel.state.outage_, std::move(message)};
  const bool needs_lsp = transition.to != Kind::kUnsaved && transition.to != Kind::kDown;
  POMONA_CHECK(is_valid_transition(transition.from, transition.to) && tunnel.saved &&
                   tunnel.active.has_value() == needs_lsp,
               "tunnel {} goes from state {} to state {} with saved={} and active={}", tunnel.name,
               static_cast<int>(transition.from), static_cast<int>(transition.to), tunnel.saved != nullptr,
               tunnel.active.has_value());
  tunnel.state.state_ = std::move(state);
  if (transition.to == Kind::kUp) {
    tunnel.state.outage_.reset();
  }
  if (is_up(transition.from) != is_up(transition.to)) {
    tunnel.path_changed = transition.time;
  }
  outages_.record_transition(tunnel, transition);
  if (transition.is_reported()) {
    table_.record_transition(tunnel, std::move(transition), trace);
  }
}

void TunnelLifecycle::record_loss(Tunnel& tunnel, const LspLoss& loss) const {
  std::optional<Outage>& outage = tunnel.state.outage_;
  if (!outage) {
    // The evidence of a tunnel that reads up is younger than kMaxEvidenceAge.
    outage = {loss.link, get_now() - (is_path_failure(loss.cause) ? kMaxEvidenceAge : Duration{}),
              context_.now.wall, loss.cause};
  }
  outage->link = outage->link ? outage->link : loss.link;
  if (loss.evidence_time != TimePoint::min()) {
    outage->failure_time = loss.evidence_time;
  }
}

void TunnelLifecycle::load_saved_tunnel(const std::string& name, TunnelSpec spec, std::uint64_t revision) {
  Tunnel& tunnel = table_.find_or_insert(name);
  tunnel.revision = revision;
  if (tunnel.saved && tunnel.saved->spec == spec) {
    return;
  }
  tunnel.saved = make_demand(table_.get_own_id(), std::move(spec));
  tunnel.earlier_paths = path_hints_.load_earlier_paths(name);
  take_down(tunnel,
            {ChangeCause::kStart,
             {ReasonCode::kStarting, "the head-end has started and has not signaled the tunnel yet"}},
            path_hints_.load_hint(name));
  if (tunnel.is_protected()) {
    tunnel.get_or_add_standby().suggested_route = path_hints_.load_standby_hint(name);
  }
}

void TunnelLifecycle::import_down_tunnel(Tunnel& tunnel, Down state, Outage outage, SetupGoal goal) {
  tunnel.state.outage_ = outage;
  apply_transition(tunnel, std::move(state), ChangeCause::kStart);
  queue_.add_setup(tunnel, std::move(goal));
}

void TunnelLifecycle::load_invalid_tunnel(const std::string& name, TunnelSpec spec, std::uint64_t revision,
                                          const std::string& error) {
  Tunnel& tunnel = table_.find_or_insert(name);
  engine_.cancel_setup(tunnel.reroute.get());
  release_active(tunnel, ChangeCause::kStart);
  release_standby(tunnel);
  tunnel.revision = revision;
  tunnel.saved = make_demand(table_.get_own_id(), std::move(spec));
  tunnel.path_changed = context_.now.wall;
  const Reason reason{ReasonCode::kInvalidSavedTunnel, "the saved request is invalid: " + error};
  record_loss(tunnel, {ChangeCause::kStart});
  apply_transition(tunnel, Down{reason}, ChangeCause::kStart, reason.message);
}

void TunnelLifecycle::report_saved_change(Tunnel& tunnel, std::string message) {
  apply_transition(tunnel, tunnel.state.state_, ChangeCause::kRequest, std::move(message));
}

void TunnelLifecycle::release_change(Tunnel& tunnel) {
  engine_.cancel_setup(tunnel.change.get());
  engine_.release_change_standby(tunnel);
  if (const std::unique_ptr<Lsp> lsp = std::move(tunnel.uncommitted)) {
    engine_.cancel_swap(*lsp);
    signaling_.tear_down(lsp->id);
    tunnel.released.add_lsp(*lsp, get_now(), settings_.timers);
    diversity_.wake_partners(tunnel);
  }
  table_.update_diversity(tunnel);
  reviews_.due.insert(tunnel.id);
}

void TunnelLifecycle::release_broken_swap(Tunnel& tunnel) {
  if (tunnel.uncommitted && !engine_.is_swap_intact(tunnel, *tunnel.uncommitted)) {
    release_change(tunnel);
  }
}

void TunnelLifecycle::remove_tunnel(TunnelId id) {
  Tunnel& tunnel = *table_.find(id);
  release_change(tunnel);
  engine_.cancel_setup(tunnel.reroute.get());
  release_active(tunnel, ChangeCause::kRequest);
  release_standby(tunnel);
  if (tunnel.saved) {
    apply_transition(tunnel, Unsaved{}, ChangeCause::kRequest);
    path_hints_.remove_hint(tunnel.name);
  }
  reviews_.lost.erase(id);
  table_.erase(id);
}

void TunnelLifecycle::cancel_replacement(Tunnel& tunnel) {
  if (tunnel.reroute && tunnel.reroute->kind == SetupKind::kReplacement) {
    engine_.cancel_setup(tunnel.reroute.get());
    reviews_.due.insert(tunnel.id);
  }
}

void TunnelLifecycle::set_confirmed(Tunnel& tunnel, bool is_confirmed, TimePoint evidence_time) {
  const AwaitingRepair* repair = tunnel.state.find_repair();
  if (is_confirmed) {
    cancel_replacement(tunnel);
    apply_transition(tunnel, repair == nullptr ? Variant(Up{}) : *repair, ChangeCause::kUnconfirmed,
                     "the path is confirmed again");
  } else {
    record_loss(tunnel, {.cause = ChangeCause::kUnconfirmed, .evidence_time = evidence_time});
    apply_transition(tunnel,
                     Unconfirmed{get_now(), repair == nullptr ? std::nullopt : std::optional(*repair)},
                     ChangeCause::kUnconfirmed, make_unconfirmed_reason().message);
  }
}

void TunnelLifecycle::await_repair(Tunnel& tunnel, EdgeIndex edge, TimePoint deadline) {
  const AwaitingRepair repair{ted_.get_graph().make_edge_ref(edge), deadline};
  const auto* unconfirmed = tunnel.state.find<Unconfirmed>();
  record_loss(tunnel, {.link = ted_.get_graph().get_details(edge).link});
  apply_transition(tunnel, unconfirmed == nullptr ? Variant(repair) : Unconfirmed{unconfirmed->since, repair},
                   ChangeCause::kLinkFailure);
}

void TunnelLifecycle::cancel_repair(Tunnel& tunnel) {
  apply_transition(tunnel, Up{}, ChangeCause::kLinkFailure);
  reviews_.due.insert(tunnel.id);
}

void TunnelLifecycle::handle_active_lost(Tunnel& tunnel, LspLoss loss) {
  if (tunnel.is_teardown_pending()) {
    return;
  }
  if (lost_tunnels_.empty() && !context_.budget.is_exhausted(kImmediateTakeDownSlices)) {
    context_.budget.charge(kTakeDownUnits);
    take_down(tunnel, std::move(loss));
    return;
  }
  const ChangeCause cause = loss.cause;
  record_loss(tunnel, loss);
  apply_transition(tunnel, TeardownPending{std::move(loss)}, cause);
  lost_tunnels_.push_back(tunnel.id);
}

void TunnelLifecycle::take_down_lost_tunnels() {
  for (std::size_t count = 0; count < kMaxTakeDownsPerSlice && !lost_tunnels_.empty();
       ++count, lost_tunnels_.pop_front()) {
    context_.budget.charge(kTakeDownUnits);
    if (Tunnel* tunnel = table_.find(lost_tunnels_.front());
        tunnel != nullptr && tunnel->is_teardown_pending()) {
      take_down(*tunnel, tunnel->state.find<TeardownPending>()->loss);
    }
  }
}

void TunnelLifecycle::take_down(Tunnel& tunnel, LspLoss loss) {
  const auto* down = tunnel.state.find<Down>();
  take_down(tunnel, std::move(loss), down == nullptr ? LastPath() : down->last_path);
}

// `last_path` counts only if the tunnel has no active LSP.
void TunnelLifecycle::take_down(Tunnel& tunnel, LspLoss loss, LastPath last_path) {
  const bool is_start = loss.cause == ChangeCause::kStart;
  const bool is_failure = is_path_failure(loss.cause);

  // After a restart, the TED shows this head-end's old reservations until the link owners advertise again.
  SetupGoal goal{.kind = is_start ? SetupKind::kStart : SetupKind::kRestoration,
                 .preempt_from = get_now() + (is_start ? get_refusal_delay(settings_.timers) : Duration{}),
                 .route_source = is_failure ? RouteSource::kFailedLsp : RouteSource::kOther};
  if (tunnel.active) {
    last_path = {tunnel.active->route, ted_.find_route_names(tunnel.active->route)};
  }
  // Tunnels that go down together fit together on their last routes, which new searches may not repeat.
  if (is_start || is_failure) {
    goal.suggested_route = last_path.route;
  }
  const bool has_no_capacity = loss.planned_route && loss.planned_route->empty();
  if (has_no_capacity) {
    // The planned tunnels go first. Their notices and their Paths each cross the network at most once.
    goal.search_from = get_now() + std::min(kMaxWakeupDelay / 4 + 2 * diameter_.get_delay(),
                                            get_restoration_time(settings_.timers));
  } else if (loss.planned_route) {
    goal.suggested_route = std::move(*loss.planned_route);
    goal.route_source = RouteSource::kPlan;
  }
  engine_.cancel_setup(tunnel.reroute.get());
  tunnel.record_path_change(get_now());
  if (loss.cause == ChangeCause::kRequest) {
    tunnel.earlier_paths = {};
  }
  reviews_.lost[tunnel.id] = kNever;
  release_active(tunnel, loss.cause);
  release_standby(tunnel);
  if (has_no_capacity) {
    tunnel.released.clear();
  }
  tunnel.move_requests.clear();
  tunnel.path_changed = context_.now.wall;
  record_loss(tunnel, loss);
  apply_transition(tunnel, Down{loss.reason, std::move(last_path)}, loss.cause, loss.reason.message);
  queue_.add_setup(tunnel, std::move(goal));
  if (!is_start) {
    path_hints_.schedule_save(tunnel.id, /*follows_outage=*/true);
  }
}

void TunnelLifecycle::hold_down(Tunnel& tunnel, bool is_changed, Route route) {
  if (is_changed || tunnel.active) {
    take_down(tunnel, {ChangeCause::kRequest, {ReasonCode::kHeldDown, "a restore holds the tunnel down"}});
  }
  tunnel.earlier_paths = {};
  const TimePoint end_time = get_now() + (route.empty() ? kHoldDownTime : kShortHoldDownTime);
  restart_restoration(tunnel, std::move(route), end_time);
}

void TunnelLifecycle::restart_restoration(Tunnel& tunnel, Route route, TimePoint search_from) {
  if (!tunnel.reroute) {
    return;  // The saved request is invalid.
  }
  engine_.cancel_setup(tunnel.reroute.get());
  queue_.add_setup(
      tunnel, {.preempt_from = get_now(), .search_from = search_from, .suggested_route = std::move(route)});
}

// Make-before-break (RFC 3209 section 2.5): the old LSP is torn down only now that the new one is up.
void TunnelLifecycle::activate_lsp(Tunnel& tunnel, Lsp lsp, ChangeCause cause, const SetupTrace& trace,
                                   std::optional<Lsp> standby) {
  const std::vector<SetupResult> swap_moves = engine_.finish_swap(lsp);
  replace_active(tunnel, std::move(lsp), cause, trace, std::move(standby));
  for (const SetupResult& move : swap_moves) {
    Setup& setup = *move.setup;
    replace_active(*setup.tunnel, std::move(*setup.lsp), setup.get_policy().cause, setup.trace);
  }
}

void TunnelLifecycle::replace_active(Tunnel& tunnel, Lsp lsp, ChangeCause cause, const SetupTrace& trace,
                                     std::optional<Lsp> standby) {
  if (const auto* pending = tunnel.state.find<TeardownPending>()) {
    take_down(tunnel,
              pending->loss);  // Reads have shown the tunnel down, so its events and its history must too.
  }
  const bool keeps_route = tunnel.active && tunnel.active->route == lsp.route;
  if (tunnel.active && !keeps_route) {
    tunnel.path_changed = context_.now.wall;
  }
  engine_.cancel_setup(tunnel.reroute.get());
  tunnel.record_path_change(get_now());
  if (cause == ChangeCause::kRequest) {
    tunnel.earlier_paths = {};
  }
  release_active(tunnel, cause);
  tunnel.active = std::move(lsp);
  if (tunnel.standby || tunnel.is_protected()) {
    tunnel.get_or_add_standby().is_pinned &= keeps_route && tunnel.is_protected();
    update_standby(tunnel, std::move(standby), cause);
  }
  record_activation(tunnel, cause, trace,
                    trace.gives_way ? "gave way to a tunnel that has lost its path: " : "");
}

void TunnelLifecycle::finish_repair(Tunnel& tunnel, EdgeList edges, RepairedMessage repaired) {
  record_loss(tunnel, {.evidence_time = repaired.evidence_time});
  tunnel.record_path_change(get_now());
  tunnel.active->edges = std::move(edges);
  tunnel.active->route = std::move(repaired.route);
  tunnel.active->delay_digest = ted_.compute_delay_digest(tunnel.active->edges);
  cancel_replacement(tunnel);
  tunnel.path_changed = context_.now.wall;
  record_activation(tunnel, ChangeCause::kRestoration, {.used_plan = repaired.is_planned});
}

void TunnelLifecycle::repair_uncommitted(Tunnel& tunnel, EdgeList edges, Route route) {
  Lsp& lsp = *tunnel.uncommitted;
  lsp.edges = std::move(edges);
  lsp.route = std::move(route);
  lsp.delay_digest = ted_.compute_delay_digest(lsp.edges);
  table_.update_edge_index(tunnel);
  diversity_.wake_partners(tunnel);
}

void TunnelLifecycle::record_activation(Tunnel& tunnel, ChangeCause cause, const SetupTrace& trace,
                                        std::string_view message_prefix) {
  path_hints_.schedule_save(tunnel.id, cause == ChangeCause::kRestoration);
  diversity_.wake_partners(tunnel);
  table_.update_diversity(tunnel);
  table_.update_edge_index(tunnel);
  const PathCost cost = ted_.measure_path(tunnel.active->edges);
  apply_transition(tunnel, Up{}, cause,
                   fmt::format("{}{} Mbit/s over {} links, metric {}, delay {} us", message_prefix,
                               tunnel.saved->spec.bandwidth_mbps, tunnel.active->edges.size(), cost.metric,
                               cost.delay.count()),
                   trace);
  reviews_.due.insert(tunnel.id);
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

    diversity_.wake_partners(tunnel);
  }
}

}  // namespace pomona

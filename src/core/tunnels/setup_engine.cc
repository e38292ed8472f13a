#include "core/tunnels/setup_engine.h"

#include <algorithm>

#include "core/model/overloaded.h"
#include "core/paths/widest_paths.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;

// No message is lost while its adjacencies live, so a setup without an answer is either a claim whose victims
// do not leave, or is slowed by overloaded routers, to whose load a retry would add.
constexpr Duration kClaimTimeout = std::chrono::seconds(2);
constexpr Duration kSetupTimeout = std::chrono::seconds(6);
constexpr Duration kPartnerMoveTimeout = std::chrono::seconds(2);
constexpr std::uint32_t kMaxImmediateRetries = 6;
constexpr Duration kFirstBackoff = milliseconds(4);
constexpr Duration kMaxBackoff = milliseconds(200);
constexpr Duration kPartnerMoveWait = milliseconds(50);
// Waking blocked setups searches the whole graph, so it is rarer in a large network.
constexpr Duration kMinWakeInterval = milliseconds(20);
constexpr Duration kWakeIntervalPerRouter = std::chrono::microseconds(33);
// Explaining a failure costs several searches, so it waits until a restoration has passed.
constexpr Duration kExplanationDelay = milliseconds(250);

}  // namespace

SetupEngine::SetupEngine(Context& context, const RouterSettings& settings, TeDatabase& network,
                         Signaling& signaling, TunnelTable& table, PathSelector& selector,
                         SetupListener& listener, std::uint64_t boot_id)
    : context_(context),
      settings_(settings),
      network_(network),
      signaling_(signaling),
      table_(table),
      selector_(selector),
      listener_(listener),
      last_lsp_id_(boot_id) {}

void SetupEngine::start_setup(Tunnel& tunnel, Setup setup) {
  setup.started = context_.now.monotonic;
  table_.register_diversity(tunnel, *setup.demand);
  std::unique_ptr<Setup>& slot = tunnel.get_setup(setup.purpose);
  slot = std::make_unique<Setup>(std::move(setup));
  queue_.insert(make_key(tunnel, *slot));
}

void SetupEngine::cancel_setup(Tunnel& tunnel, SetupPurpose purpose) {
  if (const std::unique_ptr<Setup> setup = std::move(tunnel.get_setup(purpose))) {
    if (setup->lsp) {
      wake_partners(tunnel);
    }
    release_lsp(*setup);
    set_phase(tunnel, *setup, SetupPhase::kFinished);
  }
}

void SetupEngine::handle_resv(Tunnel& tunnel, Setup& setup, ResvMessage resv) {
  if (setup.phase != SetupPhase::kSignaling) {
    return;
  }
  Lsp& lsp = *setup.lsp;
  clear_pending(setup);
  if (!resv.recorded_route.empty()) {
    lsp.route = std::move(resv.recorded_route);
    lsp.edges = network_.resolve_route(table_.get_own_id(), lsp.route);
  }
  // A detour was computed from another router's database, and constraints may have changed since the search.
  if (lsp.edges.size() != lsp.route.size() || !selector_.is_permitted(tunnel, lsp)) {
    retry_setup(tunnel, setup);
    return;
  }
  network_.record_samples(lsp.edges, resv.samples);
  setup.victims = std::move(resv.victims);
  setup.trace.crankback_count += resv.crankback_count;
  setup.trace.queueing = setup.first_attempt - setup.started;
  setup.trace.retrying = setup.last_attempt - setup.first_attempt;
  setup.trace.signaling = context_.now.monotonic - setup.last_attempt;
  set_phase(tunnel, setup, SetupPhase::kFinished);
  listener_.handle_established(tunnel, setup.purpose);
}

void SetupEngine::handle_path_error(Tunnel& tunnel, Setup& setup, const PathErrMessage& error) {
  const EdgeIndex edge = network_.record_path_error(setup.lsp->edges, error);
  const bool is_explained_by_feedback =
      error.reason == ReasonCode::kLinkDown ||
      (!error.samples.empty() && error.samples.front() < setup.demand->spec.bandwidth_mbps &&
       setup.admission != ReserveMode::kPreempt);
  if (edge != kNoEdge && !is_explained_by_feedback) {
    setup.refusing_edges.push_back(edge);
  }
  handle_lsp_lost(tunnel, setup);
}

void SetupEngine::handle_lsp_lost(Tunnel& tunnel, Setup& setup) {
  wake_partners(tunnel);
  if (setup.phase == SetupPhase::kFinished) {
    release_lsp(setup);
  } else {
    retry_setup(tunnel, setup);
  }
}

void SetupEngine::wake_partners(const Tunnel& tunnel) {
  for (Tunnel* partner : table_.find_partners(tunnel.id)) {
    for (Setup* setup : {partner->reroute.get(), partner->change.get()}) {
      if (setup != nullptr && setup->phase == SetupPhase::kBlocked) {
        set_phase(*partner, *setup, SetupPhase::kQueued);
      }
    }
  }
}

void SetupEngine::run_due_work() {
  const TimePoint now = context_.now.monotonic;
  WorkShare timer_share(context_.budget);
  while (!timers_.empty() && timers_.begin()->first <= now && timer_share.take_step()) {
    const SetupKey key = timers_.begin()->second;
    Tunnel& tunnel = *table_.find(key.tunnel);
    handle_timer(tunnel, *tunnel.get_setup(key.purpose));
  }
  is_bandwidth_improved_ |= network_.take_feedback_expiry();
  if (blocked_.empty()) {
    is_bandwidth_improved_ = is_topology_changed_ = false;
  } else if (get_wake_time() <= now) {
    wake_blocked_setups();
  }
  WorkShare search_share(context_.budget);
  while (get_search_time() <= now && search_share.take_step()) {
    const SetupKey key = *queue_.begin();
    Tunnel& tunnel = *table_.find(key.tunnel);
    attempt_setup(tunnel, *tunnel.get_setup(key.purpose));
  }
}

TimePoint SetupEngine::get_next_deadline() const {
  const TimePoint timer = std::min(get_search_time(), timers_.empty() ? kNever : timers_.begin()->first);
  return blocked_.empty() ? timer : std::min({timer, get_wake_time(), network_.get_next_expiry()});
}

void SetupEngine::fill_status(StatusView& status) const {
  status.counters["setup_attempts"] = attempt_count_;
  status.counters["setup_timeouts"] = timeout_count_;
}

SetupEngine::SetupKey SetupEngine::make_key(const Tunnel& tunnel, const Setup& setup) {
  return {setup.purpose, setup.demand->spec.priority, -setup.demand->spec.bandwidth_mbps, tunnel.id};
}

// The only place that changes a phase or a timer, so the three sets always agree with the setups.
void SetupEngine::set_phase(Tunnel& tunnel, Setup& setup, SetupPhase phase, TimePoint timer) {
  const SetupKey key = make_key(tunnel, setup);
  const auto get_set = [this](SetupPhase of_phase) {
    return of_phase == SetupPhase::kQueued ? &queue_ : of_phase == SetupPhase::kBlocked ? &blocked_ : nullptr;
  };
  if (auto* set = get_set(std::exchange(setup.phase, phase))) {
    set->erase(key);
  }
  if (auto* set = get_set(phase)) {
    set->insert(key);
  }
  timers_.erase({std::exchange(setup.timer, timer), key});
  if (timer != kNever) {
    timers_.emplace(timer, key);
  }
}

void SetupEngine::attempt_setup(Tunnel& tunnel, Setup& setup) {
  if (setup.purpose == SetupPurpose::kMove && context_.now.monotonic > setup.deadline) {
    listener_.handle_no_path(tunnel, setup.purpose);
    return;
  }
  std::visit(Overloaded{
                 [&](SelectedPath path) { send_path(tunnel, setup, std::move(path)); },
                 [&](PartnerMove move) { move_partner(tunnel, setup, std::move(move)); },
                 [&](Postponement wait) { set_phase(tunnel, setup, SetupPhase::kBackingOff, wait.until); },
                 [&](NoPath) { handle_search_failure(tunnel, setup); },
             },
             selector_.select_path(tunnel, setup));
}

void SetupEngine::send_path(Tunnel& tunnel, Setup& setup, SelectedPath path) {
  const TimePoint now = context_.now.monotonic;
  const Demand& demand = *setup.demand;
  ++attempt_count_;
  if (setup.trace.attempt_count++ == 0) {
    setup.first_attempt = now;
  }
  setup.last_attempt = now;
  setup.admission = path.admission;
  setup.lost_edges.clear();

  // The own link needs no estimate, and a link shared with the active LSP takes little or nothing more.
  std::copy_if(
      path.edges.begin() + 1, path.edges.end(), std::back_inserter(setup.pending_edges),
      [&](EdgeIndex edge) { return !tunnel.active || std::ranges::count(tunnel.active->edges, edge) == 0; });
  network_.add_pending(setup.pending_edges, demand.spec.bandwidth_mbps);

  const Duration round_trip = 2 * network_.measure_path(path.edges).delay;
  setup.lsp = {{tunnel.id, ++last_lsp_id_}, setup.demand, path.edges, network_.make_route(path.edges)};
  const Duration timeout = path.admission == ReserveMode::kPreempt ? kClaimTimeout : kSetupTimeout;
  set_phase(tunnel, setup, SetupPhase::kSignaling, now + round_trip + timeout);
  signaling_.start_setup({.lsp = setup.lsp->id,
                          .name = {settings_.name, tunnel.name},
                          .head_end = table_.get_own_id(),
                          .tail_end = demand.tail_end,
                          .bandwidth_mbps = demand.spec.bandwidth_mbps,
                          .priority = demand.spec.priority,
                          .admission = path.admission,
                          .is_head_end_routed = path.is_head_end_routed,
                          .crankback_budget = path.crankback_budget,
                          .explicit_route = setup.lsp->route,
                          .constraints = demand.constraints});
}

void SetupEngine::move_partner(Tunnel& tunnel, Setup& setup, PartnerMove move) {
  ++setup.partner_move_count;
  start_setup(*move.partner, {.purpose = SetupPurpose::kMove,
                              .cause = ChangeCause::kDiversity,
                              .demand = move.partner->saved,
                              .deadline = context_.now.monotonic + kPartnerMoveTimeout,
                              .suggested_edges = std::move(move.edges)});
  set_phase(tunnel, setup, SetupPhase::kBackingOff, context_.now.monotonic + kPartnerMoveWait);
}

void SetupEngine::handle_search_failure(Tunnel& tunnel, Setup& setup) {
  const TimePoint now = context_.now.monotonic;
  if (setup.purpose == SetupPurpose::kMove || now >= setup.deadline ||
      (setup.purpose == SetupPurpose::kRequest && selector_.can_never_fit(tunnel, setup))) {
    listener_.handle_no_path(tunnel, setup.purpose);
    return;
  }
  setup.consecutive_failure_count = 0;
  setup.partner_move_count = 0;
  setup.lost_edges.clear();
  if (setup.purpose == SetupPurpose::kRestore) {
    setup.explain_at = std::min(setup.explain_at, now + kExplanationDelay);
  }
  if (setup.refusing_edges.empty()) {
    block_setup(tunnel, setup);
  } else {
    // No advertisement need follow such a refusal, so only time lifts it.
    setup.refusing_edges.clear();
    set_phase(tunnel, setup, SetupPhase::kBackingOff,
              std::min(now + kMaxBackoff / 2 + context_.draw_jitter(kMaxBackoff), setup.deadline));
  }
}

void SetupEngine::block_setup(Tunnel& tunnel, Setup& setup) {
  const bool will_preempt =
      setup.preempt_from > context_.now.monotonic && setup.demand->spec.priority < kLowestPriority;
  set_phase(tunnel, setup, SetupPhase::kBlocked,
            std::min({setup.deadline, setup.explain_at, will_preempt ? setup.preempt_from : kNever}));
}

void SetupEngine::retry_setup(Tunnel& tunnel, Setup& setup) {
  release_lsp(setup);
  const std::uint32_t failure_count = ++setup.consecutive_failure_count;
  Duration backoff{};
  if (!settings_.restoration.feedback) {
    // Nothing was learned, so only a newer advertisement can change the next search.
    const Duration interval = settings_.timers.bandwidth_pacing_interval;
    backoff = interval / 2 + context_.draw_jitter(interval);
  } else if (failure_count > kMaxImmediateRetries) {
    const std::uint32_t doubling_count = std::min(failure_count - kMaxImmediateRetries - 1, 8U);
    backoff = context_.draw_jitter(std::min(kFirstBackoff * (1 << doubling_count), kMaxBackoff));
  }
  if (backoff == Duration{}) {
    set_phase(tunnel, setup, SetupPhase::kQueued);
  } else {
    set_phase(tunnel, setup, SetupPhase::kBackingOff, context_.now.monotonic + backoff);
  }
}

void SetupEngine::handle_timer(Tunnel& tunnel, Setup& setup) {
  if (setup.phase == SetupPhase::kSignaling) {
    ++timeout_count_;
    handle_lsp_lost(tunnel, setup);
    return;
  }
  const bool is_only_explanation =
      setup.phase == SetupPhase::kBlocked && setup.timer == setup.explain_at &&
      (setup.preempt_from < setup.timer || setup.preempt_from > context_.now.monotonic);
  if (setup.explain_at <= context_.now.monotonic) {
    explain_outage(tunnel, setup);
  }
  if (is_only_explanation) {
    block_setup(tunnel, setup);
  } else {
    set_phase(tunnel, setup, SetupPhase::kQueued);
  }
}

void SetupEngine::explain_outage(Tunnel& tunnel, Setup& setup) {
  setup.explain_at = kNever;
  Reason reason = selector_.explain_failure(tunnel, setup);
  if (tunnel.reason->code == ReasonCode::kPreempted && reason.code == ReasonCode::kInsufficientBandwidth) {
    tunnel.reason->blocking_links = std::move(reason.blocking_links);
  } else {
    tunnel.reason = std::move(reason);
  }
}

void SetupEngine::release_lsp(Setup& setup) {
  if (setup.lsp) {
    clear_pending(setup);
    signaling_.tear_down(setup.lsp->id);
    setup.lsp.reset();
  }
}

void SetupEngine::clear_pending(Setup& setup) {
  network_.add_pending(setup.pending_edges, -setup.demand->spec.bandwidth_mbps);
  setup.pending_edges.clear();
  handle_bandwidth_improved();
}

// A lone link failure may be the first sign of a cut conduit. A search waits a moment for the others, because
// a path through the same conduit costs a round trip.
TimePoint SetupEngine::get_search_time() const {
  return queue_.empty() ? kNever
                        : std::max(context_.now.monotonic, network_.get_diagnosis().evidence_deadline);
}

TimePoint SetupEngine::get_wake_time() const {
  return is_bandwidth_improved_ || is_topology_changed_ ? next_wake_time_ : kNever;
}

// One widest-path search for each priority tells which of hundreds of blocked setups need a search of their
// own.
void SetupEngine::wake_blocked_setups() {
  const bool wakes_all = std::exchange(is_topology_changed_, false);
  is_bandwidth_improved_ = false;
  next_wake_time_ =
      context_.now.monotonic +
      std::max(kMinWakeInterval, kWakeIntervalPerRouter * std::ssize(network_.get_graph().get_nodes()));
  FitFilter filter(network_.get_bandwidth(), network_.get_own_node());
  for (const SetupKey& key : std::vector(blocked_.begin(), blocked_.end())) {
    Tunnel& tunnel = *table_.find(key.tunnel);
    Setup& setup = *tunnel.get_setup(key.purpose);
    // The filter knows nothing of a tunnel's credit for its own reservations.
    if (wakes_all || tunnel.active ||
        filter.may_fit(network_.get_graph().find_node(setup.demand->tail_end),
                       setup.demand->spec.bandwidth_mbps, key.priority)) {
      set_phase(tunnel, setup, SetupPhase::kQueued);
    }
  }
}

}  // namespace pomona

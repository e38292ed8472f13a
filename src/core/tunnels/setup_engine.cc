#include "core/tunnels/setup_engine.h"

#include <algorithm>

#include "core/paths/widest_paths.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;

constexpr std::size_t kMaxWakeCountPerStep = 1024;
// A starting head-end waits this long for its links, so that it does not route from part of the TED.
constexpr Duration kMaxSynchronizationWait = std::chrono::seconds(1);

// No message is lost while its adjacencies live, so a setup without an answer is either a claim whose victims
// do not leave, or is slowed by overloaded routers, to whose load a retry would add.
constexpr Duration kClaimTimeout = std::chrono::seconds(2);
constexpr Duration kSetupTimeout = std::chrono::seconds(6);
constexpr Duration kPartnerMoveTimeout = std::chrono::seconds(2);
constexpr std::uint32_t kMaxImmediateRetries = 6;
constexpr Duration kFirstBackoff = milliseconds(4);
constexpr Duration kMaxBackoff = milliseconds(200);
// Waking blocked setups searches the whole graph, so it is rarer in a large network.
constexpr Duration kMinWakeInterval = milliseconds(20);
constexpr Duration kWakeIntervalPerRouter = std::chrono::microseconds(33);
// Explaining a failure costs several searches, so it waits until a restoration has passed.
constexpr Duration kExplanationDelay = milliseconds(250);

// A route that has just failed is worth a look only after the setup has waited for the TED to change.
SearchCursor make_first_cursor(const Setup& setup) {
  const bool tries_suggestion = !setup.suggested_route.empty() && !setup.has_tried_suggestion &&
                                (!setup.follows_link_failure || setup.was_blocked);
  return {tries_suggestion ? SearchStage::kSuggestion : SearchStage::kUnreserved};
}

void record_outage_reason(Tunnel& tunnel, Reason reason) {
  if (tunnel.reason->code == ReasonCode::kPreempted && reason.code == ReasonCode::kInsufficientBandwidth) {
    tunnel.reason->blocking_links = std::move(reason.blocking_links);
  } else {
    tunnel.reason = std::move(reason);
  }
}

}  // namespace

SetupEngine::SetupEngine(Context& context, const RouterSettings& settings, TeDatabase& network,
                         Signaling& signaling, TunnelTable& table, const PathSelector& selector,
                         std::uint64_t boot_id)
    : context_(context),
      settings_(settings),
      network_(network),
      signaling_(signaling),
      table_(table),
      selector_(selector),
      last_lsp_id_(boot_id) {}

void SetupEngine::start_setup(Tunnel& tunnel, SetupGoal goal) {
  table_.register_diversity(tunnel, *goal.demand);
  std::unique_ptr<Setup>& slot = get_slot(tunnel, goal.purpose);
  slot = std::make_unique<Setup>(Setup{std::move(goal)});
  slot->started = context_.now.monotonic;
  slot->cursor = make_first_cursor(*slot);
  queue_.insert(make_key(tunnel, *slot));
  if (slot->purpose == SetupPurpose::kRequest) {
    unblocked_requests_.insert(slot->started);
  }
  if (slot->search_from > context_.now.monotonic) {
    set_phase(tunnel, *slot, SetupPhase::kBackingOff, slot->search_from);
  }
}

void SetupEngine::cancel_setup(Tunnel& tunnel, SetupPurpose purpose) {
  if (const std::unique_ptr<Setup>& setup = get_slot(tunnel, purpose)) {
    release_lsp(tunnel, *setup);
    finish_setup(tunnel, purpose);
  }
}

SetupResult SetupEngine::finish_setup(Tunnel& tunnel, SetupPurpose purpose) {
  const std::unique_ptr<Setup> setup = std::move(get_slot(tunnel, purpose));
  unschedule_setup(make_key(tunnel, *setup), *setup);
  if (setup->cause == ChangeCause::kDiversity) {
    wake_partners(tunnel);
  }
  const bool has_pending_siblings = remove_unblocked_request(*setup);
  return {.tunnel = tunnel.id,
          .goal = std::move(static_cast<SetupGoal&>(*setup)),
          .lsp = std::move(setup->lsp),
          .trace = setup->trace,
          .victims = std::move(setup->victims),
          .has_pending_siblings = has_pending_siblings};
}

bool SetupEngine::remove_unblocked_request(const Setup& setup) {
  if (setup.purpose != SetupPurpose::kRequest || setup.was_blocked) {
    return false;
  }
  unblocked_requests_.erase(unblocked_requests_.find(setup.started));
  return unblocked_requests_.contains(setup.started);
}

std::optional<SetupResult> SetupEngine::handle_resv(Tunnel& tunnel, LspRole role, ResvMessage resv) {
  Setup& setup = get_setup(tunnel, role);
  if (setup.phase != SetupPhase::kSignaling) {
    return std::nullopt;
  }
  Lsp& lsp = *setup.lsp;
  clear_pending(setup);
  if (!resv.recorded_route.empty()) {
    lsp.route = std::move(resv.recorded_route);
    lsp.edges = network_.resolve_route(table_.get_own_id(), lsp.route);
  }
  // A crankback used another router's database, which may have links that this one lacks.
  if (lsp.edges.size() != lsp.route.size()) {
    retry_setup(tunnel, setup);
    return std::nullopt;
  }
  network_.record_samples(lsp.edges, resv.samples);
  setup.victims = std::move(resv.victims);
  setup.trace.crankback_count += resv.crankback_count;
  setup.trace.queueing = setup.first_attempt - setup.started;
  setup.trace.retrying = setup.last_attempt - setup.first_attempt;
  setup.trace.signaling = context_.now.monotonic - setup.last_attempt;
  if (!check_diversity(tunnel, setup)) {
    return std::nullopt;
  }
  return finish_setup(tunnel, setup.purpose);
}

// Constraints and partners may have changed since the search. A partner that must move does so only now that
// the LSP is reserved, so a request that is refused has moved nobody.
bool SetupEngine::check_diversity(Tunnel& tunnel, Setup& setup) {
  if (selector_.is_permitted(tunnel, *setup.lsp)) {
    return true;
  }
  Tunnel* partner = setup.partner_move ? table_.find(setup.partner_move->partner) : nullptr;
  const TimePoint deadline = setup.last_attempt + setup.trace.signaling + kPartnerMoveTimeout;
  if (partner != nullptr && setup.phase == SetupPhase::kSignaling && partner->is_idle() &&
      selector_.is_permitted(tunnel, *setup.lsp, partner->id)) {
    start_setup(*partner, {.purpose = SetupPurpose::kMove,
                           .cause = ChangeCause::kDiversity,
                           .demand = partner->saved,
                           .deadline = deadline,
                           .suggested_route = setup.partner_move->route});
  }
  if (partner != nullptr && partner->reroute && partner->reroute->cause == ChangeCause::kDiversity) {
    set_phase(tunnel, setup, SetupPhase::kAwaitingPartner);
  } else {
    retry_setup(tunnel, setup);
  }
  return false;
}

void SetupEngine::handle_path_error(Tunnel& tunnel, LspRole role, const PathErrMessage& error) {
  Setup& setup = get_setup(tunnel, role);
  const EdgeIndex edge = network_.record_path_error(setup.lsp->edges, error);
  const bool is_explained_by_feedback =
      error.reason == ReasonCode::kLinkDown ||
      (!error.samples.empty() && error.samples.front() < setup.demand->spec.bandwidth_mbps &&
       setup.admission != ReserveMode::kPreempt);
  if (edge != kNoEdge && !is_explained_by_feedback) {
    setup.refusing_edges.push_back(edge);
  }
  if (error.reason != ReasonCode::kLinkDown) {
    tunnel.released.clear();  // Other tunnels have taken it.
  }
  retry_setup(tunnel, setup);
}

void SetupEngine::handle_lsp_lost(Tunnel& tunnel, LspRole role) {
  retry_setup(tunnel, get_setup(tunnel, role));
}

void SetupEngine::wake_partners(const Tunnel& tunnel) {
  for (Tunnel* partner : table_.find_partners(tunnel.id)) {
    ++improvement_count_;
    for (Setup* setup : {partner->reroute.setup_.get(), partner->change.setup_.get()}) {
      if (setup != nullptr &&
          (setup->phase == SetupPhase::kBlocked || setup->phase == SetupPhase::kAwaitingPartner)) {
        set_phase(*partner, *setup, SetupPhase::kQueued);
      }
    }
  }
}

bool SetupEngine::has_due_step() {
  if (network_.take_feedback_expiry()) {
    handle_bandwidth_improved();
  }
  if (blocked_.empty()) {
    is_bandwidth_improved_ = is_topology_changed_ = false;
    wake_round_.reset();
  }
  return std::min({get_timer_time(), get_wake_time(), get_search_time()}) <= context_.now.monotonic;
}

std::optional<SetupResult> SetupEngine::run_next_step() {
  const TimePoint now = context_.now.monotonic;
  if (get_timer_time() <= now) {
    const SetupKey key = timers_.begin()->second;
    Tunnel& tunnel = *table_.find(key.tunnel);
    handle_timer(tunnel, *get_slot(tunnel, key.purpose));
    return std::nullopt;
  }
  if (get_wake_time() <= now) {
    wake_blocked_setups();
    return std::nullopt;
  }
  const SetupKey key = *queue_.begin();
  return run_search_step(*table_.find(key.tunnel), key.purpose);
}

TimePoint SetupEngine::get_next_deadline() const {
  const TimePoint timer = std::min(get_search_time(), get_timer_time());
  return blocked_.empty() ? timer : std::min({timer, get_wake_time(), network_.get_next_expiry()});
}

void SetupEngine::fill_status(StatusView& status) const {
  status.counters["setup_attempts"] = attempt_count_;
  status.counters["setup_timeouts"] = timeout_count_;
}

std::unique_ptr<Setup>& SetupEngine::get_slot(Tunnel& tunnel, SetupPurpose purpose) {
  return (purpose == SetupPurpose::kRequest ? tunnel.change : tunnel.reroute).setup_;
}

Setup& SetupEngine::get_setup(Tunnel& tunnel, LspRole role) {
  return *(role == LspRole::kChange ? tunnel.change : tunnel.reroute).setup_;
}

SetupEngine::SetupKey SetupEngine::make_key(const Tunnel& tunnel, const Setup& setup) {
  const TunnelSpec& spec = setup.demand->spec;
  return {setup.purpose, setup.cursor.stage != SearchStage::kSuggestion, spec.priority, -spec.bandwidth_mbps,
          tunnel.id};
}

void SetupEngine::unschedule_setup(const SetupKey& key, const Setup& setup) {
  if (setup.phase == SetupPhase::kQueued) {
    queue_.erase(key);
  } else if (setup.phase == SetupPhase::kBlocked) {
    blocked_.erase(key);
  }
  timers_.erase({setup.timer, key});
}

// The only function that changes a phase or a timer, so the three sets always agree with the setups.
void SetupEngine::set_phase(Tunnel& tunnel, Setup& setup, SetupPhase phase, TimePoint timer) {
  unschedule_setup(make_key(tunnel, setup), setup);
  setup.phase = phase;
  setup.timer = timer;
  setup.cursor = make_first_cursor(setup);
  const SetupKey key = make_key(tunnel, setup);
  if (phase == SetupPhase::kQueued) {
    queue_.insert(key);
  } else if (phase == SetupPhase::kBlocked) {
    blocked_.insert(key);
  }
  if (timer != kNever) {
    timers_.emplace(timer, key);
  }
}

std::optional<SetupResult> SetupEngine::run_search_step(Tunnel& tunnel, SetupPurpose purpose) {
  Setup& setup = *get_slot(tunnel, purpose);
  if (setup.lsp) {  // It was awaiting its partner.
    return check_diversity(tunnel, setup) ? std::optional(finish_setup(tunnel, purpose)) : std::nullopt;
  }
  const bool is_first_step = setup.cursor.stage <= SearchStage::kUnreserved;
  if (is_first_step) {
    setup.first_step_version = improvement_count_;
  }
  const std::uint64_t search_count = network_.get_finder().get_search_count();
  Selection selection =
      is_first_step && purpose == SetupPurpose::kMove && context_.now.monotonic > setup.deadline
          ? NoPath{}
          : selector_.select_path(tunnel, setup);
  setup.trace.search_count +=
      static_cast<std::uint32_t>(network_.get_finder().get_search_count() - search_count);

  if (auto* path = std::get_if<SelectedPath>(&selection)) {
    send_path(tunnel, setup, std::move(*path));
  } else if (const auto* cursor = std::get_if<SearchCursor>(&selection)) {
    queue_.erase(make_key(tunnel, setup));
    setup.cursor = *cursor;
    queue_.insert(make_key(tunnel, setup));
  } else if (auto* reason = std::get_if<Reason>(&selection)) {
    if (purpose != SetupPurpose::kRestore) {
      SetupResult result = finish_setup(tunnel, purpose);
      result.reason = std::move(*reason);
      return result;
    }
    record_outage_reason(tunnel, std::move(*reason));
    setup.explain_at = kNever;
    block_setup(tunnel, setup);
  } else if (handle_search_failure(tunnel, setup)) {
    return finish_setup(tunnel, purpose);
  }
  return std::nullopt;
}

void SetupEngine::send_path(Tunnel& tunnel, Setup& setup, SelectedPath path) {
  const TimePoint now = context_.now.monotonic;
  const Demand& demand = *setup.demand;
  ++attempt_count_;
  if (setup.trace.attempt_count++ == 0) {
    setup.first_attempt = now;
  }
  setup.last_attempt = now;
  setup.has_tried_suggestion |= setup.cursor.stage == SearchStage::kSuggestion;
  setup.admission = path.admission;
  setup.partner_move = std::move(path.partner_move);
  setup.partner_move_count += setup.partner_move ? 1 : 0;
  setup.trace.used_plan = setup.is_planned && network_.make_route(path.edges) == setup.suggested_route;

  // The own link needs no estimate, and a link shared with another own LSP takes little or nothing more.
  setup.pending_edges.assign(path.edges.begin() + 1, path.edges.end());
  tunnel.for_each_lsp([&](const Lsp& own, LspRole /*role*/) {
    const auto shared_edges = std::ranges::remove_if(
        setup.pending_edges, [&](EdgeIndex edge) { return std::ranges::count(own.edges, edge) > 0; });
    setup.pending_edges.erase(shared_edges.begin(), shared_edges.end());
  });
  network_.add_pending(setup.pending_edges, demand.spec.bandwidth_mbps);

  const Duration round_trip = 2 * network_.measure_path(path.edges).delay;
  setup.lsp = {{tunnel.id, ++last_lsp_id_},
               setup.demand,
               path.edges,
               network_.make_route(path.edges),
               !path.is_head_end_routed};
  const Duration timeout = path.admission == ReserveMode::kPreempt ? kClaimTimeout : kSetupTimeout;
  set_phase(tunnel, setup, SetupPhase::kSignaling, now + round_trip + timeout);
  // Waiting at a full link costs up to a round trip, which a restoration spends only when it has no
  // alternative.
  const bool may_wait = setup.purpose == SetupPurpose::kRequest || setup.was_blocked ||
                        setup.consecutive_failure_count > kMaxImmediateRetries;
  signaling_.start_setup({.lsp = setup.lsp->id,
                          .name = {settings_.name, tunnel.name},
                          .head_end = table_.get_own_id(),
                          .tail_end = demand.tail_end,
                          .bandwidth_mbps = demand.spec.bandwidth_mbps,
                          .priority = demand.spec.priority,
                          .admission = path.admission,
                          .is_head_end_routed = path.is_head_end_routed,
                          .may_wait = may_wait,
                          .crankback_budget = path.crankback_budget,
                          .explicit_route = setup.lsp->route,
                          .constraints = demand.constraints});
}

bool SetupEngine::handle_search_failure(Tunnel& tunnel, Setup& setup) {
  const TimePoint now = context_.now.monotonic;
  if (setup.purpose == SetupPurpose::kMove && setup.cause != ChangeCause::kConstraintViolation) {
    return true;
  }
  setup.consecutive_failure_count = 0;
  setup.partner_move_count = 0;
  if (setup.purpose == SetupPurpose::kMove || now >= std::min(setup.deadline, setup.explain_at) ||
      (setup.purpose == SetupPurpose::kRequest && selector_.can_never_fit(tunnel, setup))) {
    setup.cursor = {SearchStage::kExplanation};
    return false;
  }
  if (setup.purpose == SetupPurpose::kRestore) {
    setup.explain_at = std::min(setup.explain_at, now + kExplanationDelay);
  }
  block_setup(tunnel, setup);
  return false;
}

void SetupEngine::block_setup(Tunnel& tunnel, Setup& setup) {
  const TimePoint now = context_.now.monotonic;
  remove_unblocked_request(setup);
  setup.was_blocked = true;
  if (!setup.refusing_edges.empty()) {
    // No advertisement need follow such a refusal, so only time lifts it.
    setup.refusing_edges.clear();
    set_phase(tunnel, setup, SetupPhase::kBackingOff,
              std::min(now + kMaxBackoff / 2 + context_.draw_jitter(kMaxBackoff), setup.deadline));
    return;
  }
  const bool will_preempt = setup.preempt_from > now && setup.demand->spec.priority < kLowestPriority;
  // An improvement between two steps of the selection may not have been seen, and wakes nobody again.
  const bool is_outdated = setup.first_step_version != improvement_count_;
  set_phase(tunnel, setup, SetupPhase::kBlocked,
            std::min({setup.deadline, setup.explain_at, will_preempt ? setup.preempt_from : kNever,
                      is_outdated ? now + kMaxBackoff : kNever}));
}

void SetupEngine::retry_setup(Tunnel& tunnel, Setup& setup) {
  release_lsp(tunnel, setup);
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
    retry_setup(tunnel, setup);
  } else {
    set_phase(tunnel, setup, SetupPhase::kQueued);
  }
}

void SetupEngine::release_lsp(Tunnel& tunnel, Setup& setup) {
  if (setup.lsp) {
    clear_pending(setup);
    signaling_.tear_down(setup.lsp->id);
    setup.lsp.reset();
    wake_partners(tunnel);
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
  if (queue_.empty()) {
    return kNever;
  }
  const TimePoint time = std::max(context_.now.monotonic, network_.get_diagnosis().evidence_deadline);
  const TimePoint synchronization_end = start_time_ + kMaxSynchronizationWait;
  const bool is_synchronizing = time < synchronization_end &&
                                queue_.begin()->purpose == SetupPurpose::kRestore &&
                                !network_.has_all_own_links();
  return is_synchronizing ? synchronization_end : time;
}

TimePoint SetupEngine::get_wake_time() const {
  if (wake_round_) {
    return context_.now.monotonic;
  }
  return is_bandwidth_improved_ || is_topology_changed_ ? next_wake_time_ : kNever;
}

// One widest-path search tells which of the blocked setups of one priority need a search of their own.
void SetupEngine::wake_blocked_setups() {
  const Graph& graph = network_.get_graph();
  if (!wake_round_) {
    wake_round_ = {*blocked_.begin(), std::exchange(is_topology_changed_, false)};
    is_bandwidth_improved_ = false;
    reachability_.clear();
    next_wake_time_ = context_.now.monotonic +
                      std::max(kMinWakeInterval, kWakeIntervalPerRouter * std::ssize(graph.get_nodes()));
  }
  std::vector<SetupKey> keys;
  auto next = blocked_.lower_bound(wake_round_->next_key);
  for (; next != blocked_.end() && keys.size() < kMaxWakeCountPerStep &&
         (keys.empty() || next->priority == keys.front().priority);
       ++next) {
    keys.push_back(*next);
  }
  const bool ignores_bandwidth = wake_round_->ignores_bandwidth;
  wake_round_ = next == blocked_.end() ? std::nullopt : std::optional(WakeRound{*next, ignores_bandwidth});

  FitFilter filter(network_.get_bandwidth(), network_.get_own_node());
  context_.budget.charge(keys.size() + graph.get_nodes().size());
  for (const SetupKey& key : keys) {
    Tunnel& tunnel = *table_.find(key.tunnel);
    Setup& setup = *get_slot(tunnel, key.purpose);
    const NodeIndex tail_end = graph.find_node(setup.demand->tail_end);
    // The filter knows nothing of a tunnel's credit for its own reservations.
    if (ignores_bandwidth || tunnel.active
            ? is_reachable(tail_end)
            : filter.may_fit(tail_end, setup.demand->spec.bandwidth_mbps, key.priority)) {
      set_phase(tunnel, setup, SetupPhase::kQueued);
    }
  }
}

// A link that comes up during a wake round starts another one.
bool SetupEngine::is_reachable(NodeIndex node) {
  if (reachability_.empty()) {
    reachability_ = compute_widest_paths(network_.get_bandwidth(), network_.get_own_node(), kLowestPriority,
                                         AdmissionLevel::kIgnoreBandwidth, 1);
  }
  return node < reachability_.size() && reachability_[node] > 0;
}

}  // namespace pomona

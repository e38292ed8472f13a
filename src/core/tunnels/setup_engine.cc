#include "core/tunnels/setup_engine.h"

#include <algorithm>
#include <numeric>

#include "core/paths/edge_filter.h"
#include "core/paths/failure_explanation.h"
#include "core/paths/widest_paths.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;

constexpr std::size_t kMaxWakeCountPerStep = 1024;
// Blocked restorations that wake up precede requests and moves, but most of them fail again. After this many
// steps they take turns among themselves, and leave every other step to the other setups.
constexpr std::size_t kMaxOrderedRetrySteps = 256;

// No message is lost while its adjacencies live, so a setup without an answer is either a claim whose victims
// do not leave, or is slowed by overloaded routers, to whose load a retry would add.
constexpr Duration kClaimTimeout = std::chrono::seconds(2);  // For each link with victims.
constexpr Duration kSetupTimeout = std::chrono::seconds(6);
// Late routers each hold a message for their batching delay, so a retry would take just as long.
constexpr Duration kMaxLateSetupTime = std::chrono::seconds(60);
constexpr Duration kPartnerMoveTimeout = std::chrono::seconds(2);
constexpr Duration kPostponementCheckInterval = milliseconds(100);
// Setups that need the same report within this time share one query.
constexpr Duration kQuerySharingTime = milliseconds(100);
// A link that has refused a Path for another reason than its bandwidth gets this many further attempts.
constexpr std::uint32_t kMaxRefusalConfirmations = 3;

constexpr std::uint32_t kMaxImmediateRetries = 6;
constexpr Duration kFirstBackoff = milliseconds(4);
constexpr Duration kMaxBackoff = milliseconds(200);
// Waking blocked setups searches the whole graph, so it is rarer in a large network.
constexpr Duration kMinWakeInterval = milliseconds(20);
constexpr Duration kWakeIntervalPerRouter = std::chrono::microseconds(33);
constexpr Duration kWakeIntervalPerSetup = std::chrono::microseconds(5);
// Without an improvement, a round only keeps the reasons of down tunnels current.
constexpr Duration kReasonReviewInterval = std::chrono::seconds(1);
// Explaining a failure costs several searches, so it waits until a restoration has passed.
constexpr Duration kExplanationDelay = milliseconds(250);

// Whether an explanation with `code` shows that no path would exist in an empty network.
bool is_independent_of_bandwidth(ReasonCode code) {
  return code != ReasonCode::kInsufficientBandwidth && code != ReasonCode::kLinkDown;
}

// A move may have spent its time in the queue, or on one long round trip. So its deadline ends it only once
// its attempts have failed. Only a reoptimization is dropped untried. One timeout is a failure too, except
// where that would take a working tunnel down: the Path may only have queued for a slow link.
bool has_move_expired(const Setup& setup, TimePoint now) {
  return setup.purpose == SetupPurpose::kMove && now > setup.deadline &&
         (setup.cause == ChangeCause::kReoptimization ||
          (setup.has_timed_out && setup.cause != ChangeCause::kConstraintViolation) ||
          setup.consecutive_failure_count > kMaxImmediateRetries);
}

// Returns why the owners must confirm that `path` is needed. The first attempts after a cut do not wait for
// them to avoid a drain.
std::optional<LedgerQueryReason> find_query_reason(const TeDatabase& ted, const Setup& setup,
                                                   const SelectedPath& path) {
  if (path.admission == ReserveMode::kPreempt) {
    return LedgerQueryReason::kOutage;
  }
  if (setup.purpose == SetupPurpose::kRestore && setup.was_blocked && ted.count_drained(path.edges) > 0) {
    return LedgerQueryReason::kDrainedPath;
  }
  return std::nullopt;
}

// Whether the tunnel goes down if the move fails.
bool is_mandatory_move(const Setup& setup) {
  return setup.cause == ChangeCause::kConstraintViolation || setup.cause == ChangeCause::kUnconfirmed;
}

// Whether `tunnel`, which may be null, is moving for one of its partners.
bool is_moving_for_partner(const Tunnel* tunnel) {
  return tunnel != nullptr && tunnel->reroute && tunnel->reroute->cause == ChangeCause::kDiversity;
}

// Whether `tunnel` has an active LSP that a client's change or a signaled move may replace.
bool may_change_path(const Tunnel* tunnel) {
  return tunnel->active &&
         (tunnel->uncommitted || tunnel->change || tunnel->find_lsp(LspRole::kReroute) != nullptr);
}

void refine_reason(Reason& current, Reason reason) {
  if (current.code == ReasonCode::kPreempted && reason.code == ReasonCode::kInsufficientBandwidth) {
    current.blocking_links = std::move(reason.blocking_links);
  } else {
    current = std::move(reason);
  }
}

}  // namespace

void SetupEngine::start_setup(Tunnel& tunnel, SetupGoal goal) {
  std::unique_ptr<Setup>& slot = get_slot(tunnel, goal.purpose);
  slot = std::make_unique<Setup>(Setup{std::move(goal)});
  table_.update_diversity(tunnel);
  slot->started = get_now();
  slot->cursor = make_first_cursor(*slot);
  queue_.insert(make_key(tunnel, *slot));
  if (slot->purpose == SetupPurpose::kRequest) {
    unblocked_requests_.insert(slot->started);
  }
  if (slot->search_from > get_now()) {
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
  set_postponed_since(*setup, kNever);
  if (setup->cause == ChangeCause::kDiversity) {
    record_partner_move(tunnel, setup->lsp.has_value());
  }
  if (setup->cause == ChangeCause::kDiversity || tunnel.has_waiting_partner) {
    wake_partners(tunnel);
  }
  if (tunnel.change && tunnel.change->phase == SetupPhase::kAwaitingMove) {
    set_phase(tunnel, get_setup(tunnel, LspRole::kChange), SetupPhase::kQueued);
  }

  const bool has_pending_siblings = remove_unblocked_request(*setup);
  return {.tunnel = tunnel.id,
          .goal = std::move(static_cast<SetupGoal&>(*setup)),
          .lsp = std::move(setup->lsp),
          .trace = setup->trace,
          .has_displaced_partner = get_release_time(*setup).has_value(),
          .has_truncated_search = setup->has_truncated_search,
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
    lsp.edges = ted_.resolve_route(table_.get_own_id(), lsp.route);
    lsp.delay_digest = ted_.compute_delay_digest(lsp.edges);
    table_.update_edge_index(tunnel);
  }
  // A crankback used another router's database, which may have links that this one lacks.
  if (lsp.edges.size() != lsp.route.size()) {
    retry_setup(tunnel, setup);
    return std::nullopt;
  }
  ted_.record_samples(lsp.edges, resv.samples);
  setup.trace.crankback_count += resv.crankback_count;
  setup.trace.queueing = setup.first_attempt - setup.started;
  setup.trace.retrying = setup.last_attempt - setup.first_attempt;
  setup.trace.signaling = get_now() - setup.last_attempt;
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
  std::vector<TunnelId> ids;
  std::ranges::transform(setup.partner_moves, std::back_inserter(ids), &PartnerMove::partner);
  const auto is_idle = [this](TunnelId id) {
    return table_.find(id) != nullptr && table_.find(id)->is_idle();
  };
  if (setup.phase == SetupPhase::kSignaling && !ids.empty() && std::ranges::all_of(ids, is_idle) &&
      selector_.is_permitted(tunnel, *setup.lsp, ids)) {
    // A request may lose its LSP during the moves.
    start_partner_moves(setup, setup.partner_moves, /*is_recorded=*/setup.purpose == SetupPurpose::kRequest);
  }
  if (std::ranges::any_of(ids, [this](TunnelId id) { return is_moving_for_partner(table_.find(id)); })) {
    set_phase(tunnel, setup, SetupPhase::kAwaitingPartner);
  } else {
    retry_setup(tunnel, setup);
  }
  return false;
}

void SetupEngine::start_partner_moves(Setup& setup, std::span<const PartnerMove> moves, bool is_recorded) {
  for (const PartnerMove& move : moves) {
    Tunnel& partner = *table_.find(move.partner);
    if (is_recorded) {
      // A partner that moves twice returns to its first route.
      const auto earlier = std::ranges::find_if(setup.displacements, [&](const Displacement& displacement) {
        return displacement.move.partner == partner.id && is_in_effect(displacement);
      });
      setup.displacements.push_back(
          {move, earlier == setup.displacements.end() ? partner.active->route : earlier->old_route});
      setup.displacement_time = get_now();
    }
    start_partner_move(partner, move.route);
  }
}

void SetupEngine::start_partner_move(Tunnel& partner, Route route) {
  start_setup(partner, {.purpose = SetupPurpose::kMove,
                        .cause = ChangeCause::kDiversity,
                        .demand = partner.saved,
                        .deadline = get_now() + kPartnerMoveTimeout,
                        .suggested_route = std::move(route)});
}

// Nothing holds the bandwidth of `path` while the partners move, so its owners first confirm that it is
// there. The same round of queries confirms that a preemption is needed, which saves a round trip after the
// moves.
void SetupEngine::displace_partners(Tunnel& tunnel, Setup& setup, const SelectedPath& path) {
  const bool preempts = path.admission == ReserveMode::kPreempt;
  if (begin_confirmation(setup)) {
    setup.unconfirmed_edges = list_unconfirmed_free_bandwidth(ted_, path.edges, setup.confirmation_start);
    if (preempts) {
      std::ranges::copy(selector_.list_unconfirmed_edges(tunnel, setup, LedgerQueryReason::kOutage),
                        std::back_inserter(setup.unconfirmed_edges));
    }
    if (request_reports(tunnel, setup)) {
      return;
    }
  }
  std::vector<const Tunnel*> partners;
  for (const PartnerMove& move : path.partner_moves) {
    partners.push_back(table_.find(move.partner));
  }
  for (const Credit& credit : make_joint_credits(partners, setup.demand->spec.priority)) {
    tunnel.released.add_credit(credit, get_now(), settings_.timers);
  }
  if (setup.purpose == SetupPurpose::kRequest) {
    ++setup.partner_move_count;
  } else {
    setup.displacements.clear();  // Only a request moves its partners back.
  }
  if (!preempts) {
    setup.confirmation_start = kNever;
  }
  start_partner_moves(setup, path.partner_moves, /*is_recorded=*/true);
  set_phase(tunnel, setup, SetupPhase::kAwaitingPartner);
}

void SetupEngine::record_partner_move(const Tunnel& partner, bool has_moved) {
  const TimePoint now = get_now();
  const auto is_pending = [&](const Displacement& displacement) {
    return displacement.move.partner == partner.id && displacement.release_time == kNever;
  };
  for (Tunnel* tunnel : table_.find_partners(partner.id)) {
    for (Setup* setup : {tunnel->reroute.setup_.get(), tunnel->change.setup_.get()}) {
      if (setup == nullptr || std::ranges::none_of(setup->displacements, is_pending)) {
        continue;
      }
      const auto displacement = std::ranges::find_if(setup->displacements, is_pending);
      if (has_moved) {
        displacement->release_time = now + ted_.measure_path(partner.active->edges).delay + kMaxWakeupDelay;
      } else {
        tunnel->released.clear();
        setup->displacements.erase(displacement);
      }
      if (setup->purpose == SetupPurpose::kRequest && has_moved) {
        set_postponed_since(*setup, now);  // Other setups leave the released bandwidth to the request.
      } else if (setup->purpose == SetupPurpose::kRequest) {
        setup->displacement_time = kNever;  // The request may try other routes.
      }
    }
  }
}

bool SetupEngine::is_in_effect(const Displacement& displacement) const {
  const Tunnel* partner =
      displacement.release_time == kNever ? nullptr : table_.find(displacement.move.partner);
  return partner != nullptr && partner->active && partner->active->route == displacement.move.route;
}

std::optional<TimePoint> SetupEngine::get_release_time(const Setup& setup) const {
  std::optional<TimePoint> time;
  for (const Displacement& displacement : setup.displacements) {
    if (is_in_effect(displacement)) {
      time = std::max(time, std::optional(displacement.release_time));
    }
  }
  return time;
}

bool SetupEngine::move_partners_back(Setup& setup) {
  bool has_started = false;
  for (Displacement& displacement : setup.displacements) {
    Tunnel* partner = table_.find(displacement.move.partner);
    if (setup.purpose == SetupPurpose::kRequest && is_in_effect(displacement) && partner->can_move() &&
        !displacement.old_route.empty()) {
      start_partner_move(*partner, std::exchange(displacement.old_route, {}));
      has_started = true;
    }
  }
  return has_started;
}

void SetupEngine::handle_path_error(Tunnel& tunnel, LspRole role, const PathErrMessage& error) {
  Setup& setup = get_setup(tunnel, role);
  const EdgeIndex edge = ted_.record_path_error(setup.lsp->edges, error);
  // The Path may have overtaken the teardown of a displaced partner.
  if (setup.last_attempt < get_release_time(setup)) {
    retry_setup(tunnel, setup);
    return;
  }
  if (error.reason == ReasonCode::kInsufficientBandwidth && std::ranges::count(setup.full_edges, edge) == 0) {
    setup.full_edges.push_back(edge);
  }
  const bool is_explained_by_feedback =
      error.reason == ReasonCode::kLinkDown ||
      (!error.samples.empty() && error.samples.front() < setup.demand->spec.bandwidth_mbps &&
       setup.admission != ReserveMode::kPreempt);
  const bool is_last_resort = error.reason == ReasonCode::kDrained && is_mandatory_move(setup);
  if (edge != kNoEdge && !is_explained_by_feedback && !is_last_resort) {
    setup.refusing_edges.push_back(edge);
  }
  if (error.reason != ReasonCode::kLinkDown) {
    tunnel.released.clear();  // Other tunnels have taken it.
  } else if (setup.follows_link_failure || setup.cause == ChangeCause::kStart) {
    setup.has_tried_suggestion = false;  // The last path may not have returned in full.
  }
  retry_setup(tunnel, setup);
}

void SetupEngine::handle_lsp_lost(Tunnel& tunnel, LspRole role) {
  retry_setup(tunnel, get_setup(tunnel, role));
}

void SetupEngine::wake_partners(Tunnel& tunnel) {
  tunnel.has_waiting_partner = false;
  for (Tunnel* partner : table_.find_partners(tunnel.id)) {
    ++improvement_count_;
    partner->partner_risks.reset();
    for (Setup* setup : {partner->reroute.setup_.get(), partner->change.setup_.get()}) {
      if (setup != nullptr &&
          (setup->phase == SetupPhase::kBlocked || setup->phase == SetupPhase::kAwaitingPartner)) {
        set_phase(*partner, *setup, SetupPhase::kQueued);
      }
    }
  }
}

bool SetupEngine::has_due_step() {
  if (ted_.take_feedback_expiry()) {
    handle_bandwidth_improved();
  }
  if (blocked_.empty()) {
    is_bandwidth_improved_ = is_topology_changed_ = has_lost_links_ = false;
    wake_round_.reset();
  }
  return has_new_replies() || std::min({get_timer_time(), get_wake_time(), get_search_time()}) <= get_now();
}

std::optional<SetupResult> SetupEngine::run_next_step() {
  const TimePoint now = get_now();
  if (has_new_replies()) {
    wake_answered_setups();
    return std::nullopt;
  }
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
  const SetupKey key = select_next_setup();
  const bool is_retry = retry_queue_.contains(key);
  std::optional<SetupResult> result = run_search_step(*table_.find(key.tunnel), key.purpose);
  if (is_retry) {
    const auto next = retry_queue_.lower_bound(key);
    next_retry_key_ = next == retry_queue_.end() ? std::nullopt : std::optional(*next);
  }
  retry_step_count_ = retry_queue_.empty() ? 0 : retry_step_count_ + 1;
  return result;
}

bool SetupEngine::can_serve_queue() const {
  return !queue_.empty() && (queue_.begin()->purpose != SetupPurpose::kMove ||
                             unanswered_move_count_ < context_.overload.get_move_window());
}

SetupEngine::SetupKey SetupEngine::select_next_setup() {
  if (retry_queue_.empty()) {
    return *queue_.begin();
  }
  const bool uses_round_robin = retry_step_count_ > kMaxOrderedRetrySteps;
  const auto next =
      uses_round_robin && next_retry_key_ ? retry_queue_.lower_bound(*next_retry_key_) : retry_queue_.end();
  const SetupKey retry_key = *(next == retry_queue_.end() ? retry_queue_.begin() : next);
  if (!can_serve_queue()) {
    return retry_key;
  }
  return uses_round_robin && retry_step_count_ % 2 == 0 ? *queue_.begin()
                                                        : std::min(*queue_.begin(), retry_key);
}

// The first searches after a cut are never postponed.
bool SetupEngine::postpone_search(Tunnel& tunnel, Setup& setup) {
  const bool follows_return = setup.has_waited() && last_link_return_time_ >= setup.started;
  if (setup.purpose != SetupPurpose::kRestore || (setup.cause != ChangeCause::kStart && !follows_return)) {
    return false;
  }
  const TimePoint now = get_now();
  const TimePoint since = std::min(setup.postponed_since, now);
  const TimePoint end = get_postponement_end(since, std::max(last_link_return_time_, setup.started));
  if (end <= now) {
    return false;
  }
  set_postponed_since(setup, since);
  setup.was_blocked = true;
  // A link that has returned since the look at the last path wakes nobody again.
  const bool is_outdated = make_first_cursor(setup).stage == SearchStage::kSuggestion &&
                           setup.first_step_version != improvement_count_;
  set_phase(tunnel, setup, SetupPhase::kBlocked, is_outdated ? std::min(end, now + kMaxBackoff) : end);
  return true;
}

void SetupEngine::set_postponed_since(Setup& setup, TimePoint time) {
  const TunnelSpec& spec = setup.demand->spec;
  postponed_mbps_[spec.priority] -= setup.postponed_since == kNever ? 0 : spec.bandwidth_mbps;
  postponed_mbps_[spec.priority] += time == kNever ? 0 : spec.bandwidth_mbps;
  setup.postponed_since = time;
}

// A request does not wait for a lower priority, which it would then preempt. A drain move keeps its turn.
bool SetupEngine::await_restorations(Tunnel& tunnel, Setup& setup, const SelectedPath& path) {
  const bool is_request = setup.purpose == SetupPurpose::kRequest;
  const TimePoint now = get_now();
  const TimePoint start = is_request ? setup.deadline - get_refusal_delay(settings_.timers) : setup.started;
  const TunnelSpec& spec = setup.demand->spec;
  const auto outranking = std::span(postponed_mbps_).first(is_request ? spec.priority + 1 : kPriorityCount);
  const Mbps postponed_mbps = std::reduce(outranking.begin(), outranking.end());
  const auto consumes_restoration_bandwidth = [&](EdgeIndex edge) {
    const bool is_own = tunnel.active && std::ranges::count(tunnel.active->edges, edge) > 0;
    const Mbps growth_mbps = spec.bandwidth_mbps - (is_own ? tunnel.active->demand->spec.bandwidth_mbps : 0);
    return growth_mbps > 0 && ted_.get_bandwidth().get_free_mbps(edge) - growth_mbps < postponed_mbps;
  };
  const bool can_wait =
      is_request || setup.cause == ChangeCause::kCongestion || setup.cause == ChangeCause::kReoptimization;
  if (!can_wait || setup.displacement_time != kNever || postponed_mbps == 0 ||
      now >= start + kMaxPostponement || std::ranges::none_of(path.edges, consumes_restoration_bandwidth)) {
    return false;
  }
  remove_unblocked_request(setup);
  setup.was_blocked = true;
  setup.confirmation_start = kNever;
  set_phase(tunnel, setup, SetupPhase::kBackingOff, now + kPostponementCheckInterval);
  return true;
}

TimePoint SetupEngine::get_next_deadline() const {
  if (has_new_replies()) {
    return get_now();
  }
  const TimePoint timer = std::min(get_search_time(), get_timer_time());
  return blocked_.empty() ? timer : std::min({timer, get_wake_time(), ted_.get_next_expiry()});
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
    retry_queue_.erase(key);
  } else if (setup.phase == SetupPhase::kBlocked) {
    blocked_.erase(key);
  } else if (setup.phase == SetupPhase::kAwaitingOwners) {
    awaiting_.erase(key);
  } else if (setup.phase == SetupPhase::kSignaling && setup.purpose == SetupPurpose::kMove) {
    --unanswered_move_count_;
  }
  timers_.erase({setup.timer, key});
}

// The only function that changes a phase or a timer, so the sets always agree with the setups.
void SetupEngine::set_phase(Tunnel& tunnel, Setup& setup, SetupPhase phase, TimePoint timer) {
  unschedule_setup(make_key(tunnel, setup), setup);
  setup.phase = phase;
  setup.timer = timer;
  setup.cursor = make_first_cursor(setup);
  const SetupKey key = make_key(tunnel, setup);
  if (phase == SetupPhase::kQueued) {
    get_queue(setup).insert(key);
  } else if (phase == SetupPhase::kBlocked) {
    blocked_.insert(key);
  } else if (phase == SetupPhase::kAwaitingOwners) {
    awaiting_.insert(key);
  } else if (phase == SetupPhase::kSignaling && setup.purpose == SetupPurpose::kMove) {
    ++unanswered_move_count_;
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
  // A queued write may start after its deadline.
  if (const TimePoint end = std::max(setup.deadline, setup.started + kMoveTimeout);
      purpose == SetupPurpose::kRequest && tunnel.is_moving() && get_now() < end) {
    set_phase(tunnel, setup, SetupPhase::kAwaitingMove, end);
    return std::nullopt;
  }
  if (std::ranges::any_of(setup.displacements, [this](const Displacement& displacement) {
        return is_moving_for_partner(table_.find(displacement.move.partner));
      })) {
    set_phase(tunnel, setup, SetupPhase::kAwaitingPartner);
    return std::nullopt;
  }
  setup.needs_topology_change = false;
  if (setup.cursor.stage == SearchStage::kUnreserved && postpone_search(tunnel, setup)) {
    return std::nullopt;
  }
  const bool is_first_step = setup.cursor.stage <= SearchStage::kUnreserved;
  if (is_first_step) {
    setup.first_step_version = improvement_count_;
    setup.has_truncated_search = false;
  }
  const std::uint64_t truncation_count = ted_.get_finder().get_truncation_count();
  const std::uint64_t search_count = ted_.get_finder().get_search_count();
  Selection selection =
      is_first_step && has_move_expired(setup, get_now()) ? NoPath{} : selector_.select_path(tunnel, setup);
  setup.trace.search_count += static_cast<std::uint32_t>(ted_.get_finder().get_search_count() - search_count);
  record_truncation(ted_, setup, truncation_count);

  if (auto* path = std::get_if<SelectedPath>(&selection)) {
    handle_selected_path(tunnel, setup, std::move(*path));
  } else if (const auto* cursor = std::get_if<SearchCursor>(&selection)) {
    get_queue(setup).erase(make_key(tunnel, setup));
    setup.cursor = *cursor;
    get_queue(setup).insert(make_key(tunnel, setup));
  } else if (auto* reason = std::get_if<Reason>(&selection)) {
    return handle_explanation(tunnel, setup, std::move(*reason));
  } else if (handle_search_failure(tunnel, setup)) {
    return finish_setup(tunnel, purpose);
  }
  return std::nullopt;
}

void SetupEngine::handle_selected_path(Tunnel& tunnel, Setup& setup, SelectedPath path) {
  if (await_restorations(tunnel, setup, path)) {
    return;
  }
  // Late routers hold the Path, the Resv, and the victim's notice and teardown, each for half of the batching
  // delay on average, and then the commit. A claim that outlasts its request would take the victim down in
  // vain.
  const Duration claim_delay = (2 * std::ssize(path.edges) + 3) * context_.overload.get_batching_delay();
  const bool is_too_late = setup.purpose == SetupPurpose::kRequest && claim_delay > Duration{} &&
                           get_now() + claim_delay > setup.started + settings_.timers.request_timeout;
  if (path.admission == ReserveMode::kPreempt && get_now() < setup.preempt_from) {
    prepare_preemption(tunnel, setup, path);
  } else if (path.admission == ReserveMode::kPreempt && is_too_late) {
    set_phase(tunnel, setup, SetupPhase::kBackingOff, get_now() + settings_.timers.request_timeout);
  } else if (path.must_precede_signaling) {
    displace_partners(tunnel, setup, path);
  } else if (const auto query_reason = find_query_reason(ted_, setup, path);
             !query_reason || !await_ledger_reports(tunnel, setup, *query_reason)) {
    send_path(tunnel, setup, std::move(path));
  }
}

std::optional<SetupResult> SetupEngine::handle_explanation(Tunnel& tunnel, Setup& setup, Reason reason) {
  if (move_partners_back(setup)) {
    set_phase(tunnel, setup, SetupPhase::kAwaitingPartner);
    return std::nullopt;
  }
  if (setup.purpose != SetupPurpose::kRestore) {
    SetupResult result = finish_setup(tunnel, setup.purpose);
    result.reason = std::move(reason);
    return result;
  }
  // The move of a partner needs bandwidth too.
  setup.needs_topology_change =
      is_independent_of_bandwidth(reason.code) && !table_.has_partner(tunnel.id, *setup.demand);
  if (reason.code != tunnel.state.get_down_reason().code) {
    explained_tunnels_.push_back(tunnel.id);
  }
  refine_reason(tunnel.state.get_down_reason(), std::move(reason));
  setup.explain_at = kNever;
  block_setup(tunnel, setup);
  return std::nullopt;
}

// At worst, a Resv waits for the victims of one link after the other. After a timeout, the TED may have
// missed such links.
Duration SetupEngine::get_attempt_timeout(const Setup& setup, const SelectedPath& path) {
  if (path.admission != ReserveMode::kPreempt) {
    return kSetupTimeout;
  }
  const BandwidthView& bandwidth = ted_.get_bandwidth();
  const auto claim_count = std::ranges::count_if(path.edges, [&](EdgeIndex edge) {
    return setup.has_timed_out || bandwidth.get_free_mbps(edge) < setup.demand->spec.bandwidth_mbps;
  });
  return kClaimTimeout * std::max<Duration::rep>(claim_count, 1) + context_.overload.get_timeout_grace();
}

void SetupEngine::send_path(Tunnel& tunnel, Setup& setup, SelectedPath path) {
  const TimePoint now = get_now();
  const Demand& demand = *setup.demand;
  const Duration timeout = get_attempt_timeout(setup, path);
  ++attempt_count_;
  if (setup.trace.attempt_count++ == 0) {
    setup.first_attempt = now;
  }
  setup.last_attempt = now;
  setup.has_tried_suggestion |= setup.cursor.stage == SearchStage::kSuggestion;
  setup.admission = path.admission;
  setup.partner_moves = std::move(path.partner_moves);
  setup.partner_move_count += setup.partner_moves.empty() ? 0 : 1;
  setup.trace.used_plan = setup.is_planned && ted_.make_route(path.edges) == setup.suggested_route;

  // The own link needs no estimate, and a link shared with another own LSP takes little or nothing more.
  setup.pending_edges.assign(path.edges.begin() + 1, path.edges.end());
  tunnel.for_each_lsp([&](const Lsp& own, LspRole /*role*/) {
    const auto shared_edges = std::ranges::remove_if(
        setup.pending_edges, [&](EdgeIndex edge) { return std::ranges::count(own.edges, edge) > 0; });
    setup.pending_edges.erase(shared_edges.begin(), shared_edges.end());
  });
  pending_edge_count_ += setup.pending_edges.size();
  ted_.add_pending(setup.pending_edges, demand.spec.bandwidth_mbps);

  const Duration round_trip = 2 * ted_.measure_path(path.edges).delay;
  setup.lsp = {{tunnel.id, ++last_lsp_id_},
               setup.demand,
               path.edges,
               ted_.make_route(path.edges),
               !path.is_head_end_routed};
  setup.lsp->delay_digest = ted_.compute_delay_digest(path.edges);
  table_.update_edge_index(tunnel);
  for (Tunnel* partner : table_.find_partners(tunnel.id)) {
    partner->partner_risks.reset();
  }
  set_phase(tunnel, setup, SetupPhase::kSignaling, now + round_trip + timeout);
  // Waiting at a full link costs up to a round trip, which a restoration spends only when it has no
  // alternative.
  const bool may_wait = setup.purpose == SetupPurpose::kRequest || setup.was_blocked ||
                        setup.consecutive_failure_count > kMaxImmediateRetries;
  const Graph& graph = ted_.get_graph();
  EdgeList drained_edges;
  std::vector<RouterId> drained_routers;
  for (const EdgeIndex index : path.edges) {
    const Edge& edge = graph.get_edge(index);
    if (edge.is_drained) {
      drained_edges.push_back(index);
    }
    if (enters_drained_transit(graph, edge, graph.get_edge(path.edges.back()).to)) {
      drained_routers.push_back(graph.get_node(edge.to).id);
    }
  }
  // The last attempt of a mandatory move accepts a drain whose record has still not arrived.
  const bool refuses_drained = is_mandatory_move(setup)
                                   ? setup.consecutive_failure_count < kMaxImmediateRetries
                                   : !setup.allows_drained || setup.cause == ChangeCause::kDrain;
  signaling_.start_setup({.lsp = setup.lsp->id,
                          .name = {settings_.name, tunnel.name},
                          .head_end = table_.get_own_id(),
                          .tail_end = demand.tail_end,
                          .bandwidth_mbps = demand.spec.bandwidth_mbps,
                          .priority = demand.spec.priority,
                          .admission = path.admission,
                          .is_head_end_routed = path.is_head_end_routed,
                          .refuses_drained = refuses_drained,
                          .may_wait = may_wait,
                          .crankback_budget = path.crankback_budget,
                          .explicit_route = setup.lsp->route,
                          .constraints = demand.constraints,
                          .known_drained_links = ted_.make_route(drained_edges),
                          .known_drained_routers = std::move(drained_routers)});
}

bool SetupEngine::handle_search_failure(Tunnel& tunnel, Setup& setup) {
  const TimePoint now = get_now();
  if (setup.purpose == SetupPurpose::kMove && setup.cause != ChangeCause::kConstraintViolation) {
    return true;
  }
  if (setup.purpose == SetupPurpose::kMove && await_busy_partners(tunnel, setup)) {
    return false;
  }
  TimePoint end = std::min(setup.deadline, setup.explain_at);
  if (setup.purpose == SetupPurpose::kRequest && now < end && selector_.can_never_fit(tunnel, setup)) {
    end = std::min(end, selector_.get_refusal_time(tunnel, setup));
  }
  if (setup.purpose == SetupPurpose::kMove || now >= end) {
    const LedgerQueryReason query_reason =
        setup.purpose == SetupPurpose::kRequest ? LedgerQueryReason::kRefusal : LedgerQueryReason::kOutage;
    if (setup.purpose == SetupPurpose::kRestore || !await_ledger_reports(tunnel, setup, query_reason)) {
      setup.cursor = {SearchStage::kExplanation};
    }
    return false;
  }
  if (setup.purpose == SetupPurpose::kRestore) {
    setup.explain_at = std::min(setup.explain_at, now + kExplanationDelay);
  }
  block_setup(tunnel, setup, end);
  return false;
}

// The wait lasts as long as a partner's request may.
bool SetupEngine::await_busy_partners(Tunnel& tunnel, Setup& setup) {
  const TimePoint end = setup.started + settings_.timers.request_timeout;
  const std::vector<Tunnel*> partners = table_.find_partners(tunnel.id);
  if (end <= get_now() || std::ranges::none_of(partners, may_change_path) ||
      !selector_.can_fit_without_partners(tunnel, setup)) {
    return false;
  }
  for (Tunnel* partner : partners) {
    partner->has_waiting_partner |= may_change_path(partner);
  }
  set_phase(tunnel, setup, SetupPhase::kAwaitingPartner, end);
  return true;
}

void SetupEngine::prepare_preemption(Tunnel& tunnel, Setup& setup, const SelectedPath& path) {
  Duration move_delay{};
  for (const PartnerMove& move : path.partner_moves) {
    move_delay =
        std::max(move_delay, ted_.measure_path(ted_.resolve_route(table_.get_own_id(), move.route)).delay);
  }
  if (const TimePoint query_time =
          setup.preempt_from - 2 * (ted_.measure_path(path.edges).delay + move_delay);
      get_now() < query_time) {
    block_setup(tunnel, setup, query_time);
  } else if (path.must_precede_signaling) {
    displace_partners(tunnel, setup, path);
  } else if (!await_ledger_reports(tunnel, setup, LedgerQueryReason::kOutage)) {
    set_phase(tunnel, setup, SetupPhase::kBlocked, setup.preempt_from);
  }
}

bool SetupEngine::await_ledger_reports(Tunnel& tunnel, Setup& setup, LedgerQueryReason query_reason) {
  const TimePoint now = get_now();
  const bool is_refusal = query_reason == LedgerQueryReason::kRefusal;
  if (is_refusal && !setup.refusing_edges.empty() &&
      setup.refusal_confirmation_count++ < kMaxRefusalConfirmations) {
    setup.confirmation_start = now;
    setup.unconfirmed_edges = std::exchange(setup.refusing_edges, {});
  } else {
    if (is_refusal && setup.displacement_time != kNever &&
        setup.confirmation_start <= setup.displacement_time) {
      setup.confirmation_start =
          kNever;  // Those reports count the bandwidth that the partners have released.
    }
    // The restore of a backup's tunnel, which allows drained links, is saved instead of refused.
    if (!begin_confirmation(setup) && (!is_refusal || setup.allows_drained)) {
      return false;
    }
    setup.unconfirmed_edges = selector_.list_unconfirmed_edges(tunnel, setup, query_reason);
  }
  if (request_reports(tunnel, setup)) {
    return true;
  }
  if (pending_edge_count_ == 0 || std::exchange(setup.ignores_pending, true)) {
    return false;
  }
  set_phase(tunnel, setup, SetupPhase::kQueued);
  return true;
}

bool SetupEngine::begin_confirmation(Setup& setup) const {
  if (setup.confirmation_start == kNever) {
    setup.confirmation_start =
        std::max(setup.started, get_now() - (setup.displacements.empty() ? kQuerySharingTime : Duration{}));
  }
  return get_now() < setup.confirmation_start + kConfirmationTimeout;
}

bool SetupEngine::request_reports(Tunnel& tunnel, Setup& setup) {
  const TimePoint now = get_now();
  if (setup.unconfirmed_edges.empty()) {
    return false;
  }
  request_owner_reports(ted_, setup, now);
  set_phase(tunnel, setup, SetupPhase::kAwaitingOwners, now + LedgerQueries::kMinQueryInterval);
  return true;
}

// The timers of any further setups wake those.
void SetupEngine::wake_answered_setups() {
  ledger_reply_count_ = ted_.get_ledger_reply_count();
  const std::vector<SetupKey> keys(
      awaiting_.begin(), std::ranges::next(awaiting_.begin(), kMaxWakeCountPerStep, awaiting_.end()));
  context_.budget.charge(keys.size());
  for (const SetupKey& key : keys) {
    Tunnel& tunnel = *table_.find(key.tunnel);
    if (Setup& setup = *get_slot(tunnel, key.purpose); !is_awaiting_reports(ted_, setup)) {
      set_phase(tunnel, setup, SetupPhase::kQueued);
    }
  }
}

void SetupEngine::block_setup(Tunnel& tunnel, Setup& setup, TimePoint wake_time) {
  const TimePoint now = get_now();
  remove_unblocked_request(setup);
  setup.was_blocked = true;
  set_postponed_since(setup, kNever);
  setup.ignores_pending = false;
  setup.confirmation_start = kNever;
  setup.consecutive_failure_count = 0;
  setup.partner_move_count = 0;
  if (std::exchange(setup.is_planned, false)) {
    setup.suggested_route = tunnel.state.find<tunnel_state::Down>()->last_path.route;
    setup.follows_link_failure = true;
    setup.has_tried_suggestion = false;
  }
  if (!setup.refusing_edges.empty()) {
    // No advertisement need follow such a refusal, so only time lifts it.
    setup.refusing_edges.clear();
    set_phase(tunnel, setup, SetupPhase::kBackingOff,
              std::min(now + kMaxBackoff / 2 + context_.draw_jitter(kMaxBackoff), setup.deadline));
    return;
  }
  const bool will_preempt = setup.preempt_from > now && setup.demand->spec.priority < kLowestPriority;
  const TimePoint next_displacement_time =
      setup.displacement_time == kNever ? kNever
                                        : setup.displacement_time + get_refusal_delay(settings_.timers);
  // An improvement between two steps of the selection may not have been seen, and wakes nobody again.
  const bool is_outdated = setup.first_step_version != improvement_count_;
  set_phase(tunnel, setup, SetupPhase::kBlocked,
            std::min({wake_time, setup.deadline, setup.explain_at, will_preempt ? setup.preempt_from : kNever,
                      is_outdated ? now + kMaxBackoff : kNever,
                      next_displacement_time > now ? next_displacement_time : kNever}));
}

void SetupEngine::retry_setup(Tunnel& tunnel, Setup& setup) {
  release_lsp(tunnel, setup);
  if (setup.purpose == SetupPurpose::kRequest && setup.deadline <= get_now()) {
    setup.confirmation_start = kNever;
  }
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
    set_phase(tunnel, setup, SetupPhase::kBackingOff, get_now() + backoff);
  }
}

void SetupEngine::handle_timer(Tunnel& tunnel, Setup& setup) {
  if (setup.phase == SetupPhase::kSignaling && setup.admission != ReserveMode::kPreempt &&
      !context_.overload.allows_retransmission() && get_now() < setup.last_attempt + kMaxLateSetupTime) {
    set_phase(tunnel, setup, SetupPhase::kSignaling, get_now() + kSetupTimeout);
  } else if (setup.phase == SetupPhase::kSignaling) {
    ++timeout_count_;
    setup.has_timed_out = true;
    retry_setup(tunnel, setup);
  } else if (setup.phase == SetupPhase::kAwaitingOwners && is_awaiting_reports(ted_, setup)) {
    set_phase(tunnel, setup, SetupPhase::kAwaitingOwners, get_now() + LedgerQueries::kMinQueryInterval);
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
  ted_.add_pending(setup.pending_edges, -setup.demand->spec.bandwidth_mbps);
  pending_edge_count_ -= setup.pending_edges.size();
  setup.pending_edges.clear();
  handle_bandwidth_improved();
}

// A lone link failure may be the first sign of a cut conduit. A search waits a moment for the others, because
// a path through the same conduit costs a round trip.
TimePoint SetupEngine::get_search_time() const {
  return !can_serve_queue() && retry_queue_.empty()
             ? kNever
             : std::max(get_now(), ted_.get_diagnosis().evidence_deadline);
}

TimePoint SetupEngine::get_wake_time() const {
  if (blocked_.empty()) {
    return kNever;
  }
  if (wake_round_) {
    return get_now();
  }
  const bool has_pending_ted_change = is_bandwidth_improved_ || is_topology_changed_ || has_lost_links_;
  return next_wake_time_ + (has_pending_ted_change ? Duration{} : kReasonReviewInterval);
}

// One widest-path search tells which of the blocked setups of one priority need a search of their own.
void SetupEngine::wake_blocked_setups() {
  const Graph& graph = ted_.get_graph();
  if (!wake_round_) {
    wake_round_ = {*blocked_.begin(), std::exchange(is_topology_changed_, false),
                   std::exchange(is_bandwidth_improved_, false), std::exchange(has_lost_links_, false)};
    reachability_.clear();
    next_wake_time_ =
        get_now() + std::max({kMinWakeInterval, kWakeIntervalPerRouter * std::ssize(graph.get_nodes()),
                              kWakeIntervalPerSetup * std::ssize(blocked_)});
  }
  std::vector<SetupKey> keys;
  auto next = blocked_.lower_bound(wake_round_->next_key);
  for (; next != blocked_.end() && keys.size() < kMaxWakeCountPerStep &&
         (keys.empty() || next->priority == keys.front().priority);
       ++next) {
    keys.push_back(*next);
  }
  const WakeRound round = *wake_round_;
  if (next == blocked_.end()) {
    wake_round_.reset();
  } else {
    wake_round_->next_key = *next;
  }

  FitFilter filter(ted_.get_bandwidth(), ted_.get_own_node());
  context_.budget.charge(keys.size() + graph.get_nodes().size());
  for (const SetupKey& key : keys) {
    Tunnel& tunnel = *table_.find(key.tunnel);
    Setup& setup = *get_slot(tunnel, key.purpose);
    const NodeIndex tail_end = graph.find_node(setup.demand->tail_end);
    const bool may_gain =
        round.ignores_bandwidth || (round.is_bandwidth_improved && !setup.needs_topology_change);
    // The filter knows nothing of a tunnel's credit for its own reservations, or for those of a partner.
    if (may_gain && (round.ignores_bandwidth || tunnel.active || table_.has_partner(tunnel.id, *setup.demand)
                         ? is_reachable(tail_end)
                         : filter.may_fit(tail_end, setup.demand->spec.bandwidth_mbps, key.priority))) {
      set_phase(tunnel, setup, SetupPhase::kQueued);
    } else if (key.purpose == SetupPurpose::kRestore && setup.timer == kNever) {
      review_outage_reason(tunnel, setup, round.has_lost_links || round.ignores_bandwidth);
    }
  }
}

void SetupEngine::review_outage_reason(Tunnel& tunnel, Setup& setup, bool is_topology_changed) {
  Reason& reason = tunnel.state.get_down_reason();
  if ((is_topology_changed && reason.code != ReasonCode::kUnreachable) ||
      (!setup.needs_topology_change &&
       !update_blocking_links(ted_.get_bandwidth(), setup.demand->spec.priority, reason.blocking_links))) {
    setup.explain_at = get_now() + kExplanationDelay;
    set_phase(tunnel, setup, SetupPhase::kBlocked, setup.explain_at);
  }
}

// A link that comes up during a wake round starts another one.
bool SetupEngine::is_reachable(NodeIndex node) {
  if (reachability_.empty()) {
    reachability_ = compute_widest_paths(ted_.get_bandwidth(), ted_.get_own_node(), kLowestPriority,
                                         AdmissionLevel::kIgnoreBandwidth, 1);
  }
  return node < reachability_.size() && reachability_[node] > 0;
}

}  // namespace pomona

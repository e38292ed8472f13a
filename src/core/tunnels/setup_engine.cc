#include "core/tunnels/setup_engine.h"

#include <algorithm>

#include "core/paths/failure_explanation.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;

constexpr Duration kYieldInterval = milliseconds(100);
// Setups that need the same report within this time share one query.
constexpr Duration kQuerySharingTime = milliseconds(100);
// A link that has refused a Path for another reason than its bandwidth gets this many further attempts.
constexpr std::uint32_t kMaxRefusalConfirmations = 3;
// A refusal that reveals a full link is no reason to back off, up to this many.
constexpr std::uint32_t kMaxRevealingRefusals = 16;
// By then, and after kContentionRoundTrips across the network, concurrent setups and deletions have released
// what they hold only briefly.
constexpr Duration kMinContentionTime = milliseconds(150);
constexpr Duration::rep kContentionRoundTrips = 4;
// A restoration whose tail-end lies in a lost region waits for the records of that loss in steps of this
// time.
constexpr Duration kLostRegionCheckInterval = milliseconds(400);
constexpr Duration kFirstBackoff = milliseconds(4);
constexpr Duration kMaxBackoff = milliseconds(200);

bool has_expired(const Setup& setup, TimePoint now) {
  const MoveExpiry expiry = setup.get_policy().expiry;
  return expiry != MoveExpiry::kNoExpiry && now > setup.deadline &&
         ((expiry == MoveExpiry::kAfterTimeout && setup.has_timed_out) ||
          setup.round.failure_count > kMaxImmediateRetries);
}

// Whether `tunnel` has an active LSP that a client's change or a signaled move may replace.
bool may_change_path(const Tunnel* tunnel) {
  return tunnel->active &&
         (tunnel->uncommitted || tunnel->change || tunnel->find_lsp(LspRole::kReroute) != nullptr);
}

// Until the database shows `router` as unreachable, each search for it would visit the whole graph.
bool is_in_unrecorded_lost_region(TeDatabase& ted, RouterId router) {
  const NodeIndex node = ted.get_graph().find_node(router);
  return std::ranges::binary_search(ted.get_diagnosis().lost_routers, node) &&
         ted.get_finder().is_reachable(node);
}

}  // namespace

void SetupEngine::cancel_setup(Setup* setup) {
  if (setup != nullptr) {
    release_lsp(*setup);
    finish_setup(*setup);
  }
}

void SetupEngine::release_lsp(Setup& setup) {
  if (setup.lsp) {
    cancel_swap(*setup.lsp);
  }
  signaler_.release_lsp(setup);
}

void SetupEngine::cancel_swap(const Lsp& lsp) {
  for (const Tunnel* partner : diversity_.find_swap_partners(lsp)) {
    signaler_.release_lsp(*partner->reroute);
    finish_setup(*partner->reroute);
  }
}

std::vector<SetupResult> SetupEngine::finish_swap(const Lsp& lsp) {
  std::vector<SetupResult> results;
  for (const Tunnel* partner : diversity_.find_swap_partners(lsp)) {
    if (partner->is_ready_to_swap(lsp.id)) {
      results.push_back(finish_setup(*partner->reroute));
    }
  }
  cancel_swap(lsp);
  return results;
}

SetupResult SetupEngine::finish_setup(Setup& setup, std::optional<Reason> reason) {
  SetupResult result{queue_.remove_setup(setup), std::move(reason),
                     diversity_.get_release_time(setup).has_value()};
  hold_down_.set_claim(setup, kNever);
  diversity_.handle_setup_ended(setup);
  if (Setup* change = setup.tunnel->change.get();
      change != nullptr && change->is_in<setup_state::AwaitingMove>()) {
    queue_.wake_setup(*change);
  }
  return result;
}

std::optional<SetupResult> SetupEngine::run_next_step() {
  std::optional<SetupResult> result;
  queue_.run_next_step([&](Setup& setup) {
    if (const auto* queued = std::get_if<setup_state::Queued>(&setup.state)) {
      result = setup.lsp ? check_reserved_lsp(setup) : run_search_step(setup, queued->cursor);
    } else if (signaler_.record_timeout(setup)) {
      retry_setup(setup);
    }
  });
  return result;
}

std::optional<SetupResult> SetupEngine::handle_resv(Setup& setup, ResvMessage resv) {
  if (!setup.is_in<setup_state::Signaling>()) {
    return std::nullopt;
  }
  if (!signaler_.record_resv(setup, std::move(resv))) {
    retry_setup(setup);
    return std::nullopt;
  }
  return std::get<setup_state::Signaling>(setup.state).unanswered_count == 0 ? check_reserved_lsp(setup)
                                                                             : std::nullopt;
}

// Constraints and partners may have changed since the search. The partners that must move do so only now that
// the LSP is reserved, so a request that is refused has moved no partner.
std::optional<SetupResult> SetupEngine::check_reserved_lsp(Setup& setup) {
  const auto is_permitted = [&](std::span<const TunnelId> ignored) {
    const auto lsps = SetupSignaler::list_lsps(setup);
    // A detour may have led one LSP of a pair onto the path of the other.
    return (lsps.size() == 1 || assess_diversity(ted_.get_graph(), lsps.front()->edges, lsps.back()->edges) ==
                                    Diversity::kNode) &&
           std::ranges::all_of(
               lsps, [&](const Lsp* lsp) { return selector_.is_permitted(*setup.tunnel, *lsp, ignored); });
  };
  if (is_permitted({})) {
    if (!setup.swap_lsp) {
      return finish_setup(setup);
    }
    queue_.set_state(setup, setup_state::AwaitingSwap{});
    diversity_.wake_partners(*setup.tunnel);
    return std::nullopt;
  }
  std::vector<TunnelId> ids(setup.partner_moves.size());
  std::ranges::transform(setup.partner_moves, ids.begin(), &PartnerMove::partner);
  const auto is_idle = [this](TunnelId id) {
    return table_.find(id) != nullptr && table_.find(id)->is_idle();
  };
  if (setup.is_in<setup_state::Signaling>() && !setup.lsp->is_swap && !ids.empty() &&
      std::ranges::all_of(ids, is_idle) && is_permitted(ids)) {
    diversity_.start_partner_moves(setup);
  }
  if (std::ranges::any_of(setup.partner_moves,
                          [this](const auto& move) { return diversity_.is_running(move); })) {
    queue_.set_state(setup, setup_state::AwaitingPartner{});
  } else {
    retry_setup(setup);
  }
  return std::nullopt;
}

std::optional<SetupResult> SetupEngine::run_search_step(Setup& setup, SearchCursor cursor) {
  if (delay_search(setup, cursor)) {
    return std::nullopt;
  }
  if (cursor.stage <= SearchStage::kUnreserved) {
    setup.improvement_count = queue_.get_improvement_count();
    setup.has_truncated_search = false;
    if (has_expired(setup, get_now())) {
      return handle_search_failure(setup);
    }
  } else if (cursor.moves_partners()) {
    diversity_.watch_partners(setup, [](const Tunnel* partner) { return !partner->is_idle(); });
  }
  if (cursor.stage == SearchStage::kUnreserved && setup.is_restoration() && !is_tail_end_reachable(setup)) {
    cursor = {SearchStage::kExplanation};
  }
  const SearchCounts counts(ted_);
  Selection selection = selector_.select_path(setup, cursor);
  counts.record_step(setup, cursor);
  if (auto* path = std::get_if<SelectedPath>(&selection)) {
    if (path->admission == ReserveMode::kPreempt) {
      update_request_waits(setup, AdmissionLevel::kUnreservedOnly);
    }
    handle_selected_path(setup, std::move(*path));
  } else if (const auto* next_cursor = std::get_if<SearchCursor>(&selection)) {
    queue_.set_state(setup, setup_state::Queued{*next_cursor});
  } else if (auto* reason = std::get_if<Reason>(&selection)) {
    return handle_explanation(setup, std::move(*reason));
  } else {
    update_request_waits(setup, AdmissionLevel::kPreempt);
    return handle_search_failure(setup);
  }
  return std::nullopt;
}

// A request waits for bandwidth records only if ledger queries cannot replace them, or if links are
// returning.
void SetupEngine::update_request_waits(Setup& setup, AdmissionLevel level) {
  if (setup.kind != SetupKind::kRequest) {
    return;
  }
  const Duration lag = get_max_ted_lag(settings_.timers);
  const Duration wait = !hold_down_.are_links_returning() && selector_.is_behind_full_cut(setup, level)
                            ? kMinContentionTime + kContentionRoundTrips * 2 * diameter_.get_delay()
                            : lag;
  setup.set_request_waits(std::min(wait, lag), std::min(2 * wait, get_refusal_delay(settings_.timers)));
}

bool SetupEngine::delay_search(Setup& setup, SearchCursor cursor) {
  const auto is_running = [this](const Displacement& displacement) {
    return diversity_.is_running(displacement.move);
  };
  // A queued write may start after its deadline.
  if (const TimePoint end = std::max(setup.deadline, setup.started + kMoveTimeout);
      setup.is_request() && setup.tunnel->is_moving() && get_now() < end) {
    queue_.set_state(setup, setup_state::AwaitingMove{}, end);
  } else if (setup.is_restoration() && is_in_unrecorded_lost_region(ted_, setup.demand->tail_end)) {
    queue_.set_state(setup, setup_state::HoldDown{}, get_now() + kLostRegionCheckInterval);
  } else if (std::ranges::any_of(setup.displacements, is_running)) {
    queue_.set_state(setup, setup_state::AwaitingPartner{});
  } else if (const auto hold_end =
                 cursor.stage == SearchStage::kUnreserved ? hold_down_.hold_search(setup) : std::nullopt) {
    queue_.mark_blocked(setup);
    const bool has_suggestion = setup.make_first_cursor().stage == SearchStage::kSuggestion;
    queue_.set_state(setup, setup_state::Blocked{},
                     std::min(*hold_end, has_suggestion ? get_recheck_time(setup) : kNever));
  }
  return !setup.is_in<setup_state::Queued>();
}

// A path selection may have missed an improvement between two of its steps, which is not announced again.
TimePoint SetupEngine::get_recheck_time(const Setup& setup) const {
  return setup.improvement_count == queue_.get_improvement_count() ? kNever : get_now() + kMaxBackoff;
}

void SetupEngine::handle_selected_path(Setup& setup, SelectedPath path) {
  const bool preempts = path.admission == ReserveMode::kPreempt;
  // Late routers hold the Path, the Resv, and the victim's notice and teardown, each for half of the batching
  // delay on average, and then the commit. A claim that outlasts its request would take the victim down in
  // vain.
  const Duration claim_delay = (2 * std::max(std::ssize(path.edges), std::ssize(path.standby_edges)) + 3) *
                               context_.overload.get_batching_delay();
  const bool is_too_late = setup.is_request() && preempts &&
                           get_now() + claim_delay + 2 * ted_.measure_path(path.edges).delay >
                               setup.started + settings_.timers.request_timeout;
  // The first attempts after a cut do not wait for ledger reports to avoid a drain.
  const bool confirms_drain =
      setup.is_restoration() && setup.was_blocked && ted_.count_drained(path.edges) > 0;
  if (const std::optional<TimePoint> hold_end = hold_down_.hold_path(setup, path.edges)) {
    setup.explain_at = kNever;
    block_setup(setup, *hold_end);
  } else if (hold_down_.must_yield(setup, path.list_all_edges())) {
    queue_.mark_blocked(setup);
    setup.round.confirmation_start = kNever;
    queue_.set_state(setup, setup_state::HoldDown{}, get_now() + kYieldInterval);
  } else if (preempts && get_now() < setup.preempt_from) {
    prepare_preemption(setup, path);
  } else if (is_too_late) {  // The batching may end in time.
    queue_.set_state(setup, setup_state::HoldDown{}, get_now() + kYieldInterval);
  } else if (path.partner_order == PartnerOrder::kBeforePath) {
    displace_partners(setup, path);
  } else if ((!preempts && !confirms_drain) ||
             !await_ledger_reports(setup,
                                   preempts ? LedgerQueryReason::kOutage : LedgerQueryReason::kDrainedPath)) {
    signaler_.send_path(setup, std::move(path));
  }
}

// Queries the owners and moves the partners of `path` so early that both are done by `preempt_from`.
void SetupEngine::prepare_preemption(Setup& setup, const SelectedPath& path) {
  Duration move_delay{};
  for (const PartnerMove& move : path.partner_moves) {
    move_delay =
        std::max(move_delay, ted_.measure_path(ted_.resolve_route(table_.get_own_id(), move.route)).delay);
  }
  const TimePoint query_time = setup.preempt_from - 2 * (ted_.measure_path(path.edges).delay + move_delay);
  if (get_now() < query_time) {
    block_setup(setup, query_time, {.needs_free_path = true});
  } else if (path.partner_order == PartnerOrder::kBeforePath) {
    displace_partners(setup, path);
  } else if (!await_ledger_reports(setup, LedgerQueryReason::kOutage)) {
    queue_.set_state(setup, setup_state::Blocked{.needs_free_path = true}, setup.preempt_from);
  }
}

// Nothing holds the bandwidth of `path` while the partners move, so its owners first confirm that it is
// free. The same queries confirm that a preemption is needed, which saves a round trip after the moves.
void SetupEngine::displace_partners(Setup& setup, const SelectedPath& path) {
  const bool preempts = path.admission == ReserveMode::kPreempt;
  if (begin_confirmation(setup)) {
    std::vector<EdgeIndex> edges =
        list_unconfirmed_free_bandwidth(ted_, path.list_all_edges(), setup.round.confirmation_start);
    if (preempts) {
      std::ranges::copy(selector_.list_unconfirmed_edges(setup, LedgerQueryReason::kOutage),
                        std::back_inserter(edges));
    }
    if (request_reports(setup, std::move(edges))) {
      return;
    }
  }
  setup.round.confirmation_start = preempts ? setup.round.confirmation_start : kNever;
  diversity_.displace_partners(setup, path.partner_moves);
  queue_.set_state(setup, setup_state::AwaitingPartner{});
}

std::optional<SetupResult> SetupEngine::handle_search_failure(Setup& setup) {
  TimePoint end = std::min(setup.deadline, setup.explain_at);
  bool is_waiting = true;
  switch (setup.get_policy().failure_action) {
    case FailureAction::kKeepPath:
      return finish_setup(setup);
    case FailureAction::kConfirmTakeDown:
      is_waiting = await_busy_partners(setup) || await_ledger_reports(setup, LedgerQueryReason::kOutage);
      break;
    case FailureAction::kRefuse:
    case FailureAction::kSave:
      if (get_now() < end && !selector_.can_never_fit(setup)) {
        prefetch_poll(ted_, setup);
        block_setup(setup, end);
      } else {
        is_waiting = await_ledger_reports(setup, LedgerQueryReason::kRefusal);
      }
      break;
    case FailureAction::kBlock:
      is_waiting = get_now() < end;
      if (is_waiting) {
        if (setup.explain_at == kNever && !refresh_shortage_reason(setup)) {
          setup.explain_at = get_now() + kExplanationDelay;
        }
        block_setup(setup, end);
      }
      break;
  }
  if (is_waiting) {
    return std::nullopt;
  }
  // The owners confirm the obstacles of the present TED, which may have gained a path since the search.
  if (!setup.is_restoration() && setup.improvement_count != queue_.get_improvement_count() &&
      !has_expired(setup, get_now()) && selector_.has_path(setup)) {
    queue_.wake_setup(setup);
  } else {
    queue_.set_state(setup, setup_state::Queued{{SearchStage::kExplanation}});
  }
  return std::nullopt;
}

bool SetupEngine::refresh_shortage_reason(const Setup& setup) {
  std::vector<BlockingLink>& links = setup.tunnel->state.get_down_reason().blocking_links;
  const auto is_full = [](const BlockingLink& link) {
    return link.constraint == ReasonCode::kInsufficientBandwidth;
  };
  return setup.explained_topology == queue_.get_topology_change_count() && !links.empty() &&
         std::ranges::all_of(links, is_full) && !table_.has_partner(setup.tunnel->id, *setup.demand) &&
         update_blocking_links(ted_.get_bandwidth(), setup.demand->spec.priority, links);
}

// A partner that changes its path may leave the way. The wait lasts as long as its request may.
bool SetupEngine::await_busy_partners(Setup& setup) {
  const TimePoint end = setup.started + settings_.timers.request_timeout;
  if (end <= get_now() || std::ranges::none_of(table_.find_partners(setup.tunnel->id), may_change_path) ||
      !selector_.can_fit_without_partners(setup)) {
    return false;
  }
  // An attempt that breaks the diversity too would be repeated only after its round trip.
  for (const Tunnel* partner : table_.find_partners(setup.tunnel->id)) {
    if (Setup* change = partner->change.get(); change != nullptr && change->is_in<setup_state::Signaling>() &&
                                               change->partner_moves.empty() &&
                                               !selector_.is_permitted(*partner, *change->lsp)) {
      retry_setup(*change);
    }
  }
  diversity_.watch_partners(setup, may_change_path);
  queue_.set_state(setup, setup_state::AwaitingPartner{}, end);
  return true;
}

std::optional<SetupResult> SetupEngine::handle_explanation(Setup& setup, Reason reason) {
  if (diversity_.move_partners_back(setup)) {
    queue_.set_state(setup, setup_state::AwaitingPartner{});
    return std::nullopt;
  }
  // Without blocking links, the TED has a path, and only a refusal can tell why the setup has none.
  if (reason.code == ReasonCode::kInsufficientBandwidth && reason.blocking_links.empty() &&
      !setup.refusal_message.empty()) {
    reason.message = setup.refusal_message;
  }
  if (!setup.is_restoration()) {
    return finish_setup(setup, std::move(reason));
  }
  // The move of a partner needs bandwidth too.
  const bool needs_topology_change = reason.code != ReasonCode::kInsufficientBandwidth &&
                                     reason.code != ReasonCode::kLinkDown &&
                                     !table_.has_partner(setup.tunnel->id, *setup.demand);
  Reason& down_reason = setup.tunnel->state.get_down_reason();
  if (reason.code != down_reason.code) {
    explained_tunnels_.push_back(setup.tunnel->id);
  }
  if (down_reason.code == ReasonCode::kPreempted && reason.code == ReasonCode::kInsufficientBandwidth) {
    down_reason.blocking_links = std::move(reason.blocking_links);
  } else {
    down_reason = std::move(reason);
  }
  setup.explain_at = kNever;
  setup.explained_topology = queue_.get_topology_change_count();
  block_setup(setup, kNever, {needs_topology_change});
  return std::nullopt;
}

bool SetupEngine::await_ledger_reports(Setup& setup, LedgerQueryReason query_reason) {
  SetupRound& round = setup.round;
  // The owner of a link that was only silent would confirm the database, and so the search that avoided it.
  if (ted_.has_unproven_failures()) {
    round.confirmation_start = kNever;
    queue_.set_state(setup, setup_state::HoldDown{}, get_now() + kYieldInterval);
    return true;
  }
  const bool is_refusal = query_reason == LedgerQueryReason::kRefusal;
  // A link refuses a tunnel's other LSPs while one of them waits for victims, so those refusals do not count.
  const Setup* reroute = setup.tunnel->reroute.get();
  const bool may_meet_own_claim = reroute != nullptr && reroute != &setup && reroute->lsp.has_value();
  if (is_refusal && !round.refusing_edges.empty() &&
      (may_meet_own_claim || setup.refusal_confirmation_count++ < kMaxRefusalConfirmations)) {
    round.confirmation_start = get_now();
    round.confirmation_end = get_now() + kConfirmationTimeout;
    return request_reports(setup, std::exchange(round.refusing_edges, {}));
  }
  // Earlier reports count the bandwidth that displaced partners have released since.
  if (is_refusal && setup.displacement_time != kNever &&
      round.confirmation_start <= setup.displacement_time) {
    round.confirmation_start = kNever;
  }
  if (!begin_confirmation(setup) && !needs_every_report(ted_, setup, query_reason)) {
    return false;
  }
  if (request_reports(setup, selector_.list_unconfirmed_edges(setup, query_reason))) {
    return true;
  }
  if (!signaler_.has_pending_edges() || std::exchange(round.ignores_pending, true)) {
    return false;
  }
  queue_.wake_setup(setup);
  return true;
}

bool SetupEngine::begin_confirmation(Setup& setup) const {
  TimePoint& start = setup.round.confirmation_start;
  if (start == kNever) {
    start =
        std::max(setup.started, get_now() - (setup.displacements.empty() ? kQuerySharingTime : Duration{}));
    // Without the round trip, a distant owner's reply would always be too late to prevent a preemption.
    // If a reply is lost, the TED must at least show what was released before `start`.
    setup.round.confirmation_end =
        start + std::max({kConfirmationTimeout, get_max_ted_lag(settings_.timers),
                          2 * diameter_.get_delay() + kQuerySharingTime + kMaxWakeupDelay});
  }
  return get_now() < setup.round.confirmation_end;
}

bool SetupEngine::request_reports(Setup& setup, std::vector<EdgeIndex> edges) {
  if (!request_ledger_reports(ted_, setup, std::move(edges), get_now())) {
    return false;
  }
  queue_.set_state(setup, setup_state::AwaitingLedgerReports{get_now()},
                   get_now() + LedgerQueries::kMinQueryInterval);
  return true;
}

void SetupEngine::block_setup(Setup& setup, TimePoint wake_time, setup_state::Blocked state) {
  const TimePoint now = get_now();
  queue_.mark_blocked(setup);
  hold_down_.set_claim(setup, kNever);
  if (setup.route_source == RouteSource::kPlan) {
    setup.suggested_route = setup.tunnel->state.find<tunnel_state::Down>()->last_path.route;
    setup.route_source = RouteSource::kFailedLsp;
    setup.has_tried_suggestion = false;
  }
  if (!std::exchange(setup.round, {}).refusing_edges.empty()) {
    // No advertisement need follow such a refusal, so only time lifts it.
    queue_.set_state(setup, setup_state::Backoff{},
                     std::min(now + kMaxBackoff / 2 + context_.draw_jitter(kMaxBackoff), setup.deadline));
    return;
  }
  state.is_unreachable = !is_tail_end_reachable(setup);
  const auto get_if_future = [now](TimePoint time) { return time > now ? time : kNever; };
  const TimePoint preemption_time =
      setup.demand->spec.priority < kLowestPriority ? setup.preempt_from : kNever;
  queue_.set_state(
      setup, state,
      std::min({wake_time, setup.deadline, setup.explain_at, get_recheck_time(setup),
                get_if_future(preemption_time), get_if_future(selector_.get_next_displacement_time(setup))}));
}

bool SetupEngine::is_tail_end_reachable(const Setup& setup) const {
  return ted_.get_finder().is_reachable(ted_.get_graph().find_node(setup.demand->tail_end));
}

void SetupEngine::retry_setup(Setup& setup) {
  release_lsp(setup);
  if (setup.is_request() && setup.deadline <= get_now()) {
    setup.round.confirmation_start = kNever;
  }
  const std::uint32_t failure_count =
      ++setup.round.failure_count -
      (setup.is_move() ? 0 : std::min(setup.round.new_full_edge_count, kMaxRevealingRefusals));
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
    queue_.wake_setup(setup);
  } else {
    queue_.set_state(setup, setup_state::Backoff{}, get_now() + backoff);
  }
}

}  // namespace pomona

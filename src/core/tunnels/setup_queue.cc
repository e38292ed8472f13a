#include "core/tunnels/setup_queue.h"

#include "core/model/invariant.h"
#include "core/paths/failure_explanation.h"
#include "core/paths/widest_paths.h"
#include "core/tunnels/obstacle_check.h"

namespace pomona {
namespace {

using setup_state::AwaitingLedgerReports;
using setup_state::Blocked;
using setup_state::Queued;

constexpr std::size_t kMaxWakeCountPerStep = 1024;
// Blocked restorations that wake up precede requests and moves, but most of them fail again. After this many
// steps they are served round-robin, and leave every other step to the other setups.
constexpr std::size_t kMaxOrderedRetrySteps = 256;
// While setups compete for links, only this fraction of a head-end's restorations awaits answers. So the most
// important ones of all head-ends go first, and the others search with their feedback. See
// journal/machine-loss.md.
constexpr std::size_t kRestorationWindowFraction = 4;
constexpr std::size_t kMinRestorationWindow = 2;
// A Path that takes longer has a long route, or waits for victims.
constexpr Duration kMaxTimeInWindow = std::chrono::milliseconds(100);
// Waking blocked setups searches the whole graph, so it is rarer in a large network.
constexpr Duration kMinWakeInterval = std::chrono::milliseconds(20);
constexpr Duration kWakeIntervalPerRouter = std::chrono::microseconds(33);
constexpr Duration kWakeIntervalPerSetup = std::chrono::microseconds(5);
// Under churn some link always gains bandwidth, so a round also waits for this fraction of the duration of
// its series, up to bandwidth_pacing_interval. A newly blocked setup or a gap starts a new series. See
// journal/region-loss.md.
constexpr Duration::rep kSeriesDurationPerBackoff = 4;
constexpr Duration kMinSeriesGap = std::chrono::milliseconds(250);
// Without an improvement, a wake round only keeps the reasons of down tunnels current.
constexpr Duration kReasonReviewInterval = std::chrono::seconds(1);

// A failure that has cost `filter` a search of the whole graph leaves a cut, which answers the next rounds.
bool may_fit(TeDatabase& ted, FitFilter& filter, NodeIndex tail_end, Mbps bandwidth_mbps, Priority priority) {
  const PathQuery query{.source = ted.get_own_node(),
                        .destination = tail_end,
                        .bandwidth_mbps = bandwidth_mbps,
                        .priority = priority,
                        .level = AdmissionLevel::kPreempt,
                        .allows_drained = true};
  if (ted.get_finder().find_blocking_cut(ted.get_bandwidth(), query) != nullptr) {
    return false;
  }
  const std::size_t visit_count = filter.get_visit_count();
  const bool fits = filter.may_fit(tail_end, bandwidth_mbps, priority);
  if (!fits && filter.get_visit_count() >= visit_count + ted.get_graph().get_nodes().size()) {
    ted.get_finder().record_blocking_cut(ted.get_bandwidth(), query);
  }
  return fits;
}

}  // namespace

void SetupQueue::add_setup(Tunnel& tunnel, SetupGoal goal) {
  std::unique_ptr<Setup>& setup = goal.is_request() ? tunnel.change : tunnel.reroute;
  POMONA_CHECK(!setup && (goal.is_request() || goal.is_move() == tunnel.active.has_value()),
               "tunnel {} starts a setup of kind {} with has_setup={} and active={}", tunnel.name,
               static_cast<int>(goal.kind), setup != nullptr, tunnel.active.has_value());
  setup = std::make_unique<Setup>(Setup{std::move(goal), &tunnel, get_now()});
  setup->demand = setup->demand ? setup->demand : tunnel.saved;
  table_.update_diversity(tunnel);
  if (setup->is_move()) {
    setup->deadline = std::min(setup->deadline, get_now() + setup->get_policy().move_timeout);
  } else if (setup->is_request()) {
    unblocked_requests_.insert(setup->started);
  }
  if (setup->search_from > get_now()) {
    set_state(*setup, setup_state::HoldDown{}, setup->search_from);
  } else {
    wake_setup(*setup);
  }
}

std::unique_ptr<Setup> SetupQueue::remove_setup(Setup& setup) {
  unschedule_setup(setup);
  if (setup.is_request() && !setup.was_blocked) {
    unblocked_requests_.erase(unblocked_requests_.find(setup.started));
  }
  return std::move(setup.is_request() ? setup.tunnel->change : setup.tunnel->reroute);
}

void SetupQueue::mark_blocked(Setup& setup) {
  if (std::exchange(setup.was_blocked, true)) {
    return;
  }
  series_start_ = get_now();
  if (setup.is_request()) {
    unblocked_requests_.erase(unblocked_requests_.find(setup.started));
  }
}

SetupQueue::Key SetupQueue::make_key(const Setup& setup) {
  const TunnelSpec& spec = setup.demand->spec;
  const auto* blocked = std::get_if<Blocked>(&setup.state);
  return {blocked != nullptr && blocked->is_unreachable,
          setup.get_policy().work_class,
          setup.needs_search,
          spec.priority,
          -spec.bandwidth_mbps,
          setup.tunnel->id};
}

Setup& SetupQueue::get_setup(const Key& key) const {
  return *table_.find(key.tunnel)
              ->find_setup(key.work_class == WorkClass::kRequest ? LspRole::kChange : LspRole::kReroute);
}

void SetupQueue::unschedule_setup(const Setup& setup) {
  const Key key = make_key(setup);
  if (setup.is_in<Queued>()) {
    const std::size_t count = queued_.erase(key) + retries_.erase(key);
    queued_restoration_count_ -= setup.is_restoration() ? count : 0;
  } else if (setup.is_in<Blocked>()) {
    blocked_.erase(key);
  } else if (setup.is_in<AwaitingLedgerReports>()) {
    awaiting_reports_.erase(key);
  } else if (setup.is_in<setup_state::Signaling>() && setup.is_move()) {
    --unanswered_move_count_;
  } else if (setup.is_in<setup_state::Signaling>() && setup.is_restoration()) {
    window_.erase({setup.last_attempt + kMaxTimeInWindow, key.tunnel});
  }
  timers_.erase({setup.timer, key});
}

void SetupQueue::set_state(Setup& setup, setup_state::Variant state, TimePoint timer) {
  unschedule_setup(setup);
  setup.state = std::move(state);
  setup.timer = timer;
  const auto* queued = std::get_if<Queued>(&setup.state);
  const bool is_signaling = setup.is_in<setup_state::Signaling>();
  POMONA_CHECK(queued != nullptr || setup.is_in<setup_state::AwaitingPartner>() ||
                   setup.is_in<setup_state::AwaitingSwap>() || is_signaling == setup.lsp.has_value(),
               "the setup of tunnel {} enters state {} with lsp={}", setup.tunnel->name, setup.state.index(),
               setup.lsp.has_value());
  setup.needs_search =
      (queued != nullptr ? queued->cursor : setup.make_first_cursor()).stage != SearchStage::kSuggestion;
  const Key key = make_key(setup);
  if (queued != nullptr) {
    (setup.is_restoration() && setup.was_blocked ? retries_ : queued_).insert(key);
    queued_restoration_count_ += setup.is_restoration() ? 1 : 0;
  } else if (setup.is_in<Blocked>()) {
    blocked_.insert(key);
  } else if (setup.is_in<AwaitingLedgerReports>()) {
    awaiting_reports_.insert(key);
  } else if (is_signaling && setup.is_move()) {
    ++unanswered_move_count_;
  } else if (is_signaling && setup.is_restoration()) {
    window_.emplace(setup.last_attempt + kMaxTimeInWindow, key.tunnel);
  }
  if (timer != kNever) {
    timers_.emplace(timer, key);
  }
}

bool SetupQueue::has_due_step() {
  if (ted_.take_feedback_expiry()) {
    handle_bandwidth_improved();
  }
  while (!window_.empty() && window_.begin()->first <= get_now()) {
    window_.erase(window_.begin());
  }
  if (!needs_wake_round()) {
    pending_changes_ = {};
    wake_round_.reset();
  }
  return has_new_replies() || std::min({get_timer_time(), get_wake_time(), get_search_time()}) <= get_now();
}

TimePoint SetupQueue::get_next_deadline() const {
  if (has_new_replies()) {
    return get_now();
  }
  const TimePoint timer = std::min(get_search_time(), get_timer_time());
  return !needs_wake_round() ? timer
                             : std::min({timer, get_wake_time(),
                                         std::max(ted_.get_next_expiry(), get_earliest_round_time())});
}

void SetupQueue::run_next_step(const std::function<void(Setup&)>& serve) {
  if (has_new_replies()) {
    wake_answered_setups();
  } else if (get_timer_time() <= get_now()) {
    Setup& setup = get_setup(timers_.begin()->second);
    if (setup.is_in<setup_state::Signaling>()) {
      serve(setup);
    } else if (is_awaiting_reports(ted_, setup)) {
      // A reply wakes the setup anyway, and late routers hold both the query and the reply.
      set_state(setup, setup.state,
                get_now() + LedgerQueries::kMinQueryInterval + 2 * context_.overload.get_batching_delay());
    } else {
      wake_setup(setup);
    }
  } else if (get_wake_time() <= get_now()) {
    wake_blocked_setups();
  } else {
    const Key key = select_next_setup();
    const bool is_retry = retries_.contains(key);
    context_.budget.switch_class(key.work_class);
    serve(get_setup(key));
    if (const auto next = retries_.lower_bound(key); is_retry) {
      next_retry_key_ = next == retries_.end() ? std::nullopt : std::optional(*next);
    }
    retry_step_count_ = retries_.empty() ? 0 : retry_step_count_ + 1;
  }
}

// The first key of each priority has its largest tunnel.
Mbps SetupQueue::find_needed_mbps() const {
  Mbps needed_mbps = 0;
  for (auto key = blocked_.begin();
       key != blocked_.end() && !key->is_unreachable && key->work_class <= WorkClass::kRestoration;
       key = blocked_.upper_bound({false, key->work_class, key->needs_search, key->priority, kMaxMbps})) {
    needed_mbps = std::max(needed_mbps, -key->negated_bandwidth_mbps);
  }
  return needed_mbps;
}

// A known route takes bandwidth that a plan has counted, or that the tunnel has held before.
bool SetupQueue::is_outside_window(const Key& key) const {
  return key.work_class == WorkClass::kRestoration && key.needs_search && ted_.has_contention() &&
         window_.size() >= std::max(kMinRestorationWindow, (window_.size() + queued_restoration_count_) /
                                                               kRestorationWindowFraction);
}

std::optional<SetupQueue::Key> SetupQueue::find_next_queued() const {
  auto key = queued_.begin();
  if (key != queued_.end() && is_outside_window(*key)) {
    key = queued_.lower_bound({.work_class = WorkClass::kRequest, .negated_bandwidth_mbps = INT64_MIN});
  }
  return key == queued_.end() || (key->work_class == WorkClass::kMove &&
                                  unanswered_move_count_ >= context_.overload.get_move_window())
             ? std::nullopt
             : std::optional(*key);
}

std::optional<SetupQueue::Key> SetupQueue::find_next_retry() const {
  auto key = retry_step_count_ > kMaxOrderedRetrySteps && next_retry_key_
                 ? retries_.lower_bound(*next_retry_key_)
                 : retries_.end();
  key = key == retries_.end() || is_outside_window(*key) ? retries_.begin() : key;
  return key == retries_.end() || is_outside_window(*key) ? std::nullopt : std::optional(*key);
}

SetupQueue::Key SetupQueue::select_next_setup() const {
  const std::optional<Key> queued = find_next_queued();
  const std::optional<Key> retry = find_next_retry();
  if (!queued || !retry) {
    return queued ? *queued : *retry;
  }
  return retry_step_count_ > kMaxOrderedRetrySteps && retry_step_count_ % 2 == 0 ? *queued
                                                                                 : std::min(*queued, *retry);
}

// A lone link failure may be the first sign of a cut conduit. A search waits a moment for the others, because
// a path through the same conduit costs a round trip.
TimePoint SetupQueue::get_search_time() const {
  const TimePoint window_time =
      queued_restoration_count_ > 0 && !window_.empty() ? window_.begin()->first : kNever;
  const std::optional<Key> retry = find_next_retry();
  const std::optional<Key> key = retry ? retry : find_next_queued();
  if (!key) {
    return window_time;
  }
  return std::max({get_now(), ted_.get_diagnosis().evidence_deadline,
                   std::min(window_time, context_.overload.get_start_time(key->work_class))});
}

// Checks at most kMaxWakeCountPerStep setups. The others are checked when their query timers expire.
void SetupQueue::wake_answered_setups() {
  ledger_reply_count_ = ted_.get_ledger_reply_count();
  const std::vector<Key> keys(
      awaiting_reports_.begin(),
      std::ranges::next(awaiting_reports_.begin(), kMaxWakeCountPerStep, awaiting_reports_.end()));
  context_.budget.charge(keys.size());
  for (const Key& key : keys) {
    if (Setup& setup = get_setup(key); !is_awaiting_reports(ted_, setup)) {
      wake_setup(setup);
    }
  }
}

bool SetupQueue::needs_wake_round() const {
  return !blocked_.empty() &&
         (!blocked_.begin()->is_unreachable || pending_changes_.has_topology_change || wake_round_);
}

TimePoint SetupQueue::get_wake_time() const {
  if (!needs_wake_round()) {
    return kNever;
  }
  return wake_round_ ? get_now()
                     : get_earliest_round_time() +
                           (pending_changes_ == TedChanges{} ? kReasonReviewInterval : Duration{});
}

TimePoint SetupQueue::get_earliest_round_time() const {
  const Duration backoff = pending_changes_.has_topology_change
                               ? Duration{}
                               : std::clamp((last_round_time_ - series_start_) / kSeriesDurationPerBackoff,
                                            Duration{}, settings_.timers.bandwidth_pacing_interval);
  return last_round_time_ + backoff +
         std::max({kMinWakeInterval, kWakeIntervalPerRouter * std::ssize(ted_.get_graph().get_nodes()),
                   kWakeIntervalPerSetup * std::ssize(blocked_)});
}

// One widest-path search tells which of the blocked setups of one priority need a search of their own.
void SetupQueue::wake_blocked_setups() {
  const Graph& graph = ted_.get_graph();
  if (!wake_round_) {
    if (get_now() >= get_earliest_round_time() + kMinSeriesGap) {
      series_start_ = get_now();
    }
    wake_round_ = {*blocked_.begin(), std::exchange(pending_changes_, {})};
    last_round_time_ = get_now();
  }
  const TedChanges changes = wake_round_->changes;
  std::vector<Key> keys;
  auto next = blocked_.lower_bound(wake_round_->next_key);
  const auto has_next = [&] {
    return next != blocked_.end() && (changes.has_topology_change || !next->is_unreachable);
  };
  for (; has_next() && keys.size() < kMaxWakeCountPerStep &&
         (keys.empty() || next->priority == keys.front().priority);
       ++next) {
    keys.push_back(*next);
  }
  const bool is_last_step = !has_next();
  wake_round_->next_key = is_last_step ? Key{} : *next;

  context_.budget.switch_class(keys.empty() ? WorkClass::kRequest : keys.front().work_class);
  FitFilter filter(ted_.get_bandwidth(), ted_.get_own_node());
  FitFilter free_filter(ted_.get_bandwidth(), ted_.get_own_node());
  for (const Key& key : keys) {
    Setup& setup = get_setup(key);
    const NodeIndex tail_end = graph.find_node(setup.demand->tail_end);
    const Blocked state = std::get<Blocked>(setup.state);
    const bool may_gain =
        changes.has_topology_change || (changes.has_more_bandwidth && !state.needs_topology_change);
    // The filter knows nothing of a tunnel's credit for its own reservations, or for those of a partner.
    if (may_gain && ted_.get_finder().is_reachable(tail_end) &&
        (changes.has_topology_change || setup.tunnel->active ||
         table_.has_partner(key.tunnel, *setup.demand) ||
         may_fit(ted_, state.needs_free_path ? free_filter : filter, tail_end,
                 setup.demand->spec.bandwidth_mbps,
                 state.needs_free_path ? kLowestPriority : key.priority))) {
      wake_setup(setup);
    } else if (setup.is_restoration() && setup.timer == kNever) {
      review_down_reason(setup, changes.has_lost_links || changes.has_topology_change);
    }
  }
  context_.budget.charge(keys.size() +
                         (kNodeVisitUnits * (filter.get_visit_count() + free_filter.get_visit_count())));
  if (is_last_step) {
    wake_round_.reset();
  }
}

void SetupQueue::review_down_reason(Setup& setup, bool has_topology_change) {
  Reason& reason = setup.tunnel->state.get_down_reason();
  if ((has_topology_change && reason.code != ReasonCode::kUnreachable) ||
      (!std::get<Blocked>(setup.state).needs_topology_change &&
       !update_blocking_links(ted_.get_bandwidth(), setup.demand->spec.priority, reason.blocking_links))) {
    setup.explain_at = get_now() + kExplanationDelay;
    set_state(setup, setup.state, setup.explain_at);
  }
}

}  // namespace pomona

#include "core/tunnels/move_scheduler.h"

#include <algorithm>

namespace pomona {
namespace {

using std::chrono::milliseconds;

// A pass waits for further triggers, and longer for the last paths over links that return. It then visits
// every tunnel within kPassStepCount steps. Its moves start within the 3 s after a trigger that P4 allows.
constexpr Duration kMaxReoptimizationDelay = milliseconds(2900);
constexpr Duration kPassDelay = milliseconds(400);
constexpr Duration kPassJitter = milliseconds(300);
constexpr Duration kPassStepInterval = milliseconds(40);
constexpr std::size_t kPassStepCount = 25;
constexpr std::size_t kMinTunnelsPerStep = 32;
constexpr WorkUnits kReviewUnits = 2;
// For a tunnel that waits for the attempt of a client's change, or for a partner's move.
constexpr Duration kBusyReviewInterval = milliseconds(50);
// A tunnel that could not leave a drain tries again soon after the map improves, and also without that: what
// blocked it may have been a reservation too brief to be advertised.
constexpr Duration kMinDrainRetryInterval = milliseconds(250);
constexpr Duration kMaxDrainRetryInterval = milliseconds(2000);

// The loads of one hot spot reach their links, and the head-ends, at different times, so each move may end on
// a link that is asked next. After two moves within this time a tunnel declines, and the owner asks another
// one.
constexpr Duration kCongestionMoveWindow = milliseconds(3000);
// A load that follows the tunnels, such as one that includes their own traffic, would move them back and
// forth for good. So each move away from congestion adds to a penalty, above which the tunnel first stops
// returning to a shorter path, and then also declines further moves.
constexpr double kMaxReoptimizationPenalty = 2.5;
constexpr double kMaxCongestionMovePenalty = 4.5;
constexpr Duration kMinPenaltyRetryInterval = DecayingPenalty::kHalfLife / 5;

}  // namespace

void MoveScheduler::handle_graph_changes(const GraphChanges& changes) {
  if (changes.has_set_drain || changes.has_attribute_change) {
    for (const auto& [id, tunnel] : table_.get_all()) {
      due_reviews_.insert(due_reviews_.end(), id);
    }
  }
  if (changes.has_set_drain) {
    drain_order_.handle_new_drain();
    drain_blocked_tunnels_.clear();
  }
  const bool is_trigger = changes.has_external_trigger();
  if (is_trigger) {
    // An operator expects the moves that follow an undrain, a reconfiguration or a lower load.
    schedule_reoptimization(/*is_cancellable=*/!changes.has_cleared_drain && !changes.has_attribute_change &&
                            changes.relieved_edges.empty());
  }
  if (!changes.gained_edges.empty() && unvisited_count_ > 0) {
    hold_down_.hold_moves(first_trigger_time_);
    if (const TimePoint time = hold_down_.get_move_time(SetupKind::kReoptimization); next_pass_step_ < time) {
      next_pass_step_ = time + context_.draw_jitter(kPassJitter);
    }
  }
  has_ted_improved_ |= is_trigger || changes.has_bandwidth_increase;
}

void MoveScheduler::handle_move_request(Tunnel& tunnel, MoveRequest request) {
  if (request.edge == kNoEdge && request.cause == MoveCause::kCapacityChange) {
    closing_links_[request.link] = request.expiry;
    return;
  }
  remove_expired_requests(tunnel);
  const auto existing = std::ranges::find(tunnel.move_requests, request.edge, &MoveRequest::edge);
  if (existing == tunnel.move_requests.end()) {
    tunnel.move_requests.push_back(request);
  } else {
    existing->cause = std::max(existing->cause, request.cause);
    existing->expiry = request.expiry;
  }
  if (!tunnel.is_moving()) {  // Otherwise a review follows the move, whose CPU time this one would take.
    due_reviews_.insert(tunnel.id);
  }
}

// No request expires while reviews or setups wait for CPU time.
bool MoveScheduler::has_expired(TimePoint expiry) const {
  return expiry <= std::min(get_now(), backlog_since_);
}

void MoveScheduler::remove_expired_requests(Tunnel& tunnel) const {
  std::erase_if(tunnel.move_requests,
                [this](const MoveRequest& request) { return has_expired(request.expiry); });
}

// A trigger during a pass extends it by one full cycle from where it stands.
void MoveScheduler::schedule_reoptimization(bool is_cancellable) {
  is_pass_cancellable_ = is_cancellable && (is_pass_cancellable_ || unvisited_count_ == 0);
  last_trigger_time_ = get_now();
  if (unvisited_count_ == 0 && !table_.get_all().empty()) {
    first_trigger_time_ = get_now();
    next_pass_step_ = get_now() + kPassDelay + context_.draw_jitter(kPassJitter);
  }
  scheduled_visit_count_ += table_.get_all().size() - std::min(unvisited_count_, table_.get_all().size());
  unvisited_count_ = table_.get_all().size();
}

void MoveScheduler::schedule_replacement(const Tunnel& tunnel) {
  if (!tunnel.is_up()) {
    deferred_reviews_.emplace(get_replacement_time(tunnel), tunnel.id);
  }
}

TimePoint MoveScheduler::get_replacement_time(const Tunnel& tunnel) const {
  const auto* unconfirmed = tunnel.state.find<tunnel_state::Unconfirmed>();
  return unconfirmed == nullptr ? kNever : unconfirmed->since + settings_.timers.hold_time;
}

void MoveScheduler::handle_move_failed(Tunnel& tunnel, SetupResult result) {
  const Setup& setup = *result.setup;
  const ChangeCause cause = setup.get_policy().cause;
  if (setup.kind == SetupKind::kConstraintMove && !selector_.meets_own_constraints(tunnel)) {
    lifecycle_.take_down(tunnel, {cause, std::move(*result.reason)});
    return;
  }
  if (setup.kind == SetupKind::kReplacement) {
    lifecycle_.take_down(tunnel, {cause, *tunnel.state.make_reason()});
    return;
  }
  const std::vector<LinkId>& links = setup.links_to_leave;
  lifecycle_.mark_settled(tunnel.id);
  if (setup.kind == SetupKind::kDrainMove) {
    drain_blocked_tunnels_.insert(tunnel.id);
    if (setup.trace.attempt_count == 0) {
      unsignaled_drain_moves_.insert(tunnel.id);
    }
  } else if (links.size() > 1) {  // It cannot leave them all, so it tries the first alone.
    start_move(tunnel, setup.kind, {links.front()});
  } else if (links.size() == 1) {
    decline_move(tunnel, links.front());
  }
}

void MoveScheduler::retry_unsignaled_drain_moves() {
  for (const TunnelId id : std::exchange(unsignaled_drain_moves_, {})) {
    if (drain_blocked_tunnels_.erase(id) > 0) {
      due_reviews_.insert(id);
    }
  }
}

void MoveScheduler::run_due_work() {
  const TimePoint now = get_now();
  backlog_since_ =
      !due_reviews_.empty() || queue_.has_queued_setups() ? std::min(backlog_since_, now) : kNever;
  if (drain_blocked_tunnels_.empty()) {
    has_ted_improved_ = false;
  } else if (get_drain_retry_time() <= now) {
    has_ted_improved_ = false;
    last_drain_retry_ = now;
    unsignaled_drain_moves_.clear();
    due_reviews_.merge(std::exchange(drain_blocked_tunnels_, {}));
  }
  while (!deferred_reviews_.empty() && deferred_reviews_.begin()->first <= now) {
    due_reviews_.insert(deferred_reviews_.extract(deferred_reviews_.begin()).value().second);
  }
  if (penalty_retry_time_ <= now) {
    penalty_retry_time_ = kNever;
    schedule_reoptimization();
  }
  for (const TunnelId id : lifecycle_.take_settled_tunnels()) {
    due_reviews_.insert(id);
  }
  for (WorkShare share(context_.budget, kReviewUnits); !due_reviews_.empty() && share.take_step();) {
    if (Tunnel* tunnel = table_.find(due_reviews_.extract(due_reviews_.begin()).value())) {
      review_tunnel(*tunnel);
    }
  }
  if (unvisited_count_ > 0 && next_pass_step_ <= now) {
    continue_reoptimization();
  }
}

TimePoint MoveScheduler::get_next_deadline() const {
  if (!due_reviews_.empty() || lifecycle_.has_settled_tunnels()) {
    return get_now();
  }
  return std::min({unvisited_count_ > 0 ? next_pass_step_ : kNever, get_drain_retry_time(),
                   penalty_retry_time_,
                   deferred_reviews_.empty() ? kNever : deferred_reviews_.begin()->first});
}

void MoveScheduler::fill_status(StatusView& status) const {
  status.counters["reoptimizations_scheduled"] = scheduled_visit_count_;
  status.counters["reoptimizations_started"] = scheduled_visit_count_ - unvisited_count_;
}

void MoveScheduler::start_drain_move(Tunnel& tunnel) {
  const TimePoint now = get_now();
  if (now < tunnel.earliest_drain_move) {
    deferred_reviews_.emplace(tunnel.earliest_drain_move, tunnel.id);
    return;
  }
  tunnel.latest_drain_move =
      std::min(tunnel.latest_drain_move, drain_order_.get_start_time(tunnel.saved->spec.priority));
  if (now < tunnel.latest_drain_move) {
    deferred_reviews_.emplace(std::min(tunnel.latest_drain_move, drain_order_.get_next_check_time()),
                              tunnel.id);
  } else {
    tunnel.latest_drain_move = kNever;
    start_move(tunnel, SetupKind::kDrainMove);
  }
}

TimePoint MoveScheduler::get_drain_retry_time() const {
  if (drain_blocked_tunnels_.empty()) {
    return kNever;
  }
  return std::max(last_drain_retry_ + (has_ted_improved_ ? kMinDrainRetryInterval : kMaxDrainRetryInterval),
                  hold_down_.get_move_time(SetupKind::kDrainMove));
}

void MoveScheduler::review_tunnel(Tunnel& tunnel) {
  if (!tunnel.can_move()) {
    return;
  }
  remove_expired_requests(tunnel);
  std::erase_if(tunnel.move_requests, [&](const MoveRequest& request) {
    // The index of a removed edge may be another link's by now, which no move would leave.
    return std::ranges::count(tunnel.active->edges, request.edge) == 0 ||
           std::ranges::count(tunnel.active->route, request.link) == 0;
  });
  update_age_limits(tunnel);
  const bool is_on_drain = ted_.count_drained(tunnel.active->edges) > 0;
  if (!is_on_drain) {
    tunnel.latest_drain_move = kNever;
  }
  const bool needs_replacement = get_replacement_time(tunnel) <= get_now();
  if (needs_replacement && !context_.overload.is_admitted(WorkClass::kMove)) {
    // The evidence is late for lack of CPU time, and replacements would take the rest of that time.
    deferred_reviews_.emplace(get_now() + settings_.timers.hold_time, tunnel.id);
  } else if (needs_replacement) {
    start_move(tunnel, SetupKind::kReplacement);
  } else if (!selector_.is_permitted(tunnel, *tunnel.active)) {
    handle_violation(tunnel);
  } else if (!tunnel.is_idle()) {
    if (tunnel.change) {
      deferred_reviews_.emplace(get_now() + kBusyReviewInterval, tunnel.id);
    }
  } else if (!tunnel.move_requests.empty()) {
    start_requested_move(tunnel);
  } else if (is_on_drain && !drain_blocked_tunnels_.contains(tunnel.id)) {
    start_drain_move(tunnel);
  } else if (tunnel.reoptimization_time <= get_now()) {
    start_reoptimization(tunnel);
  }
}

// The limits follow the round trips that the hops know. Those may lag behind a reload, hence the repeat.
void MoveScheduler::update_age_limits(Tunnel& tunnel) {
  Lsp& lsp = *tunnel.active;
  if (const std::uint64_t digest = ted_.compute_delay_digest(lsp.edges);
      std::exchange(lsp.delay_digest, digest) != digest) {
    lsp.limit_update_time = get_now() + settings_.timers.hold_time;
    deferred_reviews_.emplace(lsp.limit_update_time, tunnel.id);
  } else if (lsp.limit_update_time <= get_now()) {
    lsp.limit_update_time = kNever;
  } else {
    return;
  }
  signaling_.assign_age_limits(lsp.id, 2 * ted_.measure_path(lsp.edges).delay);
}

// Of two partners that share a risk, the one that names the other moves, moves the other, or goes down.
void MoveScheduler::handle_violation(Tunnel& tunnel) {
  const Tunnel* named = tunnel.saved->diverse_from ? table_.find(*tunnel.saved->diverse_from) : nullptr;
  if (selector_.meets_own_constraints(tunnel)) {
    for (const Tunnel* partner : table_.find_partners(tunnel.id)) {
      if (partner->can_move() && !selector_.meets_own_constraints(*partner)) {
        due_reviews_.insert(partner->id);
      }
    }
  } else if (named == nullptr || !named->is_moving() ||
             !selector_.is_permitted(tunnel, *tunnel.active, {&named->id, 1})) {
    start_move(tunnel, SetupKind::kConstraintMove);
    return;
  }
  deferred_reviews_.emplace(get_now() + kBusyReviewInterval, tunnel.id);
}

void MoveScheduler::start_requested_move(Tunnel& tunnel) {
  const auto is_mandatory = [](const MoveRequest& request) {
    return request.cause == MoveCause::kCapacityChange;
  };
  const MoveRequest most_urgent = std::ranges::max(tunnel.move_requests, {}, &MoveRequest::cause);
  std::vector<LinkId> links;
  for (const MoveRequest& request : tunnel.move_requests) {
    if (is_mandatory(request) == is_mandatory(most_urgent)) {
      links.push_back(request.link);
    }
  }
  const Duration window = most_urgent.cause == MoveCause::kLoadNoise ? kMoveHoldTime : kCongestionMoveWindow;
  if (is_mandatory(most_urgent)) {
    start_move(tunnel, SetupKind::kCapacityMove, std::move(links));
  } else if (get_now() < tunnel.congestion_move_times.front() + window ||
             tunnel.congestion_move_penalty.get_value(get_now()) > kMaxCongestionMovePenalty) {
    std::ranges::for_each(links, [&](LinkId link) { decline_move(tunnel, link); });
    due_reviews_.insert(tunnel.id);
  } else {
    start_move(tunnel, SetupKind::kCongestionMove, std::move(links));
  }
}

void MoveScheduler::decline_move(Tunnel& tunnel, LinkId link) {
  std::erase_if(tunnel.move_requests, [link](const MoveRequest& request) { return request.link == link; });
  signaling_.decline_move(tunnel.active->id, link);
}

void MoveScheduler::start_move(Tunnel& tunnel, SetupKind kind, std::vector<LinkId> links_to_leave,
                               TimePoint deadline) {
  std::erase_if(closing_links_, [this](const auto& entry) { return has_expired(entry.second); });
  std::vector<LinkId> links_to_avoid;
  if (kind == SetupKind::kCapacityMove) {
    for (const auto& [link, expiry] : closing_links_) {
      links_to_avoid.push_back(link);
    }
  }
  queue_.add_setup(tunnel, {.kind = kind,
                            .deadline = deadline,
                            .links_to_leave = std::move(links_to_leave),
                            .links_to_avoid = std::move(links_to_avoid)});
}

void MoveScheduler::continue_reoptimization() {
  if (!context_.overload.is_admitted(WorkClass::kMove)) {
    // Postponed passes would resume in every gap of the load, and keep the databases changing long after it.
    if (is_pass_cancellable_ &&
        context_.overload.is_sustained_after(last_trigger_time_ + kMaxReoptimizationDelay)) {
      unvisited_count_ = 0;
    }
    next_pass_step_ = get_now() + kPassDelay;
    return;
  }
  const auto& tunnels = table_.get_all();
  unvisited_count_ = std::min(unvisited_count_, tunnels.size());
  const std::size_t step_size =
      std::min(unvisited_count_, std::max(kMinTunnelsPerStep, tunnels.size() / kPassStepCount + 1));
  auto entry = tunnels.upper_bound(last_visited_);
  for (std::size_t count = 0, index = 0; count < step_size && index < tunnels.size(); ++index, ++entry) {
    if (entry == tunnels.end()) {
      entry = tunnels.begin();
    }
    last_visited_ = entry->first;
    // The trigger has not counted the tunnels that were added after it.
    if (Tunnel& tunnel = *entry->second; tunnel.creation_time <= last_trigger_time_) {
      count += tunnel.creation_time < last_trigger_time_ ? 1 : 0;
      tunnel.reoptimization_time = get_now();
      due_reviews_.insert(tunnel.id);
    }
  }
  unvisited_count_ -= step_size;
  next_pass_step_ = get_now() + kPassStepInterval;
}

void MoveScheduler::start_reoptimization(Tunnel& tunnel) {
  const TimePoint now = get_now();
  // A router that runs late also visits its tunnels late.
  const TimePoint deadline = std::max(last_trigger_time_ + kMaxReoptimizationDelay,
                                      std::exchange(tunnel.reoptimization_time, kNever) + kPassDelay);
  if (const TimePoint time = tunnel.congestion_move_penalty.get_decay_time(kMaxReoptimizationPenalty);
      time > now) {
    penalty_retry_time_ = std::min(penalty_retry_time_, std::max(time, now + kMinPenaltyRetryInterval));
    return;
  }
  if (deadline < now || !tunnel.is_up() || !selector_.has_shorter_path(tunnel)) {
    return;
  }
  // The TED may still count what was released before the pass, such as the tunnel's own former path.
  if (const TimePoint time =
          std::max(last_trigger_time_, hold_down_.get_end_time()) + get_max_ted_lag(settings_.timers);
      now < time) {
    tunnel.reoptimization_time = time;
    deferred_reviews_.emplace(time, tunnel.id);
  }
  start_move(tunnel, SetupKind::kReoptimization, {}, deadline);
}

}  // namespace pomona

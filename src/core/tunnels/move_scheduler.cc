#include "core/tunnels/move_scheduler.h"

#include <algorithm>
#include <ranges>

namespace pomona {
namespace {

using std::chrono::milliseconds;

constexpr WorkUnits kReviewUnits = 2;
// For a tunnel that waits for the attempt of a client's change, or for a partner's move.
constexpr Duration kBusyReviewInterval = milliseconds(50);

// The loads of one hot spot reach their links, and the head-ends, at different times, so each move may end on
// a link that is asked next. After two moves within this time a tunnel declines, and the owner asks another
// one.
constexpr Duration kCongestionMoveWindow = milliseconds(3000);
// A load that follows the tunnels, such as one that includes their own traffic, would move them back and
// forth for good. So each move away from congestion adds to a penalty, above which the tunnel first stops
// returning to a shorter path, and then also declines further moves.
constexpr double kMaxCongestionMovePenalty = 4.5;

}  // namespace

void MoveScheduler::handle_graph_changes(const GraphChanges& changes) {
  if (changes.has_set_drain || changes.has_attribute_change) {
    for (const auto& [id, tunnel] : table_.get_all()) {
      reviews_.due.insert(reviews_.due.end(), id);
    }
  }
  drain_mover_.handle_graph_changes(changes);
  reoptimizer_.handle_graph_changes(changes);
  standby_builder_.handle_graph_changes(changes);
}

void MoveScheduler::handle_move_request(Tunnel& tunnel, MoveRequest request) {
  if (request.cause == MoveCause::kCapacityChange) {
    rollback_.handle_capacity_request();
  }
  if (request.edge == kNoEdge && request.cause == MoveCause::kCapacityChange) {
    closing_links_[request.link] = request.expiry;
    return;
  }
  std::erase_if(tunnel.move_requests, [this](const MoveRequest& other) { return has_expired(other.expiry); });
  const auto existing = std::ranges::find(tunnel.move_requests, request.edge, &MoveRequest::edge);
  if (existing == tunnel.move_requests.end()) {
    tunnel.move_requests.push_back(request);
  } else {
    existing->cause = std::max(existing->cause, request.cause);
    existing->expiry = request.expiry;
  }
  if (!tunnel.is_moving()) {  // Otherwise a review follows the move, whose CPU time this one would take.
    reviews_.due.insert(tunnel.id);
  }
}

void MoveScheduler::schedule_replacement(const Tunnel& tunnel) {
  if (!tunnel.is_up()) {
    reviews_.deferred.emplace(get_replacement_time(tunnel), tunnel.id);
  }
}

TimePoint MoveScheduler::get_replacement_time(const Tunnel& tunnel) const {
  return tunnel.state.find<tunnel_state::Unconfirmed>() == nullptr
             ? kNever
             : signaling_.update_stall_start(tunnel.active->id) +
                   get_lease_timers(settings_.timers).hold_time;
}

void MoveScheduler::finish_move(SetupResult result) {
  Setup& move = *result.setup;
  Tunnel& tunnel = *move.tunnel;
  const SetupPolicy& policy = move.get_policy();
  if (move.kind == SetupKind::kDrainMove) {
    drain_mover_.handle_move_ended(move);
    // The review that started the move in this slice still holds. Another would wait for the next slice, so
    // every retry of a tunnel that cannot leave its drain would show as pending work.
    if (!move.lsp && move.started == get_now() && tunnel.move_requests.empty() &&
        tunnel.reoptimization_time > get_now() && standby_builder_.get_build_time(tunnel) == kNever) {
      return;
    }
  } else if (move.kind == SetupKind::kCongestionMove && move.lsp) {
    tunnel.congestion_move_times = {tunnel.congestion_move_times.back(), get_now()};
    tunnel.congestion_move_penalty.add_event(get_now());
  }
  if (move.lsp) {
    rollback_.handle_move_reserved(move);
  }
  if (move.lsp && move.signals_standby) {
    lifecycle_.activate_standby(tunnel, std::move(*move.lsp), move.trace);
  } else if (move.lsp) {
    move.trace.gives_way = move.kind == SetupKind::kRecoveryMove;
    lifecycle_.activate_lsp(
        tunnel, std::move(*move.lsp), policy.cause, move.trace,
        tunnel.standby ? std::exchange(tunnel.standby->reroute_lsp, std::nullopt) : std::nullopt);
  } else if (move.kind == SetupKind::kStandbyBuild) {
    standby_builder_.handle_build_failed(move);
  } else if (move.kind == SetupKind::kReplacement) {
    signaling_.restart_stall(tunnel.active->id);  // The LSP may only be late, so it stays.
  } else if (policy.failure_action == FailureAction::kConfirmTakeDown &&
             !selector_.meets_own_constraints(tunnel)) {
    lifecycle_.take_down(tunnel, {policy.cause, std::move(*result.reason)});
  } else if (move.links_to_leave.size() > 1) {
    // The tunnel cannot leave all those links, so it tries the first alone.
    leave_links(tunnel, move.kind, {move.links_to_leave.front()});
  } else if (move.links_to_leave.size() == 1) {
    decline_move(tunnel, move.links_to_leave.front());
  }
  reviews_.due.insert(tunnel.id);
}

void MoveScheduler::run_due_work() {
  if (get_now() < context_.overload.get_start_time(WorkClass::kMove)) {
    return;
  }
  backlog_since_ =
      !reviews_.due.empty() || setups_.has_queued_setups() ? std::min(backlog_since_, get_now()) : kNever;
  drain_mover_.run_due_work();
  standby_builder_.run_due_work();
  while (!reviews_.deferred.empty() && reviews_.deferred.begin()->first <= get_now()) {
    reviews_.due.insert(reviews_.deferred.extract(reviews_.deferred.begin()).value().second);
  }
  for (WorkShare share(context_.budget, kReviewUnits); !reviews_.due.empty() && share.take_step();) {
    if (Tunnel* tunnel = table_.find(reviews_.due.extract(reviews_.due.begin()).value())) {
      review_tunnel(*tunnel);
    }
  }
  rollback_.run_due_work();
  reoptimizer_.run_due_work();
}

TimePoint MoveScheduler::get_next_deadline() const {
  return std::max(context_.overload.get_start_time(WorkClass::kMove),
                  std::min({reviews_.due.empty() ? kNever : get_now(),
                            reviews_.deferred.empty() ? kNever : reviews_.deferred.begin()->first,
                            drain_mover_.get_next_deadline(), reoptimizer_.get_next_deadline(),
                            standby_builder_.get_next_deadline(), rollback_.get_next_deadline()}));
}

void MoveScheduler::review_tunnel(Tunnel& tunnel) {
  if (!tunnel.can_move()) {
    return;
  }
  standby_builder_.review_standby(tunnel);
  std::erase_if(tunnel.move_requests, [&](const MoveRequest& request) {
    const Lsp* lsp = tunnel.find_lsp_on(request.link);
    // The index of a removed edge may be another link's by now, which no move would leave.
    return has_expired(request.expiry) || lsp == nullptr || std::ranges::count(lsp->edges, request.edge) == 0;
  });
  update_age_limits(*tunnel.active);
  bool is_on_drain = ted_.count_drained(tunnel.active->edges) > 0;
  if (Lsp* standby = tunnel.find_standby()) {
    update_age_limits(*standby);
    is_on_drain |= ted_.count_drained(standby->edges) > 0;
  }
  if (!is_on_drain) {
    tunnel.latest_drain_move = kNever;
  }
  const TimePoint replacement_time = get_replacement_time(tunnel);
  const bool needs_replacement = replacement_time <= get_now();
  if (!needs_replacement && replacement_time != kNever) {
    reviews_.deferred.emplace(replacement_time, tunnel.id);
  }
  if (needs_replacement && !context_.overload.is_admitted(WorkClass::kMove)) {
    // The evidence is late for lack of CPU time, and replacements would take the rest of that time.
    reviews_.deferred.emplace(get_now() + get_lease_timers(settings_.timers).hold_time, tunnel.id);
  } else if (needs_replacement) {
    setups_.add_setup(tunnel, {SetupKind::kReplacement});
  } else if (!selector_.is_permitted(tunnel, *tunnel.active)) {
    handle_violation(tunnel);
  } else if (!tunnel.is_idle()) {
    if (tunnel.change) {
      reviews_.deferred.emplace(get_now() + kBusyReviewInterval, tunnel.id);
    }
  } else if (!tunnel.move_requests.empty()) {
    start_requested_move(tunnel);
  } else if (!(is_on_drain && drain_mover_.schedule_move(tunnel)) &&
             !standby_builder_.start_due_build(tunnel) && tunnel.reoptimization_time <= get_now()) {
    reoptimizer_.start_move(tunnel);
  }
}

// The limits follow the round trips that the hops know. Those may lag behind a reload, hence the repeat.
void MoveScheduler::update_age_limits(Lsp& lsp) {
  if (const std::uint64_t digest = ted_.compute_delay_digest(lsp.edges);
      std::exchange(lsp.delay_digest, digest) != digest) {
    lsp.limit_update_time = get_now() + get_lease_timers(settings_.timers).hold_time;
    reviews_.deferred.emplace(lsp.limit_update_time, lsp.id.tunnel);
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
      const Lsp* standby = partner->find_standby();
      if (partner->can_move() && (!selector_.meets_own_constraints(*partner) ||
                                  (standby != nullptr && !selector_.is_permitted(*partner, *standby)))) {
        reviews_.due.insert(partner->id);
      }
    }
  } else if (named == nullptr || !named->is_moving() ||
             !selector_.is_permitted(tunnel, *tunnel.active, {&named->id, 1})) {
    setups_.add_setup(tunnel, {SetupKind::kConstraintMove});
    return;
  }
  reviews_.deferred.emplace(get_now() + kBusyReviewInterval, tunnel.id);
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
    leave_links(tunnel, SetupKind::kCapacityMove, std::move(links));
  } else if (get_now() < tunnel.congestion_move_times.front() + window ||
             tunnel.congestion_move_penalty.get_value(get_now()) > kMaxCongestionMovePenalty) {
    std::ranges::for_each(links, [&](LinkId link) { decline_move(tunnel, link); });
    reviews_.due.insert(tunnel.id);
  } else {
    leave_links(tunnel, SetupKind::kCongestionMove, std::move(links));
  }
}

void MoveScheduler::decline_move(Tunnel& tunnel, LinkId link) {
  std::erase_if(tunnel.move_requests, [link](const MoveRequest& request) { return request.link == link; });
  const Lsp* lsp = tunnel.find_lsp_on(link);
  signaling_.decline_move((lsp != nullptr ? *lsp : *tunnel.active).id, link);
}

void MoveScheduler::leave_links(Tunnel& tunnel, SetupKind kind, std::vector<LinkId> links) {
  SetupGoal goal{.kind = kind, .links_to_leave = std::move(links)};
  goal.moves_standby =
      tunnel.find_standby() != nullptr &&
      std::ranges::find_first_of(goal.links_to_leave, tunnel.active->route) == goal.links_to_leave.end();
  std::erase_if(closing_links_, [this](const auto& entry) { return has_expired(entry.second); });
  if (kind == SetupKind::kCapacityMove) {
    std::ranges::copy(closing_links_ | std::views::keys, std::back_inserter(goal.links_to_avoid));
  }
  setups_.add_setup(tunnel, std::move(goal));
}

}  // namespace pomona

#include "verify/checks/cause_checker.h"

#include <fmt/core.h>

#include "verify/checks/path_search.h"

namespace pomona::verify {
namespace {

// With this many calls outstanding, the routers' queues explain a timeout. The report charges it as latency.
constexpr std::size_t kOverloadCallCount = 100;

}  // namespace

void CauseChecker::handle_call(UnixTime time, const ClientCall& call) {
  const TunnelId id = graph_.get_tunnel_id(call.head_end, call.name);
  WritePeriod& period =
      write_periods_.try_emplace(id, WritePeriod{call.head_end, call.name, time}).first->second;
  period.has_hold_down_call = period.has_hold_down_call || call.holds_down;
  period.has_standby_hold_down_call = period.has_standby_hold_down_call || call.holds_down_standby;
  open_calls_[call.number] = {id, time, period.open_call_count++ > 0};
}

void CauseChecker::handle_reply(UnixTime time, const ClientReply& reply, const DiversePairs& diverse_pairs) {
  last_overload_time_ = open_calls_.size() >= kOverloadCallCount ? time : last_overload_time_;
  const OpenCall call = open_calls_.extract(reply.number).mapped();
  WritePeriod& period = write_periods_.at(call.tunnel);
  --period.open_call_count;
  if (!reply.error || !is_outcome_unknown(*reply.error)) {
    if (period.open_call_count == 0 && !period.has_unknown_outcome) {
      write_periods_.erase(call.tunnel);
    }
    return;
  }
  period.has_unknown_outcome = true;
  const std::string& head_end = graph_.get_router_name(period.head_end);
  // A head-end that is starting answers kNotReady. A change that loses its new path during its commit is
  // saved, but cannot be acknowledged without another one.
  if (reply.error != ErrorCode::kNotReady && !call.is_queued && period.last_down_time < call.sent &&
      last_overload_time_ < call.sent && !exemptions_.may_fail_write(head_end, call.sent) &&
      !exemptions_.has_lacked_feedback(head_end, call.sent) && !has_met_impaired_link(call) &&
      !may_lack_confirmation(call, reply) && !has_displaced_partner(call, reply, diverse_pairs) &&
      !may_lose_new_path(call.tunnel, kLowestPriority)) {
    log_.add_violation(
        kSavedRequests,
        fmt::format("no fault explains the error {} of a write of {}", get_enum_name(*reply.error),
                    graph_.format_tunnel(period.head_end, period.name)),
        time);
  }
}

void CauseChecker::handle_tunnel_event(UnixTime time, RouterIndex router, const TunnelEvent& event) {
  const TunnelId id = graph_.get_tunnel_id(router, event.name);
  const bool is_down = event.state == TunnelState::kDown;
  if (const auto period = write_periods_.find(id); is_down && period != write_periods_.end()) {
    period->second.last_down_time = time;
    if (period->second.has_hold_down_call && event.cause == ChangeCause::kRequest) {
      return;
    }
  }
  if (const MirroredTunnel* moved = mirror_.find_tunnel(id);
      moved != nullptr && event.cause == ChangeCause::kDiversity) {
    for (auto& [number, call] : open_calls_) {
      if (write_periods_.at(call.tunnel).head_end == router) {
        call.former_paths.try_emplace(id, moved->path);
      }
    }
  }
  if (mirror_.get_router(router).tunnels_exact_after >= time) {
    return;
  }
  const MirroredTunnel* tunnel = mirror_.find_tunnel(id);
  const auto period = write_periods_.find(id);
  const bool is_standby_held =
      !is_down && period != write_periods_.end() && period->second.has_standby_hold_down_call;
  if (tunnel != nullptr && !tunnel->standby_path.empty() && event.standby_path.empty() && !is_standby_held) {
    check_standby_loss(time, *tunnel, event);
  }
  const bool is_outage = mirror_.is_outage(id, event);
  std::function<bool()> is_explained;
  if (event.cause != ChangeCause::kRequest && is_outage) {
    is_explained = [this, time, old = *tunnel, cause = event.cause] {
      return may_lose_path(time, old, cause);
    };
  } else if (event.cause == ChangeCause::kRequest && is_down && (tunnel == nullptr || is_outage) &&
             !options_.is_other_clients(event.name)) {
    // A tunnel that is already down reports a new description with this cause too.
    is_explained = [this, id, priority = event.priority] { return may_lose_new_path(id, priority); };
  } else {
    return;
  }
  require_cause({time, std::move(is_explained), [=, this, name = event.name, cause = event.cause] {
                   log_.add_violation(kLiveness,
                                      fmt::format("nothing explains that {} lost its path by {}",
                                                  graph_.format_tunnel(router, name), get_enum_name(cause)),
                                      time);
                 }});
}

// A standby takes over unless it has failed too, and by itself it is lost only like any other path.
void CauseChecker::check_standby_loss(UnixTime time, const MirroredTunnel& tunnel, const TunnelEvent& event) {
  const bool has_not_switched = event.state == TunnelState::kDown && event.cause != ChangeCause::kRequest &&
                                event.cause != ChangeCause::kConstraintViolation;
  if (!has_not_switched && event.cause != ChangeCause::kStandby) {
    return;
  }
  const MirroredTunnel standby{.priority = tunnel.priority, .path = tunnel.standby_path};
  const auto is_explained = [=, this] {
    return may_lose_path(time, standby, ChangeCause::kLinkFailure) ||
           (!has_not_switched && (may_lose_path(time, standby, ChangeCause::kPreemption) ||
                                  may_lose_path(time, standby, ChangeCause::kConstraintViolation) ||
                                  may_block_down_tunnel(time, standby)));
  };
  require_cause({time, is_explained, [=, this, name = graph_.format_tunnel(tunnel.head_end, tunnel.name)] {
                   log_.add_violation(kLiveness,
                                      fmt::format("nothing explains that {} {} its standby path", name,
                                                  has_not_switched ? "went down despite" : "lost"),
                                      time);
                 }});
}

void CauseChecker::handle_ledger_event(UnixTime time, DirectionIndex direction, const LedgerEvent& event) {
  // Only a preemption's claim causes an event that leaves the tunnel's reservation as it is.
  if (event.bandwidth_mbps == mirror_.get_reservation(direction, event.tunnel)) {
    last_claim_times_[direction] = time;
  }
  if (const auto period = write_periods_.find(event.tunnel); period != write_periods_.end()) {
    period->second.changed_directions.insert(direction);
  }
}

void CauseChecker::handle_adjacency_event(UnixTime time, DirectionIndex direction,
                                          const AdjacencyEvent& event) {
  if (event.is_up || mirror_.get_direction(direction).adjacency_up_since == kEndOfTime ||
      mirror_.get_direction(get_reverse_direction(direction)).adjacency_up_since == kEndOfTime ||
      exemptions_.may_lose_adjacency(
          event.link, std::min(mirror_.get_direction(direction).adjacency_up_since,
                               mirror_.get_direction(get_reverse_direction(direction)).adjacency_up_since))) {
    return;
  }
  const auto is_explained = [=, this] {
    // A connection that dropped anything stays silent after the repair, so each end may still time out.
    const Duration aftermath = 2 * (options_.timers.hold_time + options_.timers.keepalive_interval);
    const MirroredLink& link = mirror_.get_link(get_link_index(direction));
    return !link.is_live || time <= link.live_changed + aftermath;
  };
  require_cause({time, is_explained, [=, this] {
                   const std::string loss =
                       fmt::format("{}: {}", graph_.format_direction(direction), event.message);
                   adjacency_losses_.push_back({time, loss});
                   log_.add_timing_violation(kLiveness, "no fault explains the loss of " + loss, time,
                                             get_link_index(direction));
                 }});
}

void CauseChecker::handle_alarm(UnixTime time, RouterIndex router, const AlarmEvent& alarm) {
  require_cause({time,
                 [=, this] { return exemptions_.may_raise_alarm(graph_.get_router_name(router), alarm); },
                 [=, this] {
                   log_.add_violation(kLiveness,
                                      fmt::format("{} raised the alarm {}: {}",
                                                  graph_.get_router_name(router), alarm.code, alarm.message),
                                      time);
                 }});
}

void CauseChecker::run_deadlines(UnixTime time) {
  for (; !suspicions_.empty() && suspicions_.front().time + options_.timestamp_tolerance < time;
       suspicions_.pop_front()) {
    if (!suspicions_.front().is_explained()) {
      suspicions_.front().report();
    }
  }
}

void CauseChecker::forget_undecided_writes(RouterIndex head_end) {
  absl::erase_if(write_periods_, [&](const auto& entry) {
    return entry.second.head_end == head_end && entry.second.open_call_count == 0;
  });
}

void CauseChecker::require_cause(Suspicion suspicion) {
  if (suspicion.is_explained()) {
    return;
  }
  if (options_.timestamp_tolerance == Duration::zero()) {
    suspicion.report();
  } else {
    suspicions_.push_back(std::move(suspicion));
  }
}

bool CauseChecker::may_lose_path(UnixTime time, const MirroredTunnel& tunnel, ChangeCause cause) const {
  switch (cause) {
    case ChangeCause::kPreemption:
      return tunnel.priority > 0;
    case ChangeCause::kConstraintViolation:
      return exemptions_.has_changed_groups() || exemptions_.has_changed_delay(tunnel.path);
    case ChangeCause::kStart:
    case ChangeCause::kCongestion:
    case ChangeCause::kDrain:
    case ChangeCause::kCapacityChange:
    case ChangeCause::kReoptimization:
    case ChangeCause::kDiversity:  // A move is make-before-break.
      return false;
    default:
      return std::ranges::any_of(
                 tunnel.path, [&](DirectionIndex direction) { return may_have_failed(direction, time); }) ||
             exemptions_.may_lack_evidence(tunnel.path);
  }
}

// A standby gives way to a tunnel of no lower priority that is down, on a link of that tunnel's earlier paths
// that is too full for it.
bool CauseChecker::may_block_down_tunnel(UnixTime time, const MirroredTunnel& standby) const {
  return std::ranges::any_of(mirror_.get_tunnels(), [&](const auto& entry) {
    const MirroredTunnel& other = entry.second;
    const bool was_down = other.path.empty() || (other.cause == ChangeCause::kRestoration &&
                                                 other.changed + kRerouteDeadline >= time);
    return was_down && other.priority <= standby.priority &&
           std::ranges::any_of(standby.path, [&](DirectionIndex direction) {
             return mirror_.may_have_used(entry.first, direction) &&
                    !mirror_.has_had_capacity(direction, time - kRerouteDeadline, other.bandwidth_mbps);
           });
  });
}

// No event reports the path of an uncommitted write, but it lies within the write's reserved directions.
std::set<DirectionIndex> CauseChecker::list_write_directions(TunnelId tunnel) const {
  std::set<DirectionIndex> directions = write_periods_.at(tunnel).changed_directions;
  for (DirectionIndex direction = 0; direction < graph_.get_direction_count(); ++direction) {
    if (mirror_.get_reservation(direction, tunnel) > 0) {
      directions.insert(direction);
    }
  }
  return directions;
}

bool CauseChecker::may_lose_new_path(TunnelId tunnel, Priority priority) const {
  const auto period = write_periods_.find(tunnel);
  return period != write_periods_.end() &&
         std::ranges::any_of(list_write_directions(tunnel), [&](DirectionIndex direction) {
           const UnixTime start = period->second.start;
           const auto claim = last_claim_times_.find(direction);
           return (priority > 0 && claim != last_claim_times_.end() && claim->second >= start) ||
                  may_have_failed(direction, start);
         });
}

bool CauseChecker::has_met_impaired_link(const OpenCall& call) const {
  return std::ranges::any_of(list_write_directions(call.tunnel), [&](DirectionIndex direction) {
    return exemptions_.was_impaired(graph_.get_link(direction).name, call.sent);
  });
}

// Whether `reply` names an owner that a fault may have kept from confirming a refusal. No event reports
// the route of that query.
bool CauseChecker::may_lack_confirmation(const OpenCall& call, const ClientReply& reply) const {
  const auto owner = graph_.find_router(parse_name_after("no path is known, but router ", reply.reason));
  if (!owner) {
    return false;
  }
  // The owner confirms no shortage while a preemption is in progress, which an impaired link can stall.
  const std::string link = parse_name_after("the owner of link ", reply.reason);
  const auto named_direction = graph_.find_direction(*owner, make_link_id(link));
  if (const auto claim = named_direction ? last_claim_times_.find(*named_direction) : last_claim_times_.end();
      claim != last_claim_times_.end() && claim->second >= call.sent &&
      exemptions_.was_impaired(link, claim->second + options_.recovery_time)) {
    return true;
  }
  const RouterIndex head_end = write_periods_.at(call.tunnel).head_end;
  const auto compute_metrics = [&](RouterIndex source, DirectionFilter is_usable) {
    return compute_distances(graph_, {&source, 1}, Weight::kMetric, is_usable);
  };
  const auto may_be_in_database = [&](DirectionIndex direction) {
    return mirror_.get_usable_since(direction) != kEndOfTime ||
           mirror_.get_link(get_link_index(direction)).last_failure + kRerouteDeadline >= call.sent;
  };
  const auto from_head_end = compute_metrics(head_end, may_be_in_database);
  const std::int64_t stable_metric = compute_metrics(head_end, [&](DirectionIndex direction) {
    return mirror_.get_usable_since(direction) <= call.sent;
  })[*owner];
  if (stable_metric == kUnreachable) {
    return from_head_end[*owner] != kUnreachable;  // An owner that was cut off long before needs no query.
  }
  const auto from_owner = compute_metrics(*owner, may_be_in_database);
  for (DirectionIndex index = 0; index < graph_.get_direction_count(); ++index) {
    const Direction& direction = graph_.get_direction(index);
    if (may_be_in_database(index) && from_head_end[direction.from] != kUnreachable &&
        from_owner[direction.to] != kUnreachable &&
        exemptions_.was_impaired(graph_.get_link(index).name, call.sent) &&
        (exemptions_.has_changed_routing(call.sent) ||
         from_head_end[direction.from] + direction.metric + from_owner[direction.to] <= stable_metric)) {
      return true;
    }
  }
  return false;
}

// A refusal promises that nothing has changed, so a request whose partner cannot move back gets a timeout.
bool CauseChecker::has_displaced_partner(const OpenCall& call, const ClientReply& reply,
                                         const DiversePairs& diverse_pairs) const {
  return reply.reason.starts_with("the path was lost while the partner moved") &&
         std::ranges::any_of(call.former_paths, [&](const auto& entry) {
           const auto& [id, former_path] = entry;
           const MirroredTunnel* partner = mirror_.find_tunnel(id);
           return (diverse_pairs.contains({call.tunnel, id}) || diverse_pairs.contains({id, call.tunnel})) &&
                  (partner == nullptr || partner->path != former_path);
         });
}

// Whether a head-end may learn at `since` or later that `direction` has failed.
bool CauseChecker::may_have_failed(DirectionIndex direction, UnixTime since) const {
  const MirroredLink& link = mirror_.get_link(get_link_index(direction));
  return !link.is_live ||
         std::max(link.last_failure, link.live_changed) + kRerouteDeadline + options_.timestamp_tolerance >=
             since;
}

}  // namespace pomona::verify

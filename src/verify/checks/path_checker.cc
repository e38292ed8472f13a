#include "verify/checks/path_checker.h"

#include <fmt/core.h>

namespace pomona::verify {

void PathChecker::check_tunnel(UnixTime time, TunnelId id) {
  const auto suspect = suspects_.find(id);
  if (suspect != suspects_.end() && suspect->second.deadline == kEndOfTime) {
    return;
  }
  const UnixTime broken_since = suspect == suspects_.end() ? time : suspect->second.broken_since;
  if (const auto defect = find_defect(id, broken_since)) {
    Suspect& entry = suspects_.try_emplace(id, Suspect{broken_since}).first->second;
    set_deadline(id, entry,
                 entry.undecided_defect ? std::max(entry.deadline, defect->deadline) : defect->deadline);
  } else {
    reset_tunnel(id);
  }
}

void PathChecker::check_after_faults(UnixTime time) {
  for (const auto& [id, tunnel] : mirror_.get_tunnels()) {
    // Testing the links first avoids a ledger lookup for each hop of the unaffected majority.
    if (mirror_.get_router(tunnel.head_end).state_changed == time ||
        std::ranges::any_of(tunnel.*path_, [&](DirectionIndex direction) {
          return mirror_.get_link(get_link_index(direction)).live_changed == time;
        })) {
      check_tunnel(time, id);
    }
  }
}

void PathChecker::handle_resumption(UnixTime pause_start) {
  for (auto& [id, suspect] : suspects_) {
    const MirroredTunnel* tunnel = mirror_.find_tunnel(id);
    if (suspect.broken_since != pause_start || tunnel == nullptr) {
      continue;
    }
    UnixTime first_fault = kEndOfTime;
    for (const DirectionIndex direction : tunnel->*path_) {
      const MirroredLink& link = mirror_.get_link(get_link_index(direction));
      if (!mirror_.has_kept_adjacency(get_link_index(direction), pause_start) ||
          mirror_.get_reservation(direction, id) < tunnel->bandwidth_mbps) {
        first_fault = pause_start;
      } else if (!link.is_live || link.last_failure > pause_start) {
        first_fault = std::min(first_fault, link.is_live ? link.last_failure : link.get_loss_time());
      }
    }
    if (first_fault != kEndOfTime) {
      suspect.broken_since = std::max(pause_start, first_fault);
    }
  }
}

void PathChecker::reset_tunnel(TunnelId id) {
  if (const auto suspect = suspects_.extract(id)) {
    deadlines_.erase({suspect.mapped().deadline, id});
    if (const auto& defect = suspect.mapped().undecided_defect) {
      log_.add_undecided_check(kUpMeansUp, defect->message, defect->time, "a fault on the path");
    }
  }
}

void PathChecker::set_deadline(TunnelId id, Suspect& suspect, UnixTime deadline) {
  deadlines_.erase({std::exchange(suspect.deadline, deadline), id});
  if (deadline != kEndOfTime) {
    deadlines_.emplace(deadline, id);
  }
}

void PathChecker::run_deadlines(UnixTime time) {
  while (!deadlines_.empty() && deadlines_.begin()->first < time) {
    const auto [deadline, id] = *deadlines_.begin();
    check_tunnel(deadline, id);
    if (const auto suspect = suspects_.find(id);
        suspect != suspects_.end() && suspect->second.deadline <= deadline) {
      handle_expiry(deadline, id, suspect->second);
    }
  }
}

void PathChecker::handle_expiry(UnixTime time, TunnelId id, Suspect& suspect) {
  const DirectionIndex direction = find_defect(id, suspect.broken_since).value().direction;
  const auto failure = find_failure_time(*mirror_.find_tunnel(id), suspect.broken_since);
  const std::string message = format_defect(time, id, direction, failure ? failure->earliest : UnixTime());
  const Duration allowed_time = kRerouteDeadline + options_.timestamp_tolerance;
  if (failure && failure->latest > time - allowed_time) {
    suspect.undecided_defect = suspect.undecided_defect.value_or(Finding{time, message});
    // A fault that is not confirmed yet is looked up again.
    set_deadline(id, suspect, std::min(failure->latest, time) + allowed_time);
    return;
  }
  if (failure) {
    log_.add_violation(kUpMeansUp, message, time);
  } else {
    log_.add_timing_violation(kUpMeansUp, message, time, get_link_index(direction));
  }
  suspect.undecided_defect.reset();
  set_deadline(id, suspect, kEndOfTime);
}

std::optional<LateActions::FailureTime> PathChecker::find_failure_time(const MirroredTunnel& tunnel,
                                                                       UnixTime broken_since) const {
  LateActions::LinkTimes path;
  for (const DirectionIndex direction : tunnel.*path_) {
    const LinkIndex link = get_link_index(direction);
    path.emplace(link, std::min(mirror_.get_link(link).get_loss_time(), broken_since));
  }
  return log_.find_failure_time(broken_since, path);
}

std::optional<PathChecker::Defect> PathChecker::find_defect(TunnelId id, UnixTime broken_since) const {
  const MirroredTunnel* tunnel = mirror_.find_tunnel(id);
  if (tunnel == nullptr || (tunnel->*path_).empty()) {
    return std::nullopt;
  }
  const MirroredRouter& head_end = mirror_.get_router(tunnel->head_end);
  if (head_end.state != ProcessState::kRunning || head_end.tunnels_exact_after == kEndOfTime) {
    return std::nullopt;
  }
  UnixTime last_failure;
  for (const DirectionIndex direction : tunnel->*path_) {
    const MirroredLink& link = mirror_.get_link(get_link_index(direction));
    last_failure =
        std::max({last_failure, link.last_failure, link.is_live ? UnixTime() : link.get_loss_time()});
    // A lost event may have been the loss of an adjacency.
    const UnixTime exact_after =
        mirror_.get_router(mirror_.get_graph().get_direction(direction).to).links_exact_after;
    last_failure = std::max(last_failure, exact_after == kEndOfTime ? broken_since : UnixTime());
  }
  // Only a recent failure on the path excuses a missing reservation, and later failures do not extend the
  // excuse.
  const UnixTime reservation_deadline =
      std::max(broken_since, std::min(last_failure, broken_since) + kRerouteDeadline);

  std::optional<Defect> earliest;
  for (const DirectionIndex direction : tunnel->*path_) {
    const MirroredLink& link = mirror_.get_link(get_link_index(direction));
    const UnixTime owner_exact_after =
        mirror_.get_router(mirror_.get_graph().get_direction(direction).from).links_exact_after;
    UnixTime deadline = kEndOfTime;
    if (!link.is_live) {
      deadline = std::max(broken_since, link.get_loss_time() + kRerouteDeadline);
    } else if (mirror_.get_reservation(direction, id) < tunnel->bandwidth_mbps) {
      deadline = std::max(reservation_deadline, owner_exact_after);
    }
    if (deadline < (earliest ? earliest->deadline : kEndOfTime)) {
      earliest = {direction, deadline};
    }
  }
  if (earliest) {
    if (const auto failure = find_failure_time(*tunnel, broken_since)) {
      earliest->deadline = std::max(earliest->deadline, failure->earliest + kRerouteDeadline);
    }
    earliest->deadline = std::max({earliest->deadline, head_end.tunnels_exact_after,
                                   head_end.state_changed + options_.resume_delay}) +
                         options_.timestamp_tolerance;
  }
  return earliest;
}

std::string PathChecker::format_defect(UnixTime time, TunnelId id, DirectionIndex direction,
                                       UnixTime failure_time) const {
  const NetworkGraph& graph = mirror_.get_graph();
  const MirroredTunnel& tunnel = *mirror_.find_tunnel(id);
  const MirroredLink& link = mirror_.get_link(get_link_index(direction));
  const std::string defect =
      link.is_live ? fmt::format("reserves {} Mbit/s for it", mirror_.get_reservation(direction, id))
                   : fmt::format("failed {} ms ago", (time - std::max(link.get_loss_time(), failure_time)) /
                                                         std::chrono::milliseconds(1));
  return fmt::format("{}{} is reported up with {} Mbit/s, but {} {}",
                     path_ == &MirroredTunnel::path ? "" : "the standby path of ",
                     graph.format_tunnel(tunnel.head_end, tunnel.name), tunnel.bandwidth_mbps,
                     graph.format_direction(direction), defect);
}

}  // namespace pomona::verify

// The checks of CheckedSimulator that a tunnel loses a path only for a cause.
#include <fmt/core.h>

#include "testbed/checked_sim/checked_simulator.h"

namespace pomona {

void CheckedSimulator::begin_write_period(TunnelId tunnel) {
  WritePeriod& period = write_periods_[tunnel] = {.start = simulator_.get_time()};
  for (verify::DirectionIndex direction = 0; direction < graph_.get_direction_count(); ++direction) {
    if (checker_.get_mirror().get_reservation(direction, tunnel) > 0) {
      period.reserved_directions.insert(direction);
    }
  }
}

// Call it before the checker sees `event`.
void CheckedSimulator::record_reservation(const std::string& router, const LedgerEvent& event) {
  const verify::DirectionIndex direction =
      graph_.find_direction(graph_.find_router(router).value(), event.link).value();
  // Only a preemption's claim causes an event that leaves the tunnel's reservation as it is.
  if (event.bandwidth_mbps == checker_.get_mirror().get_reservation(direction, event.tunnel)) {
    last_claim_times_[direction] = simulator_.get_time();
  }
  if (const auto period = write_periods_.find(event.tunnel); period != write_periods_.end()) {
    period->second.reserved_directions.insert(direction);
  }
}

// Call it before the checker sees `event`, while the mirror still has the old path.
void CheckedSimulator::check_loss_of_path(const std::string& router, const TunnelEvent& event) {
  const TunnelId id = make_tunnel_id(make_router_id(router), event.name);
  const verify::MirroredTunnel* tunnel = checker_.get_mirror().find_tunnel(id);
  const bool is_down = event.state == TunnelState::kDown;
  const bool had_path = tunnel != nullptr && !tunnel->path.empty();
  bool is_explained = true;
  if (event.cause == ChangeCause::kRequest) {
    // A tunnel that is already down reports a new description with this cause too.
    is_explained = !is_down || (tunnel != nullptr && !had_path) || may_lose_new_path(id, event.priority);
  } else if (had_path && (is_down || event.cause == ChangeCause::kLinkFailure)) {
    is_explained = may_lose_path(*tunnel, event.cause);
  }
  if (!is_explained) {
    add_violation(verify::kLiveness, fmt::format("nothing explains that {}/{} lost its path by {}", router,
                                                 event.name, get_enum_name(event.cause)));
  }
}

bool CheckedSimulator::may_lose_path(const verify::MirroredTunnel& tunnel, ChangeCause cause) const {
  const UnixTime now = simulator_.get_time();
  switch (cause) {
    case ChangeCause::kLinkFailure:
      return std::ranges::any_of(
                 tunnel.path,
                 [&](verify::DirectionIndex direction) { return may_have_failed(direction, now); }) ||
             exemptions_.may_miss_reroute_deadline(now);
    case ChangeCause::kPreemption:
      return tunnel.priority > 0;
    case ChangeCause::kConstraintViolation:
      return exemptions_.has_changed_groups();
    default:  // A move is make-before-break.
      return false;
  }
}

// No event reports the path of an uncommitted write, but it lies within the write's reserved directions.
bool CheckedSimulator::may_lose_new_path(TunnelId tunnel, Priority priority) const {
  const auto found = write_periods_.find(tunnel);
  if (found == write_periods_.end()) {
    return false;
  }
  const WritePeriod& period = found->second;
  return std::ranges::any_of(period.reserved_directions, [&](verify::DirectionIndex direction) {
    const auto claim = last_claim_times_.find(direction);
    const bool may_be_preempted =
        priority > 0 && claim != last_claim_times_.end() && claim->second >= period.start;
    return may_be_preempted || may_have_failed(direction, period.start);
  });
}

// Whether a head-end may learn at `since` or later that `direction` has failed.
bool CheckedSimulator::may_have_failed(verify::DirectionIndex direction, UnixTime since) const {
  const verify::MirroredLink& link = checker_.get_mirror().get_link(verify::get_link_index(direction));
  return !link.is_live ||
         std::max(link.last_failure, link.live_changed) + verify::kRerouteDeadline >= since ||
         exemptions_.may_be_hidden(graph_.get_router_name(graph_.get_direction(direction).to));
}

}  // namespace pomona

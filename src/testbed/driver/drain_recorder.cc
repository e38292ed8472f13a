#include "testbed/driver/drain_recorder.h"

namespace pomona {

void DrainRecorder::process_item(UnixTime time, const verify::HistoryItem& item) {
  std::erase_if(open_drains_, [&](const OpenDrain& drain) { return drain.end < time; });
  if (const auto* entry = std::get_if<verify::RouterEvent>(&item)) {
    if (const auto* event = std::get_if<TunnelEvent>(&entry->event)) {
      for (OpenDrain& drain : open_drains_) {
        handle_tunnel_event(time, drain, entry->router, *event);
      }
    }
  } else if (const auto* injected = std::get_if<verify::InjectedActions>(&item)) {
    for (const WorkloadAction& action : injected->actions) {
      if (const auto* drain = std::get_if<DrainAction>(&action)) {
        handle_drain_action(time, injected->at, *drain);
      }
    }
  }
}

void DrainRecorder::handle_drain_action(UnixTime time, Duration at, const DrainAction& action) {
  const auto in_force = std::ranges::find_if(open_drains_, [&](const OpenDrain& drain) {
    return drain.end == verify::kEndOfTime && reports_[drain.report_index].drain == action.drain;
  });
  if (in_force != open_drains_.end()) {
    in_force->end = action.is_drained ? verify::kEndOfTime : time + verify::kConvergenceDeadline;
    return;
  }
  if (!action.is_drained) {
    return;
  }
  OpenDrain drain{.report_index = reports_.size(),
                  .start = time,
                  .links = find_drain_links(action.drain, topology_index_)};
  if (action.drain.kind == DrainKind::kRouter) {
    drain.router = graph_.find_router(action.drain.name);
  }
  for (const auto& [id, tunnel] : mirror_.get_tunnels()) {
    if (must_leave(drain, tunnel.path)) {
      drain.remaining_tunnels.insert(id);
    }
  }
  reports_.push_back({.at = at,
                      .drain = action.drain,
                      .link_count = drain.links.size(),
                      .affected_tunnels = drain.remaining_tunnels.size()});
  record_remaining_tunnels(time, drain);
  open_drains_.push_back(std::move(drain));
}

void DrainRecorder::handle_tunnel_event(UnixTime time, OpenDrain& drain, verify::RouterIndex head_end,
                                        const TunnelEvent& event) {
  const TunnelId id = graph_.get_tunnel_id(head_end, event.name);
  reports_[drain.report_index].down_tunnels += mirror_.is_outage(id, event) ? 1 : 0;
  if (drain.end != verify::kEndOfTime) {
    return;
  }
  if (event.state == TunnelState::kUp &&
      must_leave(drain, graph_.resolve_path(head_end, event.path).value_or(verify::Path()))) {
    drain.remaining_tunnels.insert(id);
  } else {
    drain.remaining_tunnels.erase(id);
  }
  record_remaining_tunnels(time, drain);
}

void DrainRecorder::record_remaining_tunnels(UnixTime time, const OpenDrain& drain) {
  DrainReport& report = reports_[drain.report_index];
  report.remaining_tunnels = drain.remaining_tunnels.size();
  if (report.remaining_tunnels > 0) {
    report.duration.reset();
  } else if (!report.duration) {
    report.duration = time - drain.start;
  }
}

// The tunnels that start or end at a drained router stay.
bool DrainRecorder::must_leave(const OpenDrain& drain, const verify::Path& path) const {
  const bool crosses_drain = std::ranges::any_of(path, [&](verify::DirectionIndex direction) {
    return std::ranges::count(drain.links, verify::get_link_index(direction)) > 0;
  });
  return crosses_drain && graph_.get_direction(path.front()).from != drain.router &&
         graph_.get_direction(path.back()).to != drain.router;
}

}  // namespace pomona

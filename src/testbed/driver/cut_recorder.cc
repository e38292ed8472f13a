#include "testbed/driver/cut_recorder.h"

#include <fmt/core.h>

#include "testbed/driver/schedule.h"

namespace pomona {
namespace {

using verify::DirectionIndex;

// Returns the target and the mode of a cut, a kill or a pause.
std::pair<std::string, std::string> describe_failure(const WorkloadAction& action) {
  if (const auto* cut = std::get_if<CutAction>(&action)) {
    return {cut->target.name, std::string(get_enum_name(cut->mode))};
  }
  if (const auto* kill = std::get_if<KillRouterAction>(&action)) {
    return {kill->router, "kill"};
  }
  return {std::get<PauseRouterAction>(action).router, "pause"};
}

bool has_failed(const CutRecord& record, DirectionIndex direction) {
  return std::ranges::binary_search(record.failed_links, verify::get_link_index(direction));
}

}  // namespace

CutRecorder::CutRecorder(const verify::HistoryChecker& checker, const Timers& timers)
    : checker_(checker),
      graph_(checker.get_mirror().get_graph()),
      timers_(timers),
      faults_(graph_.get_topology()) {}

void CutRecorder::process_item(UnixTime time, const verify::HistoryItem& item) {
  std::erase_if(open_cuts_, [&](const OpenCut& cut) {
    return records_[cut.record_index].time + verify::kRerouteDeadline < time;
  });
  if (const auto* actions = std::get_if<verify::InjectedActions>(&item)) {
    handle_actions(time, *actions);
    return;
  }
  for (const OpenCut& cut : open_cuts_) {
    if (const auto* entry = std::get_if<verify::RouterEvent>(&item)) {
      if (const auto* event = std::get_if<TunnelEvent>(&entry->event)) {
        handle_tunnel_event(time, cut, entry->router, *event);
      }
    } else if (const auto* snapshot = std::get_if<verify::TunnelsSnapshot>(&item)) {
      handle_snapshot(cut, *snapshot);
    }
  }
}

void CutRecorder::handle_actions(UnixTime time, const verify::InjectedActions& entry) {
  if (!std::ranges::any_of(entry.actions, verify::changes_topology)) {
    return;
  }
  if (!records_.empty() && !records_.back().next_topology_change) {
    records_.back().next_topology_change = time;
  }
  CutRecord record{.time = time, .at = entry.at, .usage = checker_.get_mirror().get_usage()};
  std::size_t failure_count = 0;
  for (const WorkloadAction& action : entry.actions) {
    faults_.apply_action(action);
    const auto window = get_restoration_window(action, timers_);
    if (!window) {
      continue;
    }
    record.window = std::max(record.window, *window);
    auto [target, mode] = describe_failure(action);
    if (++failure_count == 1) {
      std::tie(record.target, record.mode) = std::tuple(std::move(target), std::move(mode));
    } else if (mode != record.mode) {
      record.mode = "mixed";
    }
    for (verify::LinkIndex link = 0; link < graph_.get_link_count(); ++link) {
      if (record.usage.is_live[link] && !faults_.is_link_live(link)) {
        record.usage.is_live[link] = false;
        record.failed_links.push_back(link);
      }
    }
  }
  for (const OpenCut& cut : open_cuts_) {
    credit_repairs(time, cut);
  }
  if (failure_count > 1) {
    record.target += fmt::format(" and {} more", failure_count - 1);
  }
  if (failure_count > 0) {
    open_cut(std::move(record));
  }
}

void CutRecorder::open_cut(CutRecord record) {
  std::ranges::sort(record.failed_links);
  const auto crosses_cut = [&](const auto& tunnel) {
    return std::ranges::any_of(tunnel.path, [&](DirectionIndex direction) {
      return !record.usage.is_live[verify::get_link_index(direction)] && has_failed(record, direction);
    });
  };
  record.tunnels = checker_.collect_tunnels(crosses_cut);
  OpenCut cut{.record_index = records_.size()};
  for (const verify::RoutedTunnel& tunnel : record.tunnels) {
    if (crosses_cut(tunnel)) {
      cut.affected[graph_.get_tunnel_id(tunnel.head_end, tunnel.name)] = record.outcomes.size();
    }
    record.outcomes.push_back({.is_affected = crosses_cut(tunnel)});
  }
  records_.push_back(std::move(record));
  open_cuts_.push_back(std::move(cut));
}

// A fault that ends before it is detected may leave a tunnel up on its path, which works again from then on.
void CutRecorder::credit_repairs(UnixTime time, const OpenCut& cut) {
  CutRecord& record = records_[cut.record_index];
  for (const auto& [id, index] : cut.affected) {
    TunnelOutcome& outcome = record.outcomes[index];
    const verify::Path& path = record.tunnels[index].path;
    if (!outcome.restore_time && !outcome.has_gone_down && checker_.get_mirror().find_tunnel(id) != nullptr &&
        avoids_cut(record, path)) {
      outcome.restore_time = time - record.time;
      outcome.metric = graph_.compute_metric(path);
    }
  }
}

void CutRecorder::handle_tunnel_event(UnixTime time, const OpenCut& cut, verify::RouterIndex router,
                                      const TunnelEvent& event) {
  CutRecord& record = records_[cut.record_index];
  const TunnelId id = graph_.get_tunnel_id(router, event.name);
  const auto affected = cut.affected.find(id);
  const bool is_preempted = event.state == TunnelState::kDown && event.cause == ChangeCause::kPreemption;
  if (is_preempted) {
    record.preempted[id] = affected == cut.affected.end() ? event.bandwidth_mbps : 0;
  } else if (event.state != TunnelState::kDown && record.preempted.contains(id)) {
    record.preempted[id] = 0;
  }
  if (affected == cut.affected.end()) {
    return;
  }
  TunnelOutcome& outcome = record.outcomes[affected->second];
  if (event.state == TunnelState::kDeleted) {
    outcome.is_deleted = !outcome.restore_time;
  } else if (event.state == TunnelState::kDown) {
    // Only a later failure of the new path leaves a restoration standing.
    if (is_preempted || !outcome.has_gone_down) {
      outcome.restore_time.reset();
    }
    outcome.has_gone_down = true;
  } else if (const auto path = graph_.resolve_path(router, event.path);
             !outcome.restore_time && path && avoids_cut(record, *path)) {
    outcome = {.is_affected = true,
               .restore_time = time - record.time,
               .has_gone_down = true,
               .metric = graph_.compute_metric(*path),
               .setup = event.setup};
  }
}

// A snapshot that replaces lost events shows each tunnel's last change, which is never earlier than its
// first.
void CutRecorder::handle_snapshot(const OpenCut& cut, const verify::TunnelsSnapshot& snapshot) {
  CutRecord& record = records_[cut.record_index];
  if (checker_.get_mirror().get_router(snapshot.router).tunnels_exact_after != verify::kEndOfTime) {
    return;
  }
  record.has_event_gaps = true;
  for (const TunnelView& view : snapshot.tunnels) {
    if (view.is_up && view.path_changed > record.time &&
        view.path_changed <= record.time + verify::kRerouteDeadline) {
      handle_tunnel_event(view.path_changed, cut, snapshot.router,
                          {.name = view.name, .state = TunnelState::kUp, .path = view.path});
    }
  }
}

bool CutRecorder::avoids_cut(const CutRecord& record, const verify::Path& path) const {
  return std::ranges::none_of(path, [&](DirectionIndex direction) {
    return !faults_.is_link_live(verify::get_link_index(direction)) && has_failed(record, direction);
  });
}

}  // namespace pomona

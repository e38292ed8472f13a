#include "testbed/driver/cut_recorder.h"

#include <absl/container/flat_hash_set.h>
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

void set_restore_time(CutRecord& record, std::size_t index, Duration elapsed, bool is_restored) {
  std::optional<Duration>& restore_time = record.outcomes[index].restore_time;
  if (restore_time.has_value() != is_restored) {
    restore_time = is_restored ? std::optional(elapsed) : std::nullopt;
    record.net_changes.emplace_back(elapsed, record.tunnels[index].bandwidth_mbps * (is_restored ? 1 : -1));
  }
}

UnixTime find_last_failure(const verify::NetworkMirror& mirror, TunnelId tunnel) {
  UnixTime last_failure;
  for (const DirectionIndex direction : mirror.find_tunnel(tunnel)->path) {
    last_failure = std::max(last_failure, mirror.get_link(verify::get_link_index(direction)).last_failure);
  }
  return last_failure;
}

// Returns the bandwidth that was down.
Mbps end_outage(std::map<TunnelId, CutVictim>& victims, TunnelId id, Duration elapsed) {
  const auto victim = victims.find(id);
  if (victim == victims.end() || !victim->second.down_since) {
    return 0;
  }
  victim->second.outage += elapsed - *std::exchange(victim->second.down_since, std::nullopt);
  return std::exchange(victim->second.down_mbps, 0);
}

}  // namespace

CutRecorder::CutRecorder(const verify::HistoryChecker& checker, const Timers& timers)
    : checker_(checker),
      graph_(checker.get_mirror().get_graph()),
      timers_(timers),
      faults_(graph_.get_topology()),
      dampers_(graph_.get_direction_count()) {}

void CutRecorder::process_item(UnixTime time, const verify::HistoryItem& item) {
  close_cuts(time);
  run_follow_ups(time);
  if (const auto* actions = std::get_if<verify::InjectedActions>(&item)) {
    handle_actions(time, *actions);
    return;
  }
  if (const auto* entry = std::get_if<verify::RouterEvent>(&item)) {
    record_adjacency_loss(time, *entry);
  }
  for (OpenCut& cut : open_cuts_) {
    if (const auto* entry = std::get_if<verify::RouterEvent>(&item)) {
      if (const auto* event = std::get_if<TunnelEvent>(&entry->event)) {
        handle_tunnel_event(time, cut, entry->router, *event);
      }
    } else if (const auto* snapshot = std::get_if<verify::TunnelsSnapshot>(&item)) {
      handle_snapshot(cut, *snapshot);
    }
  }
}

void CutRecorder::record_adjacency_loss(UnixTime time, const verify::RouterEvent& entry) {
  if (const auto* event = std::get_if<AdjacencyEvent>(&entry.event); event != nullptr && !event->is_up) {
    if (const auto direction = graph_.find_direction(entry.router, event->link)) {
      dampers_[*direction].record_loss(TimePoint(time.time_since_epoch()));
    }
  }
}

// Returns whether the link was unstable at any time since the last change of the topology.
bool CutRecorder::is_unstable(DirectionIndex direction) const {
  return std::max(dampers_[direction].get_stable_time(),
                  dampers_[verify::get_reverse_direction(direction)].get_stable_time()) >
         TimePoint(last_topology_change_.time_since_epoch());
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
  last_topology_change_ = time;
  settling_indices_.clear();
  const auto repaired = std::ranges::partition(unrepaired_indices_, [&](std::size_t index) {
    return !std::ranges::all_of(records_[index].failed_links,
                                std::bind_front(&FaultState::is_link_live, &faults_));
  });
  returning_indices_.assign(repaired.begin(), repaired.end());
  unrepaired_indices_.erase(repaired.begin(), repaired.end());
  if (entry.is_external) {
    record.mode = "host_loss";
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
  // A tunnel that is still reported up over an earlier failure belongs to that one.
  const auto was_intact = [&](const auto& tunnel) {
    return std::ranges::all_of(tunnel.path, [&](DirectionIndex direction) {
      return checker_.get_mirror().get_link(verify::get_link_index(direction)).is_live;
    });
  };
  const auto crosses_cut = [&](const auto& tunnel) {
    return std::ranges::any_of(tunnel.path,
                               [&](DirectionIndex direction) {
                                 return !record.usage.is_live[verify::get_link_index(direction)] &&
                                        has_failed(record, direction);
                               }) &&
           was_intact(tunnel);
  };
  record.tunnels = checker_.collect_tunnels(crosses_cut);
  OpenCut cut{.record_index = records_.size()};
  absl::flat_hash_set<TunnelId> recorded_ids;
  Priority highest_priority = kLowestPriority;
  for (const verify::RoutedTunnel& tunnel : record.tunnels) {
    recorded_ids.insert(graph_.get_tunnel_id(tunnel.head_end, tunnel.name));
    if (crosses_cut(tunnel)) {
      highest_priority = std::min(highest_priority, tunnel.priority);
      cut.affected[graph_.get_tunnel_id(tunnel.head_end, tunnel.name)] = record.outcomes.size();
    }
    record.outcomes.push_back({.is_affected = crosses_cut(tunnel)});
  }
  cut.possible_victims = checker_.collect_tunnels([&](const verify::MirroredTunnel& tunnel) {
    return tunnel.priority > highest_priority && was_intact(tunnel);
  });
  std::erase_if(cut.possible_victims, [&](const verify::RoutedTunnel& tunnel) {
    return recorded_ids.contains(graph_.get_tunnel_id(tunnel.head_end, tunnel.name));
  });
  record_setups_in_flight(cut);
  transfer_restored_tunnels(cut);
  settling_indices_.push_back(cut.record_index);
  unrepaired_indices_.push_back(cut.record_index);
  records_.push_back(std::move(record));
  open_cuts_.push_back(std::move(cut));
}

// A tunnel that was up again before `later_cut` hit it keeps its first time, and is timed anew from that cut.
void CutRecorder::transfer_restored_tunnels(const OpenCut& later_cut) {
  for (OpenCut& cut : open_cuts_) {
    absl::erase_if(cut.affected, [&](const auto& entry) {
      return later_cut.affected.contains(entry.first) &&
             records_[cut.record_index].outcomes[entry.second].restore_time;
    });
  }
}

void CutRecorder::run_follow_ups(UnixTime time) {
  if (time > last_topology_change_ + kMetricSettlingTime) {
    for (const std::size_t index : std::exchange(settling_indices_, {})) {
      record_settled_metrics(records_[index]);
    }
  }
  if (time > last_topology_change_ + kReturnTime) {
    for (const std::size_t index : std::exchange(returning_indices_, {})) {
      record_return_ratios(records_[index]);
    }
  }
}

void CutRecorder::record_settled_metrics(CutRecord& record) const {
  for (std::size_t index = 0; index < record.tunnels.size(); ++index) {
    const verify::MirroredTunnel* tunnel = checker_.get_mirror().find_tunnel(
        graph_.get_tunnel_id(record.tunnels[index].head_end, record.tunnels[index].name));
    if (tunnel != nullptr && !tunnel->path.empty()) {
      record.outcomes[index].settled_metric = graph_.compute_metric(tunnel->path);
    }
  }
}

void CutRecorder::record_return_ratios(CutRecord& record) const {
  const verify::NetworkMirror& mirror = checker_.get_mirror();
  std::size_t existing_count = 0;
  std::size_t short_count = 0;
  // Reoptimization avoids unstable links, so no tunnel is expected back on a path that has one.
  absl::flat_hash_set<TunnelId> damped_ids;
  for (std::size_t index = 0; index < record.tunnels.size(); ++index) {
    const TunnelId id = graph_.get_tunnel_id(record.tunnels[index].head_end, record.tunnels[index].name);
    const verify::MirroredTunnel* tunnel = mirror.find_tunnel(id);
    if (!record.outcomes[index].is_affected || tunnel == nullptr) {
      continue;
    }
    if (std::ranges::any_of(record.tunnels[index].path, std::bind_front(&CutRecorder::is_unstable, this))) {
      damped_ids.insert(id);
      continue;
    }
    ++existing_count;
    // A router moves no tunnel for a gain of 1% or less.
    const bool is_short =
        99 * graph_.compute_metric(tunnel->path) <= 100 * graph_.compute_metric(record.tunnels[index].path);
    short_count += is_short && !tunnel->path.empty() ? 1 : 0;
  }
  const auto crossing_count = std::ranges::count_if(mirror.get_tunnels(), [&](const auto& entry) {
    return !damped_ids.contains(entry.first) &&
           std::ranges::any_of(entry.second.path, [&](DirectionIndex direction) {
             return has_failed(record, direction) && !is_unstable(direction);
           });
  });
  if (existing_count > 0) {
    record.return_ratio = static_cast<double>(crossing_count) / static_cast<double>(existing_count);
    record.short_path_ratio = static_cast<double>(short_count) / static_cast<double>(existing_count);
  }
}

// A fault that ends before it is detected may leave a tunnel up on its path, which works again from then on.
void CutRecorder::credit_repairs(UnixTime time, const OpenCut& cut) {
  CutRecord& record = records_[cut.record_index];
  for (const auto& [id, index] : cut.affected) {
    TunnelOutcome& outcome = record.outcomes[index];
    const verify::Path& path = record.tunnels[index].path;
    const verify::MirroredTunnel* tunnel = checker_.get_mirror().find_tunnel(id);
    if (!outcome.restore_time && tunnel != nullptr && tunnel->path == path && avoids_cut(record, path)) {
      set_restore_time(record, index, time - record.time, /*is_restored=*/true);
      outcome.metric = graph_.compute_metric(path);
    }
  }
}

void CutRecorder::record_setups_in_flight(OpenCut& cut) const {
  const verify::NetworkMirror& mirror = checker_.get_mirror();
  for (DirectionIndex direction = 0; direction < graph_.get_direction_count(); ++direction) {
    for (const auto& [id, reserved_mbps] : mirror.get_direction(direction).reservations) {
      const verify::MirroredTunnel* tunnel = mirror.find_tunnel(id);
      const bool is_on_path =
          tunnel != nullptr &&
          std::ranges::count(tunnel->path, direction) + std::ranges::count(tunnel->standby_path, direction) >
              0;
      if (const Mbps extra_mbps = reserved_mbps - (is_on_path ? tunnel->bandwidth_mbps : 0); extra_mbps > 0) {
        cut.setups_in_flight[id].emplace_back(direction, extra_mbps);
      }
    }
  }
}

void CutRecorder::close_cuts(UnixTime time) {
  while (!open_cuts_.empty() &&
         records_[open_cuts_.front().record_index].time + verify::kRerouteDeadline < time) {
    OpenCut& cut = open_cuts_.front();
    CutRecord& record = records_[cut.record_index];
    for (const auto& [id, reservations] : cut.setups_in_flight) {
      for (const auto& [direction, reserved_mbps] : reservations) {
        record.usage.reserved_mbps[direction] -= reserved_mbps;
      }
    }
    if (!record.victims.empty() || std::ranges::any_of(record.outcomes, [](const TunnelOutcome& outcome) {
          return outcome.is_affected && !outcome.restore_time;
        })) {
      std::ranges::move(cut.possible_victims, std::back_inserter(record.tunnels));
      record.outcomes.resize(record.tunnels.size());
    }
    open_cuts_.erase(open_cuts_.begin());
  }
}

void CutRecorder::handle_tunnel_event(UnixTime time, OpenCut& cut, verify::RouterIndex router,
                                      const TunnelEvent& event) {
  CutRecord& record = records_[cut.record_index];
  const Duration elapsed = time - record.time;
  const TunnelId id = graph_.get_tunnel_id(router, event.name);
  const bool is_request_victim = record_victim(elapsed, cut, id, event);
  const verify::Path path = graph_.resolve_path(router, event.path).value_or(verify::Path());
  const auto affected = cut.affected.find(id);
  if (affected == cut.affected.end()) {
    if (const auto setup = cut.setups_in_flight.find(id); setup != cut.setups_in_flight.end()) {
      const verify::Path standby_path =
          graph_.resolve_path(router, event.standby_path).value_or(verify::Path());
      std::erase_if(setup->second, [&](const auto& hop) {
        return std::ranges::count(path, hop.first) + std::ranges::count(standby_path, hop.first) > 0;
      });
    }
    return;
  }
  TunnelOutcome& outcome = record.outcomes[affected->second];
  if (event.state == TunnelState::kDeleted) {
    outcome.is_deleted = !outcome.restore_time;
    return;
  }
  // A tunnel that loses its path again counts with its last time, unless a request preempted it.
  if (outcome.restore_time && checker_.get_mirror().is_outage(id, event) && !is_request_victim) {
    // A switch to a restored LSP reports only the end of the outage.
    const Duration lost =
        event.state == TunnelState::kDown
            ? elapsed
            : std::max(*outcome.restore_time, find_last_failure(checker_.get_mirror(), id) - record.time);
    set_restore_time(record, affected->second, lost, /*is_restored=*/false);
  }
  if (!outcome.restore_time && !path.empty() && avoids_cut(record, path)) {
    set_restore_time(record, affected->second, elapsed, /*is_restored=*/true);
    outcome.metric = graph_.compute_metric(path);
    outcome.setup = event.setup;
  }
}

bool CutRecorder::record_victim(Duration elapsed, OpenCut& cut, TunnelId id, const TunnelEvent& event) {
  CutRecord& record = records_[cut.record_index];
  const verify::MirroredTunnel* tunnel = checker_.get_mirror().find_tunnel(id);
  const bool was_up = cut.was_up.try_emplace(id, tunnel != nullptr && !tunnel->path.empty()).first->second;
  if (event.state != TunnelState::kDown) {
    if (const Mbps returned_mbps = end_outage(record.victims, id, elapsed); returned_mbps > 0) {
      record.net_changes.emplace_back(elapsed, returned_mbps);
    }
    end_outage(record.request_victims, id, elapsed);
    return false;
  }
  if (!event.preemptor || !checker_.get_mirror().is_outage(id, event)) {
    return false;
  }
  const TunnelId preemptor = make_tunnel_id(make_router_id(event.preemptor->head_end), event.preemptor->name);
  const bool is_charged = cut.affected.contains(preemptor) || record.victims.contains(preemptor);
  CutVictim& victim = (is_charged ? record.victims : record.request_victims)[id];
  victim.down_since = elapsed;
  // The outcome of an affected tunnel already counts its outage.
  victim.down_mbps = is_charged && (!was_up || cut.affected.contains(id)) ? 0 : event.bandwidth_mbps;
  if (is_charged) {
    record.net_changes.emplace_back(elapsed, -victim.down_mbps);
  }
  return !is_charged;
}

// A snapshot that replaces lost events shows each tunnel's last change, which is never earlier than its
// first.
void CutRecorder::handle_snapshot(OpenCut& cut, const verify::TunnelsSnapshot& snapshot) {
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

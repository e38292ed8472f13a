#include "testbed/driver/congestion_recorder.h"

#include "verify/checks/parallel.h"

namespace pomona {
namespace {

using verify::DirectionIndex;

// Loads that follow the first within this time form one step, such as the links of one hot spot.
constexpr Duration kStepLength = std::chrono::milliseconds(100);
constexpr Mbps kReliefPercent = 95;

bool is_load(const WorkloadAction& action) {
  return std::holds_alternative<SetLoadAction>(action);
}

}  // namespace

void CongestionRecorder::process_item(UnixTime time, const verify::HistoryItem& item) {
  sample_excess();
  last_item_time_ = time;
  is_episode_open_ = is_episode_open_ && time <= episodes_.back().time + verify::kConvergenceDeadline;
  if (const auto* entry = std::get_if<verify::RouterEvent>(&item)) {
    if (const auto* event = std::get_if<TunnelEvent>(&entry->event)) {
      handle_tunnel_event(time, entry->router, *event);
    }
  } else if (const auto* actions = std::get_if<verify::InjectedActions>(&item);
             actions != nullptr && std::ranges::any_of(actions->actions, is_load)) {
    last_load_at_ = actions->at;
    if (actions->at > step_end_) {
      handle_loads(time, actions->at);
    }
  }
}

CongestionReport CongestionRecorder::evaluate_episodes() {
  sample_excess();
  CongestionReport report = totals_;
  report.remaining_excess_mbps = checker_.get_mirror().get_total_excess();
  report.episodes.resize(episodes_.size());
  verify::run_in_parallel(
      episodes_.size(), checker_.get_mirror().get_graph().get_router_count(),
      [&](std::size_t index) { report.episodes[index] = evaluate_episode(episodes_[index]); });
  return report;
}

void CongestionRecorder::handle_loads(UnixTime time, Duration at) {
  const verify::NetworkGraph& graph = checker_.get_mirror().get_graph();
  Episode episode{.time = time, .report = {.at = at}, .usage = checker_.get_mirror().get_usage()};
  verify::LinkUsage& usage = episode.usage;
  for (auto event = std::ranges::lower_bound(events_, at, {}, &WorkloadEvent::at);
       event != events_.end() && event->at < at + kStepLength; ++event) {
    if (const auto* load = std::get_if<SetLoadAction>(&event->action)) {
      usage.load_mbps[graph.find_direction(graph.find_router(load->from).value(), load->link).value()] =
          load->load_mbps;
      step_end_ = event->at;
    }
  }
  episode.report.excess_mbps = verify::compute_total_excess(graph, usage);
  is_episode_open_ = episode.report.excess_mbps > checker_.get_mirror().get_total_excess();
  if (!is_episode_open_) {
    return;
  }
  const auto is_congested = [&](DirectionIndex direction) {
    return graph.compute_excess(direction, usage.reserved_mbps[direction] + usage.load_mbps[direction]) > 0;
  };
  for (DirectionIndex direction = 0; direction < graph.get_direction_count(); ++direction) {
    episode.report.congested_directions += is_congested(direction) ? 1 : 0;
  }
  episode.tunnels = checker_.collect_tunnels(
      [&](const verify::MirroredTunnel& tunnel) { return std::ranges::any_of(tunnel.path, is_congested); });
  episodes_.push_back(std::move(episode));
}

void CongestionRecorder::handle_tunnel_event(UnixTime time, verify::RouterIndex router,
                                             const TunnelEvent& event) {
  const TunnelId id = checker_.get_mirror().get_graph().get_tunnel_id(router, event.name);
  if (is_episode_open_) {
    CongestionEpisode& episode = episodes_.back().report;
    episode.down_tunnels += checker_.get_mirror().is_outage(id, event) ? 1 : 0;
    if (event.cause == ChangeCause::kCongestion) {
      ++episode.moves;
      episode.moved_mbps += event.bandwidth_mbps;
      episode.last_move = time - episodes_.back().time;
    }
  }
  if (event.state == TunnelState::kDeleted) {
    move_counts_.erase(id);
  } else if (event.cause == ChangeCause::kDrain) {
    ++totals_.drain_moves;
  } else if (event.cause == ChangeCause::kCongestion || event.cause == ChangeCause::kReoptimization) {
    MoveCounts& counts = move_counts_[id];
    counts.under_load += checker_.get_mirror().get_total_load() > 0 ? 1 : 0;
    totals_.max_moves_per_tunnel = std::max(totals_.max_moves_per_tunnel, ++counts.total);
    totals_.max_moves_under_load = std::max(totals_.max_moves_under_load, counts.under_load);
    if (event.cause == ChangeCause::kReoptimization) {
      ++totals_.return_moves;
      return;
    }
    ++totals_.moves;
    totals_.moved_mbps += event.bandwidth_mbps;
  }
}

// Records the effect of the previous item.
void CongestionRecorder::sample_excess() {
  if (!is_episode_open_ || last_load_at_ < step_end_) {
    return;
  }
  auto& changes = episodes_.back().excess_changes;
  if (const Mbps excess_mbps = checker_.get_mirror().get_total_excess();
      changes.empty() || changes.back().second != excess_mbps) {
    changes.emplace_back(last_item_time_ - episodes_.back().time, excess_mbps);
  }
}

CongestionEpisode CongestionRecorder::evaluate_episode(const Episode& episode) const {
  const verify::NetworkGraph& graph = checker_.get_mirror().get_graph();
  CongestionEpisode report = episode.report;
  verify::LinkUsage usage = episode.usage;
  for (const verify::Reroute& move : verify::plan_congestion_relief(graph, episode.tunnels, usage)) {
    ++report.planner_moves;
    report.planner_moved_mbps += episode.tunnels[move.tunnel_index].bandwidth_mbps;
  }
  report.planner_removed_mbps = report.excess_mbps - verify::compute_total_excess(graph, usage);
  report.excess_after_1s_mbps = report.remaining_excess_mbps = report.excess_mbps;
  for (const auto& [elapsed, excess_mbps] : episode.excess_changes) {
    if (!report.relief &&
        100 * (report.excess_mbps - excess_mbps) >= kReliefPercent * report.planner_removed_mbps) {
      report.relief = elapsed;
    }
    if (elapsed <= std::chrono::seconds(1)) {
      report.excess_after_1s_mbps = excess_mbps;
    }
    report.remaining_excess_mbps = excess_mbps;
  }
  return report;
}

}  // namespace pomona

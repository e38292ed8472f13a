#include "prediction/risk_recorder.h"

#include <algorithm>

#include "core/paths/obstacles.h"
#include "core/paths/path_check.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxExplainedTunnelCount = 8;

}  // namespace

RiskRecorder::RiskRecorder(const NetworkModel& initial, HeadEndModel& head_ends,
                           std::span<const TunnelIndex> watched_tunnels, FailurePrediction& prediction)
    : initial_(initial), head_ends_(head_ends), watched_tunnels_(watched_tunnels), prediction_(prediction) {
  prediction.is_edge_used.resize(initial.get_graph().get_edges().size());
}

void RiskRecorder::record_run(std::span<const TunnelIndex> lost_tunnels) {
  ++prediction_.run_count;
  for (const TunnelIndex index : head_ends_.get_changed_tunnels()) {
    for (const EdgeIndex edge : model_.get_tunnels()[index].list_held_edges()) {
      if (!initial_.get_tunnels()[index].holds(edge)) {
        prediction_.is_edge_used[edge] = true;
      }
    }
  }
  for (const TunnelIndex index : lost_tunnels) {
    ++prediction_.at_risk[index];
    record_bottleneck(index, {});
  }
  check_margins(lost_tunnels);
}

void RiskRecorder::check_margins(std::span<const TunnelIndex> lost_tunnels) {
  // The first has the highest priority.
  const auto loser =
      std::ranges::find_if(lost_tunnels, std::bind_front(&HeadEndModel::can_ever_fit, &head_ends_));
  const std::map<EdgeIndex, Priority>& taken_edges = head_ends_.get_preemption_edges();
  std::set<TunnelIndex> rivals;
  for (const auto& [edge, priority] : taken_edges) {
    std::ranges::copy_if(model_.get_tunnels_on(edge), std::inserter(rivals, rivals.end()),
                         [&](TunnelIndex index) { return get_priority(index) > priority; });
  }
  if (loser != lost_tunnels.end()) {
    std::ranges::copy_if(head_ends_.get_changed_tunnels(), std::inserter(rivals, rivals.end()),
                         [&](TunnelIndex index) { return get_priority(index) >= get_priority(*loser); });
  }
  for (const TunnelIndex index : rivals) {
    const ModelTunnel& initial = initial_.get_tunnels()[index];
    std::vector<EdgeIndex> kept_edges = model_.get_tunnels()[index].list_held_edges();
    if (kept_edges.empty() || initial.edges.empty() || prediction_.at_risk.contains(index)) {
      continue;
    }
    std::erase_if(kept_edges,
                  [&](EdgeIndex edge) { return taken_edges.contains(edge) || !initial.holds(edge); });
    if (lacks_margin(index, kept_edges)) {
      prediction_.at_risk.try_emplace(index);
      record_bottleneck(index, kept_edges);
    }
  }
}

bool RiskRecorder::lacks_margin(TunnelIndex index, std::span<const EdgeIndex> kept_edges) {
  const PathQuery& query = make_query(index, kept_edges);
  return check_path(head_ends_.get_view(), query, model_.get_tunnels()[index].edges) &&
         !head_ends_.get_finder().find_path(head_ends_.get_view(), query);
}

// A watched tunnel is in the way if unlimited bandwidth on its links would give the tunnel a path.
void RiskRecorder::record_bottleneck(TunnelIndex index, std::span<const EdgeIndex> kept_edges) {
  if (watched_tunnels_.empty() || prediction_.blocked_by_watched.contains(index)) {
    return;
  }
  std::vector<EdgeIndex> credited_edges(kept_edges.begin(), kept_edges.end());
  for (const TunnelIndex watched : watched_tunnels_) {
    if (watched != index && get_priority(watched) <= get_priority(index)) {
      std::ranges::copy(model_.get_tunnels()[watched].list_held_edges(), std::back_inserter(credited_edges));
    }
  }
  const bool is_blocked =
      credited_edges.size() > kept_edges.size() &&
      head_ends_.get_finder().find_path(head_ends_.get_view(), make_query(index, credited_edges));
  if (is_blocked) {
    prediction_.blocked_by_watched.insert(index);
  }
  const bool is_explained = std::ranges::count(watched_tunnels_, index) > 0 ||
                            prediction_.obstacles.size() < (is_blocked ? 2 : 1) * kMaxExplainedTunnelCount;
  if (is_explained && !prediction_.obstacles.contains(index)) {
    prediction_.obstacles[index] = list_obstacles(head_ends_.get_view(), make_query(index, kept_edges));
  }
}

// The result is valid until the next call.
PathQuery& RiskRecorder::make_query(TunnelIndex index, std::span<const EdgeIndex> credited_edges) {
  PathQuery& query = query_.emplace(model_, index).get();
  credits_.clear();
  for (const EdgeIndex edge : credited_edges) {
    credits_.push_back({edge, query.bandwidth_mbps, query.priority});
  }
  query.credits = credits_;
  query.level = AdmissionLevel::kPreempt;
  return query;
}

}  // namespace pomona

#include "prediction/risk_recorder.h"

#include <algorithm>

#include "core/paths/obstacles.h"
#include "core/paths/path_check.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxExplainedTunnelCount = 8;
// The losers of one run, and its preemptors, share a few cuts. Finding one visits the whole graph.
constexpr std::size_t kMaxCutSearchCount = 32;

}  // namespace

RiskRecorder::RiskRecorder(const NetworkModel& initial, HeadEndModel& head_ends,
                           std::span<const TunnelIndex> watched_tunnels, FailurePrediction& prediction)
    : initial_(initial), head_ends_(head_ends), watched_tunnels_(watched_tunnels), prediction_(prediction) {
  prediction.is_edge_used.resize(initial.get_graph().get_edges().size());
}

void RiskRecorder::record_run(std::span<const TunnelIndex> lost_tunnels) {
  ++prediction_.run_count;
  contested_edges_.clear();
  rivals_.clear();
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
  add_preemption_cuts();
  add_shortage_cuts(lost_tunnels);
  for (const auto& [index, is_victim_of_watched] : rivals_) {
    const ModelTunnel& tunnel = model_.get_tunnels()[index];
    if (tunnel.edges.empty() || initial_.get_tunnels()[index].edges.empty() ||
        (prediction_.at_risk.contains(index) && !is_victim_of_watched)) {
      continue;
    }
    const std::vector<EdgeIndex> kept_edges = list_kept_edges(index);
    const PathQuery& query = make_query(index, kept_edges);
    if (check_path(head_ends_.get_view(), query, tunnel.edges) &&
        !head_ends_.get_finder().find_path(head_ends_.get_view(), query)) {
      prediction_.at_risk.try_emplace(index);
      record_bottleneck(index, kept_edges);
      if (is_victim_of_watched) {
        prediction_.blocked_by_watched.insert(index);
      }
    }
  }
}

// With another timing, a tunnel preempts on another link of the cut that it could not cross otherwise.
void RiskRecorder::add_preemption_cuts() {
  std::set<TunnelIndex> preemptors;
  for (const auto& [edge, index] : head_ends_.get_preemptions()) {
    std::vector<EdgeIndex> cut{edge};
    const bool is_watched = std::ranges::count(watched_tunnels_, index) > 0;
    if ((preemptors.size() < kMaxCutSearchCount || is_watched) && preemptors.insert(index).second) {
      PathQuery& query = make_query(index, list_kept_edges(index));
      query.level = AdmissionLevel::kUnreservedOnly;
      std::ranges::copy(list_obstacles(head_ends_.get_view(), query), std::back_inserter(cut));
    }
    for (const EdgeIndex cut_edge : cut) {
      contested_edges_[cut_edge].is_preempted = true;
      for (const TunnelIndex other : model_.get_tunnels_on(cut_edge)) {
        if (get_priority(other) > get_priority(index)) {
          rivals_[other] |= is_watched;
        }
      }
    }
  }
}

// With another timing, the losers take the bandwidth that is left on their cuts.
void RiskRecorder::add_shortage_cuts(std::span<const TunnelIndex> lost_tunnels) {
  Mbps lost_mbps = 0;
  std::vector<std::pair<Priority, std::vector<EdgeIndex>>> cuts;
  for (const TunnelIndex index : lost_tunnels) {
    if (!head_ends_.can_ever_fit(index)) {
      continue;
    }
    if (cuts.size() < kMaxCutSearchCount) {
      std::vector<EdgeIndex> cut = list_obstacles(head_ends_.get_view(), make_query(index, {}));
      std::erase_if(cut, [this](EdgeIndex edge) {
        return !model_.get_graph().get_edge(edge).is_usable || head_ends_.get_view().is_avoided(edge);
      });
      if (std::ranges::none_of(cut, std::bind_front(&RiskRecorder::could_have_won, this, index))) {
        continue;
      }
      cuts.emplace_back(get_priority(index), std::move(cut));
    }
    lost_mbps += model_.get_tunnels()[index].view->spec.bandwidth_mbps;
  }
  for (const auto& [priority, cut] : cuts) {
    Mbps spare_mbps = -lost_mbps;
    for (const EdgeIndex edge : cut) {
      spare_mbps += head_ends_.get_view().get_unreserved_mbps(edge, priority);
    }
    for (const EdgeIndex edge : cut) {
      ContestedEdge& contested = contested_edges_[edge];
      contested.losing_priority = std::min(contested.losing_priority, priority);
      contested.spare_mbps = std::min(contested.spare_mbps, spare_mbps / std::ssize(cut));
    }
  }
  if (!cuts.empty()) {  // The first loser has the highest priority.
    for (const TunnelIndex index : head_ends_.get_changed_tunnels()) {
      if (get_priority(index) >= cuts.front().first) {
        rivals_.try_emplace(index);
      }
    }
  }
}

bool RiskRecorder::could_have_won(TunnelIndex index, EdgeIndex edge) const {
  const TunnelSpec& spec = model_.get_tunnels()[index].view->spec;
  Mbps available_mbps = initial_.get_graph().get_details(edge).unreserved_mbps[spec.priority];
  for (const TunnelIndex other : initial_.get_tunnels_on(edge)) {
    if (get_priority(other) <= spec.priority && head_ends_.get_changed_tunnels().contains(other)) {
      available_mbps += initial_.get_tunnels()[other].view->spec.bandwidth_mbps;
    }
  }
  return available_mbps >= spec.bandwidth_mbps;
}

// A tunnel that is not repaired releases even the edges that its new path has again. A protected one releases
// no LSP that remains or becomes its active one.
std::vector<EdgeIndex> RiskRecorder::list_kept_edges(TunnelIndex index) const {
  const ModelTunnel& tunnel = model_.get_tunnels()[index];
  const ModelTunnel& initial = initial_.get_tunnels()[index];
  const bool keeps_lsp = tunnel.is_protected() && !tunnel.edges.empty() &&
                         (tunnel.edges == initial.edges || tunnel.edges == initial.standby_edges);
  const bool has_changed = head_ends_.get_changed_tunnels().contains(index) && !keeps_lsp;
  std::vector<EdgeIndex> edges = tunnel.list_held_edges();
  std::erase_if(edges, [&](EdgeIndex edge) {
    const auto contested = contested_edges_.find(edge);
    return !initial.holds(edge) ||
           (contested != contested_edges_.end() && (has_changed || contested->second.is_preempted));
  });
  return edges;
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
      credited_edges.size() > kept_edges.size() && head_ends_.can_ever_fit(index) &&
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
  excluded_edges_.clear();
  for (const auto& [edge, contested] : contested_edges_) {
    if (query.priority >= contested.losing_priority && query.bandwidth_mbps > contested.spare_mbps &&
        std::ranges::count(credited_edges, edge) == 0) {
      excluded_edges_.push_back(edge);
    }
  }
  query.excluded_edges = excluded_edges_;
  return query;
}

}  // namespace pomona

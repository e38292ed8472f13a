#include "core/restoration/plan_computation.h"

#include <algorithm>

#include "core/paths/search_budget.h"

namespace pomona {
namespace {

constexpr int kSearchesPerStep = 24;
// Room for the requests that arrive between the plan and the cut.
constexpr Mbps kMarginPercent = 2;

}  // namespace

PlanComputation::PlanComputation(NetworkView& network, GroupId srlg, std::vector<PlannedTunnel> tunnels)
    : network_(network), srlg_(srlg), tunnels_(std::move(tunnels)), bandwidth_(network.get_graph()) {
  std::ranges::sort(tunnels_, {}, [](const PlannedTunnel& tunnel) {
    return std::tuple(tunnel.priority, -tunnel.bandwidth_mbps, tunnel.id);
  });
  // A tunnel is listed twice if it crosses the conduit twice, or was moving when the inventories were taken.
  const auto duplicates = std::ranges::unique(tunnels_, {}, &PlannedTunnel::id);
  tunnels_.erase(duplicates.begin(), duplicates.end());

  for (const EdgeIndex edge : network.get_srlg_index().find_edges(srlg)) {
    bandwidth_.set_avoided(edge, true);
  }
  for (const PlannedTunnel& tunnel : tunnels_) {
    for (const EdgeIndex edge : tunnel.current_edges) {
      bandwidth_.add_pending(edge, -tunnel.bandwidth_mbps);
    }
  }
  const Graph& graph = network.get_graph();
  margins_mbps_.resize(graph.get_edges().size());
  for (EdgeIndex edge = 0; edge < margins_mbps_.size(); ++edge) {
    margins_mbps_[edge] =
        static_cast<std::int32_t>(graph.get_details(edge).reservable_mbps * kMarginPercent / 100);
  }
}

bool PlanComputation::run_step() {
  SearchBudget budget(network_.get_finder(), kSearchesPerStep);
  while (budget.take_step()) {
    if (pass_indexes_.empty()) {
      if (!has_margins_ && next_priority_start_ == tunnels_.size()) {
        return true;
      }
      start_next_pass();
      continue;
    }
    const std::size_t index = pass_indexes_.back();
    pass_indexes_.pop_back();
    if (!place_tunnel(tunnels_[index]) && has_margins_) {
      unplaced_indexes_.push_back(index);
    }
  }
  return false;
}

std::vector<EdgeAssumption> PlanComputation::list_assumptions() const {
  std::vector<EdgeAssumption> assumptions;
  const auto edges = network_.get_graph().get_edges();
  for (EdgeIndex edge = 0; edge < edges.size(); ++edge) {
    if (const Mbps added_mbps = edges[edge].free_mbps - bandwidth_.get_free_mbps(edge); added_mbps > 0) {
      assumptions.push_back({edge, edges[edge].free_mbps, static_cast<std::int32_t>(added_mbps)});
    }
  }
  return assumptions;
}

void PlanComputation::start_next_pass() {
  has_margins_ = !has_margins_;
  apply_margins(has_margins_ ? 1 : -1);
  if (!has_margins_) {
    pass_indexes_ = std::exchange(unplaced_indexes_, {});
    return;
  }
  const Priority priority = tunnels_[next_priority_start_].priority;
  for (; next_priority_start_ < tunnels_.size() && tunnels_[next_priority_start_].priority == priority;
       ++next_priority_start_) {
    if (!tunnels_[next_priority_start_].is_head_end_routed) {
      pass_indexes_.push_back(next_priority_start_);
    }
  }
  std::ranges::reverse(pass_indexes_);
}

void PlanComputation::apply_margins(Mbps sign) {
  for (EdgeIndex edge = 0; edge < margins_mbps_.size(); ++edge) {
    bandwidth_.add_pending(edge, sign * margins_mbps_[edge]);
  }
}

bool PlanComputation::place_tunnel(PlannedTunnel& tunnel) {
  const Graph& graph = network_.get_graph();
  std::optional<Path> path = network_.get_finder().find_path(
      bandwidth_, {.source = graph.get_edge(tunnel.current_edges.front()).from,
                   .destination = graph.get_edge(tunnel.current_edges.back()).to,
                   .bandwidth_mbps = tunnel.bandwidth_mbps,
                   .priority = tunnel.priority,
                   .constraints = tunnel.constraints.get(),
                   .honors_avoided = true,
                   .allows_drained = true});
  if (!path) {
    return false;
  }
  tunnel.planned_edges = std::move(path->edges);
  for (const EdgeIndex edge : tunnel.planned_edges) {
    bandwidth_.add_pending(edge, tunnel.bandwidth_mbps);
  }
  return true;
}

}  // namespace pomona

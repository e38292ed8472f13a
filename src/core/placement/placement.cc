#include "core/placement/placement.h"

#include <algorithm>
#include <utility>

namespace pomona {
namespace {

// Room for the requests that arrive between the plan and the cut.
constexpr Mbps kMarginPercent = 2;
// Up to this share of a priority's tunnels may be left over before the order of placement changes.
constexpr std::ptrdiff_t kShortagePercent = 2;
// Each hop of a restoration costs two messages, so a hop adds this share of the mean link metric to the cost
// of a path. The distance bounds count only metrics, and are inflated by the same share.
constexpr std::uint32_t kHopCostPercent = 50;

std::uint32_t compute_hop_cost(const Graph& graph, std::span<const PlannedTunnel> tunnels) {
  std::uint64_t metric = 0;
  std::uint64_t hop_count = 0;
  for (const PlannedTunnel& tunnel : tunnels) {
    for (const EdgeIndex edge : tunnel.current_edges) {
      metric += graph.get_edge(edge).metric;
    }
    hop_count += tunnel.current_edges.size();
  }
  return hop_count == 0 ? 0 : static_cast<std::uint32_t>(metric * kHopCostPercent / 100 / hop_count);
}

}  // namespace

Placement::Placement(const Graph& graph, PathFinder& finder, const FailureScenario& failure,
                     std::vector<PlannedTunnel> tunnels)
    : graph_(graph),
      finder_(finder),
      tunnels_(std::move(tunnels)),
      hop_cost_(compute_hop_cost(graph, tunnels_)),
      bandwidth_(graph) {
  std::ranges::sort(tunnels_, {}, [](const PlannedTunnel& tunnel) {
    return std::tuple(tunnel.priority, -tunnel.bandwidth_mbps, tunnel.id);
  });
  // A tunnel is listed twice if it crosses the conduit twice, or was moving when the inventories were taken.
  const auto duplicates = std::ranges::unique(tunnels_, {}, &PlannedTunnel::id);
  tunnels_.erase(duplicates.begin(), duplicates.end());

  for (const EdgeIndex edge : failure.edges) {
    bandwidth_.set_avoided(edge, true);
  }
  for (const PlannedTunnel& tunnel : tunnels_) {
    add_reservation(tunnel.current_edges, -tunnel.bandwidth_mbps);
    for (const EdgeIndex edge : tunnel.current_edges) {
      bandwidth_.add_preemptible(edge, -tunnel.bandwidth_mbps);
      releases_[tunnel.priority].push_back({edge, tunnel.bandwidth_mbps});
    }
  }
  std::erase_if(tunnels_, [&](const PlannedTunnel& tunnel) {
    return std::ranges::count(failure.enclosed_nodes, graph.get_edge(tunnel.current_edges.front()).from) !=
           std::ranges::count(failure.enclosed_nodes, graph.get_edge(tunnel.current_edges.back()).to);
  });
  priority_tunnels_ = std::span(tunnels_).first(0);
  margins_mbps_.resize(graph.get_edges().size());
  for (EdgeIndex edge = 0; edge < margins_mbps_.size(); ++edge) {
    margins_mbps_[edge] =
        static_cast<std::int32_t>(graph.get_details(edge).reservable_mbps * kMarginPercent / 100);
  }
}

bool Placement::run_step(WorkBudget& budget) {
  WorkShare share(budget);
  while (share.take_step()) {
    if (pass_ == Pass::kLargestFirst && lacks_capacity()) {
      restart_smallest_first();
    } else if (!pass_tunnels_.empty()) {
      place_tunnel(*pass_tunnels_.back());
      pass_tunnels_.pop_back();
    } else if (!start_next_pass()) {
      return true;
    }
  }
  return false;
}

std::vector<EdgeAssumption> Placement::list_assumptions() const {
  std::vector<EdgeAssumption> assumptions;
  const auto edges = graph_.get_edges();
  for (EdgeIndex edge = 0; edge < edges.size(); ++edge) {
    if (const Mbps added_mbps = edges[edge].free_mbps - bandwidth_.get_free_mbps(edge); added_mbps > 0) {
      assumptions.push_back(
          {edge, edges[edge].free_mbps, static_cast<std::int32_t>(added_mbps), margins_mbps_[edge]});
    }
  }
  return assumptions;
}

void Placement::restart_smallest_first() {
  for (PlannedTunnel& tunnel : priority_tunnels_) {
    add_reservation(std::exchange(tunnel.planned_edges, {}), -tunnel.bandwidth_mbps);
  }
  has_shortage_ = true;
  start_pass(Pass::kSmallestFirst);
}

bool Placement::start_next_pass() {
  if (pass_ < Pass::kFillMargins) {
    start_pass(Pass::kFillMargins);
  } else if (pass_ == Pass::kFillMargins && priority_tunnels_.front().priority < kLowestPriority) {
    start_pass(Pass::kPreempt);
  } else {
    const std::span remaining(std::to_address(priority_tunnels_.end()), std::to_address(tunnels_.end()));
    if (remaining.empty()) {
      return false;
    }
    start_priority(
        std::ranges::equal_range(remaining, remaining.front().priority, {}, &PlannedTunnel::priority));
  }
  return true;
}

void Placement::start_priority(std::span<PlannedTunnel> tunnels) {
  // The graph counts only lower priorities as preemptible, so the other releases need no correction.
  for (std::vector<Credit>& releases : std::span(releases_).first(tunnels.front().priority + 1)) {
    for (const Credit& release : std::exchange(releases, {})) {
      bandwidth_.add_preemptible(release.edge, release.bandwidth_mbps);
    }
  }
  priority_tunnels_ = tunnels;
  start_pass(Pass::kLargestFirst);
}

void Placement::start_pass(Pass pass) {
  pass_ = pass;
  pass_failure_count_ = 0;
  pass_tunnels_.clear();
  set_margins(pass < Pass::kFillMargins);
  for (PlannedTunnel& tunnel : priority_tunnels_) {
    if (tunnel.is_unplaced()) {
      pass_tunnels_.push_back(&tunnel);
    }
  }
  if (pass == Pass::kLargestFirst || pass == Pass::kPreempt) {
    std::ranges::reverse(pass_tunnels_);
  }
}

bool Placement::lacks_capacity() const {
  return 100 * pass_failure_count_ > kShortagePercent * std::ssize(priority_tunnels_);
}

void Placement::set_margins(bool has_margins) {
  if (std::exchange(has_margins_, has_margins) != has_margins) {
    for (EdgeIndex edge = 0; edge < margins_mbps_.size(); ++edge) {
      bandwidth_.add_pending(edge, has_margins ? margins_mbps_[edge] : -margins_mbps_[edge]);
    }
  }
}

void Placement::place_tunnel(PlannedTunnel& tunnel) {
  std::optional<Path> path = finder_.find_path(
      bandwidth_,
      {.source = graph_.get_edge(tunnel.current_edges.front()).from,
       .destination = graph_.get_edge(tunnel.current_edges.back()).to,
       .bandwidth_mbps = tunnel.bandwidth_mbps,
       .priority = tunnel.priority,
       .level = pass_ == Pass::kPreempt ? AdmissionLevel::kPreempt : AdmissionLevel::kUnreservedOnly,
       .constraints = tunnel.constraints.get(),
       .hop_cost = hop_cost_,
       .bound_weight_percent = 100 + kHopCostPercent,
       .honors_avoided = true,
       .allows_drained = true});
  if (path) {
    tunnel.planned_edges = std::move(path->edges);
    tunnel.needs_preemption = path->needs_preemption;
    add_reservation(tunnel.planned_edges, tunnel.bandwidth_mbps);
  } else {
    ++pass_failure_count_;
  }
}

void Placement::add_reservation(std::span<const EdgeIndex> edges, Mbps delta_mbps) {
  for (const EdgeIndex edge : edges) {
    bandwidth_.add_pending(edge, delta_mbps);
  }
}

}  // namespace pomona

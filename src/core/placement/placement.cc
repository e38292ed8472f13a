#include "core/placement/placement.h"

#include <algorithm>
#include <utility>

#include "core/paths/edge_filter.h"

namespace pomona {
namespace {

// Bandwidth for the requests that arrive between the plan and the cut.
constexpr Mbps kMarginPercent = 2;
// Up to this share of a priority's tunnels may be left over before the order of placement changes.
constexpr std::ptrdiff_t kShortagePercent = 2;
// Each hop of a restoration costs two messages, so a hop adds this share of the mean link metric to the cost
// of a path. The distance bounds count only metrics, and are inflated by the same share.
constexpr std::uint32_t kHopCostPercent = 25;

// A short bypass is admitted by few routers, and its merge point is close to the failure. A tunnel gets one
// that lengthens its path by the first share, or by any amount if its repair would be late otherwise. All
// together lengthen the paths by the second share at most.
constexpr double kFreeStretch = 0.04;
constexpr double kStretchBudget = 0.02;
constexpr std::array kNarrowWindows{BypassWindow{3, 3}, BypassWindow{kMaxHopCount, 1}};

template <typename Field>
std::uint64_t sum_edges(const Graph& graph, std::span<const EdgeIndex> edges, Field field) {
  std::uint64_t sum = 0;
  for (const EdgeIndex edge : edges) {
    sum += graph.get_edge(edge).*field;
  }
  return sum;
}

double weigh_metric(const PlannedTunnel& tunnel, std::uint64_t metric) {
  return static_cast<double>(metric) * static_cast<double>(tunnel.bandwidth_mbps);
}

// The delay of the Splice and of the RepairResv.
Duration predict_repair_time(const Graph& graph, std::span<const EdgeIndex> path, LostRange lost,
                             const Bypass& bypass) {
  return Duration(sum_edges(graph, path.subspan(lost.end, bypass.merge_index - lost.end), &Edge::delay_us) +
                  sum_edges(graph, bypass.edges, &Edge::delay_us) +
                  sum_edges(graph, path.first(bypass.branch_index), &Edge::delay_us));
}

// No repair is faster than the delay from the failure to its head-end, so the 99th percentile of that.
Duration compute_target_time(const BandwidthView& view, std::span<const PlannedTunnel> tunnels) {
  std::vector<std::uint64_t> delays_us{0};
  for (const PlannedTunnel& tunnel : tunnels) {
    const auto prefix =
        std::span(tunnel.current_edges).first(find_lost_range(view, {}, tunnel.current_edges).end);
    delays_us.push_back(sum_edges(view.get_graph(), prefix, &Edge::delay_us));
  }
  const auto percentile = delays_us.begin() + std::ssize(delays_us) * 99 / 100;
  std::ranges::nth_element(delays_us, percentile);
  return Duration(*percentile);
}

std::uint32_t compute_hop_cost(const Graph& graph, std::span<const PlannedTunnel> tunnels) {
  std::uint64_t metric = 0;
  std::uint64_t hop_count = 0;
  for (const PlannedTunnel& tunnel : tunnels) {
    metric += sum_edges(graph, tunnel.current_edges, &Edge::metric);
    hop_count += tunnel.current_edges.size();
  }
  return hop_count == 0 ? 0 : static_cast<std::uint32_t>(metric * kHopCostPercent / 100 / hop_count);
}

}  // namespace

std::int32_t get_preferred_mbps(const Graph& graph, const Edge& edge) {
  if (!edge.is_usable || edge.is_drained || graph.get_node(edge.to).is_drained) {
    return 0;
  }
  return std::max(0, edge.free_mbps + std::min(0, edge.congestion_offset_mbps));
}

Placement::Placement(const Graph& graph, PathFinder& finder, const FailureScenario& failure,
                     std::vector<PlannedTunnel> tunnels)
    : graph_(graph),
      finder_(finder),
      tunnels_(std::move(tunnels)),
      hop_cost_(compute_hop_cost(graph, tunnels_)),
      initial_bandwidth_(graph),
      final_bandwidth_(graph) {
  std::ranges::sort(tunnels_, {}, [](const PlannedTunnel& tunnel) {
    return std::tuple(tunnel.priority, -tunnel.bandwidth_mbps, tunnel.id);
  });
  // A tunnel is listed twice if it crosses the conduit twice, or was moving when the inventories were taken.
  const auto duplicates = std::ranges::unique(tunnels_, {}, &PlannedTunnel::id);
  tunnels_.erase(duplicates.begin(), duplicates.end());

  for (const EdgeIndex edge : failure.edges) {
    initial_bandwidth_.set_avoided(edge, true);
    final_bandwidth_.set_avoided(edge, true);
  }
  target_time_ = compute_target_time(initial_bandwidth_, tunnels_);
  for (const PlannedTunnel& tunnel : tunnels_) {
    for (const EdgeIndex edge : tunnel.current_edges) {
      final_bandwidth_.add_pending(edge, -tunnel.bandwidth_mbps);
      final_bandwidth_.add_preemptible(edge, -tunnel.bandwidth_mbps);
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
    if (const Mbps added_mbps = edges[edge].free_mbps - initial_bandwidth_.get_free_mbps(edge);
        added_mbps > 0) {
      assumptions.push_back({edge, edges[edge].free_mbps, static_cast<std::int32_t>(added_mbps),
                             get_preferred_mbps(graph_, edges[edge])});
    }
  }
  return assumptions;
}

void Placement::restart_smallest_first() {
  for (PlannedTunnel& tunnel : priority_tunnels_) {
    add_reservation(tunnel, -1);
    tunnel.planned_edges.clear();
    tunnel.bypass.reset();
  }
  has_shortage_ = true;
  start_pass(Pass::kSmallestFirst);
}

bool Placement::start_next_pass() {
  if (pass_ < Pass::kFillMargins) {
    start_pass(Pass::kFillMargins);
  } else if (pass_ == Pass::kFillMargins) {
    start_pass(Pass::kNewPath);
  } else if (pass_ == Pass::kNewPath && priority_tunnels_.front().priority < kLowestPriority) {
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
      final_bandwidth_.add_preemptible(release.edge, release.bandwidth_mbps);
    }
  }
  priority_tunnels_ = tunnels;
  start_pass(Pass::kLargestFirst);
}

void Placement::start_pass(Pass pass) {
  pass_ = pass;
  pass_failure_count_ = 0;
  pass_tunnels_.clear();
  pass_cuts_.clear();
  set_margins(pass < Pass::kFillMargins);
  for (PlannedTunnel& tunnel : priority_tunnels_) {
    if (tunnel.is_unplaced()) {
      pass_tunnels_.push_back(&tunnel);
    }
  }
  if (pass == Pass::kLargestFirst || pass >= Pass::kNewPath) {
    std::ranges::reverse(pass_tunnels_);
  }
}

bool Placement::lacks_capacity() const {
  return 100 * pass_failure_count_ > kShortagePercent * std::ssize(priority_tunnels_);
}

void Placement::set_margins(bool has_margins) {
  if (std::exchange(has_margins_, has_margins) != has_margins) {
    for (EdgeIndex edge = 0; edge < margins_mbps_.size(); ++edge) {
      initial_bandwidth_.add_pending(edge, has_margins ? margins_mbps_[edge] : -margins_mbps_[edge]);
    }
  }
}

void Placement::place_tunnel(PlannedTunnel& tunnel) {
  const PathQuery query{
      .source = graph_.get_edge(tunnel.current_edges.front()).from,
      .destination = graph_.get_edge(tunnel.current_edges.back()).to,
      .bandwidth_mbps = tunnel.bandwidth_mbps,
      .priority = tunnel.priority,
      .level = pass_ == Pass::kPreempt ? AdmissionLevel::kPreempt : AdmissionLevel::kUnreservedOnly,
      .constraints = tunnel.constraints.get(),
      .hop_cost = hop_cost_,
      .bound_weight_percent = 100 + kHopCostPercent,
      .honors_avoided = true,
      .allows_drained = true};
  const bool keeps_path = pass_ < Pass::kNewPath;
  const BandwidthView& view = keeps_path ? initial_bandwidth_ : final_bandwidth_;
  if (pass_cuts_.is_blocked(view, tunnel.current_edges, tunnel.bandwidth_mbps, keeps_path)) {
    ++pass_failure_count_;
    return;
  }
  if (keeps_path) {
    place_bypass(tunnel, query);
  } else if (std::optional<Path> path = finder_.find_path(final_bandwidth_, query)) {
    tunnel.planned_edges = std::move(path->edges);
    tunnel.needs_preemption = path->needs_preemption;
  }
  tunnel.penalties = assess_penalties(view, tunnel.bypass ? tunnel.bypass->edges : tunnel.planned_edges,
                                      tunnel.current_edges, tunnel.bandwidth_mbps);
  add_reservation(tunnel, 1);
  if (tunnel.planned_edges.empty() && pass_ != Pass::kPreempt) {
    ++pass_failure_count_;
    pass_cuts_.record_failure(view, tunnel.current_edges, tunnel.bandwidth_mbps, keeps_path);
  }
}

void Placement::place_bypass(PlannedTunnel& tunnel, const PathQuery& query) {
  std::optional<BypassChoice> choice =
      can_keep_bypass(tunnel, query) ? *tunnel.previous_choice : choose_bypass(tunnel, query);
  const auto is_drained = [&](const BypassChoice& candidate) {
    return assess_penalties(initial_bandwidth_, candidate.bypass.edges, tunnel.current_edges,
                            tunnel.bandwidth_mbps)
        .is_drained;
  };
  // A bypass without a drain may fit into the margins.
  if (choice && has_margins_ && is_drained(*choice)) {
    set_margins(false);
    if (auto undrained = choose_bypass(tunnel, query); undrained && !is_drained(*undrained)) {
      choice = std::move(undrained);
    }
    set_margins(true);
  }
  // A tunnel of a higher priority may count on the release of what this one would keep.
  const auto has_capacity = [&](EdgeIndex edge) {
    return final_bandwidth_.get_free_mbps(edge) >= tunnel.bandwidth_mbps;
  };
  const std::span<const EdgeIndex> path = tunnel.current_edges;
  if (!choice || !std::ranges::all_of(path.first(choice->bypass.branch_index), has_capacity) ||
      !std::ranges::all_of(path.subspan(choice->bypass.merge_index), has_capacity)) {
    return;
  }
  tunnel.planned_edges = choice->bypass.apply(path);
  tunnel.bypass = std::move(choice->bypass);
  tunnel.best_metric = choice->best_metric;
  const double best_metric = weigh_metric(tunnel, tunnel.best_metric);
  best_metric_sum_ += best_metric;
  added_metric_sum_ +=
      weigh_metric(tunnel, sum_edges(graph_, tunnel.planned_edges, &Edge::metric)) - best_metric;
}

bool Placement::can_keep_bypass(const PlannedTunnel& tunnel, const PathQuery& query) const {
  if (tunnel.previous_choice == nullptr) {
    return false;
  }
  const Bypass& bypass = tunnel.previous_choice->bypass;
  const EdgeFilter filter(initial_bandwidth_, query);
  return std::ranges::none_of(bypass.edges,
                              [&](EdgeIndex edge) {
                                const EdgeVerdict verdict = filter.assess_edge(edge);
                                return verdict.rejection || verdict.is_drained || verdict.is_congested;
                              }) &&
         meets_constraints(initial_bandwidth_, query.constraints, bypass.apply(tunnel.current_edges));
}

std::optional<BypassChoice> Placement::choose_bypass(const PlannedTunnel& tunnel, const PathQuery& query) {
  const std::span<const EdgeIndex> path = tunnel.current_edges;
  const LostRange lost = find_lost_range(initial_bandwidth_, {}, path);
  std::optional<Bypass> chosen =
      lost.end > 0 ? find_bypass(finder_, initial_bandwidth_, query, path, lost, {}) : std::nullopt;
  if (!chosen) {
    return std::nullopt;
  }
  const auto measure_metric = [&](const Bypass& bypass) {
    return sum_edges(graph_, bypass.apply(path), &Edge::metric);
  };
  const std::uint64_t unweighted_best_metric = measure_metric(*chosen);
  const double best_metric = weigh_metric(tunnel, unweighted_best_metric);
  for (const BypassWindow window : kNarrowWindows) {
    const Duration time = predict_repair_time(graph_, path, lost, *chosen);
    const bool is_late = time > target_time_;
    const bool is_within = chosen->branch_index + window.upstream_edge_count >= lost.begin &&
                           chosen->merge_index <= lost.end + window.downstream_edge_count;
    if (is_within || (!is_late && window.upstream_edge_count == kMaxHopCount)) {
      continue;
    }
    std::optional<Bypass> narrow = find_bypass(finder_, initial_bandwidth_, query, path, lost, window);
    const double added_metric = narrow ? weigh_metric(tunnel, measure_metric(*narrow)) - best_metric : 0;
    if (narrow && added_metric_sum_ + added_metric <= kStretchBudget * (best_metric_sum_ + best_metric) &&
        (is_late ? predict_repair_time(graph_, path, lost, *narrow) < time
                 : added_metric <= kFreeStretch * best_metric)) {
      chosen = std::move(narrow);
    }
  }
  return BypassChoice{std::move(*chosen), unweighted_best_metric};
}

void Placement::add_reservation(const PlannedTunnel& tunnel, Mbps factor) {
  for (const EdgeIndex edge : tunnel.planned_edges) {
    final_bandwidth_.add_pending(edge, factor * tunnel.bandwidth_mbps);
    if (std::ranges::count(tunnel.current_edges, edge) == 0) {
      initial_bandwidth_.add_pending(edge, factor * tunnel.bandwidth_mbps);
    }
  }
}

}  // namespace pomona

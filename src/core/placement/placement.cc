#include "core/placement/placement.h"

#include <algorithm>
#include <utility>

#include "core/paths/edge_filter.h"
#include "core/paths/path_check.h"

namespace pomona {
namespace {

// Bandwidth for the requests that arrive between the plan and the cut.
constexpr Mbps kMarginPercent = 2;
// A repair costs the same messages whatever its bandwidth. So the smallest tunnels, up to this share of all
// bandwidth, get the shortest bypasses. See journal/small-tunnels-first.md.
constexpr Mbps kSmallTunnelsPercent = 20;
// Each hop of a restoration costs two messages, so a hop adds this share of the mean link metric to the cost
// of a path. The distance bounds count only metrics, and are inflated by the same share.
constexpr std::uint32_t kHopCostPercent = 25;

// A short bypass is admitted by few routers, and its merge point is close to the failure. A tunnel gets one
// that lengthens its path by the first share, or by any amount if its repair would be late otherwise. All
// together lengthen the paths by the second share at most.
constexpr double kFreeStretch = 0.04;
constexpr double kStretchBudget = 0.02;
constexpr std::array kNarrowWindows{BypassWindow{3, 3}, BypassWindow{kMaxHopCount, 1}};

// A tunnel shares a bypass if that costs little: the added cost is at most its own metric and, weighted by
// its bandwidth, at most this share of the mean weighted metric of all paths. So the largest tunnels search.
constexpr double kMaxSharedStretch = 0.5;
// A late repair that also takes this long searches for a faster bypass. It is a quarter of the 50 ms that
// carriers ask for.
constexpr Duration kMaxSharedRepairTime = std::chrono::microseconds(12'500);
// A search of this many expansions has gone around full links, and one in a narrow window would cost as much.
// So that follows only for a repair that takes over kMaxSharedRepairTime. See journal/plans-in-a-shortage.md.
constexpr std::uint64_t kMaxLocalExpansionCount = 100;
// A smaller plan costs little, and so has the best bypasses.
constexpr std::size_t kMinSharingTunnelCount = 32;
// The mean metrics, the target time and the pool's first bypasses come from about this many tunnels.
constexpr std::size_t kSampleCount = 256;
constexpr WorkUnits kKeptTunnelUnits = 1;
constexpr WorkUnits kSharedBypassUnits = 12;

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

bool is_within(const Bypass& bypass, LostRange lost, BypassWindow window) {
  return bypass.branch_index + window.upstream_edge_count >= lost.begin &&
         bypass.merge_index <= lost.end + window.downstream_edge_count;
}

void set_choice(PlannedTunnel& tunnel, PlanChoice choice) {
  const auto tie_fields = [](const PlanChoice& fields) {
    return std::tie(fields.outcome, fields.penalties.is_drained, fields.penalties.is_congested,
                    fields.route.branch_index, fields.route.merge_index, fields.route.edges);
  };
  tunnel.is_choice_new |= tie_fields(tunnel.choice) != tie_fields(choice);
  tunnel.choice = std::move(choice);
}

Mbps get_margin(const Graph& graph, EdgeIndex edge) {
  return Mbps{graph.get_details(edge).reservable_mbps} * kMarginPercent / 100;
}

std::vector<PlannedTunnel*> list_small_tunnels(std::vector<PlannedTunnel*> tunnels) {
  std::vector<Mbps> bandwidths_mbps;
  Mbps total_mbps = 0;
  for (const PlannedTunnel* tunnel : tunnels) {
    bandwidths_mbps.push_back(tunnel->bandwidth_mbps);
    total_mbps += tunnel->bandwidth_mbps;
  }
  std::ranges::sort(bandwidths_mbps);
  Mbps sum_mbps = 0;
  const auto limit = std::ranges::find_if(bandwidths_mbps, [&](Mbps bandwidth_mbps) {
    sum_mbps += bandwidth_mbps;
    return 100 * sum_mbps >= kSmallTunnelsPercent * total_mbps;
  });
  std::erase_if(tunnels, [&](const PlannedTunnel* tunnel) { return tunnel->bandwidth_mbps >= *limit; });
  return tunnels;
}

}  // namespace

std::vector<PlannedTunnel*> list_addresses(std::span<PlannedTunnel> tunnels) {
  std::vector<PlannedTunnel*> addresses;
  addresses.reserve(tunnels.size());
  for (PlannedTunnel& tunnel : tunnels) {
    addresses.push_back(&tunnel);
  }
  return addresses;
}

std::int32_t get_preferred_mbps(const Graph& graph, const Edge& edge) {
  if (!edge.is_usable || edge.is_drained || graph.get_node(edge.to).is_drained) {
    return 0;
  }
  return std::max(0, edge.free_mbps + std::min(0, edge.congestion_offset_mbps));
}

Placement::Placement(const Graph& graph, PathFinder& finder, const FailureScenario& failure,
                     std::vector<PlannedTunnel*> tunnels)
    : graph_(graph),
      finder_(finder),
      failed_edges_(failure.edges),
      tunnels_(std::move(tunnels)),
      initial_bandwidth_(graph),
      is_loaded_(graph.get_edges().size()) {
  for (const EdgeIndex edge : failure.edges) {
    initial_bandwidth_.set_avoided(edge, true);
  }
  const auto is_enclosed = [&](NodeIndex node) {
    return std::ranges::count(failure.enclosed_nodes, node) > 0;
  };
  std::erase_if(tunnels_, [&](PlannedTunnel* tunnel) {
    tunnel->is_placed = false;
    const bool is_released =
        tunnel->is_head_end_routed || is_enclosed(graph.get_edge(tunnel->current_edges.front()).from) !=
                                          is_enclosed(graph.get_edge(tunnel->current_edges.back()).to);
    if (is_released) {
      released_tunnels_.push_back(tunnel);
    }
    return is_released;
  });
  // A tunnel that is moving may be listed with two paths.
  std::ranges::stable_sort(tunnels_, {}, [](const PlannedTunnel* tunnel) {
    return std::tuple(tunnel->priority, -tunnel->bandwidth_mbps, tunnel->id);
  });
  priority_tunnels_ = std::span(tunnels_).first(0);
  small_tunnels_ = list_small_tunnels(tunnels_);
  const auto restricted = std::ranges::find_if(
      tunnels_, [](const PlannedTunnel* tunnel) { return tunnel->choice.outcome > PlanOutcome::kBypass; });
  lowest_early_priority_ = restricted == tunnels_.end() ? kLowestPriority : (*restricted)->priority;
}

bool Placement::run_step(WorkBudget& budget) {
  for (WorkShare share(budget, kKeptTunnelUnits); share.take_step();) {
    if (!pass_tunnels_.empty()) {
      budget.charge(is_keeping() ? 0 : kSharedBypassUnits);
      place_tunnel(*pass_tunnels_.back());
      pass_tunnels_.pop_back();
    } else if (!start_next_pass()) {
      set_margins(false);
      return true;
    }
  }
  return false;
}

std::vector<EdgeAssumption> Placement::list_assumptions() const {
  std::vector<EdgeAssumption> assumptions;
  for (const EdgeIndex index : loaded_edges_) {
    if (const Mbps added_mbps = initial_bandwidth_.get_pending_mbps(index); added_mbps > 0) {
      const Edge& edge = graph_.get_edge(index);
      assumptions.push_back(
          {index, edge.free_mbps, static_cast<std::int32_t>(added_mbps), get_preferred_mbps(graph_, edge)});
    }
  }
  return assumptions;
}

bool Placement::start_next_pass() {
  if (pass_ < Pass::kFillMargins) {
    start_pass(static_cast<Pass>(static_cast<int>(pass_) + 1));
  } else if (pass_ == Pass::kFillMargins) {
    start_pass(undo_lower_priorities() ? Pass::kKeepSmall : Pass::kNewPath);
  } else if (pass_ == Pass::kNewPath && priority_tunnels_.front()->priority < kLowestPriority) {
    start_pass(Pass::kPreempt);
  } else {
    for (PlannedTunnel* tunnel : priority_tunnels_) {
      if (!tunnel->is_placed) {
        set_choice(*tunnel, {PlanOutcome::kNoCapacity});
      }
    }
    if (priority_tunnels_.data() + priority_tunnels_.size() == tunnels_.data() + tunnels_.size()) {
      return false;
    }
    start_priority();
  }
  return true;
}

void Placement::start_priority() {
  const std::span remaining(std::to_address(priority_tunnels_.end()), std::to_address(tunnels_.end()));
  priority_tunnels_ =
      std::ranges::equal_range(remaining, remaining.front()->priority, {}, &PlannedTunnel::priority);
  if (final_bandwidth_) {
    create_final_bandwidth();
  }
  start_pass(Pass::kKeepSmall);
}

bool Placement::undo_lower_priorities() {
  if (std::ranges::all_of(priority_tunnels_, &PlannedTunnel::is_placed)) {
    return false;
  }
  lowest_early_priority_ = priority_tunnels_.front()->priority;
  bool has_undone = false;
  for (PlannedTunnel* tunnel : small_tunnels_) {
    if (tunnel->is_placed && tunnel->priority > lowest_early_priority_) {
      set_placed(*tunnel, false);
      has_undone = true;
    }
  }
  return has_undone;
}

void Placement::start_pass(Pass pass) {
  pass_ = pass;
  pass_tunnels_.clear();
  pass_cuts_.clear();
  const Priority priority = priority_tunnels_.front()->priority;
  for (PlannedTunnel* tunnel : pass < Pass::kKeep ? small_tunnels_ : priority_tunnels_) {
    if (!tunnel->is_placed && tunnel->priority >= priority &&
        tunnel->priority <= std::max(priority, lowest_early_priority_) &&
        (pass > Pass::kLargestFirst || tunnel->choice.outcome <= PlanOutcome::kBypass)) {
      pass_tunnels_.push_back(tunnel);
    }
  }
  if (pass_tunnels_.empty()) {
    return;
  }
  // A kept bypass may use the margin, so that a small change evicts none.
  set_margins(pass == Pass::kSmall || pass == Pass::kLargestFirst);
  if (has_margins_ || pass >= Pass::kNewPath) {
    std::ranges::reverse(pass_tunnels_);
  }
  if (!is_keeping() && !pool_) {
    prepare_searches();
  }
  if (pass >= Pass::kNewPath && !final_bandwidth_) {
    create_final_bandwidth();
  }
}

void Placement::create_final_bandwidth() {
  BandwidthView& view = final_bandwidth_.emplace(graph_);
  for (const EdgeIndex edge : failed_edges_) {
    view.set_avoided(edge, true);
  }
  for (const auto* tunnels : {&tunnels_, &released_tunnels_}) {
    for (const PlannedTunnel* tunnel : *tunnels) {
      for (const EdgeIndex edge : tunnel->current_edges) {
        view.add_pending(edge, -tunnel->bandwidth_mbps);
        // The graph counts lower priorities as preemptible, although the failure releases them.
        if (tunnel->priority > priority_tunnels_.front()->priority) {
          view.add_preemptible(edge, -tunnel->bandwidth_mbps);
        }
      }
      for (const EdgeIndex edge : tunnel->is_placed ? tunnel->make_planned_path() : EdgeList()) {
        view.add_pending(edge, tunnel->bandwidth_mbps);
      }
    }
  }
}

void Placement::prepare_searches() {
  std::uint64_t metric = 0;
  std::uint64_t hop_count = 0;
  std::vector<std::uint64_t> delays_us;
  const std::size_t stride = 1 + tunnels_.size() / kSampleCount;
  for (std::size_t index = 0; index < tunnels_.size(); index += stride) {
    const std::span<const EdgeIndex> path = tunnels_[index]->current_edges;
    const std::uint64_t path_metric = sum_edges(graph_, path, &Edge::metric);
    metric += path_metric;
    mean_weighted_metric_ += weigh_metric(*tunnels_[index], path_metric);
    hop_count += path.size();
    delays_us.push_back(
        sum_edges(graph_, path.first(find_lost_range(initial_bandwidth_, {}, path).end), &Edge::delay_us));
  }
  hop_cost_ = static_cast<std::uint32_t>(metric * kHopCostPercent / 100 / hop_count);
  mean_weighted_metric_ /= static_cast<double>(delays_us.size());
  // No repair is faster than the delay from the failure to its head-end, so the 99th percentile of that.
  const auto percentile = delays_us.begin() + std::ssize(delays_us) * 99 / 100;
  std::ranges::nth_element(delays_us, percentile);
  target_time_ = Duration(*percentile);

  pool_.emplace(graph_, hop_cost_);
  for (std::size_t index = 0; index < tunnels_.size(); index += stride) {
    if (const PlanChoice& choice = tunnels_[index]->choice; choice.outcome == PlanOutcome::kBypass) {
      pool_->add_bypass(choice.route.edges);
    }
  }
}

void Placement::set_margins(bool has_margins) {
  if (std::exchange(has_margins_, has_margins) != has_margins) {
    for (const EdgeIndex edge : loaded_edges_) {
      initial_bandwidth_.add_pending(edge, (has_margins ? 1 : -1) * get_margin(graph_, edge));
    }
  }
}

PathQuery Placement::make_query(const PlannedTunnel& tunnel) const {
  return {.source = graph_.get_edge(tunnel.current_edges.front()).from,
          .destination = graph_.get_edge(tunnel.current_edges.back()).to,
          .bandwidth_mbps = tunnel.bandwidth_mbps,
          .priority = tunnel.priority,
          .level = pass_ == Pass::kPreempt ? AdmissionLevel::kPreempt : AdmissionLevel::kUnreservedOnly,
          .constraints = tunnel.constraints.get(),
          .hop_cost = hop_cost_,
          .bound_weight_percent = 100 + kHopCostPercent,
          .honors_avoided = true,
          .allows_drained = true};
}

// Whether `edge` can join a bypass of `tunnel` without making it a last resort.
bool Placement::has_preferred_room(const PlannedTunnel& tunnel, EdgeIndex edge) const {
  const Edge& fields = graph_.get_edge(edge);
  return initial_bandwidth_.get_free_mbps(edge) + std::min(0, fields.congestion_offset_mbps) >=
             tunnel.bandwidth_mbps &&
         fields.is_usable && !initial_bandwidth_.is_avoided(edge) &&
         !is_drained(graph_, fields, graph_.get_edge(tunnel.current_edges.back()).to);
}

// The new path of another tunnel may count on the release of what `bypass` would keep.
bool Placement::can_keep_path(const PlannedTunnel& tunnel, const Bypass& bypass) const {
  const auto has_capacity = [&](EdgeIndex edge) {
    return final_bandwidth_->get_free_mbps(edge) >= tunnel.bandwidth_mbps;
  };
  const std::span<const EdgeIndex> path = tunnel.current_edges;
  return !final_bandwidth_ || (std::ranges::all_of(path.first(bypass.branch_index), has_capacity) &&
                               std::ranges::all_of(path.subspan(bypass.merge_index), has_capacity));
}

void Placement::place_tunnel(PlannedTunnel& tunnel) {
  const bool keeps_path = pass_ < Pass::kNewPath;
  if ((keeps_path && keep_bypass(tunnel)) || is_keeping()) {
    return;
  }
  const BandwidthView& view = keeps_path ? initial_bandwidth_ : *final_bandwidth_;
  if (pass_cuts_.is_blocked(view, tunnel.current_edges, tunnel.bandwidth_mbps, keeps_path)) {
    return;
  }
  keeps_path ? place_bypass(tunnel) : place_new_path(tunnel);
  if (!tunnel.is_placed && pass_ != Pass::kPreempt) {
    pass_cuts_.record_failure(view, tunnel.current_edges, tunnel.bandwidth_mbps, keeps_path);
  }
}

bool Placement::keep_bypass(PlannedTunnel& tunnel) {
  PlanChoice& choice = tunnel.choice;
  if (choice.outcome != PlanOutcome::kBypass || !can_keep_path(tunnel, choice.route) ||
      !std::ranges::all_of(choice.route.edges,
                           [&](EdgeIndex edge) { return has_preferred_room(tunnel, edge); })) {
    return false;
  }
  tunnel.is_choice_new |= is_last_resort(std::exchange(choice.penalties, {}));
  set_placed(tunnel, true);
  return true;
}

void Placement::place_bypass(PlannedTunnel& tunnel) {
  const auto assess = [&](const SearchedBypass& candidate) {
    return assess_penalties(initial_bandwidth_, candidate.bypass.edges, tunnel.current_edges,
                            tunnel.bandwidth_mbps);
  };
  RoutePenalties penalties;
  std::optional<SearchedBypass> found = share_bypass(tunnel);
  const bool is_shared = found.has_value();
  if (!is_shared) {
    found = search_bypass(tunnel);
  }
  if (found && !is_shared) {
    // A bypass without a drain may fit into the margins.
    if (has_margins_ && assess(*found).is_drained) {
      set_margins(false);
      if (auto undrained = search_bypass(tunnel); undrained && !assess(*undrained).is_drained) {
        found = std::move(undrained);
      }
      set_margins(true);
    }
    penalties = assess(*found);
    pool_->add_bypass(found->bypass.edges);
  }
  if (!found || !can_keep_path(tunnel, found->bypass)) {
    return;
  }
  set_choice(tunnel,
             {.outcome = PlanOutcome::kBypass, .penalties = penalties, .route = std::move(found->bypass)});
  tunnel.best_metric = static_cast<float>(found->best_metric);
  tunnel.added_metric =
      static_cast<float>(sum_edges(graph_, tunnel.make_planned_path(), &Edge::metric)) - tunnel.best_metric;
  set_placed(tunnel, true);
}

void Placement::place_new_path(PlannedTunnel& tunnel) {
  const PathQuery query = make_query(tunnel);
  const BandwidthView& view = *final_bandwidth_;
  const auto assess = [&](const EdgeList& edges) {
    return assess_penalties(view, edges, tunnel.current_edges, tunnel.bandwidth_mbps);
  };
  const EdgeList& old_edges = tunnel.choice.route.edges;
  const bool is_kept = tunnel.choice.outcome == PlanOutcome::kNewPath &&
                       !check_path(view, query, old_edges) && !is_last_resort(assess(old_edges));
  if (const std::optional<Path> path =
          is_kept ? describe_path(view, query, old_edges) : finder_.find_path(view, query)) {
    set_choice(tunnel,
               {PlanOutcome::kNewPath, path->needs_preemption, assess(path->edges), {.edges = path->edges}});
    set_placed(tunnel, true);
  }
}

std::optional<Placement::SearchedBypass> Placement::share_bypass(const PlannedTunnel& tunnel) {
  const std::span<const EdgeIndex> path = tunnel.current_edges;
  const LostRange lost = find_lost_range(initial_bandwidth_, {}, path);
  if (tunnels_.size() < kMinSharingTunnelCount || lost.end == 0) {
    return std::nullopt;
  }
  const auto metric = static_cast<double>(sum_edges(graph_, path, &Edge::metric));
  const double max_added_cost =
      std::min(metric, kMaxSharedStretch * mean_weighted_metric_ / weigh_metric(tunnel, 1));
  std::optional<SearchedBypass> found = choose_bypass(tunnel, lost, [&](BypassWindow window) {
    return pool_->find_bypass(path, lost, window, static_cast<std::int64_t>(max_added_cost),
                              [&](EdgeIndex edge) { return has_preferred_room(tunnel, edge); });
  });
  if (!found ||
      predict_repair_time(graph_, path, lost, found->bypass) > std::max(target_time_, kMaxSharedRepairTime) ||
      !meets_constraints(initial_bandwidth_, tunnel.constraints.get(), found->bypass.apply(path))) {
    return std::nullopt;
  }
  return found;
}

std::optional<Placement::SearchedBypass> Placement::search_bypass(const PlannedTunnel& tunnel) {
  const PathQuery query = make_query(tunnel);
  const LostRange lost = find_lost_range(initial_bandwidth_, {}, tunnel.current_edges);
  return choose_bypass(tunnel, lost, [&](BypassWindow window) {
    return find_bypass(finder_, initial_bandwidth_, query, tunnel.current_edges, lost, window);
  });
}

std::optional<Placement::SearchedBypass> Placement::choose_bypass(const PlannedTunnel& tunnel, LostRange lost,
                                                                  BypassFinder find_in_window) const {
  const std::span<const EdgeIndex> path = tunnel.current_edges;
  const std::uint64_t first_expansion = finder_.get_expansion_count();
  std::optional<Bypass> chosen = lost.end > 0 ? find_in_window({}) : std::nullopt;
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
    if (time <= kMaxSharedRepairTime &&
        finder_.get_expansion_count() > first_expansion + kMaxLocalExpansionCount) {
      break;
    }
    const bool is_late = time > target_time_;
    if (is_within(*chosen, lost, window) || (!is_late && window.upstream_edge_count == kMaxHopCount)) {
      continue;
    }
    std::optional<Bypass> narrow = find_in_window(window);
    const double added_metric = narrow ? weigh_metric(tunnel, measure_metric(*narrow)) - best_metric : 0;
    if (narrow && added_metric_sum_ + added_metric <= kStretchBudget * (best_metric_sum_ + best_metric) &&
        (is_late ? predict_repair_time(graph_, path, lost, *narrow) < time
                 : added_metric <= kFreeStretch * best_metric)) {
      chosen = std::move(narrow);
    }
  }
  return SearchedBypass{std::move(*chosen), unweighted_best_metric};
}

void Placement::set_placed(PlannedTunnel& tunnel, bool is_placed) {
  tunnel.is_placed = is_placed;
  const Mbps delta_mbps = is_placed ? tunnel.bandwidth_mbps : -tunnel.bandwidth_mbps;
  const bool is_bypass = tunnel.choice.outcome == PlanOutcome::kBypass;
  for (const EdgeIndex edge : tunnel.choice.route.edges) {
    if (!is_bypass && std::ranges::count(tunnel.current_edges, edge) > 0) {
      continue;
    }
    initial_bandwidth_.add_pending(edge, delta_mbps);
    if (!is_loaded_[edge]) {
      is_loaded_[edge] = true;
      loaded_edges_.push_back(edge);
      initial_bandwidth_.add_pending(edge, has_margins_ ? get_margin(graph_, edge) : 0);
    }
  }
  for (const EdgeIndex edge : final_bandwidth_ ? tunnel.make_planned_path() : EdgeList()) {
    final_bandwidth_->add_pending(edge, delta_mbps);
  }
  if (is_bypass) {
    best_metric_sum_ += static_cast<double>(delta_mbps) * tunnel.best_metric;
    added_metric_sum_ += static_cast<double>(delta_mbps) * tunnel.added_metric;
  }
}

}  // namespace pomona

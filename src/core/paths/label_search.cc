#include "core/paths/label_search.h"

#include <algorithm>
#include <numeric>

#include "core/model/evidence_limits.h"

namespace pomona {
namespace {

// A cost packs the objectives into one integer, the most important in the highest bits. No field overflows in
// kMaxHopCount hops, and the metric's field also has room for a 32-bit distance bound.
constexpr std::uint64_t kCongestionCost = std::uint64_t{1} << 33U;
constexpr std::uint64_t kDrainCost = std::uint64_t{1} << 41U;
constexpr std::uint64_t kPreemptionCost = std::uint64_t{1} << 50U;

// Most searches succeed within this many expansions, and then need no probe.
constexpr std::size_t kProbeStartExpansionCount = 32;
constexpr std::size_t kExpansionsPerProbeStep = 4;

constexpr std::size_t kInitialLabelCapacity = 256;
constexpr std::size_t kRetainedLabelsPerNode = 4;

std::uint64_t get_metric(std::uint64_t cost) {
  return cost % kCongestionCost;
}

std::uint64_t compute_penalty(const EdgeVerdict& verdict, bool is_discouraged) {
  return (verdict.is_congested ? kCongestionCost : 0) + (verdict.is_drained ? kDrainCost : 0) +
         (verdict.has_two_drains ? kDrainCost : 0) + (verdict.needs_preemption ? kPreemptionCost : 0) +
         (is_discouraged ? kPreemptionCost : 0);
}

std::uint64_t get_edge_cost(const Edge& edge, SearchObjective objective, std::uint32_t hop_cost) {
  if (objective == SearchObjective::kCost) {
    return std::uint64_t{edge.metric} + hop_cost;
  }
  return objective == SearchObjective::kDelay ? edge.delay_us : 1;
}

// The order of the heap. Of equal estimates the newest label goes first, since it is nearest to the source.
constexpr auto kIsLater = [](const auto& first, const auto& second) {
  return first.estimate != second.estimate ? first.estimate > second.estimate : first.label < second.label;
};

}  // namespace

void LabelSearch::allocate_memory() {
  node_states_.resize(graph_.get_nodes().size());
  labels_.reserve(kInitialLabelCapacity);
  queue_.reserve(kInitialLabelCapacity);
}

std::optional<SearchResult> LabelSearch::run_search(const SearchRequest& request) {
  const ResolvedConstraints& constraints = get_constraints(request.query);
  Pass pass{.request = request,
            .filter = EdgeFilter(request.view, request.query),
            .max_hops = std::min(constraints.max_hops.value_or(kMaxHopCount), kMaxHopCount),
            .compares_hops = constraints.max_hops || request.prunes_long_paths,
            .compares_metric = request.query.max_metric && !request.query.spread_seed,
            .counts_penalties = request.query.objective == SearchObjective::kCost,
            .objective = request.query.objective};
  if (constraints.max_delay || request.prunes_long_paths) {
    pass.max_delay_us = static_cast<std::uint32_t>(
        std::clamp<Duration::rep>(constraints.max_delay.value_or(get_max_path_delay(1)).count(), 0,
                                  std::numeric_limits<std::uint32_t>::max()));
  }

  if (request.query.spread_seed) {
    spread_costs_.begin_search(*request.query.spread_seed);
  }
  const std::uint64_t first_expansion = expansion_count_;
  bounds_.select_source(request.query.source, request.waypoints.size() > 1);
  waypoint_bounds_.clear();
  for (std::size_t segment = 0; segment + 1 < request.waypoints.size(); ++segment) {
    waypoint_bounds_.push_back(get_remaining_bound(
        pass, {.node = request.waypoints[segment].node, .segment = static_cast<std::uint8_t>(segment)}));
  }

  // Metrics and delays can be chosen so that exponentially many labels are undominated. A search with a bound
  // keeps half of its effort for a fallback.
  const bool has_fallback = pass.max_delay_us || constraints.max_hops;
  pass.effort_limit = has_fallback ? std::midpoint(effort_, request.effort_limit) : request.effort_limit;
  std::optional<SearchResult> result = run_pass(pass);
  if (pass.has_reached_hop_limit && !pass.compares_hops) {
    // The protocol's own hop limit pruned a label that may have displaced one with fewer hops.
    pass.compares_hops = true;
    result = run_pass(pass);
  }
  const std::uint64_t fallback_effort = request.effort_limit - std::min(effort_, request.effort_limit);
  if (pass.has_reached_effort_limit) {
    // The delay, or the hop count, replaces the metric. That leaves one label for each node, hop count and
    // sum of penalties.
    pass.effort_limit = effort_ + fallback_effort / 2;
    pass.objective = pass.max_delay_us ? SearchObjective::kDelay : SearchObjective::kHopCount;
    pass.compares_hops = true;
    pass.compares_metric = false;
    result = run_pass(pass);
  }
  if (pass.has_reached_effort_limit) {
    // The path of least delay, or of fewest hops, meets its bounds if any path does. Without penalties, a
    // single segment needs no limit.
    pass.effort_limit =
        request.waypoints.size() > 1 ? effort_ + fallback_effort : std::numeric_limits<std::uint64_t>::max();
    pass.counts_penalties = false;
    result = run_pass(pass);
  }
  if (pass.has_reached_effort_limit) {
    record_truncation();
  }
  bounds_.record_search(expansion_count_ - first_expansion);
  if (labels_.capacity() > kInitialLabelCapacity + (kRetainedLabelsPerNode * node_states_.size())) {
    labels_ = std::vector<Label>();
    queue_ = std::vector<QueueEntry>();
  }
  return result;
}

std::optional<SearchResult> LabelSearch::run_pass(Pass& pass) {
  begin_pass(pass);
  const bool has_bounds = pass.max_delay_us || pass.compares_hops || pass.compares_metric;
  // Any other pass expands each node at most once.
  const bool is_limited = pass.request.waypoints.size() > 1 || has_bounds;
  std::size_t pass_expansion_count = 0;
  std::uint8_t earliest_segment = labels_.front().segment;

  while (!queue_.empty()) {
    std::ranges::pop_heap(queue_, kIsLater);
    const LabelIndex index = queue_.back().label;
    queue_.pop_back();
    const Label& label = labels_[index];
    // Without bounds, the first label to complete a segment is the only one of that segment that matters.
    if (label.is_dominated || (!has_bounds && label.segment > earliest_segment)) {
      continue;
    }
    if (label.node == pass.request.query.source) {
      return trace_path(index);
    }
    earliest_segment = label.segment;
    expand_label(pass, index);
    ++expansion_count_;
    ++pass_expansion_count;
    if (pass_expansion_count >= kProbeStartExpansionCount &&
        pass_expansion_count % kExpansionsPerProbeStep == 0 && !advance_probe(pass)) {
      break;
    }
    if (is_limited && effort_ > pass.effort_limit) {
      pass.has_reached_effort_limit = true;
      break;
    }
  }
  return std::nullopt;
}

void LabelSearch::begin_pass(Pass& pass) {
  allocate_memory();
  if (++stamp_ == 0) {
    std::ranges::fill(node_states_, NodeState{});
    stamp_ = 1;
  }
  labels_.clear();
  queue_.clear();
  probe_nodes_.clear();
  pass.probe_position = 0;
  pass.is_probe_connected = false;
  pass.has_reached_effort_limit = false;
  add_label(pass, {.node = pass.request.query.destination,
                   .segment = static_cast<std::uint8_t>(pass.request.waypoints.size() - 1)});
}

// Inlining the filter and the label operations nearly halves the time of a search.
[[gnu::flatten]] void LabelSearch::expand_label(Pass& pass, LabelIndex index) {
  const Label parent = labels_[index];
  if (parent.hop_count >= pass.max_hops) {
    pass.has_reached_hop_limit = true;
    return;
  }
  for (const EdgeIndex out_index : graph_.get_node(parent.node).out_edges) {
    effort_ += kEdgeEffort;
    const Edge& out_edge = graph_.get_edge(out_index);
    if (!out_edge.is_usable) {
      continue;
    }
    const Edge& edge = graph_.get_edge(out_edge.reverse);
    const std::uint64_t delay_us = pass.max_delay_us ? std::uint64_t{parent.delay_us} + edge.delay_us : 0;
    Label label{.cost = parent.cost + get_edge_cost(edge, pass.objective, pass.request.query.hop_cost),
                .delay_us = static_cast<std::uint32_t>(delay_us),
                .node = out_edge.to,
                .edge = out_edge.reverse,
                .parent = index,
                .hop_count = static_cast<std::uint8_t>(parent.hop_count + 1),
                .segment = parent.segment};
    const bool is_too_long =
        pass.request.prunes_long_paths && Duration(delay_us) > get_max_path_delay(label.hop_count);
    if (is_too_long || delay_us > pass.max_delay_us.value_or(0) || !assign_segment(pass, label) ||
        is_dominated(pass, label)) {
      continue;
    }
    const EdgeVerdict verdict = pass.filter.assess_edge(label.edge);
    if (verdict.rejection) {
      continue;
    }
    const RiskSet* risks = pass.request.discouraged;
    const bool is_discouraged =
        risks != nullptr && risks->covers_edge(graph_, label.edge, pass.request.query.destination);
    std::uint64_t penalty = compute_penalty(verdict, is_discouraged);
    if (const PathQuery& query = pass.request.query;
        query.spread_seed && pass.objective == SearchObjective::kCost) {
      penalty += spread_costs_.compute_cost(
          label.edge, pass.filter.get_available_mbps(label.edge) - query.bandwidth_mbps);
    }
    penalty = pass.counts_penalties ? penalty : 0;
    label.cost += penalty;
    if (penalty == 0 || !is_dominated(pass, label)) {
      add_label(pass, label);
    }
  }
}

// Moves a label that has reached the start of its segment into the segment before. Returns false if the
// label's node is not allowed in its segment.
bool LabelSearch::assign_segment(const Pass& pass, Label& label) {
  const std::span<const Waypoint> waypoints = pass.request.waypoints;
  const bool is_source = label.node == pass.request.query.source;
  if (waypoints.size() == 1) {
    return is_source || !waypoints.front().is_strict;
  }
  if (is_source) {
    return label.segment == 0;
  }
  if (label.segment > 0 && label.node == waypoints[label.segment - 1].node) {
    --label.segment;
    return true;
  }
  effort_ += (waypoints.size() + pass.request.bans.size()) / kEdgeEffort;
  return !waypoints[label.segment].is_strict &&
         std::ranges::count(waypoints, label.node, &Waypoint::node) == 0 &&
         std::ranges::none_of(pass.request.bans, [&](const SegmentBan& ban) {
           return ban.node == label.node && ban.segment == label.segment;
         });
}

bool LabelSearch::dominates(const Pass& pass, const Label& first, const Label& second) {
  return first.cost <= second.cost && first.segment == second.segment && first.delay_us <= second.delay_us &&
         (!pass.compares_hops || first.hop_count <= second.hop_count) &&
         (!pass.compares_metric || get_metric(first.cost) <= get_metric(second.cost));
}

bool LabelSearch::is_dominated(const Pass& pass, const Label& label) {
  const NodeState& state = node_states_[label.node];
  if (state.label_stamp != stamp_) {
    return false;
  }
  for (LabelIndex index = state.first_label; index != kNoLabel; index = labels_[index].next) {
    ++effort_;
    if (dominates(pass, labels_[index], label)) {
      return true;
    }
  }
  return false;
}

std::uint64_t LabelSearch::get_remaining_bound(const Pass& pass, const Label& label) const {
  if (label.segment == 0) {
    return bounds_.get_bound(label.node);
  }
  const std::size_t start = label.segment - 1;
  return std::min<std::uint64_t>(
      waypoint_bounds_[start] + bounds_.get_bound_between(pass.request.waypoints[start].node, label.node),
      std::numeric_limits<std::uint32_t>::max());
}

void LabelSearch::add_label(const Pass& pass, Label label) {
  const std::uint64_t bound = pass.objective != SearchObjective::kCost ? 0 : get_remaining_bound(pass, label);
  const std::uint64_t estimate = label.cost + bound * pass.request.query.bound_weight_percent / 100;
  if (pass.compares_metric && label.parent != kNoLabel &&
      get_metric(estimate) > *pass.request.query.max_metric) {
    return;
  }
  NodeState& state = node_states_[label.node];
  if (state.label_stamp != stamp_) {
    state.label_stamp = stamp_;
    state.first_label = kNoLabel;
  }
  for (LabelIndex* link = &state.first_label; *link != kNoLabel;) {
    ++effort_;
    Label& other = labels_[*link];
    other.is_dominated = dominates(pass, label, other);
    if (other.is_dominated) {
      *link = other.next;
    } else {
      link = &other.next;
    }
  }
  label.next = std::exchange(state.first_label, static_cast<LabelIndex>(labels_.size()));
  labels_.push_back(label);
  queue_.push_back({estimate, state.first_label});
  std::ranges::push_heap(queue_, kIsLater);
}

// A search that fails visits the destination's whole side of the blocking links. The probe is a breadth-first
// search from the source, which ends it early if the source's side is the small one. Returns false once the
// probe has shown that there is no path.
[[gnu::flatten]] bool LabelSearch::advance_probe(Pass& pass) {
  if (pass.is_probe_connected) {
    return true;
  }
  if (probe_nodes_.empty()) {
    probe_nodes_.push_back(pass.request.query.source);
    node_states_[pass.request.query.source].probe_stamp = stamp_;
  }
  for (const EdgeIndex edge : graph_.get_node(probe_nodes_[pass.probe_position++]).out_edges) {
    const NodeIndex neighbor = graph_.get_edge(edge).to;
    NodeState& state = node_states_[neighbor];
    if (state.probe_stamp != stamp_ && !pass.filter.assess_edge(edge).rejection) {
      state.probe_stamp = stamp_;
      probe_nodes_.push_back(neighbor);
      pass.is_probe_connected = pass.is_probe_connected || state.label_stamp == stamp_;
    }
  }
  return pass.is_probe_connected || pass.probe_position < probe_nodes_.size();
}

SearchResult LabelSearch::trace_path(LabelIndex index) const {
  SearchResult result{.cost = labels_[index].cost};
  for (; labels_[index].parent != kNoLabel; index = labels_[index].parent) {
    result.edges.push_back(labels_[index].edge);
  }
  return result;
}

}  // namespace pomona

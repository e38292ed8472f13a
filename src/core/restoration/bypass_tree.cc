#include "core/restoration/bypass_tree.h"

#include <algorithm>

#include "core/paths/edge_filter.h"

namespace pomona {
namespace {

// Each path is checked when it is used, so an older tree would only miss the bandwidth that has been freed.
constexpr Duration kMaxTreeAge = std::chrono::milliseconds(50);
constexpr WorkUnits kTreeStartUnits = 8;
// Costs in percent of the mean link metric. Each hop costs messages and a chance of being blocked.
constexpr std::uint64_t kHopCostPercent = 30;
// Of a link without free bandwidth. Half of it applies where 1/kNarrowFraction of a mean link is free.
constexpr std::uint64_t kNarrowCostPercent = 600;
constexpr Mbps kNarrowFraction = 16;
// The search looks this far beyond its best branch point for a better one, and not as far as the head-end.
constexpr std::uint64_t kLookaheadPercent = 600;

}  // namespace

void BypassTree::begin_searches(const BandwidthView& view, std::span<const EdgeIndex> excluded_edges,
                                TimePoint now) {
  view_ = &view;
  now_ = now;
  const Graph& graph = view.get_graph();
  const GraphVersions old_versions = std::exchange(versions_, graph.get_versions());
  if (old_versions.first != versions_.first) {
    measure_graph();
  }
  if (old_versions != versions_ || start_time_ + kMaxTreeAge < now) {
    labels_.clear();
  }
  is_excluded_.assign(graph.get_edges().size(), false);
  for (const EdgeIndex edge : excluded_edges) {
    is_excluded_[edge] = true;
  }
}

void BypassTree::measure_graph() {
  const Graph& graph = view_->get_graph();
  std::uint64_t edge_count = 0;
  std::uint64_t metric_sum = 0;
  Mbps reservable_sum_mbps = 0;
  for (EdgeIndex index = 0; index < graph.get_edges().size(); ++index) {
    if (graph.get_edge(index).is_usable) {
      ++edge_count;
      metric_sum += graph.get_edge(index).metric;
      reservable_sum_mbps += graph.get_details(index).reservable_mbps;
    }
  }
  budget_.charge(graph.get_nodes().size() / 8);
  edge_count = std::max<std::uint64_t>(edge_count, 1);
  hop_cost_ = metric_sum * kHopCostPercent / edge_count;
  narrow_cost_ = metric_sum * kNarrowCostPercent / edge_count;
  lookahead_cost_ = metric_sum * kLookaheadPercent / edge_count;
  narrow_mbps_ = 1 + reservable_sum_mbps / static_cast<Mbps>(edge_count) / kNarrowFraction;
}

std::optional<Bypass> BypassTree::find_bypass(const BrokenPath& path, Mbps bandwidth_mbps) {
  const Graph& graph = view_->get_graph();
  const NodeIndex root = path.nodes[path.gap_index + 1];
  for (bool is_new = labels_.empty();; is_new = true) {
    if (is_new) {
      restart_search(root, bandwidth_mbps);
    }
    const NodeIndex branch_point = find_branch_point(path);
    if (branch_point == kNoNode) {
      if (is_new || !may_grow(bandwidth_mbps)) {
        return std::nullopt;
      }
      continue;
    }
    EdgeList edges;
    for (NodeIndex node = branch_point; node != root; node = graph.get_edge(edges.back()).to) {
      edges.push_back(labels_[node].next_edge);
    }
    Bypass bypass = trim_to_bypass(graph, path.nodes, path.gap_index, edges);
    if (is_new ||
        std::ranges::all_of(bypass.edges, [&](EdgeIndex edge) { return is_open(edge, bandwidth_mbps); })) {
      take_shortcut(path, bandwidth_mbps, bypass);
      return bypass;
    }
  }
}

// A path to the root often passes the suffix at a distance of one link, and the LSP would then come back.
void BypassTree::take_shortcut(const BrokenPath& path, Mbps bandwidth_mbps, Bypass& bypass) const {
  const Graph& graph = view_->get_graph();
  const auto suffix = std::span(path.nodes).subspan(bypass.merge_index);
  absl::InlinedVector<Cost, 24> suffix_costs{0};
  for (const EdgeIndex edge : std::span(path.edges).subspan(bypass.merge_index)) {
    suffix_costs.push_back(suffix_costs.back() + compute_cost(graph.get_edge(edge)));
  }
  const Cost merge_cost = labels_[suffix.front()].cost;
  Cost best_saving = 0;
  Bypass best = bypass;
  for (std::size_t index = 0; index < bypass.edges.size(); ++index) {
    const NodeIndex node = graph.get_edge(bypass.edges[index]).from;
    for (const EdgeIndex edge : graph.get_node(node).out_edges) {
      const auto offset = std::ranges::find(suffix, graph.get_edge(edge).to) - suffix.begin();
      if (offset == 0 || offset == std::ssize(suffix) || !is_open(edge, bandwidth_mbps)) {
        continue;
      }
      const Cost replaced_cost = labels_[node].cost - merge_cost + suffix_costs[offset];
      if (const Cost cost = compute_cost(graph.get_edge(edge), get_free_mbps(edge));
          replaced_cost > cost + best_saving) {
        best_saving = replaced_cost - cost;
        best.merge_index = bypass.merge_index + static_cast<std::uint32_t>(offset);
        best.edges.assign(bypass.edges.begin(), bypass.edges.begin() + index);
        best.edges.push_back(edge);
      }
    }
  }
  bypass = std::move(best);
}

bool BypassTree::may_grow(Mbps bandwidth_mbps) {
  const Graph& graph = view_->get_graph();
  std::erase_if(skipped_edges_, [&](EdgeIndex edge) { return is_reached(graph.get_edge(edge).from); });
  return std::ranges::any_of(skipped_edges_, [&](EdgeIndex edge) { return is_open(edge, bandwidth_mbps); });
}

bool BypassTree::has_last_resort(Mbps bandwidth_mbps) const {
  return std::ranges::any_of(skipped_edges_, [&](EdgeIndex edge) {
    return !is_reached(view_->get_graph().get_edge(edge).from) && get_free_mbps(edge) >= bandwidth_mbps;
  });
}

bool BypassTree::is_open(EdgeIndex edge, Mbps bandwidth_mbps) const {
  const Mbps free_mbps = get_free_mbps(edge);
  return free_mbps >= bandwidth_mbps &&
         !is_last_resort(view_->get_graph().get_edge(edge), free_mbps, bandwidth_mbps);
}

void BypassTree::restart_search(NodeIndex root, Mbps bandwidth_mbps) {
  budget_.charge(kTreeStartUnits);
  root_ = root;
  min_free_mbps_ = bandwidth_mbps;
  start_time_ = now_;
  skipped_edges_.clear();
  labels_.assign(view_->get_graph().get_nodes().size(), {});
  labels_[root].cost = 0;
  heap_ = {{0, root}};
}

NodeIndex BypassTree::find_branch_point(const BrokenPath& path) {
  const auto prefix = std::span(path.nodes).first(path.gap_index + 1);
  absl::InlinedVector<Cost, 24> prefix_costs{0};
  for (const EdgeIndex edge : std::span(path.edges).first(path.gap_index)) {
    prefix_costs.push_back(prefix_costs.back() + compute_cost(view_->get_graph().get_edge(edge)));
  }
  Cost best_cost = kInfiniteCost;
  NodeIndex best_node = kNoNode;
  // The least cost from the head-end of a router of the prefix that the search has yet to reach.
  Cost open_cost = 0;
  const auto assess_prefix = [&] {
    open_cost = kInfiniteCost;
    for (std::size_t index = 0; index < prefix.size(); ++index) {
      const Label& label = labels_[prefix[index]];
      if (!label.is_settled) {
        open_cost = std::min(open_cost, prefix_costs[index]);
      } else if (prefix_costs[index] + label.cost <= best_cost) {
        best_cost = prefix_costs[index] + label.cost;
        best_node = prefix[index];
      }
    }
  };
  assess_prefix();
  while (!heap_.empty() && heap_.front().first + open_cost < best_cost &&
         (best_node == kNoNode || heap_.front().first < labels_[best_node].cost + lookahead_cost_)) {
    std::ranges::pop_heap(heap_, std::greater{});
    const NodeIndex node = heap_.back().second;
    heap_.pop_back();
    if (!std::exchange(labels_[node].is_settled, true)) {
      expand_node(node);
      if (std::ranges::count(prefix, node) > 0) {
        assess_prefix();
      }
    }
  }
  return best_node;
}

void BypassTree::expand_node(NodeIndex node) {
  const Graph& graph = view_->get_graph();
  budget_.charge(kNodeVisitUnits);
  for (const EdgeIndex out_index : graph.get_node(node).out_edges) {
    const Edge& out_edge = graph.get_edge(out_index);
    if (!out_edge.is_usable || labels_[out_edge.to].is_settled) {
      continue;
    }
    const Edge& edge = graph.get_edge(out_edge.reverse);
    const Mbps free_mbps = get_free_mbps(out_edge.reverse);
    if (free_mbps < min_free_mbps_ || is_last_resort(edge, free_mbps, min_free_mbps_)) {
      if (free_mbps >= 0) {
        skipped_edges_.push_back(out_edge.reverse);
      }
      continue;
    }
    const Cost cost = labels_[node].cost + compute_cost(edge, free_mbps);
    if (Label& label = labels_[edge.from]; cost < label.cost) {
      label = {cost, out_edge.reverse};
      heap_.emplace_back(cost, edge.from);
      std::ranges::push_heap(heap_, std::greater{});
    }
  }
}

// The links with the least room are the first that the repairs of other routers fill.
BypassTree::Cost BypassTree::compute_cost(const Edge& edge, Mbps free_mbps) const {
  return compute_cost(edge) +
         narrow_cost_ * static_cast<Cost>(narrow_mbps_) / static_cast<Cost>(narrow_mbps_ + free_mbps);
}

Mbps BypassTree::get_free_mbps(EdgeIndex index) const {
  return !view_->get_graph().get_edge(index).is_usable || is_excluded_[index] || view_->is_avoided(index)
             ? -1
             : view_->get_free_mbps(index);
}

bool BypassTree::is_last_resort(const Edge& edge, Mbps free_mbps, Mbps bandwidth_mbps) const {
  return is_drained(view_->get_graph(), edge, root_) ||
         free_mbps + edge.congestion_offset_mbps < bandwidth_mbps;
}

}  // namespace pomona

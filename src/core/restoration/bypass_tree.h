// One shortest-path tree toward this router, from which all its repairs take their bypasses. The search stops
// once no router of an LSP's prefix can do better, and resumes for the next LSP. So most bypasses cost only
// the walk along them. See journal/repair-crankback.md.
#pragma once

#include "core/placement/bypass.h"

namespace pomona {

class BypassTree {
 public:
  explicit BypassTree(WorkBudget& budget) : budget_(budget) {}

  // Call before the searches of a slice. `view` must outlive them.
  void begin_searches(const BandwidthView& view, std::span<const EdgeIndex> excluded_edges, TimePoint now);

  // Returns a bypass over edges that have room for `bandwidth_mbps`, and are neither drained nor congested.
  // It ends at the first router of the suffix that it meets. The tree knows no constraints.
  [[nodiscard]] std::optional<Bypass> find_bypass(const BrokenPath& path, Mbps bandwidth_mbps);

  // What a search adds to the metric of each link.
  [[nodiscard]] std::uint32_t get_hop_metric() const { return static_cast<std::uint32_t>(hop_cost_ / 100); }

  // After a find_bypass without a result: whether `node` has a path to this router,
  [[nodiscard]] bool is_reached(NodeIndex node) const { return labels_[node].is_settled; }
  // and whether a drained or congested edge from one of the other nodes has room.
  [[nodiscard]] bool has_last_resort(Mbps bandwidth_mbps) const;

 private:
  using Cost = std::uint64_t;  // In percent of a metric of 1.
  static constexpr Cost kInfiniteCost = UINT64_MAX / 2;

  struct Label {
    Cost cost = kInfiniteCost;
    EdgeIndex next_edge = kNoEdge;  // Toward the root.
    bool is_settled = false;
  };

  void measure_graph();
  void take_shortcut(const BrokenPath& path, Mbps bandwidth_mbps, Bypass& bypass) const;
  // Whether a complete tree would reach further nodes if it were built again for `bandwidth_mbps`.
  bool may_grow(Mbps bandwidth_mbps);
  [[nodiscard]] bool is_open(EdgeIndex edge, Mbps bandwidth_mbps) const;
  void restart_search(NodeIndex root, Mbps bandwidth_mbps);
  // Returns the router of the prefix with the cheapest repaired path, or kNoNode.
  NodeIndex find_branch_point(const BrokenPath& path);
  void expand_node(NodeIndex node);
  // Of an edge that the LSP already has, and of a new one.
  [[nodiscard]] Cost compute_cost(const Edge& edge) const { return Cost{100} * edge.metric + hop_cost_; }
  [[nodiscard]] Cost compute_cost(const Edge& edge, Mbps free_mbps) const;
  // Returns -1 for an edge that is down or excluded.
  [[nodiscard]] Mbps get_free_mbps(EdgeIndex index) const;
  [[nodiscard]] bool is_last_resort(const Edge& edge, Mbps free_mbps, Mbps bandwidth_mbps) const;

  WorkBudget& budget_;
  const BandwidthView* view_ = nullptr;
  std::vector<bool> is_excluded_;

  GraphVersions versions_;  // Of the graph that the labels and the means describe.
  Mbps narrow_mbps_ = 0;    // An edge with this much free bandwidth has half of the largest penalty.
  Cost hop_cost_ = 0;
  Cost narrow_cost_ = 0;
  Cost lookahead_cost_ = 0;

  NodeIndex root_ = kNoNode;
  Mbps min_free_mbps_ = 0;  // Of each edge of the tree, when it was added.
  TimePoint now_;
  TimePoint start_time_;
  std::vector<EdgeIndex> skipped_edges_;  // They were full, drained or congested.
  std::vector<Label> labels_;             // By node. Empty if there is no tree.
  std::vector<std::pair<Cost, NodeIndex>> heap_;
};

}  // namespace pomona

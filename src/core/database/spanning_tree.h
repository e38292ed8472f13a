// The breadth-first tree of one router's partition, over usable edges. It tells which routers are reachable,
// and which links carry records. Routers with the same graph have the same tree, whatever the order of its
// changes: the root is the router with the most links, and every tie is broken by router and link IDs.
//
// Only depths are stored. An update visits the nodes whose depth changes, as Lifelong Planning A* does
// without a heuristic (Koenig, Likhachev and Furcy, 2004), and the graph may change between its steps. See
// journal/whole-graph-searches.md.
#pragma once

#include <queue>

#include "core/database/graph.h"

namespace pomona {

class SpanningTree {
 public:
  SpanningTree(const Graph& graph, RouterId own_router) : graph_(graph), own_router_(own_router) {}

  // These must follow each Graph::set_router: with its node, and with the edges that it has lost or gained.
  void handle_changed_node(NodeIndex node);
  void handle_changed_edges(std::span<const EdgeIndex> edges);

  [[nodiscard]] bool is_current() const;
  // Continues the update for about `max_units`. Returns the units that it has spent.
  WorkUnits advance_update(WorkUnits max_units);

  // The remaining functions require a current tree.
  [[nodiscard]] bool contains(NodeIndex node) const { return get_depth(node) != kUnreached; }
  [[nodiscard]] std::size_t get_node_count() const { return node_count_; }
  // Changes whenever the set of nodes may have.
  [[nodiscard]] std::uint64_t get_membership_version() const { return membership_version_; }
  [[nodiscard]] NodeIndex get_root() const { return root_; }
  [[nodiscard]] std::uint32_t get_depth(NodeIndex node) const {
    return node < labels_.size() ? labels_[node].depth : kUnreached;
  }
  [[nodiscard]] std::uint32_t get_max_depth() const { return level_sizes_.size() - 1; }
  // Returns the edge from `node` to its parent, or kNoEdge for the root. The tree contains `node`.
  [[nodiscard]] EdgeIndex find_parent_edge(NodeIndex node) const;

  // The lowest one wins. Counting configured rather than usable links keeps the root the same when links
  // fail.
  using Rank = std::pair<std::ptrdiff_t, RouterId>;
  [[nodiscard]] Rank get_rank(NodeIndex node) const {
    return {-std::ssize(graph_.get_node(node).out_edges), graph_.get_node(node).id};
  }

 private:
  static constexpr std::uint32_t kUnreached = std::numeric_limits<std::uint32_t>::max();

  // A node whose two values differ is in the queue, under the lower one.
  struct Label {
    std::uint32_t depth = kUnreached;
    std::uint32_t offered_depth = kUnreached;  // 1 more than the least `depth` of its neighbors.
  };
  using QueueEntry = std::pair<std::uint32_t, NodeIndex>;

  // Returns the units that it has spent.
  WorkUnits choose_root();
  void restart_from(NodeIndex root);
  void lower_node(NodeIndex node);
  void raise_node(NodeIndex node);
  void set_depth(NodeIndex node, std::uint32_t depth);
  void offer_depth(const Edge& edge);
  void recompute_offer(NodeIndex node);
  void queue_node(NodeIndex node);

  const Graph& graph_;
  RouterId own_router_;
  NodeIndex own_node_ = kNoNode;  // Set by the own topology record.
  NodeIndex root_ = kNoNode;
  Rank root_rank_;
  bool needs_election_ = false;  // The root may not have the lowest rank in the tree.
  std::vector<Label> labels_;
  std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>> queue_;
  std::vector<std::uint32_t> level_sizes_;  // By depth. The last one is not 0.
  std::size_t node_count_ = 0;
  std::uint64_t membership_version_ = 0;
};

}  // namespace pomona

// The links that carry bandwidth records. Routers with the same topology records choose the same links, since
// every tie is broken by router and link IDs.
#pragma once

#include <memory>
#include <optional>

#include "core/database/graph.h"

namespace pomona {

// What the router at the far end of an own link is in the flooding topology.
enum class FloodingRole : std::uint8_t { kNone, kParent, kChild, kPeer };

// The part of the flooding topology that one router needs.
struct FloodingTopology {
  std::vector<std::pair<LinkId, FloodingRole>> roles;  // The own links that belong to it.
  std::uint32_t own_depth = 0;                         // In hops from the root of the tree.
  std::uint32_t max_depth = 0;

  [[nodiscard]] FloodingRole get_role(LinkId link) const;
};

// kTree is a breadth-first tree from the router with the most links. kBiconnected adds a second breadth-first
// forest on the remaining router pairs, whose links get kPeer. Together they survive the loss of any one
// router that the whole graph survives (scan-first search; Cheriyan, Kao and Thurimella, 1993).
class FloodingTopologySearch {
 public:
  FloodingTopologySearch(const Graph& graph, NodeIndex own_node, FloodingPolicy policy);
  ~FloodingTopologySearch();
  FloodingTopologySearch(const FloodingTopologySearch&) = delete;
  FloodingTopologySearch& operator=(const FloodingTopologySearch&) = delete;

  // Searches for as long as `budget` allows, and returns the result once it is complete. If the graph changes
  // between calls, the result may be one that no other router has.
  std::optional<FloodingTopology> advance_search(WorkBudget& budget);

 private:
  class Forest;
  enum class Phase : std::uint8_t { kBestTree, kOwnPartition, kOwnTree, kSecondForest };

  // Returns false if no tree is left to search.
  bool start_next_tree();
  void start_first_tree(Phase phase, NodeIndex root);
  [[nodiscard]] std::pair<std::ptrdiff_t, RouterId> get_rank(NodeIndex node) const;
  [[nodiscard]] FloodingTopology make_topology() const;

  const Graph& graph_;
  NodeIndex own_node_;
  FloodingPolicy policy_;
  Phase phase_{};
  std::unique_ptr<Forest> tree_;
  std::unique_ptr<Forest> second_forest_;
  std::vector<NodeIndex> remaining_roots_;  // Of the second forest. The best one is last.
};

}  // namespace pomona

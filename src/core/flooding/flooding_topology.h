// The links that carry bandwidth records, and in a large network topology records too. Routers with the same
// topology records choose the same links.
#pragma once

#include <memory>
#include <optional>

#include "core/database/spanning_tree.h"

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

// `tree` is current. `peer_links` are the own links of the second forest, if `policy` has one.
FloodingTopology make_flooding_topology(const Graph& graph, const SpanningTree& tree, NodeIndex own_node,
                                        FloodingPolicy policy, std::span<const LinkId> peer_links);

// kBiconnected adds a second breadth-first forest, on the router pairs that the tree does not join. Together
// they survive the loss of any one router that the whole graph survives (scan-first search; Cheriyan, Kao and
// Thurimella, 1993).
class SecondForestSearch {
 public:
  // `tree` is current.
  SecondForestSearch(const Graph& graph, const SpanningTree& tree, NodeIndex own_node);
  ~SecondForestSearch();
  SecondForestSearch(const SecondForestSearch&) = delete;
  SecondForestSearch& operator=(const SecondForestSearch&) = delete;

  // Searches for as long as `budget` allows, and returns the own links of the forest once it is complete. If
  // the graph changes between calls, the result may be one that no other router has.
  std::optional<std::vector<LinkId>> advance_search(WorkBudget& budget);

 private:
  class Forest;

  const Graph& graph_;
  NodeIndex own_node_;
  // A copy of the tree, which may change during the search.
  std::unique_ptr<Forest> first_forest_;
  std::unique_ptr<Forest> second_forest_;
  std::vector<NodeIndex> remaining_roots_;  // Of the second forest. The best one is last.
};

}  // namespace pomona

// The links that carry bandwidth records. Routers with the same topology records choose the same links, since
// every tie is broken by router and link IDs.
#pragma once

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
FloodingTopology compute_flooding_topology(const Graph& graph, NodeIndex own_node, FloodingPolicy policy);

}  // namespace pomona

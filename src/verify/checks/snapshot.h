// The state of a network as its routers' queries return it.
#pragma once

#include "verify/access/router_access.h"
#include "verify/checks/network_graph.h"

namespace pomona::verify {

// A member is nullopt if the router was not asked for it or did not answer.
struct RouterSnapshot {
  std::optional<StatusView> status;
  std::optional<std::vector<LinkView>> links;
  std::optional<std::vector<TunnelView>> tunnels;
  std::optional<DatabaseView> database;
  std::optional<std::vector<RouteView>> routes;
};

using NetworkSnapshot = std::vector<RouterSnapshot>;  // By router.

// The link directions as their owners report them.
class ReportedLinks {
 public:
  // `snapshot` must outlive this object.
  ReportedLinks(const NetworkGraph& graph, const NetworkSnapshot& snapshot);

  // Returns nullptr if the owner did not answer.
  [[nodiscard]] const LinkView* find_view(DirectionIndex direction) const { return views_[direction]; }
  [[nodiscard]] bool is_up(DirectionIndex direction) const;
  [[nodiscard]] bool is_up_at_both_ends(DirectionIndex direction) const;
  [[nodiscard]] Mbps get_free_bandwidth(DirectionIndex direction) const;
  [[nodiscard]] std::vector<std::vector<RouterIndex>> find_partitions() const;

  // Returns whether a link is up toward a router that did not answer, so that part of the network is unseen.
  [[nodiscard]] bool has_unanswered_neighbor() const;

 private:
  const NetworkGraph& graph_;
  std::vector<const LinkView*> views_;
};

// Queries the routers that `is_queried` selects. Digests cover every router's database, so full databases,
// which are large, come from a sample of each partition. Routes come from all routers, or a sample of a large
// network.
NetworkSnapshot collect_snapshot(RouterAccess& access, const NetworkGraph& graph,
                                 const std::vector<bool>& is_queried);

}  // namespace pomona::verify

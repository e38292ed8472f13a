// The state of a network as its routers' queries return it.
#pragma once

#include <set>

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
  bool has_unanswered_sample = false;  // It was asked for its database or its routes, and gave none.

  [[nodiscard]] std::span<const TunnelView> get_tunnels() const {
    return tunnels ? std::span(*tunnels) : std::span<const TunnelView>();
  }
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
// network. `database_routers` join the sample of databases.
NetworkSnapshot collect_snapshot(RouterAccess& access, const NetworkGraph& graph,
                                 const std::vector<bool>& is_queried,
                                 const std::set<std::string>& database_routers = {});

}  // namespace pomona::verify

// What a new topology would do to the tunnels of a running network.
#pragma once

#include "cli/common/router_query.h"
#include "cli/network/orphaned_names.h"

namespace pomona {

struct TopologyImpact {
  std::vector<TunnelName> failing_tunnels;  // Up now, and down at least briefly during the change.
  std::vector<TunnelName> deleted_tunnels;  // Saved by a router that the topology lacks.
  std::vector<Orphan> orphans;              // Saved constraints and drains whose names the topology lacks.
  RouterErrors unanswered;                  // Their tunnels are missing from the lists.
  std::vector<TunnelName> unprotected_tunnels;  // They lose their standby path for good.
};

// The change also stops each of `stopped_routers` for a time.
TopologyImpact predict_topology_impact(Application& application, const Topology& topology,
                                       const std::set<std::string>& stopped_routers = {});

// Ends the command with an error that lists the tunnels and orphans of `impact`, if it has any. `remedy`
// ends the message.
void require_no_impact(const TopologyImpact& impact, std::string_view remedy);

}  // namespace pomona

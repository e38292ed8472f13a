// The planner of a report's cuts: a sequential CSPF with perfect knowledge (docs/report.md).
#pragma once

#include "verify/checks/planner.h"

namespace pomona::verify {

struct RestorationPlan {
  std::vector<Reroute> reroutes;  // The last placement of each affected tunnel and of each victim.
  Mbps net_mbps = 0;              // Of the affected tunnels that are up, less the victims that are down.
};

// Releases each tunnel whose path has a link that is not live, then places them one by one: by priority,
// largest first, each on its path of least metric with room. With `may_preempt`, a tunnel without such a path
// preempts lower priorities among `tunnels`, and its victims are placed in their turn.
RestorationPlan plan_by_priority(const NetworkGraph& graph, std::span<const RoutedTunnel> tunnels,
                                 LinkUsage usage, bool may_preempt);

}  // namespace pomona::verify

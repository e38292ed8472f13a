// Learns the topology of a running network from its routers.
#pragma once

#include "verify/access/router_access.h"
#include "verify/checks/network_graph.h"

namespace pomona::verify {

// Builds the graph from what `routers` say about their links, for a network without a topology file. It
// includes the neighbors that they name. A link that is down in every database keeps the default metric.
NetworkGraph discover_graph(RouterAccess& access, std::span<const std::string> routers);

}  // namespace pomona::verify

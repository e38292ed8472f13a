// Where tunnels would run in an empty network, which is the generator's estimate of what is busy.
#pragma once

#include <set>

#include "formats/workload/workload.h"
#include "testbed/sim/random.h"
#include "verify/checks/network_graph.h"

namespace pomona {

// Returns a path of least metric for each tunnel, which ignores its constraints and is empty if its ends are
// disconnected. `random` chooses among equal paths.
std::vector<verify::Path> compute_shortest_paths(const verify::NetworkGraph& graph,
                                                 std::span<const TunnelRequest> tunnels, Random& random,
                                                 const std::set<verify::LinkIndex>& failed_links = {});

bool uses_links(const verify::Path& path, const std::set<verify::LinkIndex>& links);

// Returns the sum of reservable_mbps over the links of each router.
std::vector<Mbps> compute_router_bandwidths(const verify::NetworkGraph& graph);

}  // namespace pomona

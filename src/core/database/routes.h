#pragma once

#include "core/database/graph.h"
#include "core/model/views.h"

namespace pomona {

// Returns the equal-cost shortest paths from `source` to every other reachable router, sorted by destination.
// The next hops of a route are in the order of the source's links.
std::vector<RouteView> compute_routes(const Graph& graph, NodeIndex source);

}  // namespace pomona

// Simple paths through explicit hops.
#pragma once

#include "core/paths/label_search.h"

namespace pomona {

using WaypointList = absl::InlinedVector<Waypoint, 4>;

// Returns the explicit hops of `query` followed by its destination, or nullopt if a hop is unknown or a
// router is named twice.
std::optional<WaypointList> resolve_waypoints(const Graph& graph, const PathQuery& query);

// Returns a simple path through the waypoints of `request`. The problem is NP-hard, so the effort is bounded:
// the path is the best one unless finding that takes very many searches.
std::optional<SearchResult> find_explicit_route(LabelSearch& search, const SearchRequest& request);

}  // namespace pomona

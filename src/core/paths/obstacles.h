// The edges on which the failure of a search depends.
#pragma once

#include <vector>

#include "core/paths/bandwidth_view.h"
#include "core/paths/path_query.h"

namespace pomona {

// Returns the rejected edges, usable or not, that separate the source of `query` from its destination: no
// change to other edges gives it a path. If bounds, explicit hops or a partner's path also stand in the way,
// no such cut need exist, and it adds a limited number of rejected edges, those of the shortest detours.
// Without a partner, it omits the edges beyond max_hops from the source.
std::vector<EdgeIndex> list_obstacles(const BandwidthView& view, const PathQuery& query);

// Returns one edge of each router that may know of a link which the graph lacks, and which gives `query` a
// path. Such a link has an end on each side of the obstacles, so the routers of the smaller side suffice, or
// those within half of a bound from either end of the path, or within all of it from the source.
std::vector<EdgeIndex> list_side_edges(const BandwidthView& view, const PathQuery& query);

}  // namespace pomona

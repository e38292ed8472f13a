// Suurballe's algorithm: the two paths of least total cost that share no link and no transit router.
#pragma once

#include "core/paths/bandwidth_view.h"
#include "core/paths/path_query.h"

namespace pomona {

// Uses the edges that `query` admits, and ignores SRLGs, explicit hops and the bounds on a whole path. So
// nullopt proves that the query has no protected pair. Requires a known source and destination.
std::optional<std::pair<EdgeList, EdgeList>> find_node_disjoint_paths(const BandwidthView& view,
                                                                      const PathQuery& query);

}  // namespace pomona

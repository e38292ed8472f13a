// Link- and SRLG-disjoint paths.
#pragma once

#include <utility>
#include <vector>

#include "core/paths/path_finder.h"

namespace pomona {

Risks collect_risks(const Graph& graph, std::span<const EdgeIndex> edges);

// Returns a path for each query such that the two share no link and no SRLG, also where the best path of one
// leaves none for the other. With SRLGs the problem is NP-complete, so the number of searches is bounded.
std::optional<std::pair<Path, Path>> find_diverse_pair(PathFinder& finder, const BandwidthView& view,
                                                       const PathQuery& first, const PathQuery& second);

}  // namespace pomona

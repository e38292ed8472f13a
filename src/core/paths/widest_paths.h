#pragma once

#include <vector>

#include "core/paths/bandwidth_view.h"
#include "core/paths/path_query.h"

namespace pomona {

// Returns, by node index, the largest bandwidth that some path from `source` offers at `level` and
// `priority`; 0 if there is none. It ignores constraints, drains and avoided marks, so a tunnel without
// credits that needs more has no path. One call replaces a failing search for each down tunnel.
std::vector<Mbps> compute_widest_paths(const BandwidthView& view, NodeIndex source, Priority priority,
                                       AdmissionLevel level);

}  // namespace pomona

// Predicts the outcome of a drain with the central planner.
#pragma once

#include <set>

#include "cli/common/router_query.h"

namespace pomona {

// Returns those of `tunnels` that find a path, all together, without `links` and without the links and
// transit routers that are already drained.
std::set<TunnelName> predict_leaving_tunnels(Application& application, const std::set<std::string>& links,
                                             const std::map<TunnelName, Mbps>& tunnels,
                                             RouterErrors& unanswered);

}  // namespace pomona

// Predicts the outcome of a drain on a running network.
#pragma once

#include "cli/network/drain_scope.h"

namespace pomona {

using TunnelReasons = std::map<TunnelName, Reason>;

// Returns those of `tunnels` that cannot leave `links` when all of them try, each with its reason. The links
// and transit routers that are already drained are not available either.
TunnelReasons find_blocked_tunnels(Application& application, const std::set<std::string>& links,
                                   const TunnelBandwidths& tunnels, RouterErrors& unanswered);

}  // namespace pomona

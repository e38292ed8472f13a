// The --wait option of `drain` and `undrain`.
#pragma once

#include "cli/network/drain_scope.h"

namespace pomona {

// Returns the tunnels that remain.
TunnelBandwidths wait_until_drained(Application& application, const Drain& drain, const DrainScope& scope,
                                    std::chrono::steady_clock::time_point deadline, RouterErrors& unanswered);

// `pending` holds the routers' statuses from before the undrain.
// Returns whether each router that answers was seen with a changed topology and without a pending move. Under
// churn the routers are never idle together, so each needs to be idle only once.
bool wait_until_reoptimized(Application& application, std::map<std::string, StatusView> pending,
                            std::chrono::steady_clock::time_point deadline);

}  // namespace pomona

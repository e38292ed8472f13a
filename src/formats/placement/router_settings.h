// Derives every router's settings from a topology. The lab, the simulator and `config generate` share it.
#pragma once

#include "core/model/settings.h"
#include "formats/placement/replica_placement.h"

namespace pomona {

// Returns the settings of each router, in the order of `topology.routers`. Timers, policies and limits come
// from `defaults`. The replicas are placed as for routers that share one host.
std::vector<RouterSettings> make_router_settings(const Topology& topology,
                                                 const RouterSettings& defaults = {});

}  // namespace pomona

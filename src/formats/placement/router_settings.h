// Derives every router's settings from a topology. The lab, the simulator and `config generate` share it.
#pragma once

#include <span>

#include "core/model/settings.h"
#include "formats/workload/topology.h"

namespace pomona {

inline constexpr std::size_t kReplicaCount = 3;

using ReplicaSets = std::vector<std::vector<std::size_t>>;  // Router indices, by the index of the owner.

// Returns the replicas of each router. `machines[i]` is the machine of router i.
//
// Where the number of machines allows, no two replicas of a router share a machine, and the router's own
// machine is used last. Within that rule every router stores about the same number of copies.
// The replicas that `existing` lists for a router are kept, and only the missing ones are chosen.
ReplicaSets place_replicas(std::span<const std::size_t> machines, ReplicaSets existing = {});

// Returns the settings of each router, in the order of `topology.routers`. Timers, policies and limits come
// from `defaults`. `machines` is as for place_replicas; if it is empty, all routers share one machine.
std::vector<RouterSettings> make_router_settings(const Topology& topology,
                                                 const RouterSettings& defaults = {},
                                                 std::span<const std::size_t> machines = {});

}  // namespace pomona

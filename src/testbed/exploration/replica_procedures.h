// An operator's procedures for routers and their replicas. Each takes more steps in a fixed order than random
// faults produce. They require a network without faults that has converged, and leave it so.
#pragma once

#include "testbed/checked_sim/checked_simulator.h"

namespace pomona {

// Retires a drained router, and adds a new one of its name. Requires that no request has been made. Every
// disk keeps a snapshot from before, for later faults.
void reuse_router_name(CheckedSimulator& network, Random& random);

// Loses two disks of one log, and then changes its replicas in a way that would drop the last current copy:
// by a replacement, or by an outdated configuration. Requires that no router is drained, and drains one.
void check_replica_mistake(CheckedSimulator& network, Random& random);

}  // namespace pomona

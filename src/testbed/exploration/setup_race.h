// Two requests that need the same two links in opposite order. Random traffic almost never has such a pair.
#pragma once

#include "testbed/checked_sim/checked_simulator.h"

namespace pomona {

// Submits such a pair if the drawn links allow one, checks that one request wins without ever lacking a path,
// and deletes both. Requires a converged network without faults.
void check_setup_race(CheckedSimulator& network, Random& random);

}  // namespace pomona

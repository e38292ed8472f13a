// Triggers of needless victims, false refusals and missed moves. Each needs a full network or an exact order
// of steps, which random traffic seldom has.
#pragma once

#include "testbed/exploration/reconfigurer.h"

namespace pomona {

// Runs one of them. Requires a converged network without faults, drains or tunnels.
void run_tunnel_procedure(CheckedSimulator& network, Reconfigurer& reconfigurer, Random& random);

}  // namespace pomona

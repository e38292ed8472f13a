// Fault exploration: one seed determines a network, its client traffic and its faults (docs/simulator.md).
#pragma once

#include "testbed/checked_sim/checked_simulator.h"

namespace pomona {

// Runs the seed and returns the promises that it broke. `trace` may be empty, and does not affect the run.
std::vector<Violation> explore_seed(std::uint64_t seed, const TraceOptions& trace = {});

}  // namespace pomona

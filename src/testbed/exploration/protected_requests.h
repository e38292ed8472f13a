// Requests for protected tunnels in a quiet network that is small enough to list every pair of paths.
#pragma once

#include "testbed/checked_sim/checked_simulator.h"

namespace pomona {

// Whether explore_seed runs this network after its first one.
constexpr bool has_protected_requests(std::uint64_t seed) {
  return seed % 6 == 1;
}

// Compares each verdict, its victims and its active path with the best pair.
std::vector<Violation> explore_protected_requests(std::uint64_t seed, const TraceOptions& trace = {});

}  // namespace pomona

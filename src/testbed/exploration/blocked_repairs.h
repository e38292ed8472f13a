// Failures in a mesh whose links fill up just before them, so that repairs meet links that are full or down.
#pragma once

#include "testbed/checked_sim/checked_simulator.h"

namespace pomona {

struct BlockedRepairsResult {
  std::vector<Violation> violations;
  std::uint64_t reroute_count = 0;  // The bypasses that routers have searched for a blocked repair.
};

// Whether explore_seed runs this network after its first one.
constexpr bool has_blocked_repairs(std::uint64_t seed) {
  return seed % 3 == 0;
}

BlockedRepairsResult explore_blocked_repairs(std::uint64_t seed, const TraceOptions& trace = {});

}  // namespace pomona

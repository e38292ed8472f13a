// The network of one exploration seed: small, so that faults interact, and different in shape, timing and
// policy from seed to seed.
#pragma once

#include "formats/workload/topology.h"
#include "testbed/sim/environment.h"

namespace pomona {

// Every SRLG and administrative group that a random topology or a random constraint may name.
inline constexpr auto kRandomSrlgs = std::to_array<std::string_view>({"s0", "s1", "s2", "s3", "s4"});
inline constexpr auto kRandomAdminGroups = std::to_array<std::string_view>({"red", "green", "blue"});

inline constexpr Mbps kMaxRandomCapacityMbps = 10'000;
// Routers take the links of at most this delay for those of one site.
inline constexpr Duration kRandomSiteDelay = std::chrono::microseconds(25);

// A few seeds make one dimension large, to reach the bounds of slices, frames and windows.
enum class LargeDimension : std::uint8_t { kNone, kRouters, kPathLength, kLinks, kTunnels };

LargeDimension draw_large_dimension(Random& random);

// Returns a connected topology, usually of 2 to 20 routers: a ring or a tree, with random further links.
Topology generate_topology(Random& random, LargeDimension large_dimension);

// Returns a ring of 8 to 16 routers with short chords, in which paths are long and have many bypasses.
Topology generate_mesh(Random& random);

inline constexpr Mbps kSmallCapacityMbps = 1000;

// Returns a ring of 5 to 8 routers with chords and no parallel links. Each link can reserve
// kSmallCapacityMbps.
Topology generate_small_mesh(Random& random);

// Returns the timers and policies that all routers of the network share.
RouterSettings generate_router_defaults(Random& random);

SimulatorOptions generate_simulator_options(Random& random);

// Returns each of `names` with the given probability.
template <typename Names>
std::vector<std::string> draw_subset(Random& random, const Names& names, double probability) {
  std::vector<std::string> subset;
  for (const auto& name : names) {
    if (random.draw_chance(probability)) {
      subset.emplace_back(name);
    }
  }
  return subset;
}

}  // namespace pomona

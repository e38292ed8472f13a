// Chooses the routers that store the copies of each request log. See journal/replica-placement.md.
#pragma once

#include <span>
#include <vector>

#include "formats/workload/topology.h"

namespace pomona {

inline constexpr std::size_t kReplicaCount = 3;
inline constexpr std::size_t kMaxAbandonedCopyCount = 2;  // A committed entry is on at least three disks.

// Routers with an equal value in one of the fields can fail together.
struct FailureDomains {
  std::size_t site = 0;
  std::size_t host = 0;
};

// The replicas that one router has so far, as router indices.
struct ExistingReplicas {
  std::vector<std::size_t> replicas;  // Among equally good replacements, that of the earliest one is made.
  std::size_t max_replacement_count = 0;
  std::vector<std::size_t> excluded_routers;      // Chosen only if no other router is left.
  std::size_t replaceable_count = kReplicaCount;  // Only so many of the first replicas may be replaced.
  std::vector<std::size_t> avoided_routers;       // Sorted. Chosen only if that spreads the copies better.
};

using ReplicaSets = std::vector<std::vector<std::size_t>>;  // Router indices, by the index of the owner.

// Returns the domains of each router. One without a site shares none. `hosts[i]` is the host of router i; if
// `hosts` is empty, all routers share one.
std::vector<FailureDomains> list_failure_domains(const Topology& topology,
                                                 std::span<const std::size_t> hosts = {});

// Returns the replicas of each router. Where the network allows, the four copies of a log share no site and
// no host. Otherwise it avoids first three copies in one domain, whose loss can lose a write, and then two
// replicas, whose loss stops the owner's writes. Within that rule all routers store about as many copies.
// An existing replica is replaced only if that spreads the copies better.
ReplicaSets place_replicas(std::span<const FailureDomains> routers,
                           std::vector<ExistingReplicas> existing = {});

// Returns the sets of disjoint groups of four routers that share no site and no host, and are each other's
// replicas. A member that loses its host then fits on any host without its group, with no replica replaced.
// A router that is in no group gets the set of a member on its host, or an empty one if none suits its site.
ReplicaSets group_replicas(std::span<const FailureDomains> routers);

// Returns `hosts`, the host of each router, with those of `movable_routers` chosen so that the copies of the
// logs with the sets `replicas` share fewer. A host's number of routers changes only if that keeps three
// copies or two replicas from sharing one, or separates all copies of a router's logs.
std::vector<std::size_t> spread_movable_routers(std::vector<std::size_t> hosts, std::size_t host_count,
                                                const ReplicaSets& replicas,
                                                std::span<const std::size_t> movable_routers);

}  // namespace pomona

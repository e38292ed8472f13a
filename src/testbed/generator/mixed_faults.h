// Overlapping faults of every kind, within the limit under which acknowledged requests survive
// (docs/protocol/saved-requests.md).
//
// A workload cannot ask whether a replica has caught up. So the faults come in rounds, each followed by a
// time without faults in which every copy catches up, and the limit on lost disks applies to a whole round.
#pragma once

#include "testbed/generator/timeline.h"

namespace pomona {

inline constexpr Duration kFaultRoundLength = std::chrono::seconds(10);
// It covers the detection of a dead replica session by TCP keepalive.
inline constexpr Duration kFaultRecoveryTime = std::chrono::seconds(12);

// Adds `fault_count` faults from `start` on, for the default placement of replicas. In the first, a head-end
// and one of its replicas lose their disks together. The last restarts all routers at once.
// Returns the end of the last recovery time. `topology` must have a link.
Duration add_mixed_faults(Timeline& timeline, const Topology& topology, Duration start,
                          std::size_t fault_count, Random& random);

}  // namespace pomona

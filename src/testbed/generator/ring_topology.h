// A ring: the worst shape for restoration, since all tunnels of a cut take the same long way round.
#pragma once

#include "formats/workload/topology.h"

namespace pomona {

struct RingOptions {
  std::size_t site_count = 60;  // At least 3.
  std::size_t routers_per_site = 1;
  Mbps capacity_mbps = 400'000;
  Duration delay = std::chrono::microseconds(500);  // Between neighboring sites.
};

// The routers of a site are fully meshed. Each has one link to the next site, and those links share a
// conduit.
Topology make_ring_topology(const RingOptions& options);

}  // namespace pomona

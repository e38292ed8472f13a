// The database of a workload after its initial tunnels have been placed and its first cut has happened.
#pragma once

#include "core/paths/path_query.h"
#include "formats/workload/workload.h"

namespace pomona {

struct PlacedTunnel {
  PathQuery query;  // Without credits.
  std::vector<Credit> credits;
};

struct LoadedNetwork {
  explicit LoadedNetwork(const Workload& workload);

  Graph graph;
  std::vector<PlacedTunnel> affected_tunnels;   // In the order of their head-ends. Nothing is released yet.
  std::vector<PlacedTunnel> sampled_tunnels;    // Some of all tunnels, in the same order.
  std::vector<PlacedTunnel> oversized_tunnels;  // The sampled ones, each 1 Mbit/s too large to fit.
};

}  // namespace pomona

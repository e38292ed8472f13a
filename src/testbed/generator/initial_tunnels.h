// The traffic matrix of a generated workload.
#pragma once

#include "testbed/generator/shortest_paths.h"

namespace pomona {

// Draws the ends from a gravity model, in which a router weighs as much as its links can reserve, and the
// bandwidths from a log-normal distribution. They are scaled so that on shortest paths the 95th percentile of
// the used link directions has `fill_percent` of its reservable bandwidth reserved.
// `graph` must have a link with reservable bandwidth.
std::vector<TunnelRequest> generate_tunnels(const verify::NetworkGraph& graph, std::size_t tunnel_count,
                                            double fill_percent, Random& random);

// Gives `count` random tunnels a standby path, among those whose shortest path leaves one in an empty
// network. Returns the number of tunnels that it has protected.
std::size_t protect_tunnels(const verify::NetworkGraph& graph, std::size_t count,
                            std::span<TunnelRequest> tunnels, Random& random);

}  // namespace pomona

// Central planners with perfect knowledge. They are yardsticks for reports, and never an input to a router
// (docs/report.md).
#pragma once

#include "verify/checks/tunnel_set.h"

namespace pomona::verify {

struct LinkUsage {
  std::vector<bool> is_live;        // By link.
  std::vector<Mbps> reserved_mbps;  // By direction.
  std::vector<Mbps> load_mbps;      // By direction. Only the congestion planner reads it.

  // A negative `bandwidth_mbps` releases.
  void add_reservation(const Path& path, Mbps bandwidth_mbps);
  [[nodiscard]] bool has_capacity(const NetworkGraph& graph, DirectionIndex direction,
                                  Mbps bandwidth_mbps) const;
};

struct Reroute {
  std::size_t tunnel_index = 0;
  std::optional<Path> path;  // nullopt: the tunnel stays down.
};

// Returns each tunnel's floor: the least delay from any end of `failed_links` to its head-end, plus the least
// round trip to its tail-end, both over live links. A tunnel whose ends are disconnected has none.
std::vector<std::optional<Duration>> compute_floors(const NetworkGraph& graph,
                                                    std::span<const RoutedTunnel> tunnels,
                                                    const std::vector<bool>& is_live,
                                                    std::span<const LinkIndex> failed_links);

// Moves just enough tunnels off congested directions, lowest priority first and each at most once, onto
// directions that stay uncongested. Returns the moves, and updates `usage`. `tunnels` needs only the tunnels
// on congested directions and their diverse partners.
std::vector<Reroute> plan_congestion_relief(const NetworkGraph& graph, std::span<const RoutedTunnel> tunnels,
                                            LinkUsage& usage);

// Returns the sum over all directions of the amount by which they are congested.
Mbps compute_total_excess(const NetworkGraph& graph, const LinkUsage& usage);

}  // namespace pomona::verify

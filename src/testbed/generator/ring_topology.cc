#include "testbed/generator/ring_topology.h"

#include <fmt/core.h>

#include <cmath>
#include <numbers>

namespace pomona {
namespace {

constexpr double kRadiusDegrees = 5;  // For maps only.

std::string make_router_name(std::size_t site, std::size_t slot) {
  return fmt::format("s{:03}-{}", site, slot + 1);
}

TopologyLink& add_link(Topology& topology, const std::string& a, const std::string& b, Mbps capacity_mbps) {
  return topology.links.emplace_back(TopologyLink{.name = fmt::format("{}_{}", a, b),
                                                  .a = a,
                                                  .b = b,
                                                  .capacity_mbps = capacity_mbps,
                                                  .reservable_mbps = capacity_mbps});
}

}  // namespace

Topology make_ring_topology(const RingOptions& options) {
  Topology topology{.name = fmt::format("ring-{}", options.site_count * options.routers_per_site)};
  for (std::size_t site = 0; site < options.site_count; ++site) {
    const double angle =
        2 * std::numbers::pi * static_cast<double>(site) / static_cast<double>(options.site_count);
    for (std::size_t slot = 0; slot < options.routers_per_site; ++slot) {
      const std::string name = make_router_name(site, slot);
      topology.routers.push_back({.name = name,
                                  .site = fmt::format("s{:03}", site),
                                  .latitude = kRadiusDegrees * std::sin(angle),
                                  .longitude = kRadiusDegrees * std::cos(angle)});
      for (std::size_t other = 0; other < slot; ++other) {
        add_link(topology, make_router_name(site, other), name, options.capacity_mbps);
      }
      TopologyLink& span = add_link(topology, name, make_router_name((site + 1) % options.site_count, slot),
                                    options.capacity_mbps);
      span.delay = options.delay;
      span.srlgs = {fmt::format("conduit-{}", site)};
    }
  }
  return topology;
}

}  // namespace pomona

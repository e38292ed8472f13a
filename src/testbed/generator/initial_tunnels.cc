#include "testbed/generator/initial_tunnels.h"

#include <fmt/core.h>

namespace pomona {
namespace {

constexpr double kBandwidthSigma = 1.45;
constexpr double kMaxBandwidthOverMedian = 90;
constexpr double kFillQuantile = 0.95;
constexpr auto kPriorities = std::to_array<Priority>({1, 4, 4, 4, 7, 7, 7, 7, 7, 7});

// Returns the share of its reservable bandwidth that the direction at kFillQuantile reserves.
double compute_fill(const verify::NetworkGraph& graph, const std::vector<verify::Path>& paths,
                    const std::vector<double>& bandwidths_mbps) {
  std::vector<double> shares(graph.get_direction_count());
  for (std::size_t index = 0; index < paths.size(); ++index) {
    for (const verify::DirectionIndex direction : paths[index]) {
      const Mbps reservable_mbps = graph.get_direction(direction).reservable_mbps;
      shares[direction] +=
          reservable_mbps == 0 ? 0 : bandwidths_mbps[index] / static_cast<double>(reservable_mbps);
    }
  }
  std::erase(shares, 0);
  std::ranges::sort(shares);
  return shares.empty()
             ? 1
             : shares[static_cast<std::size_t>(kFillQuantile * static_cast<double>(shares.size()))];
}

}  // namespace

std::vector<TunnelRequest> generate_tunnels(const verify::NetworkGraph& graph, std::size_t tunnel_count,
                                            double fill_percent, Random& random) {
  const std::vector<Mbps> weights = compute_router_bandwidths(graph);
  std::mt19937_64 engine(random.draw_bits());
  std::discrete_distribution<verify::RouterIndex> router_distribution(weights.begin(), weights.end());
  std::lognormal_distribution<double> size_distribution(0, kBandwidthSigma);
  std::vector<TunnelRequest> tunnels;
  std::vector<double> sizes;
  while (tunnels.size() < tunnel_count) {
    const verify::RouterIndex head_end = router_distribution(engine);
    const verify::RouterIndex tail_end = router_distribution(engine);
    if (head_end != tail_end) {
      tunnels.push_back({.name = fmt::format("t{:06}", tunnels.size()),
                         .head_end = graph.get_router_name(head_end),
                         .spec = {.tail_end = graph.get_router_name(tail_end),
                                  .priority = random.draw_element(kPriorities)}});
      sizes.push_back(std::min(size_distribution(engine), kMaxBandwidthOverMedian));
    }
  }
  const double mbps_per_size =
      fill_percent / 100 / compute_fill(graph, compute_shortest_paths(graph, tunnels, random), sizes);
  for (std::size_t index = 0; index < tunnel_count; ++index) {
    tunnels[index].spec.bandwidth_mbps =
        std::clamp<Mbps>(std::llround(sizes[index] * mbps_per_size), 1, kMaxMbps);
  }
  return tunnels;
}

}  // namespace pomona

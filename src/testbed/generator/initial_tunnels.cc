#include "testbed/generator/initial_tunnels.h"

#include <fmt/core.h>

#include <numeric>

#include "verify/checks/path_search.h"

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

std::size_t protect_tunnels(const verify::NetworkGraph& graph, std::size_t count,
                            std::span<TunnelRequest> tunnels, Random& random) {
  std::vector<std::size_t> indexes(tunnels.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::size_t protected_count = 0;
  for (; protected_count < count && !indexes.empty(); indexes.pop_back()) {
    std::swap(indexes[random.draw_index(indexes.size())], indexes.back());
    TunnelSpec& spec = tunnels[indexes.back()].spec;
    const auto head_end = graph.find_router(tunnels[indexes.back()].head_end);
    const auto tail_end = graph.find_router(spec.tail_end);
    const auto has_capacity = [&](verify::DirectionIndex direction) {
      return graph.get_direction(direction).reservable_mbps >= spec.bandwidth_mbps;
    };
    const auto path = head_end && tail_end
                          ? find_path(graph, *head_end, *tail_end, spec.constraints, has_capacity)
                          : std::nullopt;
    if (path && find_standby_path(graph, *path, spec.constraints, has_capacity)) {
      spec.protection = Protection::kStandby;
      ++protected_count;
    }
  }
  return protected_count;
}

}  // namespace pomona

#include "core/paths/spread_costs.h"

#include <algorithm>

namespace pomona {
namespace {

// In mean link metrics.
constexpr double kFullEdgeCost = 6;
// Each hop holds bandwidth, and may be refused too.
constexpr double kHopCostShare = 0.5 / kFullEdgeCost;
// Of the mean reservable bandwidth.
constexpr Mbps kWideEdgeFraction = 8;

// Fibonacci hashing. The shift lets the highest bits of `value` reach those of the next product.
std::uint64_t mix_bits(std::uint64_t value) {
  return (value ^ (value >> 32U)) * 0x9e3779b97f4a7c15;
}

}  // namespace

void SpreadCosts::begin_search(std::uint64_t seed) {
  seed_ = mix_bits(seed);
  if (structure_version_ != graph_.get_structure_version()) {
    structure_version_ = graph_.get_structure_version();
    measure_graph();
  }
}

void SpreadCosts::measure_graph() {
  Mbps edge_count = 0;
  double metric_sum = 0;
  Mbps reservable_sum_mbps = 0;
  for (EdgeIndex edge = 0; edge < graph_.get_edges().size(); ++edge) {
    if (graph_.get_edge(edge).is_usable) {
      ++edge_count;
      metric_sum += graph_.get_edge(edge).metric;
      reservable_sum_mbps += graph_.get_details(edge).reservable_mbps;
    }
  }
  edge_count = std::max<Mbps>(edge_count, 1);
  full_cost_ = kFullEdgeCost * metric_sum / static_cast<double>(edge_count);
  wide_mbps_ = reservable_sum_mbps / edge_count / kWideEdgeFraction;
}

std::uint64_t SpreadCosts::compute_cost(EdgeIndex edge, Mbps spare_mbps) const {
  spare_mbps = std::max<Mbps>(spare_mbps, 0);
  if (spare_mbps >= wide_mbps_) {
    return static_cast<std::uint64_t>(full_cost_ * kHopCostShare);
  }
  const double narrowness = 1 - (static_cast<double>(spare_mbps) / static_cast<double>(wide_mbps_));
  // Uniform from 0 to 2.
  const double factor = static_cast<double>(mix_bits(seed_ ^ mix_bits(edge)) >> 48U) / 0x8000;
  return static_cast<std::uint64_t>(full_cost_ * (kHopCostShare + (factor * narrowness * narrowness)));
}

}  // namespace pomona

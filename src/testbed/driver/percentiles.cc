#include "testbed/driver/percentiles.h"

#include <algorithm>

namespace pomona {
namespace {

// Returns the least number of items that make up `percent` of `total`.
template <typename Number>
Number compute_rank(Number total, Number percent) {
  return ((total * percent) + 99) / 100;
}

}  // namespace

Percentiles compute_percentiles(std::vector<Duration> samples) {
  if (samples.empty()) {
    return {};
  }
  std::ranges::sort(samples);
  const auto get_percentile = [&](std::size_t percent) {
    return samples[compute_rank(samples.size(), percent) - 1];
  };
  return {get_percentile(50), get_percentile(99), samples.back()};
}

Duration compute_weighted_p99(std::vector<std::pair<Duration, Mbps>> samples) {
  std::ranges::sort(samples);
  Mbps total_weight = 0;
  for (const auto& [value, weight] : samples) {
    total_weight += weight;
  }
  Mbps missing_weight = compute_rank<Mbps>(total_weight, 99);
  for (const auto& [value, weight] : samples) {
    missing_weight -= weight;
    if (missing_weight <= 0) {
      return value;
    }
  }
  return {};
}

std::vector<CurvePoint> compute_cumulative_curve(std::vector<Duration> samples) {
  std::ranges::sort(samples);
  std::vector<CurvePoint> curve;
  for (std::size_t percent = 0; percent <= 100 && !samples.empty(); percent += 2) {
    const std::size_t count = std::max<std::size_t>(1, compute_rank(samples.size(), percent));
    if (curve.empty() || curve.back().count != count) {
      curve.push_back({samples[count - 1], count});
    }
  }
  return curve;
}

}  // namespace pomona

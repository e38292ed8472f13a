#pragma once

#include <algorithm>

#include "core/model/units.h"

namespace pomona {

// A direction is congested when its background load plus its reservations exceed this value.
constexpr Mbps compute_congestion_threshold(Mbps capacity_mbps, Mbps reservable_mbps) {
  constexpr Mbps kThresholdPercent = 95;
  return std::max(reservable_mbps, capacity_mbps * kThresholdPercent / 100);
}

// Returns whether two loads are as close as two samples of one level with up to 8% noise.
constexpr bool is_within_noise(Mbps first_mbps, Mbps second_mbps) {
  constexpr Mbps kLowToHighPercent = 85;
  return std::min(first_mbps, second_mbps) * 100 >= std::max(first_mbps, second_mbps) * kLowToHighPercent;
}

}  // namespace pomona

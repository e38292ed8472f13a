#pragma once

#include <algorithm>

#include "core/model/units.h"

namespace pomona {

// A direction is congested when its background load plus its reservations exceed this value.
constexpr Mbps compute_congestion_threshold(Mbps capacity_mbps, Mbps reservable_mbps) {
  constexpr Mbps kThresholdPercent = 95;
  return std::max(reservable_mbps, capacity_mbps * kThresholdPercent / 100);
}

}  // namespace pomona

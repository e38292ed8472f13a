#pragma once

#include <optional>
#include <vector>

#include "core/model/units.h"

namespace pomona {

// Nearest-rank percentiles, so each is one of the samples. All are 0 without samples.
struct Percentiles {
  Duration p50{};
  Duration p99{};
  Duration max{};

  bool operator==(const Percentiles&) const = default;
};

Percentiles compute_percentiles(std::vector<Duration> samples);

// Returns the least sample at or below which 99% of the weight lies.
Duration compute_weighted_p99(std::vector<std::pair<Duration, Mbps>> samples);

// `count` samples are at most `time`.
struct CurvePoint {
  Duration time{};
  std::size_t count = 0;
};

// Returns the cumulative distribution at every second percent.
std::vector<CurvePoint> compute_cumulative_curve(std::vector<Duration> samples);

}  // namespace pomona

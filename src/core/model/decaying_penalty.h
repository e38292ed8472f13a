// A count of recent events that decays exponentially, as in route flap damping (RFC 2439).
#pragma once

#include <algorithm>
#include <cmath>

#include "core/model/units.h"

namespace pomona {

class DecayingPenalty {
 public:
  static constexpr Duration kHalfLife = std::chrono::minutes(5);
  static constexpr double kMaxValue = 8;  // Bounds the time for which any threshold stays exceeded.

  DecayingPenalty() = default;
  // The penalty has `value` at `time`.
  DecayingPenalty(double value, TimePoint time) : value_(value), updated_at_(time) {}

  [[nodiscard]] TimePoint get_update_time() const { return updated_at_; }

  void add_event(TimePoint now) {
    value_ = std::min(get_value(now) + 1, kMaxValue);
    updated_at_ = now;
  }

  [[nodiscard]] double get_value(TimePoint now) const {
    return value_ == 0 ? 0 : value_ * std::exp2((updated_at_ - now) / kRealHalfLife);
  }

  // Returns when the value is `threshold` or less, if no event is added.
  [[nodiscard]] TimePoint get_decay_time(double threshold) const {
    return value_ <= threshold
               ? TimePoint::min()
               : updated_at_ + std::chrono::ceil<Duration>(kRealHalfLife * std::log2(value_ / threshold));
  }

 private:
  static constexpr std::chrono::duration<double> kRealHalfLife = kHalfLife;

  double value_ = 0;
  TimePoint updated_at_;
};

}  // namespace pomona

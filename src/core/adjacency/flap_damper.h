// Delays link-up after repeated losses, so that a flapping link cannot keep the whole network flooding.
#pragma once

#include <algorithm>

#include "core/model/units.h"

namespace pomona {

class FlapDamper {
 public:
  static constexpr Duration kFirstDelay = std::chrono::milliseconds(400);
  static constexpr Duration kMaxDelay = std::chrono::seconds(3);
  static constexpr Duration kResetInterval = std::chrono::seconds(10);

  // An isolated loss adds no delay. Each further one within kResetInterval of the last doubles it.
  void record_loss(TimePoint now) {
    delay_ = now < resets_at_ ? std::clamp(2 * delay_, kFirstDelay, kMaxDelay) : Duration{};
    released_at_ = now + delay_;
    resets_at_ = now + kResetInterval;
  }

  [[nodiscard]] TimePoint get_release_time() const { return released_at_; }

 private:
  Duration delay_{};
  TimePoint released_at_ = TimePoint::min();
  TimePoint resets_at_ = TimePoint::min();
};

}  // namespace pomona

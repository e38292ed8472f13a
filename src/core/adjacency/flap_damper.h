// Damps a link that keeps failing, on two time scales. For seconds it delays link-up, so that the link cannot
// keep the whole network flooding. For minutes it marks the link as unstable, so that optional moves avoid
// it.
#pragma once

#include <algorithm>
#include <utility>

#include "core/model/decaying_penalty.h"
#include "core/model/link_state_timing.h"

namespace pomona {

class FlapDamper {
 public:
  // The second loss within kRepeatInterval makes a link unstable, and so does the third within a few minutes.
  static constexpr Duration kRepeatInterval = std::chrono::minutes(1);
  static constexpr double kUnstablePenalty = 2.5;
  static constexpr double kStablePenalty = kUnstablePenalty / 2;

  // An isolated loss adds no delay. Each further one within kFlapResetInterval of the last doubles it.
  void record_loss(TimePoint now) {
    delay_ = now < resets_at_ ? std::clamp(2 * delay_, kFirstFlapDelay, kMaxConvergenceStep) : Duration{};
    released_at_ = now + delay_;
    resets_at_ = now + kFlapResetInterval;
    penalty_.add_event(now);
    const bool is_repeat = std::exchange(last_loss_at_, now) + kRepeatInterval > now;
    if (is_repeat || now < stable_at_ || penalty_.get_value(now) > kUnstablePenalty) {
      stable_at_ = penalty_.get_decay_time(kStablePenalty);
    }
  }

  [[nodiscard]] TimePoint get_release_time() const { return released_at_; }
  // The link is unstable before this time.
  [[nodiscard]] TimePoint get_stable_time() const { return stable_at_; }
  void set_stable_time(TimePoint time) { stable_at_ = time; }

 private:
  Duration delay_{};
  TimePoint released_at_ = TimePoint::min();
  TimePoint resets_at_ = TimePoint::min();
  TimePoint last_loss_at_ = TimePoint::min();
  DecayingPenalty penalty_;
  TimePoint stable_at_ = TimePoint::min();
};

}  // namespace pomona

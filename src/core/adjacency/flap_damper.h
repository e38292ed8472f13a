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

  struct State {
    Duration delay{};  // Of the link-up after the last loss.
    TimePoint last_loss_time = TimePoint::min();
    DecayingPenalty penalty;
    TimePoint stable_time = TimePoint::min();
  };

  // An isolated loss adds no delay. Each further one within kFlapResetInterval of the last doubles it.
  void record_loss(TimePoint now) {
    const TimePoint last_loss_time = std::exchange(state_.last_loss_time, now);
    state_.delay = now < last_loss_time + kFlapResetInterval
                       ? std::clamp(2 * state_.delay, kFirstFlapDelay, kMaxConvergenceStep)
                       : Duration{};
    state_.penalty.add_event(now);
    if (now < last_loss_time + kRepeatInterval || now < state_.stable_time ||
        state_.penalty.get_value(now) > kUnstablePenalty) {
      state_.stable_time = state_.penalty.get_decay_time(kStablePenalty);
    }
  }

  [[nodiscard]] TimePoint get_release_time() const { return state_.last_loss_time + state_.delay; }
  // The link is unstable before this time.
  [[nodiscard]] TimePoint get_stable_time() const { return state_.stable_time; }
  [[nodiscard]] const State& get_state() const { return state_; }
  void set_state(const State& state) { state_ = state; }

 private:
  State state_;
};

}  // namespace pomona

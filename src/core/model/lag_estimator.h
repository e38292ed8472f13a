// How long a router waits for a core, and the batching that follows from it. See journal/overload.md.
//
// A wake-up or a frame costs far more CPU time than a message in it. So a router that runs late runs less
// often, and handles more in each run, like a network interface with adaptive interrupt moderation.
#pragma once

#include <algorithm>
#include <utility>

#include "core/model/evidence_limits.h"
#include "core/model/settings.h"

namespace pomona {

class LagEstimator {
 public:
  // A lease waits for a batch at each end of its link, so a short hold_time limits each to a third of the
  // lease's slack.
  void reconfigure(const RouterSettings& settings) {
    max_batching_delay_ = kMaxBatchingDelay;
    if (const Timers& timers = settings.timers; timers.hold_time < Timers{}.hold_time) {
      for (const LinkSettings& link : settings.links) {
        const Duration slack = timers.hold_time - timers.keepalive_interval - 2 * link.delay;
        max_batching_delay_ = std::clamp(slack / 3, Duration{}, max_batching_delay_);
      }
    }
  }

  // A slice that was due at `due_time` begins at `now`.
  void record_slice(TimePoint due_time, TimePoint now) {
    // One stall does not count.
    const Duration lag = std::min(now - due_time, 2 * kMaxWakeupDelay);
    const Duration sample = std::min(lag, std::exchange(last_lag_, lag));
    last_late_time_ = sample > kSaturationLag ? now : last_late_time_;
    const Duration elapsed = std::min(now - std::exchange(last_sample_time_, now), kDecayTime / 4);
    const Duration averaging_time = sample > average_lag_ ? kRiseTime : kDecayTime;
    const Duration weight = std::min(elapsed, averaging_time / 4);
    average_lag_ += (sample - average_lag_) * weight.count() / averaging_time.count();
    overload_time_ = std::clamp(overload_time_ + (is_running_on_time() ? -elapsed : elapsed), Duration{},
                                2 * kSustainedOverloadTime);
  }

  [[nodiscard]] Duration get_lag() const { return average_lag_; }
  // How long inputs and payload may wait for others. It rises steeply, since a short wait adds a wake-up.
  [[nodiscard]] Duration get_batching_delay() const {
    return std::min(kBatchingDelayPerLag * get_excess_lag(), max_batching_delay_);
  }
  // What a timeout adds, since the peer probably shares the machine and a repetition would add to the load.
  // Records that every router must apply wait as long.
  [[nodiscard]] Duration get_timeout_grace() const {
    return std::min(kGracePerLag * get_excess_lag(), kMaxGrace);
  }
  // Whether the machine has cores to spare.
  [[nodiscard]] bool is_running_on_time() const { return average_lag_ <= kToleratedLag; }
  // Whether it has them for longer than a gap in a sustained overload.
  [[nodiscard]] bool has_spare_capacity() const { return is_running_on_time() && !is_overload_sustained(); }
  [[nodiscard]] bool is_overload_sustained() const { return overload_time_ >= kSustainedOverloadTime; }
  // Whether the machine is saturated.
  [[nodiscard]] bool is_running_late() const { return average_lag_ > kSaturationLag; }
  // Whether a slice after `time` was that late. The average stays high for seconds after the last one.
  [[nodiscard]] bool has_run_late_since(TimePoint time) const { return last_late_time_ > time; }

 private:
  static constexpr Duration kToleratedLag = std::chrono::milliseconds(2);
  static constexpr Duration kSaturationLag = 3 * kToleratedLag;
  // Longer than a restoration on a machine with cores to spare, so that none starts the batching, and short
  // enough that a burst starts it before evidence expires.
  static constexpr Duration kRiseTime = std::chrono::milliseconds(250);
  // The batching itself lowers the lag, while the load may go on.
  static constexpr Duration kDecayTime = std::chrono::seconds(2);
  static constexpr Duration kSustainedOverloadTime = std::chrono::seconds(10);
  static constexpr int kBatchingDelayPerLag = 32;
  // The default keepalive_interval: all payload then joins the keepalives, and adds no wake-up or frame.
  static constexpr Duration kMaxBatchingDelay = std::chrono::milliseconds(200);
  static constexpr int kGracePerLag = 1000;
  static constexpr Duration kMaxGrace = std::chrono::seconds(3);

  [[nodiscard]] Duration get_excess_lag() const { return std::max(average_lag_ - kToleratedLag, Duration{}); }

  Duration max_batching_delay_ = kMaxBatchingDelay;
  Duration average_lag_{};
  Duration last_lag_{};
  Duration overload_time_{};  // Counts up while the lag exceeds kToleratedLag, and down otherwise.
  TimePoint last_sample_time_;
  TimePoint last_late_time_;
};

}  // namespace pomona

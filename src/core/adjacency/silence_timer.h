// Detects a silent link sooner than its lease does. See journal/link-timers.md.
//
// Each frame announces how long its sender may stay silent, as a hello of IS-IS does. A sender that runs late
// announces a longer time. This timer can only end an adjacency early, so it may trust the arrival of a
// frame.
#pragma once

#include <algorithm>

#include "core/model/units.h"

namespace pomona {

// A silence limit allows for the lag of a saturated machine itself, so only a far greater one extends it.
constexpr Duration get_limit_grace(Duration lag_grace) {
  return std::max<Duration>(lag_grace - std::chrono::milliseconds(500), {});
}

class SilenceTimer {
 public:
  // With a `hold_time` of 0, only the lease applies until the next frame. See Adjacency::get_silence_limit.
  void record_arrival(TimePoint arrival_time, Duration hold_time, bool is_limit = false) {
    arrival_time_ = arrival_time;
    hold_time_ = hold_time;
    is_limit_ = is_limit;
    grace_ = next_grace_;
  }

  // The liveness thread sends no more often than the default timers say, so it renews only a limit.
  void record_thread_arrival(TimePoint arrival_time) {
    arrival_time_ = is_limit_ ? std::max(arrival_time_, arrival_time) : arrival_time_;
  }

  // This router was to wake up at `due_time`, and its lag now asks for `grace`. The peer may share its
  // machine. But a lag that starts after the peer has missed a keepalive is no cause of that silence, and
  // may be the restoration after the same failure.
  // The expiry never moves earlier, since the frames that would renew it may be unread. Returns whether it
  // has moved.
  bool record_lag(TimePoint due_time, Duration grace, Duration keepalive_interval) {
    next_grace_ = grace;
    const bool extends = grace > grace_ && due_time <= arrival_time_ + 2 * keepalive_interval + grace_;
    grace_ = extends ? grace : grace_;
    return extends;
  }

  [[nodiscard]] bool is_limit() const { return is_limit_; }
  [[nodiscard]] TimePoint get_expiry() const {
    const Duration grace = is_limit_ ? get_limit_grace(grace_) : grace_;
    return hold_time_ > Duration{} ? arrival_time_ + hold_time_ + grace : kNever;
  }

 private:
  TimePoint arrival_time_;
  Duration hold_time_{};
  Duration grace_{};
  Duration next_grace_{};  // It applies from the next arrival.
  bool is_limit_ = false;
};

// How late a router's keepalives have left recently.
class KeepaliveLag {
 public:
  void record_wakeup(TimePoint due_time, TimePoint now) {
    const Duration elapsed = std::min(now - sample_time_, kDecayTime);
    sample_time_ = now;
    peak_lag_ = std::max(std::min(now - due_time, kMaxLag),
                         peak_lag_ - peak_lag_ * elapsed.count() / kDecayTime.count());
  }

  // What the router adds to the hold times that it announces, and to those of its peers.
  [[nodiscard]] Duration get_grace() const {
    return kGracePerLag * std::max(peak_lag_ - kToleratedLag, Duration{});
  }

 private:
  static constexpr Duration kToleratedLag = std::chrono::milliseconds(2);
  static constexpr Duration kMaxLag = std::chrono::milliseconds(100);
  static constexpr Duration kDecayTime = std::chrono::milliseconds(500);
  // The longest wait for a core is many times a typical one.
  static constexpr int kGracePerLag = 16;

  Duration peak_lag_{};
  TimePoint sample_time_;
};

}  // namespace pomona

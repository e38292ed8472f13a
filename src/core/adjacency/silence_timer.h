// Detects a silent link sooner than its lease does. See journal/link-timers.md.
//
// Each frame announces how long its sender may stay silent, as a hello of IS-IS does. A sender that runs late
// announces a longer time. This timer can only end an adjacency early, so it may trust the arrival of a
// frame.
#pragma once

#include <algorithm>

#include "core/model/settings.h"
#include "core/wire/link_state.pb.h"

namespace pomona {

// A sender's `lag_grace` lengthens its timers.
inline void announce_hold_time(wire::Lease& message, const Timers& timers, Duration lag_grace) {
  if (const Duration hold_time = timers.hold_time + lag_grace; hold_time < Timers{}.hold_time) {
    message.set_hold_time_ms(
        static_cast<std::uint32_t>(std::chrono::ceil<std::chrono::milliseconds>(hold_time).count()));
  }
}

// When short timers need a keepalive between two ticks. Other frames do not postpone such a heartbeat, so
// that those of all links keep sharing their wake-up.
class HeartbeatSchedule {
 public:
  // Returns whether a frame that leaves at `now` counts as the heartbeat. A tick always does.
  bool take_heartbeat(TimePoint now, bool is_tick, const Timers& timers, Duration lag_grace) {
    const Duration interval = timers.keepalive_interval + lag_grace / 4;
    const bool is_due = is_tick || time_ <= now + interval / 4;
    time_ =
        std::min(is_due ? kNever : time_, interval < Timers{}.keepalive_interval ? now + interval : kNever);
    return is_due;
  }
  void set_time(TimePoint time) { time_ = time; }
  [[nodiscard]] TimePoint get_time() const { return time_; }

 private:
  TimePoint time_ = kNever;
};

class SilenceTimer {
 public:
  // With a `hold_time` of 0, only the lease applies until the next frame.
  void record_arrival(TimePoint arrival_time, Duration hold_time) {
    arrival_time_ = arrival_time;
    hold_time_ = hold_time;
    grace_ = next_grace_;
  }

  // After a lost datagram, the link may lose two more in a row.
  void record_message(const wire::Lease& message, TimePoint arrival_time, const Timers& timers,
                      bool has_recent_loss) {
    const Duration announced_time = std::chrono::milliseconds(message.hold_time_ms());
    const Duration loss_time = has_recent_loss ? 2 * timers.keepalive_interval : Duration{};
    record_arrival(arrival_time, announced_time > Duration{}
                                     ? std::max(announced_time, timers.hold_time) + loss_time
                                     : Duration{});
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

  [[nodiscard]] TimePoint get_expiry() const {
    return hold_time_ > Duration{} ? arrival_time_ + hold_time_ + grace_ : kNever;
  }

 private:
  TimePoint arrival_time_;
  Duration hold_time_{};
  Duration grace_{};
  Duration next_grace_{};  // It applies from the next arrival.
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

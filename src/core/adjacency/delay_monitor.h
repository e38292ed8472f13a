// Detects a link whose real one-way delay is far above the declared one. See journal/measured-link-delay.md.
//
// Every round trip is an upper bound of the link's own. But a keepalive may wait unread until a tick, so only
// the round trip of a probe, which asks for an answer at once, shows that a link is long.
#pragma once

#include <optional>

#include "core/model/units.h"

namespace pomona {

struct RoundTripSample {
  TimePoint sent_at;
  Duration round_trip{};
  bool has_waited = false;   // An end was overloaded, or had filled half of its send window.
  bool may_be_slow = false;  // The link has not proven a high rate.
};

class DelayMonitor {
 public:
  // The declared one-way delays of the direction that leaves this router, and of the opposite one.
  void set_declared_delay(Duration delay);
  void set_reverse_delay(Duration delay) { reverse_delay_ = delay; }

  // A new connection measures afresh. The measured delay stays until its samples contradict it.
  void restart_measurement();
  void record_sample(const RoundTripSample& sample, TimePoint now);
  // Returns whether the frame that leaves at `now` must ask for an answer at once.
  bool take_probe(TimePoint now);

  [[nodiscard]] Duration get_declared_delay() const { return declared_delay_; }
  // The delay to advertise in place of the declared one, or 0.
  [[nodiscard]] Duration get_measured_delay() const { return measured_delay_; }

 private:
  // An unbroken series of samples that all exceed the advertised delay.
  struct Excess {
    TimePoint start;
    Duration least_delay{};
  };

  [[nodiscard]] Duration get_tolerated_delay() const;

  Duration declared_delay_{};
  Duration reverse_delay_{};
  Duration measured_delay_{};
  TimePoint first_sample_time_ = kNever;  // Of this connection.
  std::optional<Excess> excess_;
  bool is_unconfirmed_ = false;    // The last sample does not confirm the advertised delay.
  TimePoint next_probe_time_;      // Applies while `is_unconfirmed_`.
  TimePoint probe_time_ = kNever;  // Of the probe that awaits its answer.
};

}  // namespace pomona

// Detects a link whose real one-way delay is far above the declared one. See journal/measured-link-delay.md.
//
// Every round trip is an upper bound of the link's own. But a keepalive may wait unread until a tick, so only
// the round trip of a probe, which asks for an answer at once, shows that a link is long. The keepalives of
// one tick queue behind each other, so the probes that confirm an excess leave at random times (RFC 2330).
#pragma once

#include <optional>
#include <random>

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
  // `nonce` is random, and keeps the probes of different links apart.
  void restart_measurement(std::uint64_t nonce);
  void record_sample(const RoundTripSample& sample, TimePoint now);
  // Returns whether the frame that leaves at `now` must ask for an answer at once.
  bool take_probe(TimePoint now);
  [[nodiscard]] bool is_probe_due(TimePoint now) const {
    return is_unconfirmed_ && now >= next_probe_time_ && probe_time_ == kNever;
  }
  // The bytes to add to the probe that take_probe has just begun. Their delay shows a low rate.
  [[nodiscard]] std::size_t get_probe_padding() const { return is_probe_padded_ ? kProbePaddingBytes : 0; }
  // False if a `round_trip` that was measured otherwise confirms the declared delay.
  [[nodiscard]] bool needs_samples(Duration round_trip) const {
    return measured_delay_ > Duration{} || round_trip / 2 > get_tolerated_delay();
  }
  // When a probe needs a frame of its own, or kNever.
  [[nodiscard]] TimePoint get_probe_time() const {
    return excess_ && probe_time_ == kNever ? next_probe_time_ : kNever;
  }

  [[nodiscard]] Duration get_declared_delay() const { return declared_delay_; }
  // The delay to advertise in place of the declared one, or 0.
  [[nodiscard]] Duration get_measured_delay() const { return measured_delay_; }
  void set_measured_delay(Duration delay) { measured_delay_ = delay; }

 private:
  static constexpr std::size_t kProbePaddingBytes = 1024;

  // An unbroken series of samples that all exceed the advertised delay.
  struct Excess {
    TimePoint start;
    Duration least_delay{};
    Duration least_padded_delay = Duration::max();
    int probe_count = 0;
  };

  [[nodiscard]] Duration get_tolerated_delay() const;
  [[nodiscard]] bool is_delay_excessive(Duration delay, bool may_be_slow) const;
  void finish_excess();

  std::minstd_rand random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): restart_measurement seeds it.
  Duration declared_delay_{};
  Duration reverse_delay_{};
  Duration measured_delay_{};
  TimePoint first_sample_time_ = kNever;  // Of this connection.
  std::optional<Excess> excess_;
  bool is_unconfirmed_ = false;  // The last sample does not confirm the advertised delay.
  bool has_low_rate_ = false;    // Padded probes have shown it on this connection.
  bool is_probe_padded_ = false;
  TimePoint next_probe_time_;      // Applies while `is_unconfirmed_`.
  TimePoint probe_time_ = kNever;  // Of the probe that awaits its answer.
};

}  // namespace pomona

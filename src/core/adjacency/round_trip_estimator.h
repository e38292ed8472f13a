// Separates the round trip of one connection's path from the queues on it.
#pragma once

#include <cstdint>

#include "core/model/units.h"

namespace pomona {

class RoundTripEstimator {
 public:
  explicit RoundTripEstimator(Duration declared_round_trip) : declared_round_trip_(declared_round_trip) {}

  // A sample is exact if its acknowledgment was requested. Any other may have waited for a keepalive tick
  // before it was read. `earlier_frame_count` frames had been acknowledged before.
  void record_sample(Duration round_trip, bool is_exact, std::uint64_t earlier_frame_count);
  // Raises the base round trip once all samples for seconds have exceeded it by more than `min_excess`.
  // Returns whether it did.
  bool detect_longer_path(Duration round_trip, bool is_exact, Duration min_excess, TimePoint now);
  void set_base_round_trip(Duration round_trip) { base_round_trip_ = round_trip; }
  // Returns this direction's part of `queueing_delay`. `return_time` includes the offset between the clocks.
  Duration measure_forward_delay(Duration queueing_delay, Duration return_time);

  [[nodiscard]] Duration get_declared_round_trip() const { return declared_round_trip_; }
  // The least sample on the current path. Requires a sample.
  [[nodiscard]] Duration get_base_round_trip() const { return base_round_trip_; }
  // The part of the base round trip that may be a queue.
  [[nodiscard]] Duration get_hidden_delay() const;

 private:
  // An unbroken series of samples that seem to have met a queue.
  struct LongSamples {
    TimePoint start = kNever;
    Duration least = Duration::max();
    bool has_exact_sample = false;
  };

  Duration declared_round_trip_;
  Duration base_round_trip_ = Duration::max();
  Duration base_return_time_ = Duration::max();
  Duration spread_{};                        // The recent peak of the distance from `base_round_trip_`.
  Duration least_spread_ = Duration::max();  // Of `spread_`.
  LongSamples long_samples_;
};

}  // namespace pomona

#include "core/adjacency/round_trip_estimator.h"

#include <algorithm>

namespace pomona {
namespace {

constexpr std::uint64_t kMinSpreadFrameCount = 16;  // Fewer round trips may be equal by chance.
// A queue that the window has not ended within this time may be a longer path.
constexpr Duration kLongerPathTime = std::chrono::seconds(2);

}  // namespace

void RoundTripEstimator::record_sample(Duration round_trip, bool is_exact,
                                       std::uint64_t earlier_frame_count) {
  if (earlier_frame_count > 0) {
    spread_ = std::max({spread_ * 7 / 8, base_round_trip_ - round_trip,
                        is_exact ? round_trip - base_round_trip_ : Duration{}});
  }
  if (earlier_frame_count >= kMinSpreadFrameCount) {
    least_spread_ = std::min(least_spread_, spread_);
  }
  base_round_trip_ = std::min(base_round_trip_, round_trip);
}

bool RoundTripEstimator::detect_longer_path(Duration round_trip, bool is_exact, Duration min_excess,
                                            TimePoint now) {
  if (round_trip - base_round_trip_ <= min_excess) {
    long_samples_ = {};
    return false;
  }
  auto& [start, least, has_exact_sample] = long_samples_;
  start = std::min(start, now);
  least = std::min(least, round_trip);
  has_exact_sample |= is_exact;
  if (!has_exact_sample || now < start + kLongerPathTime) {
    return false;
  }
  // The rise counts as a hidden queue until round trips are steady.
  spread_ = std::max(Duration{}, least - base_round_trip_);
  least_spread_ = Duration::max();
  base_round_trip_ = least;
  long_samples_ = {};
  return true;
}

// No direction queues for longer than both together, which corrects the drift between the clocks.
Duration RoundTripEstimator::measure_forward_delay(Duration queueing_delay, Duration return_time) {
  base_return_time_ = std::clamp(base_return_time_, return_time - queueing_delay, return_time);
  return queueing_delay - (return_time - base_return_time_);
}

// Until round trips have been steady once, even the least one may have met a queue.
Duration RoundTripEstimator::get_hidden_delay() const {
  return std::clamp(base_round_trip_ - declared_round_trip_, Duration{}, std::min(spread_, least_spread_));
}

}  // namespace pomona

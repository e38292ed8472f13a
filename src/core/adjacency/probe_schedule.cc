#include "core/adjacency/probe_schedule.h"

namespace pomona {
namespace {

constexpr Duration kMaxProbeInterval = std::chrono::seconds(30);
// A series of probes takes three round trips, and those of a bottleneck's links must rarely overlap.
constexpr int kJitterRoundTrips = 20;

}  // namespace

void ProbeSchedule::end_series(TimePoint now, Duration hold_time, Duration round_trip, bool is_link_fast) {
  if (state_ == State::kDisabled) {
    return;
  }
  state_ = State::kWaiting;
  const Duration jitter(nonce_ % (hold_time + kJitterRoundTrips * round_trip).count());
  interval_ =
      is_link_fast ? hold_time : std::min(std::max(2 * interval_, hold_time + jitter), kMaxProbeInterval);
  probe_time_ = now + interval_;
}

}  // namespace pomona

#include "core/model/overload_policy.h"

#include <algorithm>
#include <utility>

#include "core/model/evidence_limits.h"
#include "core/model/settings.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// The thresholds of the states.
constexpr Duration kBatchingLag = milliseconds(2);
constexpr Duration kSaturationLag = 3 * kBatchingLag;
constexpr Duration kSustainedOverloadTime = seconds(10);

// Longer than a restoration on a machine with cores to spare, so that none starts the batching, and short
// enough that a burst starts it before evidence expires.
constexpr Duration kRiseTime = milliseconds(250);
// The batching itself lowers the lag, while the load may go on.
constexpr Duration kDecayTime = seconds(2);

// The delay rises steeply, since a short wait adds a wake-up.
constexpr int kBatchingDelayPerLag = 32;
// The default keepalive_interval: all payload then joins the keepalives, and adds no wake-up or frame.
constexpr Duration kMaxBatchingDelay = milliseconds(200);

constexpr int kTimeoutGracePerLag = 1000;
constexpr Duration kMaxTimeoutGrace = seconds(3);

// The longest waits of the routers on a path are about this many times the average one.
constexpr int kAgeLimitReductionPerLag = 100;
// About the longest wait for a core at the start of a burst.
constexpr Duration kMaxAgeLimitReduction = milliseconds(300);

// Answers are handled as they arrive. So that they take no slice longer than a lease, a saturated router has
// at most this time divided by its lag in unanswered moves: 160 at a lag of 100 ms.
constexpr Duration kMoveWindowTimesLag = seconds(16);

}  // namespace

OverloadPolicy::OverloadPolicy() : max_batching_delay_(kMaxBatchingDelay) {}

// A lease waits for a batch at each end of its link, so a short hold_time limits each batch to a third of the
// lease's slack.
void OverloadPolicy::reconfigure(const RouterSettings& settings) {
  max_batching_delay_ = kMaxBatchingDelay;
  if (const Timers& timers = settings.timers; timers.hold_time < Timers{}.hold_time) {
    for (const LinkSettings& link : settings.links) {
      const Duration slack = timers.hold_time - timers.keepalive_interval - 2 * link.delay;
      max_batching_delay_ = std::clamp(slack / 3, Duration{}, max_batching_delay_);
    }
  }
  update_decisions();
}

void OverloadPolicy::record_slice(TimePoint due_time, TimePoint now) {
  // One stall does not count.
  const Duration lag = std::min(now - due_time, 2 * kMaxWakeupDelay);
  const Duration sample = std::min(lag, std::exchange(last_lag_, lag));
  last_saturation_time_ = sample > kSaturationLag ? now : last_saturation_time_;
  const Duration elapsed = std::min(now - std::exchange(last_sample_time_, now), kDecayTime / 4);
  const Duration averaging_time = sample > average_lag_ ? kRiseTime : kDecayTime;
  const Duration weight = std::min(elapsed, averaging_time / 4);
  average_lag_ += (sample - average_lag_) * weight.count() / averaging_time.count();
  overload_time_ = std::clamp(overload_time_ + (is_batching() ? elapsed : -elapsed), Duration{},
                              2 * kSustainedOverloadTime);
  update_decisions();
}

void OverloadPolicy::update_decisions() {
  if (overload_time_ >= kSustainedOverloadTime) {
    state_ = OverloadState::kSustained;
  } else if (average_lag_ > kSaturationLag) {
    state_ = OverloadState::kSaturated;
  } else {
    state_ = is_batching() ? OverloadState::kBatching : OverloadState::kNormal;
  }
  const Duration excess_lag = std::max(average_lag_ - kBatchingLag, Duration{});
  batching_delay_ = std::min(kBatchingDelayPerLag * excess_lag, max_batching_delay_);
  timeout_grace_ = std::min(kTimeoutGracePerLag * excess_lag, kMaxTimeoutGrace);
}

bool OverloadPolicy::is_admitted(WorkClass work_class) const {
  switch (work_class) {
    case WorkClass::kMove:
      return average_lag_ <= kSaturationLag;
    case WorkClass::kPlanning:
      // Some steps of a plan take over 10 ms, for which a router on a saturated machine would lose its
      // leases.
      return state_ == OverloadState::kNormal;
    default:
      return true;
  }
}

bool OverloadPolicy::is_batching() const {
  return average_lag_ > kBatchingLag;
}

// The average lag stays high for seconds after the last late slice, so it cannot answer this.
bool OverloadPolicy::is_sustained_after(TimePoint time) const {
  return state_ == OverloadState::kSustained && last_saturation_time_ > time;
}

// The message may pass two routers that wake up late, and each router may hold it and its answer for a batch.
Duration OverloadPolicy::get_path_timeout(std::size_t hop_count, Duration round_trip) const {
  return 2 * kMaxWakeupDelay + round_trip + 2 * static_cast<Duration::rep>(hop_count) * batching_delay_;
}

Duration OverloadPolicy::get_age_limit_reduction() const {
  return std::min(kAgeLimitReductionPerLag * average_lag_, kMaxAgeLimitReduction);
}

std::int64_t OverloadPolicy::get_move_window() const {
  return is_admitted(WorkClass::kMove) ? INT64_MAX : kMoveWindowTimesLag / average_lag_;
}

}  // namespace pomona

#include "core/model/overload_policy.h"

#include <algorithm>
#include <utility>

#include "core/model/evidence_limits.h"
#include "core/model/settings.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// The other work runs for at least this long between two windows, so a series of failures cannot stop it.
constexpr Duration kMinRepairWindowGap = milliseconds(50);

// The thresholds of the states.
constexpr Duration kBatchingLag = milliseconds(2);
constexpr Duration kSaturationLag = 3 * kBatchingLag;
constexpr Duration kSustainedOverloadTime = seconds(10);

// Longer than a restoration on a machine with cores to spare, so that none starts the batching, and short
// enough that a burst starts it before evidence expires.
constexpr Duration kRiseTime = milliseconds(250);
// The batching itself lowers the lag, while the load may go on.
constexpr Duration kDecayTime = seconds(2);

// On a saturated machine, no router runs on time for this long.
constexpr Duration kMaxLoadGap = seconds(1);

// The delay rises steeply, since a short wait adds a wake-up.
constexpr int kBatchingDelayPerLag = 32;
// The default keepalive_interval: all payload then joins the keepalives, and adds no wake-up or frame.
constexpr Duration kMaxBatchingDelay = milliseconds(200);

constexpr int kTimeoutGracePerLag = 1000;
constexpr Duration kMaxTimeoutGrace = seconds(3);

constexpr Duration kToleratedTickLag = milliseconds(5);
// A router that has used more CPU time waits that many times longer for a core.
constexpr int kLeaseGracePerTickLag = 32;
constexpr int kLeaseGracePerLostTime = 8;
constexpr Duration kMaxLostTickTime = milliseconds(375);
// A busy neighbor on the same machine gets no more CPU time than this router, and so runs far later.
constexpr int kRenewalGracePerTimeoutGrace = 3;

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
  hold_time_ = settings.timers.hold_time;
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
  is_shedding_load_ = sample > kMaxWakeupDelay;
  last_saturation_time_ = sample > kSaturationLag ? now : last_saturation_time_;
  const Duration elapsed = std::min(now - std::exchange(last_sample_time_, now), kDecayTime / 4);
  const Duration averaging_time = sample > average_lag_ ? kRiseTime : kDecayTime;
  const Duration weight = std::min(elapsed, averaging_time / 4);
  average_lag_ += (sample - average_lag_) * weight.count() / averaging_time.count();
  overload_time_ = std::clamp(overload_time_ + (is_batching() ? elapsed : -elapsed), Duration{},
                              2 * kSustainedOverloadTime);
  update_decisions();
}

void OverloadPolicy::record_tick(TimePoint due_time, TimePoint now) {
  const Duration excess_lag = std::max(now - due_time - kToleratedTickLag, Duration{});
  peak_tick_lag_ = peak_tick_lag_ * 7 / 8;
  lost_tick_time_ /= 2;
  // One stall does not count.
  if (std::exchange(was_tick_late_, excess_lag > Duration{})) {
    peak_tick_lag_ = std::max(peak_tick_lag_, std::min(excess_lag, 2 * hold_time_ / kLeaseGracePerTickLag));
    lost_tick_time_ = std::min(lost_tick_time_ + excess_lag, kMaxLostTickTime);
  }
}

bool OverloadPolicy::open_repair_window(TimePoint now, Duration length) {
  if (length <= Duration{} || now < repair_window_end_ + kMinRepairWindowGap) {
    return false;
  }
  repair_window_end_ = now + std::min(length, kRepairWindow);
  return true;
}

TimePoint OverloadPolicy::get_start_time(WorkClass work_class) const {
  if (work_class <= WorkClass::kRestoration) {
    return TimePoint::min();
  }
  return work_class == WorkClass::kPlanning && !is_admitted(work_class) ? kNever : repair_window_end_;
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

Duration OverloadPolicy::get_input_delay(TimePoint now) const {
  return now < repair_window_end_ || now >= last_saturation_time_ + kMaxLoadGap
             ? Duration{}
             : std::clamp(kBatchingDelayPerLag * (average_lag_ - kSaturationLag), Duration{},
                          batching_delay_);
}

bool OverloadPolicy::is_batching() const {
  return average_lag_ > kBatchingLag;
}

// The average lag stays high for seconds after the last late slice, so it cannot answer this.
bool OverloadPolicy::is_sustained_after(TimePoint time) const {
  return state_ == OverloadState::kSustained && last_saturation_time_ > time;
}

// A router that runs late delays its own echoes, and its neighbors probably share its machine. Ending their
// adjacencies would add to the load. P3 rests on evidence, so a longer lease costs only time.
LeaseGrace OverloadPolicy::get_lease_grace() const {
  // The first term outlasts the lag, for the next burst. The second applies only while ticks keep slipping.
  const Duration grace =
      std::min(hold_time_, std::max(kLeaseGracePerTickLag * peak_tick_lag_, timeout_grace_)) +
      kLeaseGracePerLostTime * lost_tick_time_;
  // On a machine that stays saturated, any router may stall for seconds after one long slice.
  return {.base = state_ == OverloadState::kSustained ? std::max(grace, timeout_grace_) : grace,
          .max_renewal_grace = last_sample_time_ < last_saturation_time_ + kMaxLoadGap
                                   ? kRenewalGracePerTimeoutGrace * timeout_grace_
                                   : Duration{}};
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

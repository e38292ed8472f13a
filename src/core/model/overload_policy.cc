#include "core/model/overload_policy.h"

#include <algorithm>
#include <utility>

#include "core/model/evidence_limits.h"
#include "core/model/settings.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Windows with a shorter gap count as one, so a series of failures cannot stop the other work.
constexpr Duration kMinRepairWindowGap = milliseconds(50);
// Each extension costs a round of notices, and many routers renew the window at about the same time.
constexpr Duration kMinRepairWindowExtension = kRepairWindow / 4;

// On a saturated machine, repairs make a few slices very late for this long. Refused calls would not help.
constexpr Duration kMaxRepairLoadTime = seconds(2);

constexpr Duration kToleratedLag = milliseconds(2);
constexpr Duration kSaturationLag = milliseconds(6);
// A burst is over soon, and a wait at each hop would only lengthen it. So nothing is batched for
// this long, unless the lag exceeds kToleratedBurstLag.
constexpr Duration kMaxBurstTime = seconds(1);
constexpr Duration kToleratedBurstLag = milliseconds(12);
constexpr Duration kSustainedOverloadTime = seconds(10);

// Longer than a restoration on a machine with cores to spare, so that none starts the batching, and short
// enough that a burst starts it before evidence expires.
constexpr Duration kRiseTime = milliseconds(250);
// The batching itself lowers the lag, while the load may go on.
constexpr Duration kDecayTime = seconds(2);

// On a saturated machine, no router runs on time for this long. So all measures then end at once.
constexpr Duration kMaxLoadGap = seconds(1);

// The delay rises steeply, since a short wait adds a wake-up.
constexpr int kBatchingDelayPerLag = 32;
// Each hop of a setup can take this long. See journal/liveness-thread.md.
constexpr Duration kMaxBatchingDelay = milliseconds(100);

// With one slice of planning in each batch, 600 routers on 4 cores let evidence expire.
constexpr int kPlanningPausePerTimeoutGrace = 2;

constexpr int kTimeoutGracePerLag = 1000;
constexpr Duration kMaxTimeoutGrace = seconds(3);

constexpr Duration kToleratedTickLag = milliseconds(5);
// A router that has used more CPU time waits that many times longer for a core.
constexpr int kLeaseGracePerTickLag = 32;
constexpr int kLeaseGracePerLostTime = 8;
constexpr Duration kMaxLostTickTime = milliseconds(375);
// A busy neighbor on the same machine gets no more CPU time than this router, and so runs far later.
constexpr int kRenewalGracePerTimeoutGrace = 3;

// Answers are handled as they arrive. So that they take no slice longer than a lease, a saturated router has
// at most this time divided by its lag in unanswered moves: 120 at a lag of 100 ms. Its timers are far apart,
// so its lag understates its wait for a core.
constexpr Duration kMoveWindowTimesLag = seconds(12);

}  // namespace

void OverloadPolicy::reconfigure(const RouterSettings& settings) {
  hold_time_ = get_lease_timers(settings.timers).hold_time;
}

void OverloadPolicy::record_slice(TimePoint due_time, TimePoint now) {
  // One stall does not count.
  const Duration lag = std::min(now - due_time, 2 * kMaxWakeupDelay);
  const Duration sample = std::min(lag, std::exchange(last_lag_, lag));
  const bool follows_failure = now < repair_window_end_ + kMaxRepairLoadTime;
  is_shedding_load_ = sample > kMaxWakeupDelay && (!follows_failure || average_lag_ > kMaxWakeupDelay);
  const Duration elapsed = std::min(now - std::exchange(last_sample_time_, now), kDecayTime / 4);
  const Duration averaging_time = sample > average_lag_ ? kRiseTime : kDecayTime;
  const Duration weight = std::min(elapsed, averaging_time / 4);
  average_lag_ += (sample - average_lag_) * weight.count() / averaging_time.count();
  if (sample > kToleratedLag) {
    last_late_time_ = now;
    overload_time_ += average_lag_ > kToleratedLag ? elapsed : Duration{};
  } else if (lag <= kToleratedLag && now >= last_late_time_ + kMaxLoadGap) {
    average_lag_ = std::min(average_lag_, kToleratedLag / 2);
    overload_time_ = peak_tick_lag_ = lost_tick_time_ = {};
    planning_time_ = TimePoint::min();
  }
  if (average_lag_ > kToleratedBurstLag) {
    overload_time_ = std::max(overload_time_, kMaxBurstTime);
  }
  const Duration batching_lag = overload_time_ < kMaxBurstTime ? kToleratedBurstLag : kToleratedLag;
  batching_delay_ =
      std::clamp(kBatchingDelayPerLag * (average_lag_ - batching_lag), Duration{}, kMaxBatchingDelay);
  timeout_grace_ =
      std::clamp(kTimeoutGracePerLag * (average_lag_ - kToleratedLag), Duration{}, kMaxTimeoutGrace);
}

void OverloadPolicy::record_planning(TimePoint now) {
  planning_time_ = now + kPlanningPausePerTimeoutGrace * timeout_grace_;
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
  if (now >= repair_window_end_ + kMinRepairWindowGap) {
    max_repair_window_end_ = now + kMaxRepairWindow;
  }
  const TimePoint end = std::min(now + std::min(length, kRepairWindow), max_repair_window_end_);
  if (end <= now || end < repair_window_end_ + kMinRepairWindowExtension) {
    return false;
  }
  repair_window_end_ = end;
  return true;
}

TimePoint OverloadPolicy::get_start_time(WorkClass work_class) const {
  if (work_class <= WorkClass::kRestoration) {
    return TimePoint::min();
  }
  return work_class == WorkClass::kPlanning ? std::max(planning_time_, repair_window_end_)
                                            : repair_window_end_;
}

bool OverloadPolicy::is_admitted(WorkClass work_class) const {
  return work_class != WorkClass::kMove || average_lag_ <= kSaturationLag;
}

Duration OverloadPolicy::get_input_delay(TimePoint now) const {
  return now < repair_window_end_ ? Duration{}
                                  : std::clamp(kBatchingDelayPerLag * (average_lag_ - kSaturationLag),
                                               Duration{}, batching_delay_);
}

bool OverloadPolicy::is_sustained_after(TimePoint time) const {
  return overload_time_ >= kSustainedOverloadTime && last_late_time_ > time;
}

// A router that runs late delays its own echoes, and its neighbors probably share its machine. Ending their
// adjacencies would add to the load. P3 rests on evidence, so a longer lease costs only time.
LeaseGrace OverloadPolicy::get_lease_grace() const {
  // The first term outlasts short gaps in the load. The second applies only while ticks keep slipping.
  const Duration grace =
      std::min(hold_time_, std::max(kLeaseGracePerTickLag * peak_tick_lag_, timeout_grace_)) +
      kLeaseGracePerLostTime * lost_tick_time_;
  // On a machine that stays saturated, any router may stall for seconds after one long slice.
  return {.base = overload_time_ >= kSustainedOverloadTime ? std::max(grace, timeout_grace_) : grace,
          .max_renewal_grace = kRenewalGracePerTimeoutGrace * timeout_grace_};
}

// The message may pass two routers that wake up late, and each router may hold it and its answer for a batch.
Duration OverloadPolicy::get_path_timeout(std::size_t hop_count, Duration round_trip) const {
  return 2 * kMaxWakeupDelay + round_trip + 2 * static_cast<Duration::rep>(hop_count) * batching_delay_;
}

std::int64_t OverloadPolicy::get_move_window() const {
  return is_admitted(WorkClass::kMove) ? INT64_MAX : kMoveWindowTimesLag / average_lag_;
}

}  // namespace pomona

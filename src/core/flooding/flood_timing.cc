#include "core/flooding/flood_timing.h"

#include <algorithm>

#include "core/model/ticks.h"

namespace pomona {
namespace {

constexpr int kQuietGapCount = 4;  // After this many gaps without a flush, the gap returns to its minimum.

constexpr std::size_t kMinMassChangeRecordCount = 32;
constexpr Duration kMassChangeCountingTime = std::chrono::milliseconds(500);
constexpr Duration kMassChangeTime = std::chrono::milliseconds(1000);

}  // namespace

void MassChangeDetector::record_replacement(TimePoint now) {
  if (is_active_) {
    return;
  }
  if (now >= period_end_) {
    period_end_ = now + kMassChangeCountingTime;
    record_count_ = 0;
  }
  if (++record_count_ >= kMinMassChangeRecordCount) {
    is_active_ = true;
    period_end_ = now + kMassChangeTime;
  }
}

void MassChangeDetector::run_timer(TimePoint now) {
  is_active_ &= now < period_end_;
}

TimePoint TopologyThrottle::get_next_flush_time(bool is_restoring) const {
  return std::max(hold_ends_at_, last_flush_at_ + (is_restoring ? kMinTopologyGap : gap_));
}

void TopologyThrottle::record_first_withdrawal(TimePoint now) {
  hold_ends_at_ = now + kWithdrawalHoldTime;
}

void TopologyThrottle::record_flush(TimePoint now) {
  const bool is_sustained = now < last_flush_at_ + kQuietGapCount * gap_;
  gap_ = is_sustained ? std::min(2 * gap_, kMaxTopologyGap) : kMinTopologyGap;
  last_flush_at_ = now;
}

TimePoint compute_bandwidth_flush_time(Instant now, Duration round_interval, const FloodingTopology& topology,
                                       FloodingRole role) {
  const Duration upward_time = round_interval * 2 / 5;
  Duration hold_time = round_interval / 20;
  Duration slot_phase{};
  if (role == FloodingRole::kParent) {
    slot_phase = upward_time * (topology.max_depth - topology.own_depth) / std::max(1U, topology.max_depth);
  } else if (role == FloodingRole::kChild) {
    // Below the root this is a timeout: the parent sends nothing if only this subtree has changed.
    slot_phase = topology.own_depth == 0 ? upward_time : 2 * upward_time;
    hold_time = get_downward_hold_time(round_interval, topology);
  }
  // The tolerance keeps a timer that fires just before its tick on the wall clock in the new round.
  const Duration tolerance = round_interval / 200;
  const Duration phase = get_tick_phase(now.wall + tolerance, round_interval) - tolerance;
  if (role != FloodingRole::kPeer && phase <= slot_phase + tolerance) {
    return now.monotonic + (slot_phase - phase);
  }
  return now.monotonic + hold_time;
}

}  // namespace pomona

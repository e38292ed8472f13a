#include "daemon/outages/record_clock.h"

#include <utility>

namespace pomona {
namespace {

// A step within this time after a gap corrects the clock that has measured the gap.
constexpr Duration kClockSynchronizationTime = std::chrono::hours(1);
constexpr Duration kMinBootTime = std::chrono::seconds(1);
// A clock drifts by less than one part in this many.
constexpr int kMinDriftDivisor = 1000;

// The gap keeps a length, so that its start stays apart from the times that move with its end.
TimeCorrection resize_gap(UnixInterval& gap, Duration change) {
  const Duration shift = std::max(change, std::min(gap.start + Duration(1) - gap.end, Duration{}));
  return {std::exchange(gap.end, gap.end + shift), shift};
}

}  // namespace

UnixTime RecordClock::to_file_time(UnixTime wall) const {
  if (wall == UnixTime::max()) {
    return wall;
  }
  const UnixTime time = wall + lead;
  return is_gap_skipped && time < gap.end ? time - (gap.end - gap.start) : time;
}

TimeCorrection RecordClock::follow_boot(UnixTime wall, UnixTime last_record_time) {
  TimeCorrection correction;
  reversible_lead = {};
  if (wall + lead <= last_record_time) {
    const Duration overlap = last_record_time + kMinBootTime - (wall + lead);
    if (is_gap_skipped && wall + lead > gap.start) {
      correction = resize_gap(gap, -overlap);
      last_record_time = correction.apply_to(last_record_time);
    }
    reversible_lead = overlap + correction.shift;
    lead += reversible_lead;
  }
  gap = {last_record_time, wall + lead};
  is_gap_skipped = false;
  return correction;
}

TimeCorrection RecordClock::follow_step(UnixTime wall, Duration step) {
  const UnixTime time = wall - step + lead;
  const Duration gap_age = time - gap.end;
  const bool is_gap_recent = gap_age < kClockSynchronizationTime;
  if (step < Duration{}) {
    // Most of the gap was the error of a clock that was ahead.
    const Duration drift = gap_age / kMinDriftDivisor;
    const Duration gap_length = gap.end - gap.start;
    const bool returns_across_gap =
        -step > std::max(drift, gap_length / 2) && -step < gap_length + drift && gap.start != UnixTime();
    const TimeCorrection correction =
        is_gap_recent || returns_across_gap ? resize_gap(gap, step) : TimeCorrection();
    lead += correction.shift - step;
    reversible_lead += correction.shift - step;
    return correction;
  }
  // A step that matches the whole lead returns from an error that has outlasted the machine's start.
  const bool matches_lead = std::chrono::abs(step - lead) < step / kMinDriftDivisor;
  const Duration reversed = std::min(step, matches_lead ? lead : reversible_lead);
  lead -= reversed;
  reversible_lead -= std::min(reversed, reversible_lead);
  if (is_gap_recent || step == reversed) {
    return resize_gap(gap, step - reversed);
  }
  // Time may really have passed, as in a virtual machine that was paused.
  gap = {time, time + step - reversed};
  is_gap_skipped = true;
  return {.skipped = gap};
}

}  // namespace pomona

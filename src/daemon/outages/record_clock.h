// The time scale of an outage file. It is the wall clock's, but never goes backward, so each moment has one
// time. See journal/record-clock.md.
#pragma once

#include <optional>

#include "core/model/records.h"

namespace pomona {

// Moves the stored times from `pivot` on by `shift`.
struct TimeCorrection {
  UnixTime pivot;
  Duration shift{};
  std::optional<UnixInterval> skipped;  // Of this time, nothing is known.

  // A time that the moved ones overtake stays just before them.
  [[nodiscard]] UnixTime apply_to(UnixTime time) const {
    return time >= pivot ? time + shift : std::min(time, pivot + shift - Duration(1));
  }
};

struct RecordClock {
  // `wall` is a time on the wall clock as it is now, also if it precedes a step.
  [[nodiscard]] UnixTime to_file_time(UnixTime wall) const;
  // The machine has started, and `wall` follows `last_record_time` by an unknown duration.
  TimeCorrection follow_boot(UnixTime wall, UnixTime last_record_time);
  // The wall clock has jumped by `step`, to `wall`.
  TimeCorrection follow_step(UnixTime wall, Duration step);

  Duration lead{};             // The file's time minus the wall clock's.
  Duration reversible_lead{};  // The part of it that has arisen since the machine's start.
  // The latest interval whose length only the wall clock has measured: the time before the file's creation or
  // before the machine's start, or the time that a step has skipped.
  UnixInterval gap;
  bool is_gap_skipped = false;
};

}  // namespace pomona

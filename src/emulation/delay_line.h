// One direction of one connection over an emulated link. A host owns it, below the protocol.
//
// It holds each segment for the link's delay, counted from the hand-over, and keeps their order. A cut drops
// what is in flight. A stream cannot have a gap, so after the first drop the line delivers nothing more, not
// even its close. A cut that drops nothing leaves the line intact.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "core/model/emulation_state.h"
#include "core/model/units.h"

namespace pomona {

// A connection needs both directions, so a cut end neither opens nor accepts one.
constexpr bool can_connect(EmulationState state) {
  return state == EmulationState::kUp;
}

class DelayLine {
 public:
  struct Segment {
    std::string bytes;
    bool is_close = false;  // The end of the stream, which has no bytes.
    TimePoint due_time;
  };

  explicit DelayLine(Duration delay = {}) : delay_(delay) {}

  // Applies to later segments.
  void set_delay(Duration delay) { delay_ = delay; }
  void set_state(EmulationState state);
  // Applies a cut that began at `cut_time` and dropped something. What was due by then is still delivered.
  void drop_segments_after(TimePoint cut_time);

  // A host that batches wake-ups may deliver the segment up to `slack` after it is due. With Duration::max(),
  // the segment asks for no wake-up.
  void push_bytes(TimePoint now, std::string bytes, Duration slack = {});
  void push_close(TimePoint now);

  // Removes and returns the oldest segment if it is due at `now`.
  [[nodiscard]] std::optional<Segment> pop_due_segment(TimePoint now);

  // The time at which the oldest segment is due, or kNever.
  [[nodiscard]] TimePoint get_next_due_time() const;
  // The earliest time at which the slack of a segment ends, or kNever.
  [[nodiscard]] TimePoint get_delivery_deadline() const;
  // The latest time, up to `limit`, at which a segment is due. TimePoint::min() if there is none.
  [[nodiscard]] TimePoint get_last_due_time(TimePoint limit) const;

  [[nodiscard]] Duration get_delay() const { return delay_; }
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] bool is_passing() const { return !is_cut_ && !has_dropped_; }
  [[nodiscard]] bool has_dropped() const { return has_dropped_; }

 private:
  struct Entry {
    Segment segment;
    TimePoint deadline;

    [[nodiscard]] TimePoint get_due_time() const { return segment.due_time; }
  };

  void push_segment(TimePoint now, Segment segment, Duration slack);

  Duration delay_;
  bool is_cut_ = false;
  bool has_dropped_ = false;
  std::deque<Entry> entries_;  // Both the due time and `deadline` are non-decreasing.
};

}  // namespace pomona

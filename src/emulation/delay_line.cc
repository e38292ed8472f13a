#include "emulation/delay_line.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace pomona {

void DelayLine::set_state(EmulationState state) {
  is_cut_ = state != EmulationState::kUp;
  if (is_cut_ && !entries_.empty()) {
    drop_segments_after(TimePoint::min());
  }
}

void DelayLine::drop_segments_after(TimePoint cut_time) {
  entries_.erase(std::ranges::upper_bound(entries_, cut_time, {}, &Entry::get_due_time), entries_.end());
  has_dropped_ = true;
}

void DelayLine::push_bytes(TimePoint now, std::string bytes, Duration slack) {
  push_segment(now, {.bytes = std::move(bytes)}, slack);
}

void DelayLine::push_close(TimePoint now) {
  push_segment(now, {.is_close = true}, Duration::zero());
}

void DelayLine::push_segment(TimePoint now, Segment segment, Duration slack) {
  has_dropped_ = has_dropped_ || is_cut_;
  if (has_dropped_) {
    return;
  }
  // A decreased delay must not let a segment overtake an earlier one.
  const TimePoint due_time =
      entries_.empty() ? now + delay_ : std::max(now + delay_, entries_.back().get_due_time());
  const TimePoint deadline = slack == Duration::max() ? kNever : due_time + slack;
  // Earlier segments leave no later than this one.
  for (auto entry = entries_.rbegin(); entry != entries_.rend() && entry->deadline > deadline; ++entry) {
    entry->deadline = deadline;
  }
  segment.due_time = due_time;
  entries_.push_back({std::move(segment), deadline});
}

std::optional<DelayLine::Segment> DelayLine::pop_due_segment(TimePoint now) {
  if (entries_.empty() || entries_.front().get_due_time() > now) {
    return std::nullopt;
  }
  Segment segment = std::move(entries_.front().segment);
  entries_.pop_front();
  return segment;
}

TimePoint DelayLine::get_next_due_time() const {
  return entries_.empty() ? kNever : entries_.front().get_due_time();
}

TimePoint DelayLine::get_delivery_deadline() const {
  return entries_.empty() ? kNever : entries_.front().deadline;
}

TimePoint DelayLine::get_last_due_time(TimePoint limit) const {
  const auto first_later = std::ranges::upper_bound(entries_, limit, {}, &Entry::get_due_time);
  return first_later == entries_.begin() ? TimePoint::min() : std::prev(first_later)->get_due_time();
}

}  // namespace pomona

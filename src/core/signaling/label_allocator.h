// Assigns a router's incoming labels. While no packet follows them, they are the smallest, which shortens
// messages, and are reused at once. After enter_range they come from this boot's own range, and a released
// one is quarantined, because an upstream switch may still send it. See journal/forwarding.md.
#pragma once

#include <deque>

#include "core/model/forwarding.h"

namespace pomona {

namespace wire {
class HandoverLabels;
}

class LabelAllocator {
 public:
  // The next boot needs labels outside the range of this one.
  static constexpr Label kMaxRangeSize = kLabelSpaceSize / 2;
  static constexpr Label kReserveSize = kMaxRangeSize / 8;

  // Requires !is_in_range().
  void set_range_start(Label label) { range_start_ = label; }
  // The labels from before the first call are not assigned again.
  void enter_range();
  [[nodiscard]] bool is_in_range() const { return is_in_range_; }
  // The range wraps around at kLabelSpaceSize. The size counts up to the last label assigned.
  [[nodiscard]] Label get_range_start() const { return range_start_; }
  [[nodiscard]] Label get_range_size() const { return is_in_range_ ? next_label_ - range_start_ : 0; }

  [[nodiscard]] bool is_exhausted() const { return free_count_ == 0 && next_label_ >= end_label_; }
  // The remaining labels are for repairs and restorations.
  [[nodiscard]] bool has_only_reserve() const {
    return free_count_ + (end_label_ - std::min(next_label_, end_label_)) <= kReserveSize;
  }
  // Requires !is_exhausted().
  Label allocate_label();
  void release_label(Label label);
  // Starts the quarantine of the labels that were released since the last call, and ends the expired ones.
  void update_quarantine(TimePoint now);

  // In signaling_handover.cc. An import replaces the whole state.
  void export_labels(wire::HandoverLabels& labels) const;
  void import_labels(const wire::HandoverLabels& labels);

 private:
  struct Quarantine {
    TimePoint end;
    std::size_t label_count = 0;
  };

  bool is_in_range_ = false;
  Label range_start_ = kMaxRangeSize;
  // Of the labels that were never assigned, before the wrap-around.
  Label next_label_ = kMinLabel;
  Label end_label_ = kLabelSpaceSize;
  Label retired_end_ = 0;  // The labels below it are from before enter_range.
  // In the order of release: the free labels, the quarantined ones, and those since update_quarantine.
  std::deque<Label> released_labels_;
  std::size_t free_count_ = 0;
  std::size_t quarantined_count_ = 0;
  std::deque<Quarantine> quarantines_;
};

}  // namespace pomona

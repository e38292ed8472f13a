// The labels that Resvs have assigned in frames which the peer has not acknowledged. Only their ages must
// wait for the stream. See docs/protocol/keepalives.md#order.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "core/model/evidence_limits.h"
#include "core/model/forwarding.h"

namespace pomona {

class LabelAssignments {
 public:
  // The frame `frame_number` of the stream assigns `label`, and is the `signaling_count`th with signaling.
  void record_label(Label label, std::uint64_t frame_number, std::uint64_t signaling_count) {
    if (frames_.empty() || frames_.back().number != frame_number) {
      frames_.push_back({frame_number, signaling_count});
    }
    labels_.push_back(label);
    ++frames_.back().label_count;
  }

  void handle_acknowledgment(std::uint64_t received_frame_count) {
    auto frame = frames_.begin();
    std::ptrdiff_t label_count = 0;
    for (; frame != frames_.end() && frame->number <= received_frame_count; ++frame) {
      label_count += frame->label_count;
      acknowledged_count_ = frame->signaling_count;
    }
    frames_.erase(frames_.begin(), frame);
    labels_.erase(labels_.begin(), labels_.begin() + label_count);
  }

  // Moves the ages of unacknowledged labels to the end of `ages`, and returns the number of the others.
  [[nodiscard]] std::ptrdiff_t partition_ages(std::span<std::uint32_t> ages) const {
    if (labels_.empty()) {
      return std::ssize(ages);
    }
    std::vector<Label> labels = labels_;
    std::ranges::sort(labels);
    const auto is_acknowledged = [&labels](std::uint32_t age) {
      return !std::ranges::binary_search(labels, age >> kAgeBitCount);
    };
    return std::ranges::stable_partition(ages, is_acknowledged).begin() - ages.begin();
  }

  // The number of frames with signaling that assign all acknowledged labels, and that assign all labels.
  [[nodiscard]] std::uint64_t get_acknowledged_count() const { return acknowledged_count_; }
  [[nodiscard]] std::uint64_t get_sent_count() const {
    return frames_.empty() ? acknowledged_count_ : frames_.back().signaling_count;
  }

 private:
  struct Frame {
    std::uint64_t number = 0;
    std::uint64_t signaling_count = 0;
    std::ptrdiff_t label_count = 0;
  };

  std::vector<Frame> frames_;  // Oldest first, like `labels_`.
  std::vector<Label> labels_;
  std::uint64_t acknowledged_count_ = 0;
};

}  // namespace pomona

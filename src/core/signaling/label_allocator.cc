#include "core/signaling/label_allocator.h"

#include <algorithm>
#include <utility>

#include "core/model/invariant.h"

namespace pomona {

void LabelAllocator::enter_range() {
  if (std::exchange(is_in_range_, true)) {
    return;
  }
  end_label_ = range_start_ + kMaxRangeSize;
  if (next_label_ > kMinLabel) {
    retired_end_ = next_label_;
    range_start_ = std::max(range_start_, retired_end_);
    end_label_ = std::min(range_start_ + kMaxRangeSize, kLabelSpaceSize);
  }
  next_label_ = range_start_;
  released_labels_.clear();
  free_count_ = 0;
}

Label LabelAllocator::allocate_label() {
  POMONA_CHECK(!is_exhausted(), "the labels up to {} are assigned or quarantined", end_label_);
  Label label = 0;
  if (free_count_ > 0) {
    --free_count_;
    label = released_labels_.front();
    released_labels_.pop_front();
  }
  while (label < kMinLabel) {
    label = next_label_++ % kLabelSpaceSize;
  }
  return label;
}

void LabelAllocator::release_label(Label label) {
  if (label >= retired_end_) {
    released_labels_.push_back(label);
    free_count_ += is_in_range_ ? 0 : 1;
  }
}

void LabelAllocator::update_quarantine(TimePoint now) {
  for (; !quarantines_.empty() && quarantines_.front().end <= now; quarantines_.pop_front()) {
    free_count_ += quarantines_.front().label_count;
    quarantined_count_ -= quarantines_.front().label_count;
  }
  if (const std::size_t label_count = released_labels_.size() - free_count_ - quarantined_count_) {
    // The releases of one second share an element.
    const TimePoint end = std::chrono::ceil<std::chrono::seconds>(now + kLabelQuarantineTime);
    if (quarantines_.empty() || quarantines_.back().end != end) {
      quarantines_.push_back({end});
    }
    quarantines_.back().label_count += label_count;
    quarantined_count_ += label_count;
  }
}

}  // namespace pomona

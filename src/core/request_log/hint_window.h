// Paces the hints of a request log. The log is ordered, so a client's write commits only after all earlier
// hints.
//
// One batch is in flight at a time. Its size doubles while it delays a commit little, and halves otherwise.
#pragma once

#include <algorithm>

#include "core/model/units.h"

namespace pomona {

class HintWindow {
 public:
  [[nodiscard]] bool is_full(std::uint64_t commit_index) const {
    return batch_size_ >= window_size_ && commit_index < last_index_;
  }

  void record_hint(std::uint64_t index, TimePoint now) {
    batch_time_ = batch_size_++ == 0 ? now : batch_time_;
    last_index_ = index;
  }

  void handle_commit(std::uint64_t commit_index, TimePoint now) {
    if (batch_size_ == 0 || commit_index < last_index_) {
      return;
    }
    const Duration duration = now - batch_time_;
    min_duration_ = std::min(min_duration_, duration);
    if (duration > min_duration_ + 2 * kTargetDelay) {
      window_size_ = std::max(window_size_ / 2, kMinWindowSize);
    } else if (duration < min_duration_ + kTargetDelay && batch_size_ >= window_size_) {
      window_size_ = std::min(2 * window_size_, kMaxWindowSize);
    }
    batch_size_ = 0;
  }

 private:
  static constexpr std::size_t kMinWindowSize = 64;
  static constexpr std::size_t kMaxWindowSize = 4096;
  static constexpr Duration kTargetDelay =
      std::chrono::milliseconds(100);  // Beyond that of the fastest batch.

  std::size_t window_size_ = kMinWindowSize;
  std::size_t batch_size_ = 0;
  std::uint64_t last_index_ = 0;
  TimePoint batch_time_;
  Duration min_duration_ = std::chrono::seconds(1);
};

}  // namespace pomona

// When this router's links have last failed. Its topology record tells the head-ends, for their outage
// records.
#pragma once

#include <vector>

#include "core/model/link_loss.h"

namespace pomona {

class LinkLossLog {
 public:
  // The link worked until `time`, and the end of its adjacency follows.
  void record_signal_loss(LinkId link, TimePoint time) { signal_loss_ = {link, time}; }

  // The link has worked in both directions at or after `echo_time`. From `overdue_time` on, a keepalive was
  // missing, so a later loss of signal need not be the failure.
  void record_loss(LinkId link, TimePoint echo_time, TimePoint overdue_time, Instant now) {
    const bool has_lost_signal = signal_loss_.first == link && signal_loss_.second >= echo_time;
    const TimePoint failure_time =
        has_lost_signal && signal_loss_.second < overdue_time ? signal_loss_.second : echo_time;
    // Only a new loss drops the old ones, so that their expiry originates no record.
    std::erase_if(losses_, [&](const LinkLoss& loss) {
      return std::chrono::abs(now.wall - loss.detection_time) > kMinRetention;
    });
    if (losses_.size() == kMaxLossCount) {
      losses_.erase(losses_.begin());
    }
    losses_.push_back({link, now.wall - std::max(now.monotonic - failure_time, Duration{}), now.wall,
                       !has_lost_signal && now.monotonic < overdue_time && overdue_time != kNever});
  }

  [[nodiscard]] const std::vector<LinkLoss>& get_recent_losses() const { return losses_; }
  void import_loss(const LinkLoss& loss) { losses_.push_back(loss); }

 private:
  // A head-end reads a loss within 7 s of it.
  static constexpr Duration kMinRetention = std::chrono::seconds(10);
  static constexpr std::size_t kMaxLossCount = 256;  // A router may have that many links.

  std::pair<LinkId, TimePoint> signal_loss_;
  std::vector<LinkLoss> losses_;
};

}  // namespace pomona

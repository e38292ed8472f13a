// Measures how much of a connection's long round trips its own frames may have caused. A token bucket or a
// fall of the rate makes the send window too large, and the lease must outlast the one burst that shows this.
// A queue of other traffic gets no such credit, since tunnels should leave that link. See
// journal/send-window.md.
#pragma once

#include "core/adjacency/send_window.h"

namespace pomona {

class BurstMeter {
 public:
  // Call it for each newest message, after the window has handled it.
  void record_message(bool is_late, const SendWindow& window, TimePoint now) {
    is_late_ = is_late;
    if (!is_late) {
      start_time_ = now;
      start_offset_ = window.get_acknowledged_bytes();
      received_bytes_ = 0;
    }
  }
  // Requires is_late().
  void record_received_bytes(std::size_t byte_count) {
    received_bytes_ += static_cast<std::int64_t>(byte_count);
  }

  [[nodiscard]] bool is_late() const { return is_late_; }
  // How long the frames of both directions since the last punctual message take at the lowest supported rate.
  // A burst has drained after two such times, so a queue that lasts longer is not its own.
  [[nodiscard]] Duration get_burst_time(const SendWindow& window, TimePoint now) const {
    const std::int64_t byte_count = received_bytes_ + window.get_sent_bytes() - start_offset_;
    return now < start_time_ + 2 * kMaxBurstTime ? std::min(kMaxByteTime * byte_count, kMaxBurstTime)
                                                 : Duration{};
  }

 private:
  static constexpr Duration kMaxBurstTime = std::chrono::milliseconds(2700);

  TimePoint start_time_;
  std::int64_t start_offset_ = 0;
  std::int64_t received_bytes_ = 0;
  bool is_late_ = false;
};

}  // namespace pomona

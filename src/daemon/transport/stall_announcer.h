// Tells the neighbors of protocol version 3, which have no liveness thread, that this process still runs
// while its event loop is stalled. They then wait longer than its hold time. See journal/link-timers.md.
//
// Its thread only sends datagrams that the event loop has sealed. It uses almost no CPU time, so the kernel
// runs it at once on a saturated core. A stopped process stops it too.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "core/model/units.h"
#include "daemon/transport/datagram_socket.h"

namespace pomona {

struct StallNotice {
  DatagramTarget target;
  Duration emulated_delay{};
  std::string bytes;
};

class StallAnnouncer {
 public:
  StallAnnouncer();
  ~StallAnnouncer();
  StallAnnouncer(const StallAnnouncer&) = delete;
  StallAnnouncer& operator=(const StallAnnouncer&) = delete;

  // Replaces the notices. Each is sent at most once.
  void set_notices(std::vector<StallNotice> notices);
  // Whether the last notices have been sent.
  [[nodiscard]] bool has_sent_notices() const { return has_sent_notices_; }
  // Returns when notices first left since the last call, or kNever.
  TimePoint take_send_time() { return send_time_.exchange(kNever); }
  // Unless this is called again, the notices leave `timeout` after `due_time`, and later ones each `timeout`.
  void set_deadline(TimePoint due_time, Duration timeout);

 private:
  void run_thread(const std::stop_token& stop);
  std::vector<StallNotice> take_notices();

  FileDescriptor timer_;
  TimePoint deadline_;
  std::mutex mutex_;
  std::vector<StallNotice> notices_;  // Guarded by `mutex_`.
  std::atomic<bool> has_sent_notices_ = false;
  std::atomic<TimePoint> send_time_ = kNever;
  std::jthread thread_;
};

}  // namespace pomona

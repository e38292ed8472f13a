// The daemon's one loop. It alternates between the router's work and the handlers of the API, and gives the
// API a time budget, so that no number of requests delays a keepalive by more than one handler.
#pragma once

#include <array>
#include <memory>

#include "daemon/transport/poller.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace pomona {

class EventLoop {
 public:
  EventLoop();
  ~EventLoop();
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;

  // Runs API handlers. If there are none, it waits for one, for the poller, or for `deadline`. If work
  // remains, it yields the core instead, so that the routers of a saturated machine take short turns.
  void wait_until(TimePoint deadline);

  // How late the loop runs. It is the smaller of the last two measurements, so one stall does not count.
  [[nodiscard]] Duration get_lag() const { return std::min(lags_[0], lags_[1]); }

  [[nodiscard]] Poller& get_poller() { return poller_; }
  [[nodiscard]] boost::asio::io_context& get_io_context();
  [[nodiscard]] std::uint64_t get_wakeup_count() const { return wakeup_count_; }

 private:
  struct Reactor;

  // Runs the API handlers that are ready, for one time budget.
  void run_handlers();
  void record_lag(TimePoint due_time);

  Poller poller_;
  std::unique_ptr<Reactor> reactor_;
  bool is_poller_awaited_ = false;
  bool has_remaining_handlers_ = false;
  std::array<Duration, 2> lags_{};
  std::uint64_t wakeup_count_ = 0;
};

}  // namespace pomona

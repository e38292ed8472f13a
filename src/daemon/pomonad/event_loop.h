// The daemon's one loop. It alternates between the router's work and the handlers of the API, and gives the
// API a time budget, so that no number of requests delays a keepalive by more than one handler.
//
// Asio's epoll set is one descriptor in the poller's, so a wake-up for a link or a timer runs no code of
// Asio.
#pragma once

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

  // Runs the API handlers that are ready, and then the poller's. Without API handlers, it waits for the
  // poller or for `deadline`. If work remains, it yields the core instead, so that the routers of a saturated
  // machine take short turns. No descriptor ends a wait before `batching_end`.
  void wait_until(TimePoint deadline, TimePoint batching_end = {});

  // Must follow anything but an API handler that may have queued one, since that makes no descriptor ready.
  void schedule_api_handlers() { may_have_api_handlers_ = true; }

  [[nodiscard]] Poller& get_poller() { return poller_; }
  [[nodiscard]] boost::asio::io_context& get_io_context() { return *io_; }
  [[nodiscard]] std::uint64_t get_wakeup_count() const { return wakeup_count_; }

 private:
  // Runs the API handlers that are ready, for one time budget. Returns whether any may remain.
  bool run_api_handlers();

  Poller poller_;
  std::unique_ptr<boost::asio::io_context> io_;
  Poller::Watch api_watch_;
  bool may_have_api_handlers_ = true;
  bool has_exhausted_api_budget_ = false;
  std::uint64_t wakeup_count_ = 0;
};

}  // namespace pomona

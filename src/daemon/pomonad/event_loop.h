// The daemon's one loop. It alternates between the router's work and the handlers of the API, and gives the
// API a time budget, so that no number of requests delays a keepalive by more than one handler.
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

  // Runs API handlers. If there are none, it waits for one, for the poller, or for `deadline`.
  void wait_until(TimePoint deadline);

  // Ends early only for a failure notice. Other frames and requests that arrive meanwhile share one wake-up.
  void sleep_until(TimePoint time);

  // Runs the API handlers that are ready, for one time budget.
  void run_handlers();
  // Whether the last budget ran out.
  [[nodiscard]] bool has_remaining_handlers() const { return has_remaining_handlers_; }

  [[nodiscard]] Poller& get_poller() { return poller_; }
  [[nodiscard]] boost::asio::io_context& get_io_context();
  [[nodiscard]] std::uint64_t get_wakeup_count() const { return wakeup_count_; }

 private:
  struct Reactor;

  Poller poller_;
  std::unique_ptr<Reactor> reactor_;
  bool is_poller_awaited_ = false;
  bool has_remaining_handlers_ = false;
  std::uint64_t wakeup_count_ = 0;
};

}  // namespace pomona

#include "daemon/pomonad/event_loop.h"

#include <sched.h>

#include <utility>  // Asio 1.74 needs it first.

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include "daemon/transport/clock.h"

namespace pomona {
namespace {

constexpr Duration kApiBudget = std::chrono::microseconds(250);

}  // namespace

struct EventLoop::Reactor {
  explicit Reactor(int poller_descriptor) : poller(io, dup(poller_descriptor)) {}

  boost::asio::io_context io{1};
  boost::asio::posix::stream_descriptor poller;
};

EventLoop::EventLoop() : reactor_(std::make_unique<Reactor>(poller_.get_descriptor())) {}

EventLoop::~EventLoop() = default;

void EventLoop::wait_until(TimePoint deadline) {
  boost::asio::io_context& io = reactor_->io;
  if (!std::exchange(is_poller_awaited_, true)) {
    reactor_->poller.async_wait(
        boost::asio::posix::descriptor_base::wait_read,
        [this](const boost::system::error_code& /*error*/) { is_poller_awaited_ = false; });
  }
  if (const TimePoint now = read_monotonic_clock(); has_remaining_handlers_ || deadline <= now) {
    sched_yield();
    record_lag(now);
  } else {
    poller_.set_wakeup_time(deadline);
    io.run_one();
    ++wakeup_count_;
    record_lag(deadline);
    if (!is_poller_awaited_) {
      return;  // Handlers run in order of readiness, so the API is served by the next call at the latest.
    }
  }
  run_handlers();
}

void EventLoop::record_lag(TimePoint due_time) {
  if (const TimePoint now = read_monotonic_clock(); now >= due_time) {
    lags_ = {lags_[1], now - due_time};
  }
}

void EventLoop::run_handlers() {
  const TimePoint budget_end = read_monotonic_clock() + kApiBudget;
  do {
    has_remaining_handlers_ = reactor_->io.poll_one() > 0;
  } while (has_remaining_handlers_ && read_monotonic_clock() < budget_end);
}

boost::asio::io_context& EventLoop::get_io_context() {
  return reactor_->io;
}

}  // namespace pomona

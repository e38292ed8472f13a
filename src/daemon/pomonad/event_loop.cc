#include "daemon/pomonad/event_loop.h"

#include <utility>  // Asio 1.74 needs it first.

#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include "daemon/transport/clock.h"

namespace pomona {
namespace {

constexpr Duration kApiBudget = std::chrono::microseconds(500);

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
  if (deadline > read_monotonic_clock()) {
    poller_.set_wakeup_time(deadline);
    io.run_one();
    ++wakeup_count_;
    if (!is_poller_awaited_) {
      return;  // Handlers run in order of readiness, so the API is served by the next call at the latest.
    }
  }
  const TimePoint budget_end = read_monotonic_clock() + kApiBudget;
  while (io.poll_one() > 0 && read_monotonic_clock() < budget_end) {
  }
}

void EventLoop::wait_for_poller(TimePoint deadline) {
  if (deadline > read_monotonic_clock()) {
    poller_.set_wakeup_time(deadline);
    pollfd request{.fd = poller_.get_descriptor(), .events = POLLIN};
    poll(&request, 1, -1);
    ++wakeup_count_;
  }
}

boost::asio::io_context& EventLoop::get_io_context() {
  return reactor_->io;
}

}  // namespace pomona

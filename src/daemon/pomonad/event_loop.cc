#include "daemon/pomonad/event_loop.h"

#include <utility>  // Asio 1.74 needs it first.

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>  // Includes the reactor, whose own header is not self-contained.

#include "daemon/transport/clock.h"

namespace pomona {
namespace {

using AsioReactor = boost::asio::detail::epoll_reactor;

constexpr Duration kApiBudget = std::chrono::microseconds(250);
// Just long enough for a context switch. Linux may charge sched_yield for the whole kernel time slice.
constexpr Duration kYieldTime = std::chrono::microseconds(20);
// Keeps the conversion of kNever to a timeout from overflowing.
constexpr Duration kMaxWaitTime = std::chrono::hours(1);

// Asio has no accessor for its epoll descriptor. An explicit instantiation may name a private member
// ([temp.spec.general]), so a version of Asio without this member fails to compile.
int get_epoll_descriptor(const AsioReactor& reactor);

template <int AsioReactor::* kMember>
struct EpollDescriptorAccessor {
  friend int get_epoll_descriptor(const AsioReactor& reactor) { return reactor.*kMember; }
};

template struct EpollDescriptorAccessor<&AsioReactor::epoll_fd_>;

}  // namespace

EventLoop::EventLoop()
    : io_(std::make_unique<boost::asio::io_context>(1)),
      api_watch_(poller_, get_epoll_descriptor(boost::asio::use_service<AsioReactor>(*io_)),
                 [this](std::uint32_t /*events*/) { schedule_api_handlers(); }) {
  boost::asio::use_service<AsioReactor>(*io_).init_task();
  io_->get_executor().on_work_started();  // An io_context without work would stop.
  api_watch_.set_events(EPOLLIN);
}

EventLoop::~EventLoop() = default;

void EventLoop::wait_until(TimePoint deadline, TimePoint batching_end) {
  const TimePoint now = read_monotonic_clock();
  if (has_exhausted_api_budget_ || deadline <= now) {
    poller_.sleep_until(now + kYieldTime);
  } else if (!may_have_api_handlers_ && now < batching_end) {
    poller_.sleep_until(batching_end);
    ++wakeup_count_;
  } else if (!may_have_api_handlers_) {
    poller_.wait_and_run_handlers(std::min(deadline - now, kMaxWaitTime));
    ++wakeup_count_;
    return;
  }
  if (std::exchange(may_have_api_handlers_, false) || has_exhausted_api_budget_) {
    has_exhausted_api_budget_ = run_api_handlers();
  }
  poller_.run_ready_handlers();
}

bool EventLoop::run_api_handlers() {
  const TimePoint budget_end = read_monotonic_clock() + kApiBudget;
  while (io_->poll_one() > 0) {
    if (read_monotonic_clock() >= budget_end) {
      return true;
    }
  }
  return false;
}

}  // namespace pomona

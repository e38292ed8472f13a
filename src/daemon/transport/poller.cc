#include "daemon/transport/poller.h"

#include <poll.h>

#include <span>
#include <thread>

#include "core/model/invariant.h"
#include "daemon/transport/clock.h"

namespace pomona {

Poller::Watch::Watch(Poller& poller, int descriptor, Handler handler)
    : poller_(poller), descriptor_(descriptor), handler_(std::move(handler)) {}

void Poller::Watch::set_events(std::uint32_t events) {
  if (events == events_) {
    return;
  }
  int operation = EPOLL_CTL_MOD;
  if (events_ == 0) {
    operation = EPOLL_CTL_ADD;
    ++poller_.watch_count_;
  } else if (events == 0) {
    operation = EPOLL_CTL_DEL;
    --poller_.watch_count_;
  }
  epoll_event event{.events = events, .data = {.ptr = this}};
  POMONA_CHECK(epoll_ctl(poller_.epoll_.get(), operation, descriptor_, &event) == 0, "descriptor {}: {}",
               descriptor_, format_system_error());
  events_ = events;
}

Poller::Poller() : epoll_(epoll_create1(EPOLL_CLOEXEC)) {
  record_progress();
  POMONA_CHECK(epoll_.is_open(), "epoll_create1: {}", format_system_error());
}

void Poller::wait_and_run_handlers(Duration timeout) {
  ready_events_.resize(std::max<std::size_t>(watch_count_, 1));
  record_progress(timeout);
  int ready_count = wait_for_events(timeout);
  if (timeout > Duration::zero()) {
    record_progress();
  }
  if (ready_count < 0) {
    // A stop has interrupted the wait. The caller relies on the input that has arrived during that stop.
    ready_count = wait_for_events(Duration::zero());
  }
  for (const epoll_event& event : std::span(ready_events_).first(std::max(ready_count, 0))) {
    const Watch& watch = *static_cast<Watch*>(event.data.ptr);
    if (watch.events_ != 0) {
      watch.handler_(event.events);
    }
  }
}

void Poller::sleep_until(TimePoint time) {
  record_progress(time - read_monotonic_clock());
  std::this_thread::sleep_for(time - read_monotonic_clock());
}

void Poller::record_progress(Duration timeout) {
  const TimePoint now = read_monotonic_clock();
  progress_time_.store(now, std::memory_order_relaxed);
  due_time_.store(now + timeout, std::memory_order_relaxed);
}

int Poller::wait_for_events(Duration timeout) {
  const int max_count = static_cast<int>(ready_events_.size());
  if (timeout > Duration::zero()) {
    const timespec time = convert_to_timespec(timeout);
    if (has_epoll_pwait2_) {
      const int ready_count = epoll_pwait2(epoll_.get(), ready_events_.data(), max_count, &time, nullptr);
      // Linux lacks the call before 5.11, and the seccomp filters of old container runtimes refuse it.
      has_epoll_pwait2_ = ready_count >= 0 || errno == EINTR;
      return ready_count;
    }
    pollfd descriptor{.fd = epoll_.get(), .events = POLLIN};
    ppoll(&descriptor, 1, &time, nullptr);
  }
  return epoll_wait(epoll_.get(), ready_events_.data(), max_count, 0);
}

}  // namespace pomona

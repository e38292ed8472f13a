#include "daemon/transport/poller.h"

#include <sys/timerfd.h>

#include <span>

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

Poller::Poller()
    : epoll_(epoll_create1(EPOLL_CLOEXEC)),
      timer_(timerfd_create(kMonotonicClock, TFD_CLOEXEC | TFD_NONBLOCK)),
      // The expiry is never read, because setting the next wake-up time clears it.
      timer_watch_(*this, timer_.get(), [](std::uint32_t /*events*/) {}) {
  POMONA_CHECK(epoll_.is_open() && timer_.is_open(), "{}", format_system_error());
  timer_watch_.set_events(EPOLLIN);
}

void Poller::run_ready_handlers() {
  ready_events_.resize(watch_count_);
  const int ready_count = epoll_wait(epoll_.get(), ready_events_.data(), static_cast<int>(watch_count_), 0);
  for (const epoll_event& event : std::span(ready_events_).first(std::max(ready_count, 0))) {
    const Watch& watch = *static_cast<Watch*>(event.data.ptr);
    if (watch.events_ != 0) {
      watch.handler_(event.events);
    }
  }
}

void Poller::set_wakeup_time(TimePoint time) {
  if (time == wakeup_time_) {
    return;
  }
  wakeup_time_ = time;
  itimerspec setting{};
  if (time != kNever) {
    // A value of zero would disable the timer.
    setting.it_value = convert_to_timespec(std::max(time.time_since_epoch(), Duration(1)));
  }
  POMONA_CHECK(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0, "{}",
               format_system_error());
}

}  // namespace pomona

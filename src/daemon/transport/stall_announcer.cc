#include "daemon/transport/stall_announcer.h"

#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "core/model/invariant.h"
#include "daemon/transport/clock.h"
#include "daemon/transport/time_slice.h"

namespace pomona {

StallAnnouncer::StallAnnouncer() : timer_(timerfd_create(kMonotonicClock, TFD_CLOEXEC)) {
  POMONA_CHECK(timer_.is_open(), "timerfd_create: {}", format_system_error());
  thread_ = std::jthread(std::bind_front(&StallAnnouncer::run_thread, this));
}

StallAnnouncer::~StallAnnouncer() {
  thread_.request_stop();
  set_deadline(TimePoint(), Duration(1));
}

void StallAnnouncer::set_notices(std::vector<StallNotice> notices) {
  std::ranges::sort(notices, {}, &StallNotice::emulated_delay);
  const std::scoped_lock lock(mutex_);
  notices_.swap(notices);
  has_sent_notices_ = false;
}

void StallAnnouncer::set_deadline(TimePoint due_time, Duration timeout) {
  if (std::exchange(deadline_, due_time + timeout) != due_time + timeout) {
    const itimerspec times{.it_interval = convert_to_timespec(timeout),
                           .it_value = convert_to_timespec(deadline_.time_since_epoch())};
    timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &times, nullptr);
  }
}

void StallAnnouncer::run_thread(const std::stop_token& stop) {
  request_time_slice(std::chrono::microseconds(100));  // The shortest one goes first.
  for (std::uint64_t expiration_count = 0; !stop.stop_requested();) {
    if (read(timer_.get(), &expiration_count, sizeof(expiration_count)) <= 0 || stop.stop_requested()) {
      continue;
    }
    const TimePoint start_time = read_monotonic_clock();
    if (TimePoint no_time = kNever; !has_sent_notices_) {
      send_time_.compare_exchange_strong(no_time, start_time);
    }
    for (const StallNotice& notice : take_notices()) {
      std::this_thread::sleep_for(start_time + notice.emulated_delay - read_monotonic_clock());
      send_datagram(notice.target, notice.bytes);
    }
  }
}

std::vector<StallNotice> StallAnnouncer::take_notices() {
  const std::scoped_lock lock(mutex_);
  has_sent_notices_ = true;
  return std::exchange(notices_, {});
}

}  // namespace pomona

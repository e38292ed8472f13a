#include "http/stream/deadline_timer.h"

namespace pomona {

DeadlineTimer::DeadlineTimer(const boost::asio::steady_timer::executor_type& executor,
                             std::function<void()> handle_timeout)
    : timer_(executor), handle_timeout_(std::make_shared<std::function<void()>>(std::move(handle_timeout))) {}

void DeadlineTimer::set_timeout(std::optional<Clock::duration> timeout) {
  deadline_ = timeout ? std::optional(Clock::now() + *timeout) : std::nullopt;
  if (deadline_ && (!is_armed_ || *deadline_ < timer_.expiry())) {
    arm_timer();
  }
}

void DeadlineTimer::arm_timer() {
  is_armed_ = true;
  timer_.expires_at(*deadline_);
  timer_.async_wait([this, handler = std::weak_ptr(handle_timeout_)](boost::system::error_code error) {
    // The lock keeps the handler alive while it destroys this timer.
    if (const auto lock = handler.lock(); lock && !error) {
      handle_expiry();
    }
  });
}

void DeadlineTimer::handle_expiry() {
  is_armed_ = false;
  if (!deadline_) {
    return;
  }
  if (Clock::now() < *deadline_) {
    arm_timer();
    return;
  }
  deadline_.reset();
  (*handle_timeout_)();
}

}  // namespace pomona

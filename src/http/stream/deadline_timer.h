// A timeout that moves with every request or every part of a response. Moving an Asio timer cancels its wait
// and runs its handler, so this timer follows a later deadline only when it fires.
#pragma once

#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <optional>

namespace pomona {

class DeadlineTimer {
 public:
  using Clock = std::chrono::steady_clock;

  // `handle_timeout` may destroy this timer, and does not run after its destruction.
  DeadlineTimer(const boost::asio::steady_timer::executor_type& executor,
                std::function<void()> handle_timeout)
      : timer_(executor),
        handle_timeout_(std::make_shared<std::function<void()>>(std::move(handle_timeout))) {}
  DeadlineTimer(const DeadlineTimer&) = delete;
  DeadlineTimer& operator=(const DeadlineTimer&) = delete;

  // Replaces the timeout, which starts now. nullopt means that there is none.
  void set_timeout(std::optional<Clock::duration> timeout) {
    deadline_ = timeout ? Clock::now() + *timeout : Clock::time_point::max();
    arm_timer();
  }

 private:
  void arm_timer() {
    if (deadline_ >= armed_time_) {
      return;
    }
    armed_time_ = deadline_;
    timer_.expires_at(deadline_);
    timer_.async_wait([this, weak_handler = std::weak_ptr(handle_timeout_)](boost::system::error_code error) {
      if (const auto handler = weak_handler.lock(); handler && !error) {
        armed_time_ = Clock::time_point::max();
        Clock::now() < deadline_ ? arm_timer() : (*handler)();
      }
    });
  }

  boost::asio::steady_timer timer_;
  // A wait that has already completed cannot be cancelled, so its handler holds a weak reference to this.
  std::shared_ptr<std::function<void()>> handle_timeout_;
  Clock::time_point deadline_ = Clock::time_point::max();
  Clock::time_point armed_time_ = Clock::time_point::max();
};

}  // namespace pomona

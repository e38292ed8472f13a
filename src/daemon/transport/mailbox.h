// Passes values from another thread to the thread that runs a Poller, and wakes it.
#pragma once

#include <sys/eventfd.h>

#include <mutex>
#include <vector>

#include "core/model/invariant.h"
#include "daemon/transport/poller.h"

namespace pomona {

template <typename Value>
class Mailbox {
 public:
  explicit Mailbox(Poller& poller)
      : signal_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
        watch_(poller, signal_.get(), [this](std::uint32_t /*events*/) { receive_values(); }) {
    POMONA_CHECK(signal_.is_open(), "eventfd: {}", format_system_error());
    watch_.set_events(EPOLLIN);
  }

  // Any thread may call it.
  void post_value(Value value) {
    {
      const std::scoped_lock lock(mutex_);
      posted_values_.push_back(std::move(value));
    }
    // Outside the lock, because the woken thread may preempt this one.
    eventfd_write(signal_.get(), 1);
  }

  // These cover the values that Poller::run_ready_handlers has received, in order.
  [[nodiscard]] bool has_values() const { return !received_values_.empty(); }
  std::vector<Value> take_values() { return std::exchange(received_values_, {}); }

 private:
  void receive_values() {
    eventfd_t count = 0;
    eventfd_read(signal_.get(), &count);
    const std::scoped_lock lock(mutex_);
    std::ranges::move(posted_values_, std::back_inserter(received_values_));
    posted_values_.clear();
  }

  FileDescriptor signal_;
  Poller::Watch watch_;
  std::mutex mutex_;
  std::vector<Value> posted_values_;
  std::vector<Value> received_values_;
};

}  // namespace pomona

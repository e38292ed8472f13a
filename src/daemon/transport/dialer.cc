#include "daemon/transport/dialer.h"

#include <thread>

namespace pomona {

tl::expected<FileDescriptor, std::string> Dialer::dial(TimePoint now) {
  if (untried_addresses_.empty()) {
    failed_pass_count_ += std::exchange(has_open_pass_, false) ? 1 : 0;
    if (auto result = refill_addresses(); !result && !last_address_) {
      skip_attempt(now);
      return tl::unexpected(std::move(result.error()));
    }
  }
  if (untried_addresses_.empty() && last_address_) {
    untried_addresses_ = {*last_address_};
  } else if (untried_addresses_.empty()) {
    next_attempt_time_ = now + kMinRetryInterval;
    return FileDescriptor();
  }
  skip_attempt(now);
  const SocketAddress address = untried_addresses_.back();
  untried_addresses_.pop_back();
  has_open_pass_ = true;
  return start_connect(address);
}

void Dialer::skip_attempt(TimePoint now) {
  next_attempt_time_ = now + retry_interval_;
  retry_interval_ = std::min(2 * retry_interval_, kMaxRetryInterval);
}

void Dialer::handle_established(TimePoint now) {
  untried_addresses_.clear();
  last_address_.reset();
  has_open_pass_ = false;
  next_attempt_time_ = now + kMaxRetryInterval;
  retry_interval_ = kMinRetryInterval;
}

void Dialer::retry_immediately() {
  next_attempt_time_ = {};
  retry_interval_ = kMinRetryInterval;
}

tl::expected<void, std::string> Dialer::refill_addresses() {
  if (const auto address = parse_numeric_address(endpoint_)) {
    untried_addresses_.push_back(*address);
    return {};
  }
  if (!resolution_.valid()) {
    // getaddrinfo cannot be canceled, so the thread is detached and shares only the result.
    std::promise<Resolution> promise;
    resolution_ = promise.get_future();
    std::thread([endpoint = endpoint_, promise = std::move(promise)]() mutable {
      promise.set_value(resolve_addresses(endpoint));
    }).detach();
  }
  if (resolution_.wait_for(Duration::zero()) != std::future_status::ready) {
    return {};
  }
  return resolution_.get().map([this](const std::vector<SocketAddress>& addresses) {
    untried_addresses_.assign(addresses.rbegin(), addresses.rend());
  });
}

}  // namespace pomona

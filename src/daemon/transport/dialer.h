// When and where to open the next connection to one peer.
#pragma once

#include <future>

#include "core/model/units.h"
#include "daemon/transport/sockets.h"

namespace pomona {

class Dialer {
 public:
  // The interval between attempts doubles from the first value to the second, so that a peer which starts or
  // is repaired a moment later is found quickly.
  static constexpr Duration kMinRetryInterval = std::chrono::milliseconds(8);
  static constexpr Duration kMaxRetryInterval = std::chrono::milliseconds(250);

  explicit Dialer(Endpoint endpoint) : endpoint_(std::move(endpoint)) {}

  // Starts an attempt. The result is not open while a host name is still being resolved on another thread.
  tl::expected<FileDescriptor, std::string> dial(TimePoint now);
  // Counts an attempt that an emulated cut drops.
  void skip_attempt(TimePoint now);

  // The full interval applies after this connection, so a peer that closes each one causes no busy loop.
  void handle_established(TimePoint now);
  void retry_immediately();
  // The next attempt goes to `address`, and so do later ones while the endpoint's name is not resolved.
  void set_next_address(const SocketAddress& address) {
    untried_addresses_ = {address};
    last_address_ = address;
  }

  [[nodiscard]] TimePoint get_next_attempt_time() const { return next_attempt_time_; }
  // The passes over all addresses that failed before the present attempt.
  [[nodiscard]] std::size_t get_failed_pass_count() const { return failed_pass_count_; }
  [[nodiscard]] const Endpoint& get_endpoint() const { return endpoint_; }

 private:
  using Resolution = tl::expected<std::vector<SocketAddress>, std::string>;

  // Adds no address while the resolution runs.
  tl::expected<void, std::string> refill_addresses();

  Endpoint endpoint_;
  std::vector<SocketAddress> untried_addresses_;
  std::optional<SocketAddress> last_address_;  // From set_next_address until a connection is established.
  bool has_open_pass_ = false;  // An address has been tried since the last resolution, without success.
  std::size_t failed_pass_count_ = 0;
  std::future<Resolution> resolution_;
  TimePoint next_attempt_time_{};
  Duration retry_interval_ = kMinRetryInterval;
};

}  // namespace pomona

// Resolves host names. Asio's resolver runs one lookup at a time, and its destructor waits for it. Here each
// name has its own thread, and concurrent calls for one name share a lookup.
#pragma once

#include "http/stream/socket_stream.h"

#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace pomona {

class HostResolver {
 public:
  using Addresses = std::vector<boost::asio::ip::address>;
  using Handler = std::function<void(boost::system::error_code, const Addresses&)>;

  explicit HostResolver(boost::asio::io_context& io);
  // Drops the pending handlers, and does not wait for their lookups.
  ~HostResolver();
  HostResolver(const HostResolver&) = delete;
  HostResolver& operator=(const HostResolver&) = delete;

  // For an IP address, `handler` runs before this returns. A lookup does not keep the io_context running.
  void resolve_host(const std::string& host, Handler handler);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace pomona

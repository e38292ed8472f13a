#include "client/host_resolver.h"

#include <boost/asio/post.hpp>
#include <map>
#include <mutex>
#include <thread>

namespace pomona {

struct HostResolver::State {
  std::mutex mutex;
  boost::asio::io_context* io = nullptr;  // Guarded by `mutex`. Null once the resolver is destroyed.
  std::map<std::string, std::vector<Handler>> handlers;  // Only the thread of `io` uses them.

  void finish_lookup(const std::string& host, boost::system::error_code error, const Addresses& addresses) {
    if (const auto entry = handlers.extract(host)) {
      for (const Handler& handler : entry.mapped()) {
        handler(error, addresses);
      }
    }
  }
};

HostResolver::HostResolver(boost::asio::io_context& io) : state_(std::make_shared<State>()) {
  state_->io = &io;
}

HostResolver::~HostResolver() {
  state_->handlers.clear();
  const std::scoped_lock lock(state_->mutex);
  state_->io = nullptr;
}

void HostResolver::resolve_host(const std::string& host, Handler handler) {
  boost::system::error_code parse_error;
  if (const auto address = boost::asio::ip::make_address(host, parse_error); !parse_error) {
    handler({}, {address});
    return;
  }
  const auto [entry, is_new] = state_->handlers.try_emplace(host);
  entry->second.push_back(std::move(handler));
  if (!is_new) {
    return;
  }
  std::thread([state = state_, host] {
    boost::asio::io_context lookup_io;
    boost::system::error_code error;
    Addresses addresses;
    for (const auto& result : boost::asio::ip::tcp::resolver(lookup_io).resolve(host, "0", error)) {
      addresses.push_back(result.endpoint().address());
    }
    const std::scoped_lock lock(state->mutex);
    if (state->io != nullptr) {
      boost::asio::post(*state->io, std::bind_front(&State::finish_lookup, state, host, error, addresses));
    }
  }).detach();
}

}  // namespace pomona

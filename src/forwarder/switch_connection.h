// The OpenFlow connection to the management socket of one bridge. It connects again after every failure.
#pragma once

#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/steady_timer.hpp>

#include "forwarder/openflow.h"

namespace pomona {

class SwitchConnection {
 public:
  struct Handlers {
    std::function<void()> on_connected;
    // An error ends the connection.
    std::function<tl::expected<void, std::string>(const openflow::Message&)> on_message;
    std::function<void()> on_input_handled;  // Follows the messages of each read.
    std::function<void(const std::string& message)> on_failed;
  };

  // Throws boost::system::system_error if `socket_path` is too long.
  SwitchConnection(boost::asio::io_context& io, const std::string& socket_path, Handlers handlers);

  // Requires a connection, unless `bytes` is empty.
  void write_bytes(std::string_view bytes);

 private:
  void connect_socket();
  void close_socket(const std::string& message, Duration retry_delay);
  // Wraps the completion handler of a read or a write, and drops it if its connection has closed.
  auto guard_handler(auto handler);
  void read_messages();
  tl::expected<void, std::string> handle_input();

  boost::asio::local::stream_protocol::endpoint endpoint_;
  boost::asio::local::stream_protocol::socket socket_;
  boost::asio::steady_timer retry_timer_;
  Handlers handlers_;
  std::uint64_t connection_number_ = 0;
  std::chrono::steady_clock::time_point error_time_;  // Of the latest message that ended a connection.
  std::string input_;
  std::string queued_output_;
  std::string sent_output_;  // Not empty while a write is unfinished.
};

}  // namespace pomona

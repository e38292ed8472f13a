// The OpenFlow connection to the management socket of one bridge. It connects again after every failure.
#pragma once

#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/steady_timer.hpp>

#include "forwarder/flow_table.h"

namespace pomona {

class SwitchConnection {
 public:
  struct Handlers {
    // The switch's flows are unknown or cleared, or name old port numbers. Each connection starts with it.
    std::function<void()> on_flows_stale;
    std::function<void()> on_committed;
    std::function<void(const std::string& message)> on_failed;
  };

  // Throws boost::system::system_error if `socket_path` is too long.
  SwitchConnection(boost::asio::io_context& io, const std::string& socket_path, Handlers handlers);

  [[nodiscard]] bool is_idle() const { return state_ == State::kIdle; }
  [[nodiscard]] const PortNumbers& get_ports() const { return ports_; }
  // Requires is_idle(). Either on_committed or on_failed follows.
  void commit_bundle(std::span<const openflow::FlowChange> changes, bool replaces_all);

 private:
  enum class State : std::uint8_t { kDisconnected, kListingPorts, kIdle, kCommitting };

  void connect_socket();
  void close_socket(const std::string& message, Duration retry_delay);
  // Wraps the completion handler of a read or a write, and drops it if its connection has closed.
  auto guard_handler(auto handler);
  void read_messages();
  void write_bytes(std::string_view bytes);
  void handle_message(const openflow::Message& message);
  void update_port(const openflow::PortStatus& status);

  boost::asio::local::stream_protocol::endpoint endpoint_;
  boost::asio::local::stream_protocol::socket socket_;
  boost::asio::steady_timer retry_timer_;
  Handlers handlers_;
  State state_ = State::kDisconnected;
  std::uint64_t connection_number_ = 0;
  PortNumbers ports_;
  std::string input_;
  std::string queued_output_;
  std::string sent_output_;  // Not empty while a write is unfinished.
};

}  // namespace pomona

#include "forwarder/switch_connection.h"

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "core/model/overloaded.h"

namespace pomona {
namespace {

constexpr Duration kReconnectDelay = std::chrono::milliseconds(100);
// A switch that refuses a flow is likely to refuse it again.
constexpr Duration kDelayAfterSwitchError = std::chrono::seconds(1);

}  // namespace

SwitchConnection::SwitchConnection(boost::asio::io_context& io, const std::string& socket_path,
                                   Handlers handlers)
    : endpoint_(socket_path), socket_(io), retry_timer_(io), handlers_(std::move(handlers)) {
  connect_socket();
}

auto SwitchConnection::guard_handler(auto handler) {
  return
      [this, handler, number = connection_number_](const boost::system::error_code& error, auto... /*size*/) {
        if (number == connection_number_) {
          error ? close_socket(error.message(), kReconnectDelay) : handler();
        }
      };
}

void SwitchConnection::connect_socket() {
  input_.clear();
  queued_output_.clear();
  sent_output_.clear();
  ports_.clear();
  socket_.async_connect(endpoint_, guard_handler([this] {
                          state_ = State::kListingPorts;
                          write_bytes(openflow::encode_greeting());
                          read_messages();
                        }));
}

void SwitchConnection::close_socket(const std::string& message, Duration retry_delay) {
  ++connection_number_;
  state_ = State::kDisconnected;
  socket_.close();
  retry_timer_.expires_after(retry_delay);
  retry_timer_.async_wait(guard_handler([this] { connect_socket(); }));
  handlers_.on_failed(message);
}

void SwitchConnection::read_messages() {
  const auto handle_input = [this] {
    std::string_view input = input_;
    auto message = openflow::take_message(input);
    for (; message && *message; message = openflow::take_message(input)) {
      handle_message(**message);
    }
    if (message) {
      input_.erase(0, input_.size() - input.size());
      read_messages();
    } else {
      close_socket(message.error(), kDelayAfterSwitchError);
    }
  };
  async_read(socket_, boost::asio::dynamic_buffer(input_), boost::asio::transfer_at_least(1),
             guard_handler(handle_input));
}

void SwitchConnection::write_bytes(std::string_view bytes) {
  queued_output_ += bytes;
  if (sent_output_.empty() && !queued_output_.empty()) {
    sent_output_ = std::exchange(queued_output_, {});
    async_write(socket_, boost::asio::buffer(sent_output_), guard_handler([this] {
                  sent_output_.clear();
                  write_bytes({});
                }));
  }
}

void SwitchConnection::commit_bundle(std::span<const openflow::FlowChange> changes, bool replaces_all) {
  state_ = State::kCommitting;
  write_bytes(openflow::encode_bundle(changes, replaces_all));
}

void SwitchConnection::handle_message(const openflow::Message& message) {
  std::visit(Overloaded{[](const openflow::IgnoredMessage& /*message*/) {},
                        [this](const openflow::EchoRequest& request) {
                          write_bytes(openflow::encode_echo_reply(request.transaction_id, request.payload));
                        },
                        [this](const openflow::PortList& list) {
                          for (const openflow::Port& port : list.ports) {
                            ports_[port.name] = port.number;
                          }
                          if (list.is_last && state_ == State::kListingPorts) {
                            state_ = State::kIdle;
                            handlers_.on_flows_stale();
                          }
                        },
                        [this](const openflow::PortStatus& status) { update_port(status); },
                        [this](const openflow::FlowRemoved& /*message*/) { handlers_.on_flows_stale(); },
                        [this](const openflow::BundleCommitted& /*message*/) {
                          if (state_ == State::kCommitting) {
                            state_ = State::kIdle;
                            handlers_.on_committed();
                          }
                        }},
             message);
}

// A port that only goes down or up keeps its flows.
void SwitchConnection::update_port(const openflow::PortStatus& status) {
  const PortNumbers old_ports = ports_;
  std::erase_if(ports_, [&](const auto& port) { return port.second == status.port.number; });
  if (!status.is_deleted) {
    ports_[status.port.name] = status.port.number;
  }
  if (ports_ != old_ports) {
    handlers_.on_flows_stale();
  }
}

}  // namespace pomona

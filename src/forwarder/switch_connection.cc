#include "forwarder/switch_connection.h"

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

namespace pomona {
namespace {

constexpr Duration kReconnectDelay = std::chrono::milliseconds(100);
// An error that the switch has caused twice in a row is likely to recur.
constexpr Duration kDelayAfterRepeatedError = std::chrono::seconds(1);

}  // namespace

SwitchConnection::SwitchConnection(boost::asio::io_context& io, const std::string& socket_path,
                                   Handlers handlers)
    : endpoint_(socket_path), socket_(io), retry_timer_(io), handlers_(std::move(handlers)) {
  connect_socket();
}

auto SwitchConnection::guard_handler(auto handler) {
  return [this, handler, number = connection_number_](const boost::system::error_code& error,
                                                      auto... /*size*/) {
    if (number == connection_number_) {
      error
          ? close_socket("the forwarder has no connection to the switch: " + error.message(), kReconnectDelay)
          : handler();
    }
  };
}

void SwitchConnection::connect_socket() {
  input_.clear();
  queued_output_.clear();
  sent_output_.clear();
  socket_.async_connect(endpoint_, guard_handler([this] {
                          handlers_.on_connected();
                          read_messages();
                        }));
}

void SwitchConnection::close_socket(const std::string& message, Duration retry_delay) {
  ++connection_number_;
  socket_.close();
  retry_timer_.expires_after(retry_delay);
  retry_timer_.async_wait(guard_handler([this] { connect_socket(); }));
  handlers_.on_failed(message);
}

void SwitchConnection::read_messages() {
  async_read(
      socket_, boost::asio::dynamic_buffer(input_), boost::asio::transfer_at_least(1), guard_handler([this] {
        if (const auto result = handle_input()) {
          handlers_.on_input_handled();
          read_messages();
        } else {
          const auto now = std::chrono::steady_clock::now();
          const bool is_repeated = now < std::exchange(error_time_, now) + 2 * kDelayAfterRepeatedError;
          close_socket(result.error(), is_repeated ? kDelayAfterRepeatedError : Duration{});
        }
      }));
}

tl::expected<void, std::string> SwitchConnection::handle_input() {
  std::string_view input = input_;
  while (true) {
    const auto message = openflow::take_message(input);
    if (!message) {
      return tl::unexpected(message.error());
    }
    if (!*message) {
      input_.erase(0, input_.size() - input.size());
      return {};
    }
    if (auto result = handlers_.on_message(**message); !result) {
      return result;
    }
  }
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

}  // namespace pomona

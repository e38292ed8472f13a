// One connection to a router's API. It carries one request at a time, and connects with the first.
#pragma once

#include "http/stream/message_parser.h"

#include <boost/asio/io_context.hpp>

#include "client/api_url.h"
#include "formats/api/calls.h"

namespace pomona {

class ClientConnection : public std::enable_shared_from_this<ClientConnection> {
 public:
  // Receives the outcome of one request. Nothing is called after close().
  class Observer {
   public:
    virtual ~Observer() = default;
    // Part of a successful response has arrived. The observer may remove text from the front of `body`.
    virtual void handle_partial_body(std::string& body) = 0;
    virtual void handle_response(ApiResponse response) = 0;
    virtual void handle_failure(const std::string& cause) = 0;
  };

  // `tls_context` is used if `url` asks for TLS.
  ClientConnection(boost::asio::io_context& io, ApiUrl url,
                   std::shared_ptr<boost::asio::ssl::context> tls_context);

  void send_request(const ApiRequest& request, const std::string& token, std::weak_ptr<Observer> observer);
  // Whether the last response left the connection open.
  [[nodiscard]] bool keeps_alive() const { return keeps_alive_; }
  // For an idle connection: false if the router has closed it since.
  [[nodiscard]] bool is_usable() { return stream_->is_open_without_input(); }
  // For a request that has input; see ApiClient::get_client_delay.
  [[nodiscard]] Duration measure_client_delay() { return send_delay_ + measure_input_delay(); }
  void close();

 private:
  using Step = void (ClientConnection::*)();

  // Returns a completion handler that runs `next_step`, or reports the error.
  SocketStream::Handler continue_with(Step next_step);
  // How long the socket's last input has waited for this client, within the step that awaits it.
  Duration measure_input_delay();
  void resolve_host();
  void connect_socket();
  void start_stream();
  void write_first_request();
  void write_request();
  void read_response();
  void parse_response();
  void report_failure(boost::system::error_code error);

  ApiUrl url_;
  std::shared_ptr<boost::asio::ssl::context> tls_context_;
  std::optional<boost::asio::ip::tcp::resolver> resolver_;
  std::vector<boost::asio::ip::tcp::endpoint> endpoints_;
  boost::asio::ip::tcp::socket connecting_socket_;
  std::optional<SocketStream> stream_;
  bool is_closed_ = false;
  bool keeps_alive_ = false;

  std::string request_bytes_;
  Duration send_delay_{};  // For which a new connection was ready before the request was written.
  std::chrono::steady_clock::time_point step_start_time_;  // Of the connect, the handshake or the request.
  std::weak_ptr<Observer> observer_;
  std::optional<MessageParser</*IsRequest=*/false>> parser_;
};

}  // namespace pomona

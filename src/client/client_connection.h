// One connection to a router's API. It carries one request at a time, and connects with the first.
#pragma once

#include "http/stream/socket_stream.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "client/api_url.h"
#include "formats/api/calls.h"

namespace pomona {

class ClientConnection : public std::enable_shared_from_this<ClientConnection> {
 public:
  using Request = boost::beast::http::request<boost::beast::http::string_body>;

  // Receives the outcome of one request. Nothing is called after close().
  class Observer {
   public:
    virtual ~Observer() = default;
    // Part of a successful response has arrived. The observer may remove text from the front of `body`.
    virtual void handle_partial_body(std::string& body) = 0;
    // `retry_after` is set if the router has not started the request, and asks for it again after that time.
    virtual void handle_response(ApiResponse response, std::optional<Duration> retry_after) = 0;
    virtual void handle_failure(const std::string& cause) = 0;
  };

  // `tls_context` is used if `url` asks for TLS.
  ClientConnection(boost::asio::io_context& io, ApiUrl url,
                   std::shared_ptr<boost::asio::ssl::context> tls_context);

  static std::shared_ptr<const Request> make_request(ApiRequest request, const ApiUrl& url,
                                                     const std::string& token);

  void send_request(std::shared_ptr<const Request> request, std::weak_ptr<Observer> observer);
  // Whether the last response left the connection open.
  [[nodiscard]] bool keeps_alive() const { return keeps_alive_; }
  // For an idle connection: false if the router has closed it since.
  [[nodiscard]] bool is_usable() { return input_.size() == 0 && stream_->is_open_without_input(); }
  // For a request that has input; see ApiClient::get_client_delay.
  [[nodiscard]] Duration measure_client_delay() { return send_delay_ + measure_input_delay(); }
  void close();

 private:
  using Step = void (ClientConnection::*)();

  // Returns a completion handler that runs `next_step`, or reports the error.
  auto continue_with(Step next_step);
  // How long the socket's last input has waited for this client, within the step that awaits it.
  Duration measure_input_delay();
  void resolve_host();
  void connect_socket();
  void start_stream();
  void write_first_request();
  void write_request();
  void read_response();
  void handle_input();
  void report_failure(boost::system::error_code error);

  ApiUrl url_;
  std::shared_ptr<boost::asio::ssl::context> tls_context_;
  std::optional<boost::asio::ip::tcp::resolver> resolver_;
  std::vector<boost::asio::ip::tcp::endpoint> endpoints_;
  SocketStream::Socket connecting_socket_;
  std::optional<SocketStream> stream_;
  boost::beast::flat_buffer input_{kLargeInputBytes};
  bool is_closed_ = false;
  bool keeps_alive_ = false;

  std::shared_ptr<const Request> request_;
  Duration send_delay_{};  // For which a new connection was ready before the request was written.
  std::chrono::steady_clock::time_point step_start_time_;  // Of the connect, the handshake or the request.
  std::weak_ptr<Observer> observer_;
  std::optional<boost::beast::http::response_parser<boost::beast::http::string_body>> parser_;
};

}  // namespace pomona

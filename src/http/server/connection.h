// One client of the HTTP server: it reads a request, has it authorized, and sends the response, in a loop.
// Every step that depends on the client has a timeout.
#pragma once

#include <list>

#include "http/server/listener.h"
#include "http/server/response_framing.h"
#include "http/stream/deadline_timer.h"
#include "http/stream/socket_stream.h"

namespace pomona {

class HttpConnection;
class RequestReader;

// What the connections of one server share.
struct ServerState {
  ListenerSettings settings;
  std::shared_ptr<HttpService> service;
  std::list<std::shared_ptr<HttpConnection>> connections;  // The open ones, oldest first.
};

class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  HttpConnection(boost::asio::ip::tcp::socket socket, std::shared_ptr<ServerState> server);
  ~HttpConnection();

  // Joins the server's connections. `tls_context` is null without TLS.
  void start(boost::asio::ssl::context* tls_context);
  // Tells a connection that has not authenticated that the server is full, and closes it.
  void refuse_client();
  // Ends an endless response whose credentials the service no longer accepts.
  void recheck_credentials();
  void close();

  [[nodiscard]] bool has_authenticated() const { return has_authenticated_; }
  [[nodiscard]] bool is_refused() const { return is_refused_; }

 private:
  enum class Phase : std::uint8_t { kHandshake, kIdle, kReceiving, kResponding, kLingering, kClosed };

  void read_input();
  void handle_input(boost::system::error_code error);
  void parse_input();
  // Returns whether the request is complete, or the response that refuses it.
  tl::expected<bool, HttpResponse> read_request();
  void dispatch_parsed_request();

  void reject_request(HttpResponse response);
  void send_response(HttpResponse response);
  void produce_slice();
  void schedule_slice(Duration delay);
  void write_output(std::string bytes);
  void continue_output();
  void finish_response();
  void release_request_memory();

  std::shared_ptr<ServerState> server_;
  std::list<std::shared_ptr<HttpConnection>>::iterator position_;
  DeadlineTimer timeout_timer_;
  boost::asio::steady_timer slice_timer_;
  SocketStream stream_;
  Phase phase_ = Phase::kHandshake;
  bool is_reading_ = false;
  bool is_writing_ = false;
  bool has_input_ended_ = false;
  bool has_authenticated_ = false;
  bool is_refused_ = false;

  // The current request and its response.
  std::unique_ptr<RequestReader> reader_;
  Credentials credentials_;
  ResponseFraming framing_;
  bool has_response_started_ = false;
  std::shared_ptr<BodySource> source_;
  BodySource::Progress progress_ = BodySource::Progress::kFinished;
  std::string queued_output_;
  std::size_t handled_bytes_ = 0;
};

}  // namespace pomona

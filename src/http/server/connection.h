// One client of the HTTP server: a coroutine that reads a request, has it authorized, and sends the response,
// in a loop. Every step that depends on the client has a timeout.
#pragma once

#include "http/stream/socket_stream.h"

#include <boost/asio/awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <deque>

#include "http/server/listener.h"
#include "http/stream/deadline_timer.h"

namespace pomona {

class HttpConnection;

// The first has its turn, and the others wait for theirs. See HttpConnection::wait_for_turn.
using TurnQueue = std::deque<std::weak_ptr<HttpConnection>>;

// What the connections of one server share.
struct ServerState {
  ListenerSettings settings;
  std::shared_ptr<HttpService> service;
  boost::asio::basic_socket_acceptor<boost::asio::ip::tcp, SocketStream::executor_type> acceptor;
  boost::asio::steady_timer accept_retry_timer;
  // Null without TLS. OpenSSL counts references, so connections outlive a replaced context.
  std::shared_ptr<boost::asio::ssl::context> tls_context;
  std::vector<HttpConnection*> connections;  // Oldest first.
  TurnQueue read_only_queue;
  TurnQueue admin_stream_queue;
  std::size_t pending_accept_count = 0;
  bool is_paused = false;
  std::chrono::steady_clock::time_point refusal_time;  // When the limit of connections last refused an admin.
};

class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  HttpConnection(SocketStream::Socket socket, std::shared_ptr<ServerState> server);

  // These add it to the server's connections, and remove it.
  void start();
  void close();
  // Ends an endless response whose credentials the service no longer accepts.
  void recheck_credentials();
  [[nodiscard]] bool is_busy() const { return activity_ == Activity::kBusy; }

  // Returns how many more connections `server` can accept without closing one that has had no response.
  static std::size_t count_free_slots(const ServerState& server);

 private:
  using Clock = std::chrono::steady_clock;
  using RequestParser = boost::beast::http::request_parser<boost::beast::http::string_body>;
  using Message = boost::beast::http::response<boost::beast::http::buffer_body>;
  using Refusal = std::optional<HttpResponse>;
  template <typename Result = void>
  using Task = boost::asio::awaitable<Result, SocketStream::executor_type>;

  enum class Activity : std::uint8_t { kIdle, kBusy, kStreaming, kClosing };
  // The connection with the lowest rank is closed first. An admin's request in progress ends by itself.
  enum class EvictionRank : std::uint8_t {
    kClosing,
    kIdleOrAnonymous,

    kReadOnly,
    kAdminStream,
    kAdminRequest
  };

  // What the request allows its response.
  struct Framing {
    bool allows_chunks = false;  // Otherwise a body of unknown size ends with the connection.
    bool keeps_alive = false;
    bool omits_body = false;
  };

  // An admin's connection that became idle after `active_since` ranks as a request in progress.
  [[nodiscard]] EvictionRank get_eviction_rank(Clock::time_point active_since) const;
  bool admit_connection(Access access);
  [[nodiscard]] bool has_reserved_slot() const;
  [[nodiscard]] bool is_memory_exhausted() const;

  void spawn_task(Task<> task);
  Task<> serve_requests();
  // Returns whether the connection can carry another request.
  Task<bool> serve_request();
  Task<> discard_input();
  Task<> yield_to_backlog();
  Task<> wait_for_turn();
  static void schedule_next_turn(const std::shared_ptr<ServerState>& server, TurnQueue& queue);

  Refusal admit_request(const RequestParser& parser);
  Task<Refusal> read_body(RequestParser& parser);
  [[nodiscard]] HttpResponse describe_parse_error(boost::system::error_code error) const;
  void dispatch_request(HttpRequest request);
  void accept_response(const HttpRequest& request, HttpResponse response);

  Task<> send_response(Framing framing);
  Task<BodySource::Progress> produce_slice(BodySource::Progress progress);
  void schedule_wakeup(Duration delay);
  // Returns false if `deadline` passes first.
  Task<bool> wait_for_wakeup(Clock::time_point deadline);

  void report_problem(ClientProblem problem, std::string_view cause);
  void handle_timeout();
  void release_request_memory();

  std::shared_ptr<ServerState> server_;
  SocketStream stream_;
  boost::beast::flat_buffer input_{kLargeInputBytes};
  DeadlineTimer timeout_timer_;
  boost::asio::steady_timer wakeup_timer_;
  Clock::time_point wakeup_time_ = Clock::time_point::max();
  bool is_closed_ = false;
  bool has_turn_ = false;
  Access access_ = Access::kNone;  // Of the last request that had a token.
  bool is_reserved_ = false;       // That request was a critical call, and got a reserved connection.
  Activity activity_ = Activity::kBusy;
  Clock::time_point idle_time_;  // When it last became idle.

  // Of the current request.
  Credentials credentials_;
  // Set for a health check that is served beyond the limit. It counts as a connection without a token.
  std::optional<Access> health_check_access_;
  std::optional<HttpResponse> response_;
  std::size_t held_bytes_ = 0;
  std::size_t handled_bytes_ = 0;
};

}  // namespace pomona

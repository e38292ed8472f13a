#include "http/server/connection.h"

#include <fmt/core.h>
#include <malloc.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/resource.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>

#include "http/server/header_fields.h"

namespace pomona {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::beast::iequals;
using boost::system::error_code;
using Progress = BodySource::Progress;

constexpr std::size_t kMaxHeaderBytes = 8192;
// Closing a socket with unread input resets the connection, and the client may then lose the response (RFC
// 9112, section 9.6). So the last response is followed by this much time in which input is discarded.
constexpr Duration kLingerTime = std::chrono::seconds(2);
// An admin's connection that has been idle for less than this is in use. It equals Retry-After.
constexpr Duration kMaxRequestGap = std::chrono::seconds(1);
// In passes over the handlers. See journal/bugs/busy_api_starves_new_connections.md.
constexpr int kBacklogYieldCount = 16;
// For each kind of access: the bytes of large bodies and snapshots at which further ones are refused.
constexpr std::size_t kMaxHeldBytes = std::size_t{16} << 20U;
// For critical calls, beyond the limit. A forwarder uses up to four, and as many while it reconnects.
constexpr std::ptrdiff_t kReservedConnectionCount = 16;
// After a request or a response of this size, freed memory is returned to the system.
constexpr std::size_t kLargeTransferBytes = std::size_t{256} << 10U;

// The completion token with which co_await stores a failure in `error`.
auto store_error(error_code& error) {
  return asio::redirect_error(asio::use_awaitable_t<SocketStream::executor_type>(), error);
}

// Whether the client has sent an invalid request, as opposed to a failure or the end of the connection.
bool is_parse_error(error_code error) {
  return error == asio::error::message_size ||
         (error.category() == make_error_code(http::error::bad_target).category() &&
          error != http::error::end_of_stream && error != http::error::partial_message);
}

// Connections with a token and those without one each have this limit. Together they take at most half of the
// descriptors, so the rest of the process can always open its own.
std::size_t get_connection_limit(const ListenerSettings& settings) {
  rlimit descriptors{RLIM_INFINITY, RLIM_INFINITY};
  ::getrlimit(RLIMIT_NOFILE, &descriptors);
  return std::max<std::size_t>(std::min<rlim_t>(settings.max_connections, descriptors.rlim_cur / 4), 1);
}

bool has_accept_backlog(ServerState& server) {
  pollfd request{.fd = server.acceptor.native_handle(), .events = POLLIN};
  return ::poll(&request, 1, 0) > 0;
}

std::string describe_connection_limit(const ListenerSettings& settings) {
  return fmt::format("the server has reached its limit of {} connections", get_connection_limit(settings));
}

HttpResponse make_memory_refusal() {
  return make_retry_response("overloaded", "the server holds too many large requests and responses");
}

}  // namespace

HttpConnection::HttpConnection(SocketStream::Socket socket, std::shared_ptr<ServerState> server)
    : server_(std::move(server)),
      stream_(std::move(socket)),
      timeout_timer_(stream_.get_executor(), [this] { handle_timeout(); }),
      wakeup_timer_(stream_.get_executor()) {}

void HttpConnection::start() {
  admit_connection(Access::kNone);
  server_->connections.push_back(this);
  timeout_timer_.set_timeout(server_->settings.transfer_timeout);
  if (!server_->tls_context) {
    spawn_task(serve_requests());
    return;
  }
  stream_.accept_tls(*server_->tls_context, [self = shared_from_this()](error_code error) {
    error ? self->close() : self->spawn_task(self->serve_requests());
  });
}

void HttpConnection::recheck_credentials() {
  if (activity_ == Activity::kStreaming && !server_->service->authorize(credentials_)) {
    close();
  }
}

void HttpConnection::close() {
  if (!std::exchange(is_closed_, true)) {
    std::erase(server_->connections, this);
    stream_.close();
    timeout_timer_.set_timeout(std::nullopt);
    wakeup_timer_.cancel();
  }
}

std::size_t HttpConnection::count_free_slots(const ServerState& server) {
  const std::size_t limit = get_connection_limit(server.settings);
  const std::size_t used_count =
      std::ranges::count_if(server.connections, [](const HttpConnection* connection) {
        return connection->access_ == Access::kNone && connection->activity_ != Activity::kClosing;
      });
  return limit - std::min(used_count, limit);
}

HttpConnection::EvictionRank HttpConnection::get_eviction_rank(Clock::time_point active_since) const {
  if (activity_ == Activity::kClosing) {
    return EvictionRank::kClosing;
  }
  if (access_ == Access::kAdmin && activity_ == Activity::kIdle && idle_time_ > active_since) {
    return EvictionRank::kAdminRequest;
  }
  if (access_ == Access::kNone || activity_ == Activity::kIdle) {
    return EvictionRank::kIdleOrAnonymous;
  }
  if (access_ == Access::kReadOnly) {
    return EvictionRank::kReadOnly;
  }
  return activity_ == Activity::kStreaming ? EvictionRank::kAdminStream : EvictionRank::kAdminRequest;
}

// Closes connections until one more with `access` is within the limit, or returns false. Clients without a
// token cannot displace those with one, and no read-only client can keep an admin out.
bool HttpConnection::admit_connection(Access access) {
  std::vector<HttpConnection*> competitors = server_->connections;
  std::erase_if(competitors, [&](const HttpConnection* other) {
    return other->is_reserved_ || (other->access_ == Access::kNone) != (access == Access::kNone);
  });
  while (competitors.size() >= get_connection_limit(server_->settings)) {
    // A displacement admits a request, which takes far longer than a refusal. So while connections wait to be
    // accepted, an admin's connection between two requests counts as in progress.
    const Clock::time_point active_since = access == Access::kAdmin && has_accept_backlog(*server_)
                                               ? Clock::now() - kMaxRequestGap
                                               : Clock::time_point::max();
    const auto get_rank = [&](const HttpConnection* other) { return other->get_eviction_rank(active_since); };
    const auto victim = std::ranges::min_element(competitors, {}, get_rank);
    if (access == Access::kReadOnly || get_rank(*victim) == EvictionRank::kAdminRequest) {
      return false;
    }
    if ((*victim)->activity_ != Activity::kClosing) {
      const std::string cause = describe_connection_limit(server_->settings);
      report_problem(ClientProblem::kConnectionLimit,
                     cause + (access == Access::kNone ? " without a token; closed the oldest"
                                                      : "; closed one for an admin"));
    }
    (*victim)->close();
    competitors.erase(victim);
  }
  return true;
}

bool HttpConnection::has_reserved_slot() const {
  return is_reserved_ || std::ranges::count_if(server_->connections, &HttpConnection::is_reserved_) <
                             kReservedConnectionCount;
}

bool HttpConnection::is_memory_exhausted() const {
  std::size_t held_bytes = 0;
  for (const HttpConnection* other : server_->connections) {
    if (other != this && other->access_ == access_ && other->is_reserved_ == is_reserved_) {
      held_bytes += other->held_bytes_;
    }
  }
  return held_bytes >= kMaxHeldBytes;
}

// The connection ends with the first of its tasks.
void HttpConnection::spawn_task(Task<> task) {
  asio::co_spawn(stream_.get_executor(), std::move(task),
                 [self = shared_from_this()](const std::exception_ptr& exception) {
                   self->close();
                   if (exception) {
                     std::rethrow_exception(exception);
                   }
                 });
}

HttpConnection::Task<> HttpConnection::serve_requests() {
  for (bool keeps_alive = true; keeps_alive;) {
    keeps_alive = co_await serve_request();
    release_request_memory();
    activity_ = Activity::kIdle;
    idle_time_ = Clock::now();
    timeout_timer_.set_timeout(server_->settings.idle_timeout);
  }
  // It no longer counts among the connections with a token.
  access_ = Access::kNone;
  is_reserved_ = false;
  activity_ = Activity::kClosing;
  timeout_timer_.set_timeout(kLingerTime);
  stream_.shut_down_sending([self = shared_from_this()](error_code /*error*/) {});
  co_await discard_input();
}

HttpConnection::Task<bool> HttpConnection::serve_request() {
  RequestParser parser;
  parser.header_limit(kMaxHeaderBytes);
  parser.body_limit(server_->settings.max_body_bytes);
  input_.reserve(kSmallInputBytes);
  // Beast applies header_limit to each read, which does not bound a header that arrives in parts.
  stream_.set_read_limit(kMaxHeaderBytes - std::min(input_.size(), kMaxHeaderBytes));
  error_code error;
  co_await http::async_read_header(stream_, input_, parser, store_error(error));
  stream_.set_read_limit(SIZE_MAX);
  if (is_closed_ || (error && !is_parse_error(error))) {
    co_return false;
  }
  activity_ = Activity::kBusy;
  timeout_timer_.set_timeout(server_->settings.transfer_timeout);

  Framing framing;
  framing.omits_body = parser.get().method() == http::verb::head;
  HttpRequest request = copy_request_header(parser.get());
  response_ = error ? describe_parse_error(error) : admit_request(parser);
  if (!response_ && !parser.is_done()) {
    response_ = co_await read_body(parser);
  }
  if (!response_ && health_check_access_.value_or(access_) == Access::kReadOnly) {
    co_await wait_for_turn();
  } else if (!response_ && access_ == Access::kAdmin) {
    co_await yield_to_backlog();
  }
  // After a refusal the rest of the request is unread, so the connection cannot carry another.
  if (!response_ && !is_closed_) {
    framing.allows_chunks = parser.get().version() >= kHttp11;
    framing.keeps_alive = framing.allows_chunks && parser.keep_alive() && !health_check_access_;
    request.body = std::move(parser.get().body());
    dispatch_request(std::move(request));
  }
  while (!response_ && !is_closed_) {
    co_await wait_for_wakeup(Clock::time_point::max());
  }
  if (!is_closed_) {
    framing.keeps_alive &= !server_->is_paused;
    co_await send_response(framing);
  }
  co_return framing.keeps_alive && !is_closed_;
}

HttpConnection::Task<> HttpConnection::discard_input() {
  std::vector<char> discarded(kSmallInputBytes);
  for (error_code error; !error;) {
    co_await stream_.get_socket().async_read_some(asio::buffer(discarded), store_error(error));
  }
}

// While more admins connect than the limit allows, their requests would take most of each pass over the
// handlers, and a status request would wait behind the backlog for seconds.
HttpConnection::Task<> HttpConnection::yield_to_backlog() {
  if (Clock::now() - server_->refusal_time < kMaxRequestGap && has_accept_backlog(*server_)) {
    for (int count = 0; count < kBacklogYieldCount; ++count) {
      co_await asio::post(stream_.get_executor(), asio::use_awaitable_t<SocketStream::executor_type>());
    }
  }
}

// Asio runs its handlers in order, so each step of an admin's request waits for one step of every other
// connection. All read-only connections together therefore get one request or slice in each such round, and
// so do all streams of admins.
HttpConnection::Task<> HttpConnection::wait_for_turn() {
  TurnQueue& queue = access_ == Access::kAdmin ? server_->admin_stream_queue : server_->read_only_queue;
  queue.push_back(weak_from_this());
  if (queue.size() == 1) {
    schedule_next_turn(server_, queue);
    co_return;
  }
  timeout_timer_.set_timeout(std::nullopt);
  error_code ignored;
  for (has_turn_ = false; !has_turn_ && !is_closed_;) {
    wakeup_timer_.expires_at(Clock::time_point::max());
    co_await wakeup_timer_.async_wait(store_error(ignored));
  }
}

// `server` owns `queue`.
void HttpConnection::schedule_next_turn(const std::shared_ptr<ServerState>& server, TurnQueue& queue) {
  asio::post(server->acceptor.get_executor(), [server, &queue] {
    queue.pop_front();
    if (queue.empty()) {
      return;
    }
    if (const auto connection = queue.front().lock()) {
      connection->has_turn_ = true;
      connection->wakeup_timer_.cancel();
    }
    schedule_next_turn(server, queue);
  });
}

// Input

// This precedes the body, so that a client without a token cannot make the server allocate one.
HttpConnection::Refusal HttpConnection::admit_request(const RequestParser& parser) {
  if (!has_known_body_length(parser.get())) {
    return make_error_response(400, "invalid_request", "the only Transfer-Encoding is chunked, in HTTP/1.1");
  }
  if (!has_valid_host(parser.get())) {
    return make_error_response(400, "invalid_request", "the request needs exactly one valid Host field");
  }
  credentials_ = read_credentials(parser.get());
  auto granted = server_->service->authorize(credentials_);
  if (!granted) {
    report_problem(ClientProblem::kAccessDenied, "refused a request without valid credentials");
    return std::move(granted.error());
  }
  const std::string_view target(parser.get().target().data(), parser.get().target().size());
  const bool is_reserved =
      *granted == Access::kAdmin && server_->service->is_critical_call(target) && has_reserved_slot();
  const bool is_admitted = is_reserved || (access_ != Access::kNone && !is_reserved_);
  if (!is_admitted && *granted != Access::kNone && !admit_connection(*granted)) {
    if (parser.get().method() == http::verb::get && parser.is_done() &&
        server_->service->is_health_check(target)) {
      health_check_access_ = *granted;
      return std::nullopt;
    }
    if (*granted == Access::kAdmin) {
      server_->refusal_time = Clock::now();
    }
    report_problem(ClientProblem::kConnectionLimit,
                   describe_connection_limit(server_->settings) + "; refused a request");
    return make_retry_response("too_many_connections", describe_connection_limit(server_->settings));
  }
  access_ = *granted == Access::kNone ? access_ : *granted;
  is_reserved_ = is_reserved;
  return std::nullopt;
}

HttpConnection::Task<HttpConnection::Refusal> HttpConnection::read_body(RequestParser& parser) {
  error_code error;
  // An HTTP/1.0 client must get no interim response (RFC 9110, section 10.1.1).
  if (parser.get().version() >= kHttp11 && iequals(parser.get()[http::field::expect], "100-continue")) {
    Message interim(http::status::continue_, kHttp11);
    http::response_serializer<http::buffer_body> serializer(interim);
    co_await http::async_write_header(stream_, serializer, store_error(error));
  }
  while (!error && !parser.is_done()) {
    const std::size_t body_bytes = parser.content_length().value_or(parser.get().body().size());
    if (body_bytes > kSmallInputBytes) {
      input_.reserve(kLargeInputBytes);
    }
    if (held_bytes_ < body_bytes && body_bytes > kLargeInputBytes) {
      if (is_memory_exhausted()) {
        report_problem(ClientProblem::kMemoryLimit, "refused a large body");
        co_return make_memory_refusal();
      }
      held_bytes_ = body_bytes;
    }
    error = parse_buffered_input(parser, input_);
    if (!error && !parser.is_done()) {
      co_await http::async_read_some(stream_, input_, parser, store_error(error));
    }
  }
  handled_bytes_ = held_bytes_;
  if (is_parse_error(error)) {
    co_return describe_parse_error(error);
  }
  if (error) {
    close();
  }
  co_return std::nullopt;
}

HttpResponse HttpConnection::describe_parse_error(error_code error) const {
  if (error == http::error::body_limit) {
    return make_error_response(
        413, "body_too_large",
        fmt::format("the body exceeds the limit of {} bytes", server_->settings.max_body_bytes));
  }
  if (error == http::error::header_limit || error == asio::error::message_size) {
    return make_error_response(431, "header_too_large",
                               fmt::format("the header exceeds the limit of {} bytes", kMaxHeaderBytes));
  }
  return make_error_response(400, "invalid_request", "malformed HTTP request: " + error.message());
}

void HttpConnection::dispatch_request(HttpRequest request) {
  // The token may have been revoked while the body arrived.
  request.access = server_->service->authorize(credentials_).value_or(Access::kNone);
  request.user = request.access == Access::kAdmin ? server_->service->identify_user(credentials_) : "";
  request.is_memory_exhausted = is_memory_exhausted();
  request.is_abandoned = [connection = weak_from_this()] {
    const auto self = connection.lock();
    return !self || self->stream_.has_peer_closed();
  };
  // The service responds within its own timeout.
  timeout_timer_.set_timeout(std::nullopt);
  const auto shared_request = std::make_shared<const HttpRequest>(std::move(request));
  server_->service->handle_request(*shared_request,
                                   [connection = weak_from_this(), shared_request](HttpResponse response) {
                                     if (const auto self = connection.lock()) {
                                       self->accept_response(*shared_request, std::move(response));
                                     }
                                   });
}

void HttpConnection::accept_response(const HttpRequest& request, HttpResponse response) {
  // Concurrent queries that the service answers later have all passed its check of the memory.
  if (request.method == "GET" && response.snapshot_bytes > 0 && !request.is_memory_exhausted &&
      is_memory_exhausted()) {
    report_problem(ClientProblem::kMemoryLimit, "refused a large response");
    response = make_memory_refusal();
  }
  held_bytes_ += response.snapshot_bytes;
  response_ = std::move(response);
  schedule_wakeup({});
}

// Output

HttpConnection::Task<> HttpConnection::send_response(Framing framing) {
  std::string& slice = response_->body;
  BodySource* const source = response_->source.get();
  handled_bytes_ += response_->snapshot_bytes;
  Progress progress = Progress::kFinished;
  if (source != nullptr) {
    // Only this connection owns the source.
    source->set_slice_requester([this](Duration delay) { schedule_wakeup(delay); });
    wakeup_time_ = Clock::time_point::max();
    progress = source->produce_slice(slice);
  }
  if (source != nullptr && source->is_endless() && !framing.omits_body) {
    activity_ = Activity::kStreaming;
    spawn_task(discard_input());
    // A heartbeat fits the socket's buffer, so only the missing acknowledgment shows a dead client.
    const int timeout_ms =
        static_cast<int>(server_->settings.transfer_timeout / std::chrono::milliseconds(1));
    ::setsockopt(stream_.get_socket().native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms,
                 sizeof(timeout_ms));
  }

  Message message;
  fill_header(message, *response_);
  if (progress != Progress::kFinished) {
    message.chunked(framing.allows_chunks);
  } else if (message.result() != http::status::no_content) {
    message.content_length(slice.size());
  }
  if (!framing.keeps_alive) {
    message.keep_alive(false);
  }
  http::response_serializer<http::buffer_body> serializer(message);
  error_code error;
  timeout_timer_.set_timeout(server_->settings.transfer_timeout);
  if (framing.omits_body || slice.empty()) {
    co_await http::async_write_header(stream_, serializer, store_error(error));
  }
  while (!error && !framing.omits_body && progress != Progress::kFailed) {
    handled_bytes_ += slice.size();
    // A chunk without bytes would end the body.
    message.body().data = slice.empty() ? nullptr : slice.data();
    message.body().size = slice.size();
    message.body().more = progress != Progress::kFinished;
    timeout_timer_.set_timeout(server_->settings.transfer_timeout);
    co_await http::async_write(stream_, serializer, store_error(error));
    if (error != http::error::need_buffer) {
      break;
    }
    error.clear();
    progress = co_await produce_slice(progress);
  }
  if (error || progress == Progress::kFailed) {
    close();
  }
}

// Replaces the body of response_ with its next slice, which is empty only at the end.
HttpConnection::Task<Progress> HttpConnection::produce_slice(Progress progress) {
  BodySource& source = *response_->source;
  std::string& slice = response_->body;
  slice.clear();
  timeout_timer_.set_timeout(std::nullopt);
  const Clock::time_point heartbeat_time =
      source.is_endless() ? Clock::now() + server_->settings.heartbeat_interval : Clock::time_point::max();
  while (true) {
    bool is_ready = true;
    if (progress == Progress::kWaiting) {
      slice.shrink_to_fit();
      is_ready = co_await wait_for_wakeup(heartbeat_time);
    }
    if (is_ready && (access_ == Access::kReadOnly || source.is_endless())) {
      co_await wait_for_turn();
    }
    if (is_closed_) {
      co_return Progress::kFailed;
    }
    if (!is_ready) {
      source.append_heartbeat(slice);
      co_return progress;
    }
    wakeup_time_ = Clock::time_point::max();
    progress = source.produce_slice(slice);
    if (!slice.empty() || progress == Progress::kFinished || progress == Progress::kFailed) {
      co_return progress;
    }
    if (progress == Progress::kMore) {
      co_await asio::post(stream_.get_executor(), asio::use_awaitable_t<SocketStream::executor_type>());
    }
  }
}

void HttpConnection::schedule_wakeup(Duration delay) {
  wakeup_time_ = Clock::now() + delay;
  wakeup_timer_.cancel();
}

HttpConnection::Task<bool> HttpConnection::wait_for_wakeup(Clock::time_point deadline) {
  error_code ignored;
  while (!is_closed_ && Clock::now() < std::min(wakeup_time_, deadline)) {
    wakeup_timer_.expires_at(std::min(wakeup_time_, deadline));
    co_await wakeup_timer_.async_wait(store_error(ignored));
  }
  co_return wakeup_time_ <= deadline;
}

void HttpConnection::report_problem(ClientProblem problem, std::string_view cause) {
  error_code ignored;
  const std::string client = stream_.get_socket().remote_endpoint(ignored).address().to_string();
  server_->service->report_problem(problem, fmt::format("client {}: {}", client, cause));
}

// An idle connection ends in order, with TLS's close_notify.
void HttpConnection::handle_timeout() {
  // A full socket becomes writable only after a third of its buffer, over a megabyte, has been sent.
  if (const Duration remaining_time = server_->settings.transfer_timeout - stream_.measure_output_age();
      response_ && remaining_time > Duration::zero()) {
    timeout_timer_.set_timeout(remaining_time);
  } else if (std::exchange(activity_, Activity::kBusy) == Activity::kIdle) {
    timeout_timer_.set_timeout(kLingerTime);
    error_code ignored;
    std::ignore = stream_.get_socket().cancel(ignored);
  } else {
    close();
  }
}

// The allocator keeps freed memory that lies below a live allocation, which would be megabytes for each
// router.
void HttpConnection::release_request_memory() {
  response_.reset();
  wakeup_time_ = Clock::time_point::max();
  held_bytes_ = 0;
  if (input_.capacity() > kSmallInputBytes) {
    input_.shrink_to_fit();
  }
  if (std::exchange(handled_bytes_, 0) >= kLargeTransferBytes) {
    ::malloc_trim(0);
  }
}

}  // namespace pomona

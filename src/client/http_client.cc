#include "client/http_client.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <boost/asio/ssl/context.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <charconv>

#include "client/staggered_connector.h"
#include "formats/api/target.h"
#include "http/stream/deadline_timer.h"
#include "http/stream/tls_policy.h"

namespace pomona {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;
using Clock = std::chrono::steady_clock;
using RequestMessage = http::request<http::string_body>;

// Below the routers' idle timeout, so that no request is sent on a connection that its router is closing.
constexpr Duration kMaxIdleTime = std::chrono::seconds(90);
// Three of the routers' heartbeat intervals.
constexpr Duration kMaxStreamSilence = std::chrono::seconds(30);

// Raises the soft descriptor limit to the hard one, and leaves a quarter of it to the rest of the process.
std::size_t get_descriptor_budget() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised{limit.rlim_max, limit.rlim_max};
  return (::setrlimit(RLIMIT_NOFILE, &raised) == 0 ? raised : limit).rlim_cur / 4 * 3;
}

RequestMessage make_request_message(ApiRequest request, const ApiUrl& url, const std::string& token) {
  RequestMessage message;
  message.method_string(request.method);
  message.target(request.target);
  message.set(http::field::host, url.authority);
  message.set(http::field::authorization, "Bearer " + token);
  if (request.expected_revision == kNoRevision && message.method() == http::verb::put) {
    message.set(http::field::if_none_match, "*");
  } else if (request.expected_revision == kAnyRevision) {
    message.set(http::field::if_match, "*");
  } else if (request.expected_revision) {
    message.set(http::field::if_match, fmt::format("\"{}\"", *request.expected_revision));
  }
  if (request.is_from_backup) {
    message.set(kFromBackupField, "true");
  }
  if (message.method() != http::verb::get) {
    message.set(http::field::content_type, "application/json");
    message.body() = std::move(request.body);
    message.prepare_payload();
  }
  return message;
}

// RFC 9110 also allows a date, which no router sends.
std::optional<Duration> read_retry_after(const http::response_header<>& header) {
  const boost::beast::string_view text = header[http::field::retry_after];
  std::uint16_t seconds = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), seconds);
  if (header.result() != http::status::service_unavailable || error != std::errc{} || end != text.end()) {
    return std::nullopt;
  }
  return std::chrono::seconds(seconds);
}

std::optional<UnixTime> read_applied_time(const http::response_header<>& header) {
  const boost::beast::string_view text = header[kAppliedTimeHeader];
  Duration::rep time_us = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), time_us);
  return error == std::errc{} && end == text.end() ? std::optional(UnixTime(Duration(time_us)))
                                                   : std::nullopt;
}

}  // namespace

struct HttpClient::Connection {
  explicit Connection(asio::io_context& io) : stream(SocketStream::Socket(io)) {}

  SocketStream stream;
  boost::beast::flat_buffer input{kLargeInputBytes};
  Clock::time_point idle_since;
};

// One call, from its start to its handler.
class HttpClient::Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(HttpClient& client, Destination& destination, HttpCall call)
      : client_(client),
        destination_(destination),
        call_(std::move(call)),
        message_(make_request_message(std::move(call_.request), destination.url, client.token_)),
        retry_deadline_(Clock::now() + client.options_.timeout),
        timer_(client.io_.get_executor(), [this] { shared_from_this()->handle_timeout(); }) {
    // A caller that does not know the router's name uses an invalid one.
    if (is_valid_name(destination.router)) {
      message_.set(kRouterNameField, destination.router);
    }
  }

  // The request is written first, so that the timer does not delay it.
  void queue_request(Duration delay) {
    is_postponed_ = delay > Duration{};
    if (!is_postponed_) {
      step_start_time_ = Clock::now();
      destination_.waiting.push_back(shared_from_this());
      start_waiting_exchanges(destination_);
    }
    set_timeout(is_postponed_ ? delay : client_.options_.timeout);
  }

  // Returns false if it must wait for a connection.
  bool try_start() {
    if (!is_finished_) {
      connection_ = client_.acquire_connection(destination_);
      if (!connection_) {
        return false;
      }
      send_delay_ = std::chrono::floor<Duration>(Clock::now() - step_start_time_);
      if (destination_.last_response_time > step_start_time_) {
        set_timeout(client_.options_.timeout);
      }
      connection_->stream.get_socket().is_open() ? write_request() : resolve_host();
    }
    return true;
  }

  // No step runs afterwards. The pending operations keep connection_ alive.
  void stop() {
    is_finished_ = true;
    timer_.set_timeout(std::nullopt);
    if (connection_) {
      connection_->stream.close();
    }
    connector_.reset();
  }

 private:
  // Returns a completion handler that runs `next_step`, or fails the call.
  auto continue_with(void (Exchange::*next_step)()) {
    return [self = shared_from_this(), next_step](error_code error, const auto&... /*results*/) {
      if (!self->is_finished_) {
        error ? self->fail_call(self->connection_->stream.describe_error(error))
              : std::invoke(next_step, *self);
      }
    };
  }

  // How long the socket's last input has waited for this client. A router can answer before it has a request,
  // and the limit keeps that time from counting in two steps.
  Duration measure_input_delay() {
    const Duration step_time = std::chrono::floor<Duration>(Clock::now() - step_start_time_);
    return std::min<Duration>(connection_->stream.measure_input_age(), step_time);
  }

  void resolve_host() {
    client_.resolver_.resolve_host(
        destination_.url.host,
        [this, port = destination_.url.port, handler = continue_with(&Exchange::connect_socket)](
            error_code error, const HostResolver::Addresses& addresses) {
          endpoints_.clear();
          for (const asio::ip::address& address : addresses) {
            endpoints_.emplace_back(address, port);
          }
          handler(error);
        });
  }

  void connect_socket() {
    step_start_time_ = Clock::now();
    connector_ = StaggeredConnector::connect_socket(connection_->stream.get_socket(), std::move(endpoints_),
                                                    continue_with(&Exchange::start_stream));
  }

  void start_stream() {
    connection_->stream.set_socket_options();
    if (!destination_.url.uses_tls) {
      write_first_request();
      return;
    }
    std::ignore = client_.update_tls_context();
    send_delay_ += measure_input_delay();
    step_start_time_ = Clock::now();
    connection_->stream.connect_tls(*client_.tls_context_, destination_.url.host,
                                    continue_with(&Exchange::write_first_request));
  }

  void write_first_request() {
    send_delay_ += measure_input_delay();
    write_request();
  }

  void write_request() {
    step_start_time_ = Clock::now();
    http::async_write(connection_->stream, std::as_const(message_), continue_with(&Exchange::read_response));
    parser_.emplace().body_limit(std::numeric_limits<std::uint64_t>::max());
  }

  // Beast reads as much as the buffer has capacity for.
  void read_response() {
    connection_->input.reserve(parser_->got_some() ? kLargeInputBytes : kSmallInputBytes);
    http::async_read_some(connection_->stream, connection_->input, *parser_,
                          continue_with(&Exchange::handle_input));
  }

  void handle_input() {
    if (const error_code error = parse_buffered_input(*parser_, connection_->input)) {
      fail_call(error.message());
      return;
    }
    client_.client_delay_ = send_delay_ + measure_input_delay();
    if (parser_->is_header_done() && parser_->get().result() == http::status::ok) {
      set_timeout(call_.is_endless ? kMaxStreamSilence : client_.options_.timeout);
      deliver_lines(parser_->get().body());
    }
    if (!is_finished_) {
      parser_->is_done() ? handle_response(parser_->release()) : read_response();
    }
  }

  // A handler may destroy the client.
  void deliver_lines(std::string& body) const {
    std::size_t start = 0;
    for (std::size_t end = 0;
         call_.handle_line && !is_finished_ && (end = body.find('\n', start)) != std::string::npos;
         start = end + 1) {
      call_.handle_line(std::string_view(body).substr(start, end - start));
    }
    body.erase(0, start);
  }

  void handle_response(http::response<http::string_body> response) {
    destination_.last_response_time = Clock::now();
    std::shared_ptr<Connection> connection = std::move(connection_);
    client_.release_connection(destination_, parser_->keep_alive() ? std::move(connection) : nullptr);
    const std::optional<Duration> retry_after = read_retry_after(response);
    if (retry_after && call_.request.honors_retry_after && Clock::now() + *retry_after < retry_deadline_ &&
        (message_.method() == http::verb::get ? client_.options_.repeats_postponed_reads
                                              : client_.options_.repeats_postponed_writes)) {
      // The jitter keeps the clients that a router has refused together from returning together.
      std::uniform_int_distribution<Duration::rep> jitter(0, retry_after->count() / 4);
      queue_request(*retry_after + Duration(jitter(client_.random_)));
    } else {
      finish_call(
          ApiResponse{response.result_int(), std::move(response.body()), read_applied_time(response)});
    }
  }

  void set_timeout(Duration timeout) {
    timeout_ = timeout;
    timer_.set_timeout(timeout);
  }

  void handle_timeout() {
    // A router that answers the calls ahead of this one is not silent.
    if (const auto remaining = destination_.last_response_time + timeout_ - Clock::now();
        !is_postponed_ && !connection_ && remaining > Duration{}) {
      timer_.set_timeout(std::chrono::ceil<Duration>(remaining));
      return;
    }
    is_postponed_
        ? queue_request({})
        : fail_call(fmt::format("timeout after {} s", std::chrono::duration<double>(timeout_).count()));
  }

  // A machine that loses power closes no connection, so each idle one would fail a request after its restart.
  void fail_call(const std::string& cause) {
    stop();
    client_.client_delay_ = {};
    client_.discard_idle_connections(destination_, destination_.idle.size());
    if (connection_) {
      client_.release_connection(destination_, nullptr);
    }
    finish_call(make_error(
        ErrorCode::kUnavailable,
        fmt::format("{} at {} did not answer: {}", destination_.router, destination_.url.authority, cause)));
  }

  void finish_call(ApiResult<ApiResponse> result) {
    stop();
    client_.exchanges_.erase(shared_from_this());
    call_.handle_response(std::move(result));
  }

  HttpClient& client_;
  Destination& destination_;
  HttpCall call_;
  RequestMessage message_;
  Clock::time_point retry_deadline_;
  DeadlineTimer timer_;
  Duration timeout_{};
  bool is_postponed_ = false;
  bool is_finished_ = false;
  std::shared_ptr<Connection> connection_;
  std::vector<tcp::endpoint> endpoints_;
  std::shared_ptr<StaggeredConnector> connector_;  // Its handler keeps this alive until stop().
  std::optional<http::response_parser<http::string_body>> parser_;
  Duration send_delay_{};              // The wait for a connection, and the time that a new one was unused.
  Clock::time_point step_start_time_;  // Of the wait, the connect, the handshake or the request.
};

Decoded<std::shared_ptr<HttpClient>> HttpClient::create(asio::io_context& io, const Inventory& inventory,
                                                        const ClientOptions& options) {
  if (!std::ranges::all_of(inventory.token,
                           [](char character) { return character >= ' ' && character <= '~'; })) {
    return tl::unexpected<std::string>("the token contains a character that is not printable ASCII");
  }
  auto client = std::make_shared<HttpClient>(io, inventory.token, options);
  for (const InventoryRouter& router : inventory.routers) {
    const Decoded<ApiUrl> url = parse_api_url(router.api);
    if (!url) {
      return tl::unexpected(url.error());
    }
    client->destinations_[router.name] = {router.name, *url};
    if (url->uses_tls && !client->tls_context_) {
      client->ca_file_ = inventory.ca_file;
      if (const error_code error = client->update_tls_context()) {
        return tl::unexpected(
            fmt::format("cannot load the trusted certificates {}: {}", inventory.ca_file, error.message()));
      }
    }
  }
  return client;
}

error_code HttpClient::update_tls_context() {
  std::error_code ignored;
  const auto write_time =
      is_regular_file(ca_file_, ignored) ? last_write_time(ca_file_, ignored) : ca_write_time_;
  if (std::exchange(ca_write_time_, write_time) == write_time && tls_context_) {
    return {};
  }
  auto tls = std::make_shared<asio::ssl::context>(SSL_CTX_new(TLS_client_method()));
  restrict_tls_context(tls->native_handle());
  // A system may prefer P-384, whose key exchange takes 25 times as long.
  SSL_CTX_set1_groups_list(tls->native_handle(), "X25519:P-256:P-384:P-521");
  error_code error;
  if (!(ca_file_.empty() ? tls->set_default_verify_paths(error) : tls->load_verify_file(ca_file_, error))) {
    tls_context_ = std::move(tls);
  }
  return error;
}

HttpClient::HttpClient(asio::io_context& io, std::string token, const ClientOptions& options)
    : io_(io), token_(std::move(token)), options_(options) {
  options_.max_connections = std::min(options.max_connections, get_descriptor_budget());
}

// NOLINTNEXTLINE(bugprone-exception-escape): cancelling fails only if the io_context is broken.
HttpClient::~HttpClient() {
  std::ranges::for_each(exchanges_, &Exchange::stop);
}

void HttpClient::start_call(std::string_view router, HttpCall call) {
  if (const auto entry = destinations_.find(router); entry != destinations_.end()) {
    const Duration delay = call.delay;
    const auto exchange = std::make_shared<Exchange>(*this, entry->second, std::move(call));
    exchange->queue_request(delay);
    exchanges_.insert(exchange);
    return;
  }
  asio::post(io_, [client = weak_from_this(), handler = std::move(call.handle_response),
                   message = fmt::format("the inventory has no router \"{:.80}\"", router)] {
    if (!client.expired()) {
      handler(make_error(ErrorCode::kInvalidRequest, message));
    }
  });
}

void HttpClient::start_waiting_exchanges(Destination& destination) {
  for (; !destination.waiting.empty(); destination.waiting.pop_front()) {
    if (const auto exchange = destination.waiting.front().lock(); exchange && !exchange->try_start()) {
      return;
    }
  }
}

// Returns null at a limit. At max_connections, it first closes the oldest idle connection to any router.
std::shared_ptr<HttpClient::Connection> HttpClient::acquire_connection(Destination& destination) {
  if (auto newest = destination.idle.empty() ? nullptr : destination.idle.back();
      newest && Clock::now() - newest->idle_since < kMaxIdleTime && newest->input.size() == 0 &&
      newest->stream.is_open_without_input()) {
    destination.idle.pop_back();
    return newest;
  }
  discard_idle_connections(destination, destination.idle.size());
  if (destination.connection_count >= options_.max_connections_per_router) {
    return nullptr;
  }
  if (connection_count_ >= options_.max_connections) {
    const auto oldest = std::ranges::min_element(destinations_, {}, [](const auto& entry) {
      return entry.second.idle.empty() ? Clock::time_point::max() : entry.second.idle.front()->idle_since;
    });
    if (oldest->second.idle.empty()) {
      if (!std::exchange(destination.is_starved, true)) {
        starved_.push_back(&destination);
      }
      return nullptr;
    }
    discard_idle_connections(oldest->second, 1);
  }
  ++destination.connection_count;
  ++connection_count_;
  return std::make_shared<Connection>(io_);
}

void HttpClient::release_connection(Destination& destination, std::shared_ptr<Connection> connection) {
  if (connection) {
    if (connection->input.capacity() > kSmallInputBytes) {
      connection->input.shrink_to_fit();
    }
    connection->idle_since = Clock::now();
    destination.idle.push_back(std::move(connection));
  } else {
    --destination.connection_count;
    --connection_count_;
  }
  start_waiting_exchanges(destination);
  while (!starved_.empty() && (connection_count_ < options_.max_connections || !destination.idle.empty())) {
    Destination& starved = *starved_.front();
    starved_.pop_front();
    starved.is_starved = false;
    start_waiting_exchanges(starved);
  }
}

void HttpClient::discard_idle_connections(Destination& destination, std::size_t count) {
  destination.idle.erase(destination.idle.begin(),
                         destination.idle.begin() + static_cast<std::ptrdiff_t>(count));
  destination.connection_count -= count;
  connection_count_ -= count;
}

}  // namespace pomona

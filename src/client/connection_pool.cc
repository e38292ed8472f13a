#include "client/connection_pool.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <boost/asio/post.hpp>
#include <boost/asio/ssl/context.hpp>

#include "http/stream/deadline_timer.h"

namespace pomona {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using Clock = std::chrono::steady_clock;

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

}  // namespace

// One request, from its submission to its handler. The pool owns it.
class ConnectionPool::Exchange final : public ClientConnection::Observer,
                                       public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(ConnectionPool& pool, std::string_view router, Destination& destination, PooledRequest request)
      : pool_(pool),
        router_(router),
        destination_(destination),
        request_(std::move(request)),
        message_(ClientConnection::make_request(std::move(request_.request), destination.url, pool.token_)),
        retry_deadline_(Clock::now() + pool.options_.timeout),
        timer_(pool.io_.get_executor(), [this] { handle_timeout(); }) {}

  void submit_request() {
    position_ = pool_.exchanges_.insert(pool_.exchanges_.end(), shared_from_this());
    if (request_.delay > Duration{}) {
      postpone_request(request_.delay);
    } else {
      queue_request();
    }
  }

  void send_request(std::shared_ptr<ClientConnection> connection) {
    connection_ = std::move(connection);
    connection_->send_request(message_, weak_from_this());
  }

  void abandon_request() {
    is_finished_ = true;
    if (connection_) {
      connection_->close();
    }
  }

  [[nodiscard]] bool is_finished() const { return is_finished_; }

  void handle_partial_body(std::string& body) override {
    pool_.client_delay_ = connection_->measure_client_delay();
    set_timeout(request_.is_endless ? kMaxStreamSilence : pool_.options_.timeout);
    if (!request_.handle_line) {
      return;
    }
    std::size_t start = 0;
    for (std::size_t end = 0; !is_finished_ && (end = body.find('\n', start)) != std::string::npos;
         start = end + 1) {
      request_.handle_line(std::string_view(body).substr(start, end - start));
    }
    body.erase(0, start);
  }

  void handle_response(ApiResponse response, std::optional<Duration> retry_after) override {
    if (retry_after && Clock::now() + *retry_after < retry_deadline_ &&
        (pool_.options_.repeats_postponed_writes || message_->method() == boost::beast::http::verb::get)) {
      // The jitter keeps the clients that a router has refused together from returning together.
      std::uniform_int_distribution<Duration::rep> jitter(0, retry_after->count() / 4);
      postpone_request(*retry_after + Duration(jitter(pool_.random_)));
      pool_.release_connection(destination_, std::move(connection_));
      return;
    }
    pool_.client_delay_ = connection_->measure_client_delay();
    finish_request(std::move(response));
  }

  // A machine that loses power closes no connection, so each idle one would fail a request after its restart.
  void handle_failure(const std::string& cause) override {
    pool_.client_delay_ = {};
    while (!destination_.idle.empty()) {
      pool_.discard_oldest_idle_connection(destination_);
    }
    finish_request(make_error(ErrorCode::kUnavailable, fmt::format("{} at {} did not answer: {}", router_,
                                                                   destination_.url.authority, cause)));
  }

 private:
  // The request is written first, so that the timer does not delay it.
  void queue_request() {
    destination_.waiting.push_back(weak_from_this());
    pool_.start_waiting_exchanges(destination_);
    set_timeout(pool_.options_.timeout);
  }

  void postpone_request(Duration delay) {
    is_postponed_ = true;
    set_timeout(delay);
  }

  void set_timeout(Duration timeout) {
    timeout_ = timeout;
    timer_.set_timeout(timeout);
  }

  void handle_timeout() {
    const auto self = shared_from_this();
    if (is_finished_) {
      return;
    }
    if (std::exchange(is_postponed_, false)) {
      queue_request();
    } else {
      handle_failure(fmt::format("timeout after {} s", std::chrono::duration<double>(timeout_).count()));
    }
  }

  // The caller holds a reference to this exchange.
  void finish_request(ApiResult<ApiResponse> result) {
    is_finished_ = true;
    pool_.exchanges_.erase(position_);
    if (connection_) {
      pool_.release_connection(destination_, std::move(connection_));
    }
    request_.handle_response(std::move(result));
  }

  ConnectionPool& pool_;
  std::string_view router_;
  Destination& destination_;
  PooledRequest request_;
  std::shared_ptr<const ClientConnection::Request> message_;
  Clock::time_point retry_deadline_;
  std::list<std::shared_ptr<Exchange>>::iterator position_;
  std::shared_ptr<ClientConnection> connection_;
  DeadlineTimer timer_;
  Duration timeout_{};
  bool is_postponed_ = false;
  bool is_finished_ = false;
};

Decoded<std::shared_ptr<ConnectionPool>> ConnectionPool::create(asio::io_context& io,
                                                                const Inventory& inventory,
                                                                const ClientOptions& options) {
  if (!std::ranges::all_of(inventory.token,
                           [](char character) { return character >= ' ' && character <= '~'; })) {
    return tl::unexpected<std::string>("the token contains a character that is not printable ASCII");
  }
  auto pool = std::make_shared<ConnectionPool>(io, inventory.token, options);
  for (const InventoryRouter& router : inventory.routers) {
    if (const Decoded<void> added = pool->add_destination(router, inventory.ca_file); !added) {
      return tl::unexpected(added.error());
    }
  }
  return pool;
}

ConnectionPool::ConnectionPool(asio::io_context& io, std::string token, const ClientOptions& options)
    : io_(io), token_(std::move(token)), options_(options) {
  options_.max_connections = std::min(options.max_connections, get_descriptor_budget());
}

Decoded<void> ConnectionPool::add_destination(const InventoryRouter& router, const std::string& ca_file) {
  Decoded<ApiUrl> url = parse_api_url(router.api);
  if (!url) {
    return tl::unexpected(url.error());
  }
  if (url->uses_tls && !tls_context_) {
    tls_context_ = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
    SSL_CTX_set_min_proto_version(tls_context_->native_handle(), TLS1_2_VERSION);
    // A system may prefer P-384, whose key exchange takes 25 times as long. That adds up over thousands of
    // routers.
    SSL_CTX_set1_groups_list(tls_context_->native_handle(), "X25519:P-256:P-384:P-521");
    error_code error;
    if (ca_file.empty() ? tls_context_->set_default_verify_paths(error)
                        : tls_context_->load_verify_file(ca_file, error)) {
      return tl::unexpected(
          fmt::format("cannot load the trusted certificates {}: {}", ca_file, error.message()));
    }
  }
  destinations_[router.name].url = std::move(*url);
  return {};
}

void ConnectionPool::send_request(std::string_view router, PooledRequest request) {
  const auto entry = destinations_.find(router);
  if (entry != destinations_.end()) {
    std::make_shared<Exchange>(*this, entry->first, entry->second, std::move(request))->submit_request();
    return;
  }
  asio::post(io_, [self = shared_from_this(), handler = std::move(request.handle_response),
                   message = fmt::format("the inventory has no router \"{:.80}\"", router)] {
    if (!self->is_closed_) {
      handler(make_error(ErrorCode::kInvalidRequest, message));
    }
  });
}

void ConnectionPool::close() {
  is_closed_ = true;
  for (const auto& exchange : std::exchange(exchanges_, {})) {
    exchange->abandon_request();
  }
  idle_connections_.clear();
}

void ConnectionPool::start_waiting_exchanges(Destination& destination) {
  for (; !destination.waiting.empty(); destination.waiting.pop_front()) {
    const std::shared_ptr<Exchange> exchange = destination.waiting.front().lock();
    if (!exchange || exchange->is_finished()) {
      continue;
    }
    std::shared_ptr<ClientConnection> connection = take_idle_connection(destination);
    if (!connection) {
      connection = create_connection(destination);
    }
    if (!connection) {
      return;
    }
    exchange->send_request(std::move(connection));
  }
}

std::shared_ptr<ClientConnection> ConnectionPool::take_idle_connection(Destination& destination) {
  while (!destination.idle.empty()) {
    IdleConnection idle = std::move(*destination.idle.back());
    idle_connections_.erase(destination.idle.back());
    destination.idle.pop_back();
    if (Clock::now() - idle.since < kMaxIdleTime && idle.connection->is_usable()) {
      return std::move(idle.connection);
    }
    discard_connection(destination, *idle.connection);
  }
  return nullptr;
}

// Returns null at a limit. The oldest idle connection to another router makes room first.
std::shared_ptr<ClientConnection> ConnectionPool::create_connection(Destination& destination) {
  if (destination.connection_count >= options_.max_connections_per_router) {
    return nullptr;
  }
  if (connection_count_ >= options_.max_connections) {
    if (idle_connections_.empty()) {
      if (!std::exchange(destination.is_starved, true)) {
        starved_.push_back(&destination);
      }
      return nullptr;
    }
    discard_oldest_idle_connection(*idle_connections_.front().destination);
  }
  ++destination.connection_count;
  ++connection_count_;
  return std::make_shared<ClientConnection>(io_, destination.url, tls_context_);
}

void ConnectionPool::release_connection(Destination& destination,
                                        std::shared_ptr<ClientConnection> connection) {
  if (connection->keeps_alive()) {
    destination.idle.push_back(idle_connections_.insert(idle_connections_.end(),
                                                        {&destination, std::move(connection), Clock::now()}));
  } else {
    discard_connection(destination, *connection);
  }
  start_waiting_exchanges(destination);
  while (!starved_.empty() && (connection_count_ < options_.max_connections || !idle_connections_.empty())) {
    Destination& starved = *starved_.front();
    starved_.pop_front();
    starved.is_starved = false;
    start_waiting_exchanges(starved);
  }
}

void ConnectionPool::discard_oldest_idle_connection(Destination& destination) {
  discard_connection(destination, *destination.idle.front()->connection);
  idle_connections_.erase(destination.idle.front());
  destination.idle.pop_front();
}

void ConnectionPool::discard_connection(Destination& destination, ClientConnection& connection) {
  connection.close();
  --destination.connection_count;
  --connection_count_;
}

}  // namespace pomona

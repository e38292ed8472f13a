// Assigns requests to connections: it reuses idle ones, keeps to the limits, and applies the timeout.
#pragma once

#include "client/client_connection.h"

#include <deque>
#include <list>
#include <map>
#include <random>

#include "client/api_client.h"

namespace pomona {

// A request and the handlers of its response.
struct PooledRequest {
  ApiRequest request;
  // If set, it takes each line of a response with status 200 out of the body, as the line arrives.
  std::function<void(std::string_view)> handle_line;
  ApiClient::Handler<ApiResponse> handle_response;
  bool is_endless = false;  // Once the response has started, only missing heartbeats time it out.
  Duration delay{};         // Before the request is sent.
};

class ConnectionPool : public std::enable_shared_from_this<ConnectionPool> {
 public:
  static Decoded<std::shared_ptr<ConnectionPool>> create(boost::asio::io_context& io,
                                                         const Inventory& inventory,
                                                         const ClientOptions& options);
  ConnectionPool(boost::asio::io_context& io, std::string token, const ClientOptions& options);

  void send_request(std::string_view router, PooledRequest request);
  [[nodiscard]] Duration get_client_delay() const { return client_delay_; }
  // Drops every request without calling its handler.
  void close();

 private:
  class Exchange;
  struct Destination;

  struct IdleConnection {
    Destination* destination = nullptr;
    std::shared_ptr<ClientConnection> connection;
    std::chrono::steady_clock::time_point since;
  };

  struct Destination {
    ApiUrl url;
    std::size_t connection_count = 0;                      // Idle or busy.
    std::deque<std::list<IdleConnection>::iterator> idle;  // Oldest first.
    std::deque<std::weak_ptr<Exchange>> waiting;
    bool is_starved = false;
  };

  Decoded<void> add_destination(const InventoryRouter& router, const std::string& ca_file);
  void start_waiting_exchanges(Destination& destination);
  std::shared_ptr<ClientConnection> take_idle_connection(Destination& destination);
  std::shared_ptr<ClientConnection> create_connection(Destination& destination);
  void release_connection(Destination& destination, std::shared_ptr<ClientConnection> connection);
  void discard_oldest_idle_connection(Destination& destination);
  void discard_connection(Destination& destination, ClientConnection& connection);

  boost::asio::io_context& io_;
  std::string token_;
  ClientOptions options_;
  std::shared_ptr<boost::asio::ssl::context> tls_context_;
  std::map<std::string, Destination, std::less<>> destinations_;
  std::list<std::shared_ptr<Exchange>> exchanges_;
  std::list<IdleConnection> idle_connections_;  // Oldest first.
  std::deque<Destination*> starved_;            // They wait because of the limit on all connections.
  std::size_t connection_count_ = 0;
  Duration client_delay_{};  // Of the response whose handler runs.
  std::minstd_rand random_{std::random_device()()};
  bool is_closed_ = false;
};

}  // namespace pomona

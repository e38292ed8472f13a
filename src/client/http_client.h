// Sends HTTP requests to the routers of an inventory. It reuses idle connections, and keeps to the limits and
// the timeout of ClientOptions.
#pragma once

#include "http/stream/socket_stream.h"

#include <deque>
#include <filesystem>
#include <map>
#include <random>
#include <set>

#include "client/api_client.h"
#include "client/api_url.h"
#include "client/host_resolver.h"

namespace pomona {

// A request and the handlers of its response.
struct HttpCall {
  ApiRequest request;
  // If set, it takes each line of a response with status 200 out of the body, as the line arrives.
  std::function<void(std::string_view)> handle_line;
  ApiClient::Handler<ApiResponse> handle_response;
  bool is_endless = false;  // Once the response has started, only missing heartbeats time it out.
  Duration delay{};         // Before the request is sent.
};

class HttpClient : public std::enable_shared_from_this<HttpClient> {
 public:
  static Decoded<std::shared_ptr<HttpClient>> create(boost::asio::io_context& io, const Inventory& inventory,
                                                     const ClientOptions& options);
  HttpClient(boost::asio::io_context& io, std::string token, const ClientOptions& options);
  // Drops every call without calling its handler.
  ~HttpClient();
  HttpClient(const HttpClient&) = delete;
  HttpClient& operator=(const HttpClient&) = delete;

  void start_call(std::string_view router, HttpCall call);
  void close_idle_connections(std::string_view router) {
    if (const auto entry = destinations_.find(router); entry != destinations_.end()) {
      discard_idle_connections(entry->second, entry->second.idle.size());
    }
  }
  [[nodiscard]] Duration get_client_delay() const { return client_delay_; }

 private:
  class Exchange;
  struct Connection;

  struct Destination {
    std::string router;
    ApiUrl url;
    std::size_t connection_count = 0;              // Idle or busy.
    std::deque<std::shared_ptr<Connection>> idle;  // Oldest first.
    std::deque<std::weak_ptr<Exchange>> waiting;
    bool is_starved = false;
    std::chrono::steady_clock::time_point last_response_time;
  };

  // Loads ca_file_ if it has changed. After an error the previous context stays.
  boost::system::error_code update_tls_context();
  static void start_waiting_exchanges(Destination& destination);
  std::shared_ptr<Connection> acquire_connection(Destination& destination);
  // `connection` is null if it cannot carry another request.
  void release_connection(Destination& destination, std::shared_ptr<Connection> connection);
  void discard_idle_connections(Destination& destination, std::size_t count);

  boost::asio::io_context& io_;
  HostResolver resolver_{io_};
  std::string token_;
  ClientOptions options_;
  std::filesystem::path ca_file_;
  std::filesystem::file_time_type ca_write_time_;
  std::shared_ptr<boost::asio::ssl::context> tls_context_;
  std::map<std::string, Destination, std::less<>> destinations_;
  std::set<std::shared_ptr<Exchange>> exchanges_;
  std::deque<Destination*> starved_;  // They wait because of options_.max_connections.
  std::size_t connection_count_ = 0;
  Duration client_delay_{};  // Of the response whose handler runs.
  std::minstd_rand random_{std::random_device()()};
};

}  // namespace pomona

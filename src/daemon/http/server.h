// The HTTP API of one router. It runs on the daemon's event loop, and no client can block that loop.
#pragma once

#include <memory>

#include "core/model/events.h"
#include "daemon/http/backend.h"
#include "http/server/listener.h"

namespace pomona {

class BackgroundWorker;

struct HttpSettings {
  ListenerSettings listener;
  // Several tokens are valid at once while one replaces another.
  std::vector<std::string> tokens;
  std::map<std::string, std::string> token_names;  // By element of `tokens`. The others are named "admin".
  std::vector<std::string> read_only_tokens;       // They permit the calls that change nothing.
  std::size_t max_event_bytes = std::size_t{2} << 20U;  // The event buffer grows on demand up to this size.
  std::string router_name;         // If it is set, a request that names another router is refused.
  bool keeps_certificate = false;  // For apply_settings, which then ignores `listener`.
};

// Returns why a server would refuse `settings`, or nullopt. It reads the TLS files and opens no socket.
std::optional<std::string> find_http_settings_error(const HttpSettings& settings);

class HttpServer {
 public:
  // `backend` must stay valid while `io` runs. `boot_id` labels the events.
  static tl::expected<std::unique_ptr<HttpServer>, std::string> listen(boost::asio::io_context& io,
                                                                       const HttpSettings& settings,
                                                                       ApiBackend& backend,
                                                                       std::uint64_t boot_id);
  ~HttpServer();
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;

  // Replaces the tokens, the certificate and the limits. A certificate that cannot be loaded is an error, and
  // the tokens change all the same. The address and the port stay as they are.
  tl::expected<void, std::string> apply_settings(const HttpSettings& settings);

  // Numbers the events of one slice and appends them to the event buffer.
  // Returns whether a follower was waiting, for which a handler is now queued.
  bool publish_events(const std::vector<Event>& events, UnixTime time);

  // While it is enabled, tunnel writes, path searches and large lists get 503 with Retry-After. The calls
  // with which an operator observes or relieves the router are still served.
  void set_load_shedding(bool is_enabled);

  // Answers every request that has no response yet with 503, because the process is about to end.
  void reject_open_requests();
  // Closes the listener and all connections. Unlike the destructor, it waits for no background job.
  void close_listener() { listener_.reset(); }

  [[nodiscard]] HttpListener& get_listener() { return *listener_; }
  [[nodiscard]] std::uint16_t get_port() const;

 private:
  class Service;
  HttpServer(std::unique_ptr<BackgroundWorker> worker, std::shared_ptr<Service> service,
             std::unique_ptr<HttpListener> listener);

  // Not part of the service, which pending handlers keep alive: the thread must end before `io` does.
  std::unique_ptr<BackgroundWorker> worker_;
  std::shared_ptr<Service> service_;
  std::unique_ptr<HttpListener> listener_;
};

}  // namespace pomona

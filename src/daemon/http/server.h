// The HTTP API of one router. It runs on the daemon's event loop, and no client can block that loop.
#pragma once

#include <memory>

#include "core/model/events.h"
#include "daemon/http/backend.h"

namespace boost::asio {
class io_context;
}

namespace pomona {

struct HttpSettings {
  std::string address = "127.0.0.1";  // An IP address. Any but loopback requires TLS.
  std::uint16_t port = 0;             // 0 selects a free port.
  // Several tokens are valid at once while one replaces another.
  std::vector<std::string> tokens;
  std::vector<std::string> read_only_tokens;  // They permit the calls that change nothing.
  // PEM files. Setting both enables TLS.
  std::string certificate_file;
  std::string private_key_file;
  std::size_t max_connections = 256;
  std::size_t max_body_bytes = std::size_t{4} << 20U;
  std::size_t max_event_bytes = std::size_t{2} << 20U;   // The event buffer grows on demand up to this size.
  Duration idle_timeout = std::chrono::seconds(120);     // Between the requests of a connection.
  Duration transfer_timeout = std::chrono::seconds(10);  // For a handshake, a request, or a response slice.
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

  // Replaces the tokens, the certificate and the limits, or changes nothing and returns the error. The
  // address and the port stay as they are.
  tl::expected<void, std::string> apply_settings(const HttpSettings& settings);

  // Numbers the events of one slice and appends them to the event buffer.
  void publish_events(const std::vector<Event>& events, UnixTime time);

  [[nodiscard]] std::uint16_t get_port() const;

 private:
  class Listener;
  explicit HttpServer(std::shared_ptr<Listener> listener);

  std::shared_ptr<Listener> listener_;
};

}  // namespace pomona

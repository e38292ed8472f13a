// An HTTP/1.1 server for one HttpService. It runs on its owner's event loop, and no client can block that
// loop.
#pragma once

#include "http/server/service.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming): declared by Asio.
}

namespace pomona {

struct ListenerSettings {
  std::string address = "127.0.0.1";  // An IP address. Any but loopback requires TLS.
  std::uint16_t port = 0;             // 0 selects a free port.
  int inherited_socket = -1;          // Already listens on them. The listener uses a duplicate.
  // PEM files. Setting both enables TLS.
  std::string certificate_file;
  std::string private_key_file;
  std::size_t max_connections = 256;
  std::size_t max_body_bytes = std::size_t{4} << 20U;
  Duration idle_timeout = std::chrono::seconds(120);       // From a response to the end of the next header.
  Duration transfer_timeout = std::chrono::seconds(10);    // For a handshake, a request, or a response slice.
  Duration heartbeat_interval = std::chrono::seconds(10);  // The longest silence of an endless response.
};

// Returns why a listener would refuse `settings`, or nullopt. It reads the TLS files and opens no socket.
std::optional<std::string> find_listener_settings_error(const ListenerSettings& settings);

// Returns why the host's OpenSSL configuration lets no client connect to a listener with the valid
// `settings`, or nullopt. It runs one handshake in memory.
std::optional<std::string> find_listener_handshake_error(const ListenerSettings& settings);

struct ServerState;

class HttpListener {
 public:
  static tl::expected<std::unique_ptr<HttpListener>, std::string> listen(
      boost::asio::io_context& io, const ListenerSettings& settings, std::shared_ptr<HttpService> service);
  // Closes every connection.
  ~HttpListener();
  HttpListener(const HttpListener&) = delete;
  HttpListener& operator=(const HttpListener&) = delete;

  // Replaces the certificate and the limits, or changes nothing and returns the error. The address and the
  // port stay as they are.
  tl::expected<void, std::string> apply_settings(ListenerSettings settings);
  // Ends the endless responses whose credentials the service no longer accepts.
  void recheck_credentials();

  // While it is paused, new connections wait in the socket's backlog, and each response ends its connection.
  void set_paused(bool is_paused);
  // Whether a response that will end is unfinished, or a new connection has had none.
  [[nodiscard]] bool has_open_requests() const;

  [[nodiscard]] int get_socket() const;
  [[nodiscard]] std::uint16_t get_port() const;

 private:
  explicit HttpListener(std::shared_ptr<ServerState> server) : server_(std::move(server)) {}

  std::shared_ptr<ServerState> server_;
};

}  // namespace pomona

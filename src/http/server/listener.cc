#include "http/server/listener.h"

#include "http/server/connection.h"

#include <fmt/core.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ssl/context.hpp>

#include "http/stream/tls_policy.h"

namespace pomona {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using TlsContext = std::unique_ptr<asio::ssl::context>;

// An accept error, such as a lack of descriptors, would repeat at once.
constexpr Duration kAcceptRetryInterval = std::chrono::milliseconds(100);
constexpr std::size_t kMaxAcceptBatchSize = 64;
// Holds a flight with the longest certificate chain that OpenSSL accepts, which has 100 KiB.
constexpr std::size_t kHandshakeBufferBytes = std::size_t{128} << 10U;
constexpr int kMaxHandshakeRoundTrips = 3;  // With a HelloRetryRequest.

tl::expected<TlsContext, std::string> load_tls_context(const ListenerSettings& settings) {
  auto context = std::make_unique<asio::ssl::context>(SSL_CTX_new(TLS_server_method()));
  restrict_tls_context(context->native_handle());
  // The key exchange runs on the event loop, and takes over 8 ms with P-384.
  SSL_CTX_set1_groups_list(context->native_handle(), "X25519:P-256");
  SSL_CTX_set_options(context->native_handle(), SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_num_tickets(context->native_handle(), 0);
  // Without a callback, OpenSSL would ask the terminal for the passphrase of an encrypted key.
  context->set_password_callback([](auto&&...) { return std::string(); });
  error_code error;
  if (context->use_certificate_chain_file(settings.certificate_file, error)) {
    return tl::unexpected(
        fmt::format("cannot load the certificate {}: {}", settings.certificate_file, error.message()));
  }
  if (context->use_private_key_file(settings.private_key_file, asio::ssl::context::pem, error) ||
      SSL_CTX_check_private_key(context->native_handle()) != 1) {
    return tl::unexpected(fmt::format("cannot load {} as the unencrypted private key of the certificate {}",
                                      settings.private_key_file, settings.certificate_file));
  }
  return context;
}

// Returns the TLS context of valid settings, which is null without TLS.
tl::expected<TlsContext, std::string> check_settings(const ListenerSettings& settings) {
  error_code error;
  const asio::ip::address address = asio::ip::make_address(settings.address, error);
  if (error) {
    return tl::unexpected(fmt::format("the address \"{}\" is not an IP address", settings.address));
  }
  if (!settings.certificate_file.empty() || !settings.private_key_file.empty()) {
    return load_tls_context(settings);
  }
  if (!address.is_loopback()) {
    return tl::unexpected(
        fmt::format("the address {} is not a loopback address, so it needs a certificate and a private key",
                    settings.address));
  }
  return nullptr;
}

// Returns whether a client with the host's OpenSSL configuration completes a handshake with `server_context`.
bool can_complete_handshake(SSL_CTX* server_context) {
  using Ssl = std::unique_ptr<SSL, decltype(&SSL_free)>;
  asio::ssl::context client_context(SSL_CTX_new(TLS_client_method()));
  SSL_CTX_set1_groups_list(client_context.native_handle(), "X25519:P-256:P-384:P-521");
  const Ssl client(SSL_new(client_context.native_handle()), SSL_free);
  const Ssl server(SSL_new(server_context), SSL_free);
  BIO* client_bio = nullptr;
  BIO* server_bio = nullptr;
  BIO_new_bio_pair(&client_bio, kHandshakeBufferBytes, &server_bio, kHandshakeBufferBytes);
  SSL_set_bio(client.get(), client_bio, client_bio);
  SSL_set_bio(server.get(), server_bio, server_bio);
  for (int round_trip = 0; round_trip < kMaxHandshakeRoundTrips; ++round_trip) {
    SSL_connect(client.get());
    if (SSL_accept(server.get()) == 1) {
      return true;
    }
  }
  ERR_clear_error();
  return false;
}

void accept_connections(const std::shared_ptr<ServerState>& server);

void handle_accept(const std::shared_ptr<ServerState>& server, error_code error,
                   SocketStream::Socket socket) {
  --server->pending_accept_count;
  if (!server->acceptor.is_open()) {
    return;
  }
  if (!error) {
    std::make_shared<HttpConnection>(std::move(socket), server)->start();
  }
  if (!error || error == asio::error::operation_aborted) {
    accept_connections(server);
  } else if (server->pending_accept_count == 0) {
    server->accept_retry_timer.expires_after(kAcceptRetryInterval);
    server->accept_retry_timer.async_wait([server](error_code /*error*/) { accept_connections(server); });
  }
}

// Asio runs its handlers in order, so each accept waits for one step of every connection. Several are
// therefore pending at once, each with its own short handler. Only a lone one may displace a connection that
// has had no response, or a flood would close every connection before the end of its handshake.
void accept_connections(const std::shared_ptr<ServerState>& server) {
  const std::size_t batch_size =
      std::clamp<std::size_t>(HttpConnection::count_free_slots(*server), 1, kMaxAcceptBatchSize);
  for (; !server->is_paused && server->pending_accept_count < batch_size; ++server->pending_accept_count) {
    server->acceptor.async_accept(std::bind_front(handle_accept, server));
  }
}

}  // namespace

std::optional<std::string> find_listener_settings_error(const ListenerSettings& settings) {
  const auto checked = check_settings(settings);
  return checked ? std::nullopt : std::optional(checked.error());
}

std::optional<std::string> find_listener_handshake_error(const ListenerSettings& settings) {
  const TlsContext context = check_settings(settings).value_or(nullptr);
  if (!context || can_complete_handshake(context->native_handle())) {
    return std::nullopt;
  }
  return fmt::format(
      "no client can connect: this host's OpenSSL configuration (openssl.cnf) permits neither TLS 1.3 nor "
      "TLS 1.2 with an ECDHE AEAD cipher for the certificate {}; correct its CipherString, Ciphersuites, "
      "SignatureAlgorithms, Protocol or MaxProtocol, or set OPENSSL_CONF to another file for pomonad",
      settings.certificate_file);
}

tl::expected<std::unique_ptr<HttpListener>, std::string> HttpListener::listen(
    asio::io_context& io, const ListenerSettings& settings, std::shared_ptr<HttpService> service) {
  auto tls_context = check_settings(settings);
  if (!tls_context) {
    return tl::unexpected(tls_context.error());
  }
  auto server = std::make_shared<ServerState>(ServerState{settings, std::move(service),
                                                          decltype(ServerState::acceptor)(io),
                                                          asio::steady_timer(io), std::move(*tls_context)});
  const tcp::endpoint endpoint(asio::ip::make_address(settings.address), settings.port);
  auto& acceptor = server->acceptor;
  if (error_code error;
      settings.inherited_socket >= 0
          ? acceptor.assign(endpoint.protocol(), dup(settings.inherited_socket), error).failed()
          : acceptor.open(endpoint.protocol(), error) ||
                acceptor.set_option(tcp::acceptor::reuse_address(true), error) ||
                acceptor.bind(endpoint, error) || acceptor.listen(SOMAXCONN, error)) {
    return tl::unexpected(
        fmt::format("cannot listen on {} port {}: {}", settings.address, settings.port, error.message()));
  }
  accept_connections(server);
  return std::unique_ptr<HttpListener>(new HttpListener(std::move(server)));
}

// NOLINTNEXTLINE(bugprone-exception-escape): cancelling a timer fails only if the io_context is broken.
HttpListener::~HttpListener() {
  error_code ignored;
  std::ignore = server_->acceptor.close(ignored);
  server_->accept_retry_timer.cancel();
  std::ranges::for_each(std::vector(server_->connections), &HttpConnection::close);
}

tl::expected<void, std::string> HttpListener::apply_settings(ListenerSettings settings) {
  settings.address = server_->settings.address;
  return check_settings(settings).map([&](TlsContext context) {
    server_->tls_context = std::move(context);
    server_->settings = std::move(settings);
  });
}

void HttpListener::recheck_credentials() {
  std::ranges::for_each(std::vector(server_->connections), &HttpConnection::recheck_credentials);
}

void HttpListener::set_paused(bool is_paused) {
  server_->is_paused = is_paused;
  is_paused ? server_->acceptor.cancel() : accept_connections(server_);
}

bool HttpListener::has_open_requests() const {
  return server_->pending_accept_count > 0 ||
         std::ranges::any_of(server_->connections, &HttpConnection::is_busy);
}

int HttpListener::get_socket() const {
  return server_->acceptor.native_handle();
}

std::uint16_t HttpListener::get_port() const {
  return server_->acceptor.local_endpoint().port();
}

}  // namespace pomona

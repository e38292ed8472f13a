#include "http/server/listener.h"

#include "http/server/connection.h"

#include <fmt/core.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ssl/context.hpp>

namespace pomona {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using TlsContext = std::unique_ptr<asio::ssl::context>;

// An accept error, such as a lack of descriptors, would repeat at once.
constexpr Duration kAcceptRetryInterval = std::chrono::milliseconds(100);

tl::expected<TlsContext, std::string> load_tls_context(const ListenerSettings& settings) {
  auto context = std::make_unique<asio::ssl::context>(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(context->native_handle(), "ECDHE+AESGCM:ECDHE+CHACHA20");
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

}  // namespace

class HttpListener::Acceptor : public std::enable_shared_from_this<Acceptor> {
 public:
  Acceptor(asio::io_context& io, std::shared_ptr<ServerState> state)
      : state_(std::move(state)), acceptor_(io), retry_timer_(io) {}

  tl::expected<void, std::string> start() {
    const ListenerSettings& settings = state_->settings;
    if (auto applied = apply_settings(settings); !applied) {
      return applied;
    }
    const tcp::endpoint endpoint(asio::ip::make_address(settings.address), settings.port);
    error_code error;
    if (acceptor_.open(endpoint.protocol(), error) ||
        acceptor_.set_option(tcp::acceptor::reuse_address(true), error) || acceptor_.bind(endpoint, error) ||
        acceptor_.listen(SOMAXCONN, error)) {
      return tl::unexpected(
          fmt::format("cannot listen on {} port {}: {}", settings.address, settings.port, error.message()));
    }
    accept_connection();
    return {};
  }

  void stop() {
    error_code ignored;
    std::ignore = acceptor_.close(ignored);
    retry_timer_.cancel();
    for (ConnectionTable::Entry* connection : state_->connections.copy_entries()) {
      connection->close();
    }
  }

  tl::expected<void, std::string> apply_settings(ListenerSettings settings) {
    settings.address = state_->settings.address;
    return check_settings(settings).map([&](TlsContext context) {
      tls_context_ = std::move(context);
      state_->settings = std::move(settings);
    });
  }

  void recheck_credentials() {
    for (ConnectionTable::Entry* connection : state_->connections.copy_entries()) {
      connection->recheck_credentials();
    }
  }

  [[nodiscard]] std::uint16_t get_port() const { return acceptor_.local_endpoint().port(); }

 private:
  void accept_connection() {
    if (!acceptor_.is_open()) {
      return;
    }
    acceptor_.async_accept([self = shared_from_this()](error_code error, SocketStream::Socket socket) {
      if (!self->acceptor_.is_open()) {
        return;
      }
      if (error) {
        self->retry_timer_.expires_after(kAcceptRetryInterval);
        self->retry_timer_.async_wait([self](error_code /*error*/) { self->accept_connection(); });
        return;
      }
      std::make_shared<HttpConnection>(std::move(socket), self->state_)->start(self->tls_context_.get());
      self->accept_connection();
    });
  }

  std::shared_ptr<ServerState> state_;
  asio::basic_socket_acceptor<tcp, SocketStream::executor_type> acceptor_;
  asio::steady_timer retry_timer_;
  TlsContext tls_context_;  // OpenSSL counts references, so connections outlive a replaced context.
};

std::optional<std::string> find_listener_settings_error(const ListenerSettings& settings) {
  const auto checked = check_settings(settings);
  return checked ? std::nullopt : std::optional(checked.error());
}

tl::expected<std::unique_ptr<HttpListener>, std::string> HttpListener::listen(
    asio::io_context& io, const ListenerSettings& settings, std::shared_ptr<HttpService> service) {
  auto acceptor = std::make_shared<Acceptor>(
      io, std::make_shared<ServerState>(ServerState{settings, std::move(service)}));
  return acceptor->start().map([&] { return std::unique_ptr<HttpListener>(new HttpListener(acceptor)); });
}

HttpListener::HttpListener(std::shared_ptr<Acceptor> acceptor) : acceptor_(std::move(acceptor)) {}

// NOLINTNEXTLINE(bugprone-exception-escape): cancelling a timer fails only if the io_context is broken.
HttpListener::~HttpListener() {
  acceptor_->stop();
}

tl::expected<void, std::string> HttpListener::apply_settings(const ListenerSettings& settings) {
  return acceptor_->apply_settings(settings);
}

void HttpListener::recheck_credentials() {
  acceptor_->recheck_credentials();
}

std::uint16_t HttpListener::get_port() const {
  return acceptor_->get_port();
}

}  // namespace pomona

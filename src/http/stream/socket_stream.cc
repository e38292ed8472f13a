#include "http/stream/socket_stream.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

namespace pomona {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr std::size_t kMaxOutputBytes = std::size_t{256} << 10U;
// The kernel counts the age of the input in timer ticks, of which it has at least 100 a second.
constexpr std::chrono::milliseconds kMaxKernelTick{10};

bool has_poll_event(int descriptor, short events) {
  pollfd request{.fd = descriptor, .events = events};
  return descriptor < 0 || ::poll(&request, 1, 0) > 0;
}

// A failure leaves every field 0.
tcp_info read_tcp_info(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

struct SocketStream::TlsLayer : asio::ssl::stream<Socket&> {
  using stream::stream;
};

SocketStream::SocketStream(Socket socket) : socket_(std::move(socket)) {
  if (socket_.is_open()) {
    set_socket_options();
  }
}

void SocketStream::set_socket_options() {
  error_code ignored;
  std::ignore = socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
  std::ignore = socket_.non_blocking(true, ignored);
  // Asio does not set this flag. A child process that inherited the socket would keep the connection open.
  ::fcntl(socket_.native_handle(), F_SETFD, FD_CLOEXEC);
}

SocketStream::~SocketStream() = default;

void SocketStream::accept_tls(asio::ssl::context& context, Handler handler) {
  tls_ = std::make_unique<TlsLayer>(socket_, context);
  tls_->async_handshake(TlsLayer::server, std::move(handler));
}

void SocketStream::connect_tls(asio::ssl::context& context, const std::string& host, Handler handler) {
  tls_ = std::make_unique<TlsLayer>(socket_, context);
  tls_->set_verify_mode(asio::ssl::verify_peer);
  // A certificate names an IPv6 address without its zone.
  if (SSL_set1_host(tls_->native_handle(), host.substr(0, host.find('%')).c_str()) != 1) {
    throw std::bad_alloc();
  }
  // An IP address is not a server name (RFC 6066, section 3).
  error_code parse_error;
  if (asio::ip::make_address(host, parse_error); parse_error) {
    SSL_set_tlsext_host_name(tls_->native_handle(), host.c_str());
  }
  tls_->async_handshake(TlsLayer::client, std::move(handler));
}

std::string SocketStream::describe_error(error_code error) const {
  using HttpError = boost::beast::http::error;
  if (const long result = tls_ ? SSL_get_verify_result(tls_->native_handle()) : X509_V_OK;
      result != X509_V_OK) {
    return std::string("certificate verify failed: ") + X509_verify_cert_error_string(result);
  }
  const bool has_closed =
      error == asio::error::eof || error == HttpError::end_of_stream || error == HttpError::partial_message;
  return has_closed ? "the connection closed" : error.message();
}

void SocketStream::read_bytes(asio::mutable_buffer space, TransferHandler handler) {
  if (tls_error_ || read_limit_ == 0) {
    post_error(std::move(handler), tls_error_ ? tls_error_ : asio::error::message_size);
    return;
  }
  space = asio::buffer(space, read_limit_);
  auto handle_read = [this, space, handler = std::move(handler)](error_code error,
                                                                 std::size_t byte_count) mutable {
    if (tls_ && !error) {
      byte_count += read_ready_records(space + byte_count);
    } else if (error.category() == asio::error::get_ssl_category()) {
      tls_error_ = error;
    }
    read_limit_ -= byte_count;
    handler(error, byte_count);
  };
  if (tls_) {
    tls_->async_read_some(space, std::move(handle_read));
  } else {
    socket_.async_read_some(space, std::move(handle_read));
  }
}

// A TLS read returns one record, so a peer that writes each line as a record would get one line through in
// each turn of the event loop. The next operation reports an error, so the records before it are not lost.
std::size_t SocketStream::read_ready_records(asio::mutable_buffer space) {
  std::size_t byte_count = 0;
  error_code error;
  while (!error && byte_count < space.size()) {
    byte_count += tls_->read_some(space + byte_count, error);
  }
  if (error.category() == asio::error::get_ssl_category()) {
    tls_error_ = error;
  }
  return byte_count;
}

void SocketStream::append_output(asio::const_buffer bytes) {
  output_.append(static_cast<const char*>(bytes.data()),
                 std::min(bytes.size(), kMaxOutputBytes - output_.size()));
}

void SocketStream::write_output(TransferHandler handler) {
  auto handle_write = [this, handler = std::move(handler)](error_code error, std::size_t byte_count) mutable {
    output_.clear();
    if (output_.capacity() > kSmallInputBytes) {
      output_.shrink_to_fit();
    }
    handler(error, byte_count);
  };
  if (tls_error_) {
    post_error(std::move(handle_write), tls_error_);
  } else if (tls_) {
    asio::async_write(*tls_, asio::buffer(output_), std::move(handle_write));
  } else {
    socket_.async_write_some(asio::buffer(output_), std::move(handle_write));
  }
}

void SocketStream::post_error(TransferHandler handler, error_code error) {
  asio::post(get_executor(), [handler = std::move(handler), error]() mutable { handler(error, 0); });
}

bool SocketStream::is_open_without_input() {
  return !tls_error_ && !has_poll_event(socket_.native_handle(), POLLIN);
}

bool SocketStream::has_peer_closed() {
  return has_poll_event(socket_.native_handle(), POLLRDHUP);
}

std::chrono::milliseconds SocketStream::measure_input_age() {
  const tcp_info info = read_tcp_info(socket_.native_handle());
  return std::max(std::chrono::milliseconds(info.tcpi_last_data_recv), kMaxKernelTick) - kMaxKernelTick;
}

std::chrono::milliseconds SocketStream::measure_output_age() {
  return std::chrono::milliseconds(read_tcp_info(socket_.native_handle()).tcpi_last_data_sent);
}

void SocketStream::shut_down_sending(Handler handler) {
  auto shut_down_socket = [this, handler = std::move(handler)](error_code error = {}) mutable {
    std::ignore = socket_.shutdown(asio::socket_base::shutdown_send, error);
    handler(error);
  };
  if (tls_ && !tls_error_) {
    // Otherwise OpenSSL would also wait for the peer's close_notify.
    SSL_set_shutdown(tls_->native_handle(), SSL_RECEIVED_SHUTDOWN);
    tls_->async_shutdown(std::move(shut_down_socket));
  } else {
    asio::post(get_executor(), std::move(shut_down_socket));
  }
}

void SocketStream::close() {
  error_code ignored;
  std::ignore = socket_.close(ignored);
}

}  // namespace pomona

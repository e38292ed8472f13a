#include "http/stream/socket_stream.h"

#include <fcntl.h>
#include <netinet/tcp.h>

#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

namespace pomona {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

// Most messages fit the small size, so an open connection holds little memory.
constexpr std::size_t kSmallReadBytes = 2048;
constexpr std::size_t kLargeReadBytes = 65536;
// The kernel counts the age of the input in timer ticks, of which it has at least 100 a second.
constexpr std::chrono::milliseconds kMaxKernelTick{10};

}  // namespace

struct SocketStream::TlsLayer : asio::ssl::stream<asio::ip::tcp::socket&> {
  using stream::stream;

  // SSL_get_error(3) forbids further I/O after a protocol error, so each later operation only repeats it.
  error_code fatal_error;
};

SocketStream::SocketStream(asio::ip::tcp::socket socket) : socket_(std::move(socket)) {
  error_code ignored;
  std::ignore = socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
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
  tls_->set_verify_callback(asio::ssl::host_name_verification(host));
  tls_->async_handshake(TlsLayer::client, std::move(handler));
}

bool SocketStream::report_fatal_error(Handler& handler) {
  if (!tls_ || !tls_->fatal_error) {
    return false;
  }
  asio::post(socket_.get_executor(), std::bind_front(std::move(handler), tls_->fatal_error));
  return true;
}

void SocketStream::read_some(Handler handler) {
  if (report_fatal_error(handler)) {
    return;
  }
  if (!was_last_read_full_ && input_.size() == 0 && input_.capacity() > kSmallReadBytes) {
    input_.shrink_to_fit();
  }
  const asio::mutable_buffer space = input_.prepare(was_last_read_full_ ? kLargeReadBytes : kSmallReadBytes);
  auto handle_read = [this, handler = std::move(handler)](error_code error, std::size_t byte_count) {
    input_.commit(byte_count);
    if (tls_ && !error) {
      byte_count += read_buffered_records();
    } else if (error.category() == asio::error::get_ssl_category()) {
      tls_->fatal_error = error;
    }
    was_last_read_full_ = byte_count >= kSmallReadBytes;
    handler(error);
  };
  if (tls_) {
    tls_->async_read_some(space, std::move(handle_read));
  } else {
    socket_.async_read_some(space, std::move(handle_read));
  }
}

// A TLS read returns one record, although Asio has taken up to 17 KiB from the socket. A peer that writes
// each line as a record would get one line through in each turn of the event loop. The next operation
// reports an error, so the valid records before it are not lost.
std::size_t SocketStream::read_buffered_records() {
  SSL* const session = tls_->native_handle();
  const std::size_t start_size = input_.size();
  while (const std::size_t pending_bytes = SSL_pending(session) + BIO_ctrl_pending(SSL_get_rbio(session))) {
    const asio::mutable_buffer space = input_.prepare(pending_bytes);
    std::size_t byte_count = 0;
    ERR_clear_error();
    if (SSL_read_ex(session, space.data(), space.size(), &byte_count) != 1) {
      if (SSL_get_error(session, 0) == SSL_ERROR_SSL) {
        tls_->fatal_error.assign(static_cast<int>(ERR_get_error()), asio::error::get_ssl_category());
      }
      break;
    }
    input_.commit(byte_count);
  }
  return input_.size() - start_size;
}

void SocketStream::write_all(std::string bytes, Handler handler) {
  if (report_fatal_error(handler)) {
    return;
  }
  output_ = std::move(bytes);
  auto handle_write = [this, handler = std::move(handler)](error_code error, std::size_t /*byte_count*/) {
    std::string().swap(output_);
    handler(error);
  };
  if (tls_) {
    asio::async_write(*tls_, asio::buffer(output_), std::move(handle_write));
  } else {
    asio::async_write(socket_, asio::buffer(output_), std::move(handle_write));
  }
}

bool SocketStream::is_open_without_input() {
  char byte = 0;
  return input_.size() == 0 && ::recv(socket_.native_handle(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) < 0 &&
         errno == EAGAIN;
}

std::chrono::milliseconds SocketStream::measure_input_age() {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);  // A failure leaves the age 0.
  return std::max(std::chrono::milliseconds(info.tcpi_last_data_recv), kMaxKernelTick) - kMaxKernelTick;
}

void SocketStream::shut_down_sending() {
  error_code ignored;
  std::ignore = socket_.shutdown(asio::socket_base::shutdown_send, ignored);
}

void SocketStream::close() {
  error_code ignored;
  std::ignore = socket_.close(ignored);
}

}  // namespace pomona

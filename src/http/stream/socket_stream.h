// A TCP connection with or without TLS, as one stream type for Beast's operations. It erases the types of
// their handlers, so Asio's TLS templates are compiled once.
#pragma once

#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <absl/functional/any_invocable.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/buffer_traits.hpp>
#include <boost/beast/core/buffers_prefix.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/basic_parser.hpp>
#include <chrono>
#include <memory>

namespace boost::asio::ssl {
class context;  // NOLINT(readability-identifier-naming): declared by Asio.
}

namespace pomona {

// The capacities of an input buffer. Most messages fit the small one, so an open connection holds little
// memory. The large one also bounds chunk extensions and trailer fields, which Beast does not limit.
inline constexpr std::size_t kSmallInputBytes = 2048;
inline constexpr std::size_t kLargeInputBytes = 16384;

// http::async_read_some parses one part of a message, such as its header or a chunk, in each turn of the
// event loop. This parses the further parts that have already arrived.
template <bool IsRequest>
boost::system::error_code parse_buffered_input(boost::beast::http::basic_parser<IsRequest>& parser,
                                               boost::beast::flat_buffer& input) {
  boost::system::error_code error;
  while (!error && input.size() > 0 && !parser.is_done()) {
    input.consume(parser.put(input.cdata(), error));
  }
  return error == boost::beast::http::error::need_more ? boost::system::error_code() : error;
}

// One read and one write may be pending at a time. A handler must keep the stream alive until it is called.
class SocketStream {
 public:
  using executor_type = boost::asio::io_context::executor_type;
  using Socket = boost::asio::basic_stream_socket<boost::asio::ip::tcp, executor_type>;
  using Handler = absl::AnyInvocable<void(boost::system::error_code)>;
  using TransferHandler = absl::AnyInvocable<void(boost::system::error_code, std::size_t)>;

  explicit SocketStream(Socket socket);
  ~SocketStream();
  SocketStream(const SocketStream&) = delete;
  SocketStream& operator=(const SocketStream&) = delete;

  // Call it after a connect. The constructor does for a socket that is already connected.
  void set_socket_options();
  void accept_tls(boost::asio::ssl::context& context, Handler handler);
  // Fails unless the server's certificate is trusted and valid for `host`, a name or an IP address.
  void connect_tls(boost::asio::ssl::context& context, const std::string& host, Handler handler);
  // After a failed connect_tls, it names the defect of the certificate.
  [[nodiscard]] std::string describe_error(boost::system::error_code error) const;

  executor_type get_executor() { return socket_.get_executor(); }
  Socket& get_socket() { return socket_; }

  template <typename Buffers, typename Completion>
  void async_read_some(const Buffers& buffers, Completion&& handler) {
    const boost::asio::mutable_buffer space = boost::beast::buffers_front(buffers);
    read_bytes(space, std::forward<Completion>(handler));
  }

  // Joins `buffers`, because each would become a TLS record. As much as the socket takes is written before
  // this returns.
  template <typename Buffers, typename Completion>
  void async_write_some(const Buffers& buffers, Completion&& handler) {
    for (auto part = boost::asio::buffer_sequence_begin(buffers);
         part != boost::asio::buffer_sequence_end(buffers); ++part) {
      append_output(*part);
    }
    write_output(std::forward<Completion>(handler));
  }

  // Once `byte_count` further bytes have been read, a read fails with message_size.
  void set_read_limit(std::size_t byte_count) { read_limit_ = byte_count; }

  // Returns whether the peer has neither closed the connection nor sent anything.
  [[nodiscard]] bool is_open_without_input();
  // Returns whether the peer has closed its side, even if input is still unread.
  [[nodiscard]] bool has_peer_closed();
  // Returns a lower bound of the time since the kernel last received data, or established the connection.
  [[nodiscard]] std::chrono::milliseconds measure_input_age();
  // Returns the time since the kernel last sent data.
  [[nodiscard]] std::chrono::milliseconds measure_output_age();

  // Sends TLS's close_notify, and then the end of the TCP stream.
  void shut_down_sending(Handler handler);
  void close();

 private:
  struct TlsLayer;

  void read_bytes(boost::asio::mutable_buffer space, TransferHandler handler);
  std::size_t read_ready_records(boost::asio::mutable_buffer space);
  void append_output(boost::asio::const_buffer bytes);
  void write_output(TransferHandler handler);
  void post_error(TransferHandler handler, boost::system::error_code error);

  Socket socket_;
  std::unique_ptr<TlsLayer> tls_;
  // SSL_get_error(3) forbids further I/O after a protocol error, so each later operation only repeats it.
  boost::system::error_code tls_error_;
  std::size_t read_limit_ = SIZE_MAX;
  std::string output_;
};

}  // namespace pomona

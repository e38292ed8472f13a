// A TCP connection with or without TLS, behind one type. The HTTP server and the client share it, so Asio's
// stream templates are compiled once.
#pragma once

#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <chrono>
#include <functional>
#include <memory>

namespace boost::asio::ssl {
class context;  // NOLINT(readability-identifier-naming): declared by Asio.
}

namespace pomona {

// One read and one write may be pending at a time. A handler must keep the stream alive until it is called.
class SocketStream {
 public:
  using Handler = std::function<void(boost::system::error_code)>;

  // `socket` is connected.
  explicit SocketStream(boost::asio::ip::tcp::socket socket);
  ~SocketStream();
  SocketStream(const SocketStream&) = delete;
  SocketStream& operator=(const SocketStream&) = delete;

  void accept_tls(boost::asio::ssl::context& context, Handler handler);
  // Fails unless the server's certificate is trusted and valid for `host`, a name or an IP address.
  void connect_tls(boost::asio::ssl::context& context, const std::string& host, Handler handler);

  // Appends to get_input() whatever arrives next.
  void read_some(Handler handler);
  // Sends all of `bytes`. As much as the socket takes is written before this returns.
  void write_all(std::string bytes, Handler handler);

  boost::beast::flat_buffer& get_input() { return input_; }
  // Returns whether the peer has neither closed the connection nor sent anything. No read may be pending.
  [[nodiscard]] bool is_open_without_input();
  // Returns a lower bound of the time since the kernel last received data, or established the connection.
  [[nodiscard]] std::chrono::milliseconds measure_input_age();

  void shut_down_sending();
  void close();

 private:
  struct TlsLayer;

  // If the TLS session has failed, posts `handler` with that error and returns true.
  bool report_fatal_error(Handler& handler);
  // Returns the number of bytes that it appended to the input. It makes no system call.
  std::size_t read_buffered_records();

  boost::asio::ip::tcp::socket socket_;
  std::unique_ptr<TlsLayer> tls_;
  boost::beast::flat_buffer input_;
  bool was_last_read_full_ = false;
  std::string output_;
};

}  // namespace pomona

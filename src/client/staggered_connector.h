// Connects to the first of a host's addresses that answers. As in RFC 8305, the attempts overlap, so an
// address that drops packets delays the next one only briefly.
#pragma once

#include "http/stream/deadline_timer.h"
#include "http/stream/socket_stream.h"

#include <deque>
#include <vector>

namespace pomona {

class StaggeredConnector : public std::enable_shared_from_this<StaggeredConnector> {
 public:
  using Endpoints = std::vector<boost::asio::ip::tcp::endpoint>;

  // `handler` gets the connection in `socket`, or the last error. It must keep `socket` alive. Destroying the
  // result ends all attempts, and drops `handler`.
  static std::shared_ptr<StaggeredConnector> connect_socket(SocketStream::Socket& socket, Endpoints endpoints,
                                                            SocketStream::Handler handler);
  StaggeredConnector(SocketStream::Socket& socket, Endpoints endpoints, SocketStream::Handler handler);

 private:
  void start_next_attempt();
  void finish_attempt(std::size_t index, boost::system::error_code error);

  SocketStream::Socket& socket_;
  Endpoints endpoints_;
  SocketStream::Handler handler_;  // Null once it has been called.
  std::deque<SocketStream::Socket> attempts_;
  std::size_t failure_count_ = 0;
  DeadlineTimer timer_;
};

}  // namespace pomona

// Sends and receives encrypted datagrams in batches. The event loop and the liveness thread both use it.
#pragma once

#include <netinet/in.h>

#include <cstring>

#include "daemon/transport/datagram_cipher.h"
#include "daemon/transport/sockets.h"
#include "daemon/transport/stream.h"

namespace pomona {

// An address of IPv4 or IPv6.
struct DatagramAddress {
  sockaddr_in6 storage{};
  socklen_t length = 0;

  static DatagramAddress narrow(const SocketAddress& address);
  [[nodiscard]] SocketAddress widen() const;
  bool operator==(const DatagramAddress& other) const {
    return length == other.length && std::memcmp(&storage, &other.storage, length) == 0;
  }
};

struct DatagramTarget {
  int socket = -1;
  // The source, which a wildcard socket would take from the routing table. A NAT passes no other one.
  DatagramAddress own_address;
  DatagramAddress peer_address;  // Its length is 0 until the acceptor has learned it.
};

// A datagram that the kernel refuses is lost, like one that a firewall drops.
void send_datagram(const DatagramTarget& target, std::string_view datagram);

class DatagramBatch {
 public:
  void seal_datagram(DatagramSealer& sealer, const DatagramTarget& target, const DatagramContent& content);
  void send_datagrams(TransportCounters& counters);

 private:
  std::vector<std::pair<DatagramTarget, std::size_t>> datagrams_;  // With their sizes.
  std::string bytes_;
};

using DatagramHandler = std::function<void(std::span<unsigned char> datagram, const DatagramAddress& source,
                                           TimePoint read_time)>;

// Reads at least as many datagrams as a socket holds, and returns their number.
std::size_t receive_datagrams(int socket, TransportCounters& counters,
                              const DatagramHandler& handle_datagram);

// Returns a second socket with the address of `socket`. It gets the datagrams whose sequence numbers are at
// least kFirstLivenessSequence, so neither thread reads those of the other.
FileDescriptor open_liveness_socket(const FileDescriptor& socket);

}  // namespace pomona

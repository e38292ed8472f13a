// Non-blocking sockets, with the options that links and replica sessions need.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <tl/expected.hpp>
#include <vector>

#include "core/model/units.h"
#include "formats/config/endpoint.h"
#include "formats/files/file_descriptor.h"

namespace pomona {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = sizeof(storage);
};

// Returns the address of an endpoint whose host is an IP address. It never blocks.
std::optional<SocketAddress> parse_numeric_address(const Endpoint& endpoint);
// Returns at least one address. It blocks while a name server answers.
tl::expected<std::vector<SocketAddress>, std::string> resolve_addresses(const Endpoint& endpoint);
Endpoint convert_to_endpoint(const SocketAddress& address);

tl::expected<FileDescriptor, std::string> open_listener(const Endpoint& endpoint);
tl::expected<FileDescriptor, std::string> open_datagram_socket(const SocketAddress& address);
// Returns a UDP socket with the address and the port of `listener`.
tl::expected<FileDescriptor, std::string> open_datagram_socket(const FileDescriptor& listener);

struct PortPair {
  std::uint16_t own_port = 0;
  std::uint16_t peer_port = 0;
};

// Returns the ports of a connection whose ends have the same address.
std::optional<PortPair> find_local_ports(const FileDescriptor& socket);
std::optional<SocketAddress> find_own_address(const FileDescriptor& socket);
std::optional<SocketAddress> find_peer_address(const FileDescriptor& socket);

// The socket becomes writable once it is connected. A failure appears on its first read or write.
tl::expected<FileDescriptor, std::string> start_connect(const SocketAddress& address);

// Leaves the detection of failures to the link's lease: TCP gives up only after a minute without an answer.
void set_link_timeout(const FileDescriptor& socket);

// Raises the soft limit on open descriptors to the hard limit.
void raise_descriptor_limit();

}  // namespace pomona

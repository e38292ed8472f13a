#include "daemon/transport/sockets.h"

#include <fmt/core.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <array>
#include <cstring>

namespace pomona {
namespace {

struct SocketOption {
  int level;
  int name;
  int value;
};

// Accepted sockets inherit these from the listener.
constexpr auto kSocketOptions = std::to_array<SocketOption>({
    {SOL_SOCKET, SO_REUSEADDR, 1},
    {IPPROTO_TCP, TCP_NODELAY, 1},
    // A backlog stays in the router, which can still reorder and merge it.
    {IPPROTO_TCP, TCP_NOTSENT_LOWAT, 128 * 1024},
    // A replica session has no lease, so TCP detects a machine that is gone. The probes also keep the idle
    // stream of a link known to firewalls.
    {SOL_SOCKET, SO_KEEPALIVE, 1},
    {IPPROTO_TCP, TCP_KEEPIDLE, 3},
    {IPPROTO_TCP, TCP_KEEPINTVL, 1},
    {IPPROTO_TCP, TCP_USER_TIMEOUT, 6000},
});

tl::expected<std::vector<SocketAddress>, std::string> look_up_addresses(const Endpoint& endpoint, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int status = getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &list);
  if (status != 0) {
    return tl::unexpected(fmt::format("cannot resolve {}: {}", endpoint.host, gai_strerror(status)));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& address = addresses.emplace_back();
    address.length = entry->ai_addrlen;
    std::memcpy(&address.storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(list);
  return addresses;
}

const sockaddr* get_pointer(const SocketAddress& address) {
  return reinterpret_cast<const sockaddr*>(&address.storage);
}

// On failure the result is not open, and errno holds the cause.
FileDescriptor open_socket(const SocketAddress& address) {
  FileDescriptor result(socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  for (const auto& [level, name, value] : kSocketOptions) {
    if (!result.is_open() || setsockopt(result.get(), level, name, &value, sizeof(value)) != 0) {
      return FileDescriptor();
    }
  }
  return result;
}

}  // namespace

std::optional<SocketAddress> parse_numeric_address(const Endpoint& endpoint) {
  const auto addresses = look_up_addresses(endpoint, AI_NUMERICHOST);
  return addresses ? std::optional(addresses->front()) : std::nullopt;
}

tl::expected<std::vector<SocketAddress>, std::string> resolve_addresses(const Endpoint& endpoint) {
  return look_up_addresses(endpoint, 0);
}

Endpoint convert_to_endpoint(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{'0'};
  getnameinfo(get_pointer(address), address.length, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  return {.host = host.data(), .port = static_cast<std::uint16_t>(std::stoi(port.data()))};
}

tl::expected<FileDescriptor, std::string> open_listener(const Endpoint& endpoint) {
  const auto addresses = resolve_addresses(endpoint);
  if (!addresses) {
    return tl::unexpected(addresses.error());
  }
  const SocketAddress& address = addresses->front();
  FileDescriptor listener = open_socket(address);
  if (!listener.is_open() || bind(listener.get(), get_pointer(address), address.length) != 0 ||
      listen(listener.get(), SOMAXCONN) != 0) {
    const std::string cause = format_system_error();
    return tl::unexpected(fmt::format("cannot listen on {}: {}", format_endpoint(endpoint), cause));
  }
  return listener;
}

tl::expected<FileDescriptor, std::string> open_datagram_socket(const FileDescriptor& listener) {
  return open_datagram_socket(find_own_address(listener).value());
}

tl::expected<FileDescriptor, std::string> open_datagram_socket(const SocketAddress& address) {
  constexpr int kBufferBytes = 1 << 20;  // The kernel limits it to net.core.rmem_max.
  FileDescriptor result(socket(address.storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!result.is_open() ||
      setsockopt(result.get(), SOL_SOCKET, SO_RCVBUF, &kBufferBytes, sizeof(kBufferBytes)) != 0 ||
      bind(result.get(), get_pointer(address), address.length) != 0) {
    const std::string cause = format_system_error();
    return tl::unexpected(fmt::format("cannot listen on {} with UDP: {}",
                                      format_endpoint(convert_to_endpoint(address)), cause));
  }
  return result;
}

std::optional<SocketAddress> find_own_address(const FileDescriptor& socket) {
  SocketAddress address;
  const int status =
      getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address.storage), &address.length);
  return status == 0 ? std::optional(address) : std::nullopt;
}

std::optional<SocketAddress> find_peer_address(const FileDescriptor& socket) {
  SocketAddress address;
  const int status =
      getpeername(socket.get(), reinterpret_cast<sockaddr*>(&address.storage), &address.length);
  return status == 0 ? std::optional(address) : std::nullopt;
}

std::optional<PortPair> find_local_ports(const FileDescriptor& socket) {
  const auto own_address = find_own_address(socket);
  const auto peer_address = find_peer_address(socket);
  if (!own_address || !peer_address) {
    return std::nullopt;
  }
  const Endpoint own = convert_to_endpoint(*own_address);
  const Endpoint peer = convert_to_endpoint(*peer_address);
  return own.host == peer.host ? std::optional(PortPair{own.port, peer.port}) : std::nullopt;
}

tl::expected<FileDescriptor, std::string> start_connect(const SocketAddress& address) {
  FileDescriptor result = open_socket(address);
  if (!result.is_open() ||
      (connect(result.get(), get_pointer(address), address.length) != 0 && errno != EINPROGRESS)) {
    return tl::unexpected(format_system_error());
  }
  return result;
}

void set_link_timeout(const FileDescriptor& socket) {
  constexpr int kTimeoutMs = 60'000;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &kTimeoutMs, sizeof(kTimeoutMs));
}

void raise_descriptor_limit() {
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

}  // namespace pomona

#include "daemon/transport/trial_connection.h"

#include <poll.h>
#include <unistd.h>

#include "daemon/transport/clock.h"
#include "daemon/transport/tls_channel.h"

namespace pomona {
namespace {

bool wait_for_socket(const FileDescriptor& socket, short events, TimePoint deadline) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - read_monotonic_clock());
  pollfd request{.fd = socket.get(), .events = events};
  return timeout.count() > 0 && TEMP_FAILURE_RETRY(poll(&request, 1, static_cast<int>(timeout.count()))) == 1;
}

// One flight of a handshake always fits into the buffer of a new socket.
bool send_flight(const FileDescriptor& socket, TlsChannel& channel) {
  const std::string flight = channel.take_ciphertext();
  return flight.empty() || send(socket.get(), flight.data(), flight.size(), MSG_NOSIGNAL) > 0;
}

std::optional<TrialFailure> run_trial_handshake(TlsChannel& channel, const SocketAddress& address,
                                                TimePoint deadline) {
  const auto socket = start_connect(address);
  if (!socket) {
    return TrialFailure{false, socket.error()};
  }
  if (!wait_for_socket(*socket, POLLOUT, deadline)) {
    return TrialFailure{false, "the connection timed out"};
  }
  if (!send_flight(*socket, channel)) {
    return TrialFailure{false, format_system_error()};
  }
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> buffer{};
  std::string plaintext;
  while (!channel.is_established()) {
    if (!wait_for_socket(*socket, POLLIN, deadline)) {
      return TrialFailure{true, "the handshake timed out"};
    }
    const ssize_t size = recv(socket->get(), buffer.data(), buffer.size(), 0);
    if (size <= 0) {
      return TrialFailure{true, size == 0 ? "the peer refused the handshake" : format_system_error()};
    }
    if (auto result = channel.decrypt({buffer.data(), static_cast<std::size_t>(size)}, plaintext); !result) {
      return TrialFailure{true, std::move(result.error())};
    }
    if (!send_flight(*socket, channel)) {
      return TrialFailure{true, format_system_error()};
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<TrialFailure> run_trial_connection(const TlsContext& context, const std::string& dialer,
                                                 const std::string& acceptor, const Endpoint& endpoint,
                                                 Duration timeout) {
  const auto addresses = resolve_addresses(endpoint);
  if (!addresses) {
    return TrialFailure{false, addresses.error()};
  }
  TrialFailure first_failure;
  for (const SocketAddress& address : *addresses) {
    const TimePoint deadline = read_monotonic_clock() + timeout;
    for (const NetworkKey& key : context.get_keys()) {
      TlsChannel channel(context,
                         {.key_id = key.id, .dialer = dialer, .acceptor = acceptor, .is_trial = true}, key);
      std::optional<TrialFailure> failure = run_trial_handshake(channel, address, deadline);
      if (!failure) {
        return std::nullopt;
      }
      if (first_failure.cause.empty() || (failure->is_reachable && !first_failure.is_reachable)) {
        first_failure = std::move(*failure);
      }
    }
  }
  return first_failure;
}

}  // namespace pomona

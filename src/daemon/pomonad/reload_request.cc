#include "daemon/pomonad/reload_request.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <unistd.h>

// Asio 1.74 uses <utility> without including it.
#include <utility>
// clang-format off
#include <boost/asio/io_context.hpp>
// clang-format on
#include <boost/asio/local/datagram_protocol.hpp>
#include <csignal>
#include <filesystem>
#include <optional>

#include "formats/files/file_descriptor.h"

namespace pomona {
namespace {

using Datagram = boost::asio::local::datagram_protocol;

// Two reloads, since one may be running, each of which may move tunnels for some seconds.
constexpr std::chrono::seconds kVerdictTimeout{30};
// The kernel merges a signal with a pending one, so it is repeated until the router has acknowledged it.
constexpr std::chrono::milliseconds kSignalInterval{250};
constexpr std::size_t kMaxVerdictBytes = 4096;

Datagram::endpoint get_verdict_endpoint(pid_t sender) {
  return {'\0' + fmt::format("pomonad-reload-{}", sender)};
}

Datagram::endpoint get_acknowledgment_endpoint(pid_t sender) {
  return {get_verdict_endpoint(sender).path() + "-acknowledgment"};
}

void send_datagram(const Datagram::endpoint& endpoint, const std::string& message) {
  const FileDescriptor descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sendto(descriptor.get(), message.data(), message.size(), MSG_DONTWAIT, endpoint.data(), endpoint.size());
}

// Returns the file of the namespace of `process`, if it is known to differ from that of this process.
std::optional<std::string> find_foreign_namespace(pid_t process, std::string_view type) {
  const std::string file = fmt::format("/proc/{}/ns/{}", process, type);
  std::error_code error;
  const bool is_shared = std::filesystem::equivalent(file, fmt::format("/proc/self/ns/{}", type), error);
  return is_shared || error || !std::filesystem::exists(file, error) ? std::nullopt : std::optional(file);
}

}  // namespace

ReloadVerdict request_reload(pid_t router) {
  // An abstract socket exists only in its network namespace.
  if (const auto file = find_foreign_namespace(router, "net")) {
    const FileDescriptor descriptor(open(file->c_str(), O_RDONLY | O_CLOEXEC));
    if (setns(descriptor.get(), CLONE_NEWNET) != 0) {
      return tl::unexpected(
          fmt::format("cannot enter the network namespace of the process {}: {}; it was not reloaded", router,
                      format_system_error()));
    }
  }
  // A signal from outside the receiver's PID namespace has the sender 0.
  const pid_t sender = find_foreign_namespace(router, "pid") ? 0 : getpid();
  boost::asio::io_context io;
  Datagram::socket socket(io, get_verdict_endpoint(sender));
  Datagram::socket acknowledgment_socket(io, get_acknowledgment_endpoint(sender));
  bool is_acknowledged = false;
  acknowledgment_socket.async_wait(Datagram::socket::wait_read,
                                   [&](const auto& /*error*/) { is_acknowledged = true; });
  ReloadVerdict verdict = tl::unexpected(fmt::format(
      "the process {} gave no verdict within {} s; see its log", router, kVerdictTimeout.count()));
  std::string message(kMaxVerdictBytes, '\0');
  socket.async_receive(boost::asio::buffer(message),
                       [&](const boost::system::error_code& error, std::size_t size) {
                         if (!error) {
                           verdict = size == 0 ? ReloadVerdict() : tl::unexpected(message.substr(0, size));
                         }
                         io.stop();
                       });
  const auto deadline = std::chrono::steady_clock::now() + kVerdictTimeout;
  while (!io.stopped() && std::chrono::steady_clock::now() < deadline) {
    if (kill(router, is_acknowledged ? 0 : SIGHUP) != 0) {
      return tl::unexpected(fmt::format("cannot signal the process {}: {}", router, format_system_error()));
    }
    io.run_for(kSignalInterval);
  }
  return verdict;
}

void acknowledge_reload_request(pid_t sender) {
  send_datagram(get_acknowledgment_endpoint(sender), "");
}

void send_reload_verdict(pid_t sender, const ReloadVerdict& verdict) {
  send_datagram(get_verdict_endpoint(sender), verdict ? "" : verdict.error().substr(0, kMaxVerdictBytes));
}

}  // namespace pomona

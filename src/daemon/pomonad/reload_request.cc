#include "daemon/pomonad/reload_request.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sched.h>
#include <unistd.h>

// Asio 1.74 uses <utility> without including it.
#include <utility>
// clang-format off
#include <boost/asio/local/datagram_protocol.hpp>
// clang-format on
#include <csignal>
#include <filesystem>
#include <optional>
#include <thread>

#include "formats/files/file_descriptor.h"

namespace pomona {
namespace {

using Clock = std::chrono::steady_clock;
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

// Commands with the sender 0 share their endpoints, so this waits for another one to end.
FileDescriptor bind_receiver(const Datagram::endpoint& endpoint, Clock::time_point deadline) {
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const int is_enabled = 1;
  setsockopt(descriptor.get(), SOL_SOCKET, SO_PASSCRED, &is_enabled, sizeof(is_enabled));
  while (bind(descriptor.get(), endpoint.data(), endpoint.size()) != 0) {
    if (errno != EADDRINUSE || Clock::now() >= deadline) {
      throw std::system_error(errno, std::generic_category(), "cannot listen for the verdict");
    }
    std::this_thread::sleep_for(kSignalInterval);
  }
  return descriptor;
}

// Returns the next queued datagram of `router`, and drops those of other processes before it.
std::optional<std::string> receive_datagram(const FileDescriptor& descriptor, pid_t router) {
  while (true) {
    std::string text(kMaxVerdictBytes, '\0');
    iovec buffer{text.data(), text.size()};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred))> control{};
    msghdr message{
        .msg_iov = &buffer, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
    const ssize_t size = recvmsg(descriptor.get(), &message, 0);
    if (size < 0) {
      return std::nullopt;
    }
    ucred credentials{};
    std::memcpy(&credentials, CMSG_DATA(reinterpret_cast<cmsghdr*>(control.data())), sizeof(credentials));
    if (credentials.pid == router) {
      return text.substr(0, size);
    }
  }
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
  const FileDescriptor verdicts = bind_receiver(get_verdict_endpoint(sender), Clock::now() + kVerdictTimeout);
  const Clock::time_point deadline = Clock::now() + kVerdictTimeout;
  const FileDescriptor acknowledgments = bind_receiver(get_acknowledgment_endpoint(sender), deadline);
  for (bool is_acknowledged = false; Clock::now() < deadline;) {
    if (kill(router, is_acknowledged ? 0 : SIGHUP) != 0) {
      return tl::unexpected(fmt::format("cannot signal the process {}: {}", router, format_system_error()));
    }
    pollfd request{.fd = verdicts.get(), .events = POLLIN};
    poll(&request, 1, kSignalInterval.count());
    if (const auto message = receive_datagram(verdicts, router)) {
      return message->empty() ? ReloadVerdict() : tl::unexpected(*message);
    }
    is_acknowledged = is_acknowledged || receive_datagram(acknowledgments, router);
  }
  return tl::unexpected(fmt::format("the process {} gave no verdict within {} s; see its log", router,
                                    kVerdictTimeout.count()));
}

void acknowledge_reload_request(pid_t sender) {
  send_datagram(get_acknowledgment_endpoint(sender), "");
}

void send_reload_verdict(pid_t sender, const ReloadVerdict& verdict) {
  send_datagram(get_verdict_endpoint(sender), verdict ? "" : verdict.error().substr(0, kMaxVerdictBytes));
}

}  // namespace pomona

#include "daemon/pomonad/reload_request.h"

#include <fmt/core.h>
#include <unistd.h>

// Asio 1.74 uses <utility> without including it.
#include <utility>
// clang-format off
#include <boost/asio/io_context.hpp>
// clang-format on
#include <boost/asio/local/datagram_protocol.hpp>
#include <csignal>

#include "formats/files/file_descriptor.h"

namespace pomona {
namespace {

using Datagram = boost::asio::local::datagram_protocol;

// Two reloads, since one may be running, each of which may move tunnels for some seconds.
constexpr std::chrono::seconds kVerdictTimeout{30};
constexpr std::size_t kMaxVerdictBytes = 4096;

Datagram::endpoint get_verdict_endpoint(pid_t sender) {
  return {'\0' + fmt::format("pomonad-reload-{}", sender)};
}

}  // namespace

ReloadVerdict request_reload(pid_t router) {
  boost::asio::io_context io;
  Datagram::socket socket(io, get_verdict_endpoint(getpid()));
  if (kill(router, SIGHUP) != 0) {
    return tl::unexpected(fmt::format("cannot signal the process {}: {}", router, format_system_error()));
  }
  ReloadVerdict verdict = tl::unexpected(fmt::format(
      "the process {} gave no verdict within {} s; see its log", router, kVerdictTimeout.count()));
  std::string message(kMaxVerdictBytes, '\0');
  socket.async_receive(boost::asio::buffer(message),
                       [&](const boost::system::error_code& error, std::size_t size) {
                         if (!error) {
                           verdict = size == 0 ? ReloadVerdict() : tl::unexpected(message.substr(0, size));
                         }
                       });
  io.run_for(kVerdictTimeout);
  return verdict;
}

void send_reload_verdict(pid_t sender, const ReloadVerdict& verdict) {
  const std::string message = verdict ? "" : verdict.error().substr(0, kMaxVerdictBytes);
  const Datagram::endpoint endpoint = get_verdict_endpoint(sender);
  const FileDescriptor descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sendto(descriptor.get(), message.data(), message.size(), MSG_DONTWAIT, endpoint.data(), endpoint.size());
}

}  // namespace pomona

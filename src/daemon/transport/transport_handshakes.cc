// The part of Transport that opens connections: dialing, accepting and admission.
#include <fmt/core.h>

#include "daemon/transport/clock.h"
#include "daemon/transport/transport.h"

namespace pomona {

Connection& Transport::add_connection(FileDescriptor socket, Connection::Peer peer) {
  const Connection::Environment environment{.poller = poller_, .listener = *this, .counters = counters_};
  Connection& connection = *connections_.emplace_back(std::make_unique<Connection>(
      environment, std::move(socket), std::move(peer), settings_.hold_time + handshake_grace_));
  schedule_connection(connection);
  return connection;
}

void Transport::run_dialers(TimePoint now) {
  if (now < next_dial_time_) {
    return;
  }
  const auto is_waiting = [](const Stream& stream) { return stream.dialer && stream.connection == nullptr; };
  TimePoint next_dial_time = kNever;
  // A handshake costs as much as dozens of frames, so the host gets control between two.
  bool has_dialed = false;
  for (auto& [id, stream] : streams_) {
    if (!has_dialed && is_waiting(stream) && now >= stream.dialer->get_next_attempt_time()) {
      dial_stream(id, stream, now);
      has_dialed = stream.connection != nullptr;
    }
    if (is_waiting(stream) && stream.emulated_state != EmulationState::kSignal) {
      next_dial_time = std::min(next_dial_time, stream.dialer->get_next_attempt_time());
    }
  }
  next_dial_time_ = next_dial_time;
}

void Transport::dial_stream(const StreamId& id, Stream& stream, TimePoint now) {
  if (!can_connect(stream.emulated_state)) {
    stream.dialer->skip_attempt(now);
    return;
  }
  auto socket = stream.dialer->dial(now);
  if (!socket) {
    report_dial_failure(stream, socket.error());
    return;
  }
  if (!socket->is_open()) {
    return;
  }
  Connection& connection = add_connection(std::move(*socket), {.stream = id, .is_dialed = true});
  stream.connection = &connection;
  connection.set_emulation(stream.emulated_delay, EmulationState::kUp);
  const std::vector<NetworkKey>& keys = settings_.tls.get_keys();
  // Each key is tried at each address, so any key that both ends list is found.
  const NetworkKey& key = keys[stream.dialer->get_failed_pass_count() % keys.size()];
  connection.start_dialing(
      settings_.tls,
      {.key_id = key.id, .dialer = settings_.name, .acceptor = stream.peer, .link = stream.link}, key,
      stream.previous_group);
}

void Transport::report_dial_failure(Stream& stream, std::string_view cause) {
  if (std::exchange(stream.last_failure, cause) != cause) {
    report_failure_("dial_failed", fmt::format("{} at {}: {}", describe_stream(stream),
                                               format_endpoint(stream.dialer->get_endpoint()), cause));
  }
}

void Transport::accept_connection() {
  SocketAddress address;
  FileDescriptor socket(accept4(listener_.get(), reinterpret_cast<sockaddr*>(&address.storage),
                                &address.length, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket.is_open()) {
    if (errno != EAGAIN && errno != ECONNABORTED) {
      // The listener stays readable while descriptors or memory are exhausted, so it is paused.
      report_failure_("accept_failed", format_system_error());
      listener_watch_.set_events(0);
      accept_resume_time_ = read_monotonic_clock() + Dialer::kMaxRetryInterval;
    }
    return;
  }
  Connection& connection =
      add_connection(std::move(socket), {.address = format_endpoint(convert_to_endpoint(address))});
  connection.start_accepting(settings_.tls, [this, &connection](const Preamble& preamble) {
    return admit_dialer(connection, preamble);
  });
  limit_unauthenticated_connections();
}

void Transport::limit_unauthenticated_connections() {
  const auto is_unauthenticated = [](const std::unique_ptr<Connection>& connection) {
    return connection->get_phase() == Connection::Phase::kHandshaking && !connection->get_peer().is_dialed;
  };
  const std::size_t limit = settings_.max_unauthenticated_connections;
  // The oldest is evicted, so that idle connections cannot lock out a neighbor.
  if (std::cmp_greater(std::ranges::count_if(connections_, is_unauthenticated), limit)) {
    (*std::ranges::find_if(connections_, is_unauthenticated))
        ->fail(fmt::format("more than {} connections are unauthenticated", limit));
  }
}

tl::expected<NetworkKey, std::string> Transport::admit_dialer(Connection& connection,
                                                              const Preamble& preamble) {
  const auto refuse = [&](const std::string& cause) {
    return tl::unexpected(fmt::format("{} {}", preamble.dialer, cause));
  };
  const std::vector<NetworkKey>& keys = settings_.tls.get_keys();
  const auto key = std::ranges::find(keys, preamble.key_id, &NetworkKey::id);
  if (key == keys.end()) {
    return refuse("uses a network key that this router does not list");
  }
  if (preamble.acceptor != settings_.name || preamble.dialer == settings_.name) {
    return refuse(fmt::format("dialed router {}, but this is {}", preamble.acceptor, settings_.name));
  }
  if (preamble.is_trial) {
    return *key;
  }
  if (preamble.link.empty()) {
    connection.get_peer().stream = SessionId{.owner = preamble.dialer, .replica = settings_.name};
    return *key;
  }
  const auto entry = streams_.find(make_link_id(preamble.link));
  if (entry == streams_.end() || entry->second.peer != preamble.dialer || entry->second.dialer) {
    return refuse(fmt::format("dialed link {}, which this router does not accept from it", preamble.link));
  }
  if (!can_connect(entry->second.emulated_state)) {
    return refuse(fmt::format("dialed link {}, which is cut", preamble.link));
  }
  connection.get_peer().stream = entry->first;
  connection.set_emulation(entry->second.emulated_delay, EmulationState::kUp);
  return *key;
}

}  // namespace pomona

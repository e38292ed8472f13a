// The part of Transport that carries the datagrams of a restart.
#include "daemon/transport/clock.h"
#include "daemon/transport/transport.h"

namespace pomona {

void Transport::prepare_restart_paths(std::span<const LinkId> links) {
  for (const LinkId link : links) {
    if (const Connection* connection = find_announced_connection(link)) {
      import_restart_path(link, restart_datagrams_.export_path(link, *connection));
    }
  }
}

std::map<LinkId, RestartPath> Transport::export_restart_paths() {
  std::map<LinkId, RestartPath> paths;
  for (const TransportLink& settings : settings_.links) {
    const LinkId link = make_link_id(settings.name);
    if (const Connection* connection = find_announced_connection(link)) {
      paths.emplace(link, restart_datagrams_.export_path(link, *connection));
    }
  }
  return paths;
}

// The neighbor keeps its listener, whereas a reload may have changed the configured address, and a lookup of
// its name could outlast the retained adjacency.
void Transport::import_restart_path(LinkId link, const RestartPath& path) {
  restart_datagrams_.set_path(link, path);
  if (path.route.is_dialed) {
    set_next_address(link, path.route.peer_address);
  }
}

std::map<std::string, SocketAddress> Transport::list_replica_addresses() {
  std::map<std::string, SocketAddress> addresses;
  for (const auto& [replica, endpoint] : settings_.replicas) {
    const Connection* connection = find_announced_connection(SessionId{settings_.name, replica});
    if (const auto address =
            connection != nullptr ? find_peer_address(connection->get_socket()) : std::nullopt) {
      addresses.emplace(replica, *address);
    }
  }
  return addresses;
}

void Transport::set_next_address(const StreamId& id, const SocketAddress& address) {
  if (const auto stream = streams_.find(id); stream != streams_.end() && stream->second.dialer) {
    stream->second.dialer->set_next_address(address);
  }
}

std::map<std::string, std::string> Transport::list_tls_groups() {
  std::map<std::string, std::string> groups;
  for (const TransportLink& link : settings_.links) {
    if (const Connection* connection = find_announced_connection(make_link_id(link.name))) {
      groups.emplace(link.name, connection->get_tls().get_group());
    }
  }
  return groups;
}

void Transport::send_restart_datagrams(std::span<const LinkFrame> datagrams) {
  if (datagrams.empty()) {
    return;
  }
  apply_due_emulation_states();
  const TimePoint now = read_monotonic_clock();
  for (const auto& [link, bytes] : datagrams) {
    if (const auto entry = streams_.find(link); entry != streams_.end()) {
      const Stream& stream = entry->second;
      restart_datagrams_.queue_datagram(
          link, bytes, {stream.emulated_delay, stream.emulated_state, stream.emulated_loss_probability}, now);
    }
  }
  restart_datagrams_.flush_datagrams(now);
  datagrams_.read_promptly_until(now + settings_.hold_time);
}

bool Transport::receive_restart_datagram(std::span<unsigned char> datagram, const SocketAddress& source) {
  std::optional<LinkFrame> frame = restart_datagrams_.open_datagram(datagram, source);
  const auto entry = frame ? streams_.find(frame->link) : streams_.end();
  if (frame && entry != streams_.end() && entry->second.emulated_state != EmulationState::kSignal) {
    events_.push_event({frame->link, StreamEvent::Kind::kRestartDatagram, std::move(frame->bytes)});
  }
  return frame.has_value();
}

}  // namespace pomona

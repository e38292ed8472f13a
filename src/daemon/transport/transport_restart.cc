// The part of Transport that carries the datagrams of a restart.
#include "daemon/transport/clock.h"
#include "daemon/transport/transport.h"

namespace pomona {

void Transport::prepare_restart_paths(std::span<const LinkId> links) {
  for (const LinkId link : links) {
    if (const Connection* connection = find_announced_connection(link)) {
      const RestartPath path = restart_datagrams_.export_path(link, *connection);
      restart_datagrams_.set_path(link, path);
      // The neighbor keeps its listener, whereas a reload may have changed the configured address.
      if (const std::unique_ptr<Dialer>& dialer = streams_.at(link).dialer; dialer && path.route.is_dialed) {
        dialer->set_next_address(path.route.peer_address);
      }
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

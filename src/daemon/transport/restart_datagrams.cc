#include "daemon/transport/restart_datagrams.h"

namespace pomona {
namespace {

// The keepalives of a connection never reach this epoch, and a restart needs no second one.
constexpr std::uint64_t kRestartEpoch = UINT64_MAX;

}  // namespace

RestartPath RestartDatagrams::export_path(LinkId link, const Connection& connection) const {
  const DatagramRoute route = sockets_.get_route(link);
  return {.sending_secrets = connection.get_tls().export_datagram_secrets(!route.is_dialed, kRestartEpoch),
          .receiving_secrets = connection.get_tls().export_datagram_secrets(route.is_dialed, kRestartEpoch),
          .route = route};
}

void RestartDatagrams::set_path(LinkId link, const RestartPath& path) {
  if (const auto entry = links_.find(link);
      entry != links_.end() && entry->second.sending_key == path.sending_secrets.key) {
    entry->second.route = path.route;
    return;
  }
  const auto make_source = [](const DatagramSecrets& secrets) {
    return [secrets](std::uint64_t /*epoch*/) { return secrets; };
  };
  links_.insert_or_assign(
      link, Link{path.route, path.sending_secrets.key, DatagramSealer(make_source(path.sending_secrets)),
                 DatagramOpener(make_source(path.receiving_secrets))});
}

void RestartDatagrams::queue_datagram(LinkId link, std::string payload, const DatagramEmulation& emulation,
                                      TimePoint now) {
  const bool is_lost = emulation.loss_probability > 0 &&
                       PacketLoss(emulation.loss_probability, std::random_device()()).draw_loss();
  if (links_.contains(link) && emulation.state == EmulationState::kUp && !is_lost) {
    queue_.emplace(now + emulation.delay, LinkFrame{link, std::move(payload)});
  }
}

void RestartDatagrams::handle_cut(LinkId link) {
  std::erase_if(queue_, [link](const auto& entry) { return entry.second.link == link; });
}

void RestartDatagrams::flush_datagrams(TimePoint now) {
  for (; get_next_deadline() <= now; queue_.erase(queue_.begin())) {
    const auto& [id, payload] = queue_.begin()->second;
    Link& link = links_.at(id);
    std::string datagram;
    link.sealer.seal_datagram({.payload = payload}, datagram);
    sockets_.send_datagram(link.route, datagram);
  }
}

std::optional<LinkFrame> RestartDatagrams::open_datagram(std::span<unsigned char> datagram,
                                                         const SocketAddress& source) {
  for (auto& [id, link] : links_) {
    const std::uint64_t old_sequence = link.opener.get_highest_sequence();
    if (const auto content = link.opener.open_datagram(datagram)) {
      if (!link.route.is_dialed && link.opener.get_highest_sequence() > old_sequence) {
        link.route.peer_address = source;
      }
      return LinkFrame{id, std::string(content->payload)};
    }
  }
  return std::nullopt;
}

}  // namespace pomona

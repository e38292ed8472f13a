// The datagrams of a link whose connection has ended in a restart. Their keys come from that connection,
// which has not used them, and pass to the next program. See docs/protocol/restart.md.
#pragma once

#include <map>

#include "daemon/transport/datagram_links.h"

namespace pomona {

// What one end needs of its last connection.
struct RestartPath {
  DatagramSecrets sending_secrets;
  DatagramSecrets receiving_secrets;
  DatagramRoute route;
};

// What the emulation does to the datagrams that an end sends.
struct DatagramEmulation {
  Duration delay{};
  EmulationState state = EmulationState::kUp;
  double loss_probability = 0;
};

class RestartDatagrams {
 public:
  explicit RestartDatagrams(DatagramLinks& sockets) : sockets_(sockets) {}

  // Requires that `connection` is the established one of `link`.
  [[nodiscard]] RestartPath export_path(LinkId link, const Connection& connection) const;
  // A path with the secrets of the current one keeps its sequence numbers, so no nonce repeats.
  void set_path(LinkId link, const RestartPath& path);
  [[nodiscard]] bool has_path(LinkId link) const { return links_.contains(link); }

  // Does nothing unless `link` has a path.
  void queue_datagram(LinkId link, std::string payload, const DatagramEmulation& emulation, TimePoint now);
  // Drops what is in flight on `link`.
  void handle_cut(LinkId link);
  void flush_datagrams(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const {
    return queue_.empty() ? kNever : queue_.begin()->first;
  }

  // Returns nullopt unless `datagram` is authentic and fresh. It is decrypted in place.
  std::optional<LinkFrame> open_datagram(std::span<unsigned char> datagram, const SocketAddress& source);

 private:
  struct Link {
    DatagramRoute route;
    decltype(DatagramSecrets::key) sending_key;
    DatagramSealer sealer;
    DatagramOpener opener;
  };

  DatagramLinks& sockets_;
  std::map<LinkId, Link> links_;
  std::multimap<TimePoint, LinkFrame> queue_;  // By the end of the emulated delay.
};

}  // namespace pomona

// Carries the keepalive datagrams of all links of a router on its UDP socket. Each belongs to an established
// connection, whose keys, peer and emulation it uses. See docs/protocol/keepalives.md.
//
// While all links end on this machine, a datagram wakes nobody. It carries its arrival time, and the router
// reads it before a lease or evidence may expire.
#pragma once

#include <list>

#include "daemon/transport/connection.h"
#include "daemon/transport/liveness_path.h"
#include "daemon/transport/stall_announcer.h"

namespace pomona {

// Between which addresses the datagrams of a link travel.
struct DatagramRoute {
  bool is_dialed = false;
  SocketAddress own_address;   // Of the connection.
  SocketAddress peer_address;  // Its length is 0 until the acceptor has learned it.
};

class DatagramLinks {
 public:
  // Gets each datagram of no connection, and returns whether it has accepted it.
  using OtherDatagramHandler = std::function<bool(std::span<unsigned char>, const SocketAddress& source)>;

  DatagramLinks(const Connection::Environment& environment, FileDescriptor socket,
                OtherDatagramHandler handle_other_datagram);

  // `connection` is established, and is removed before it is closed.
  void add_connection(LinkId link, Connection& connection);
  void remove_connection(const Connection& connection);

  // Does nothing if `link` has no connection, or its peer's address is not known yet.
  void queue_datagram(LinkId link, std::string_view payload, TimePoint now);
  // Sends the queued datagrams that are due.
  void flush_datagrams(TimePoint now);
  // Reports the datagrams that have arrived. After a long stall, each link also reports its own notice.
  void read_datagrams();
  // When flush_datagrams next has a datagram to send, or kNever.
  [[nodiscard]] TimePoint get_next_deadline() const;

  // Unless this is called again, each link without a liveness path gets an empty datagram `timeout` after
  // `time`. The StallAnnouncer and its thread exist only while there is a `timeout`.
  void set_keepalive_deadline(TimePoint time, std::optional<Duration> timeout);
  // The emulation has changed for a link.
  void invalidate_stall_notices() { are_notices_valid_ = false; }
  // Seals new notices if the last ones are sent or invalid.
  void update_stall_notices();

  // Returns nullptr unless `link` has a connection without such a path. So its keys get only one counter.
  std::shared_ptr<LivenessPath> open_liveness_path(LinkId link, LivenessSessionId session);
  // Passes the emulation of `link` to its path, if it has one.
  void update_liveness_path(LinkId link, TimePoint scheduled_cut_time, double loss_probability);
  [[nodiscard]] int get_liveness_socket() const { return sockets_.front().liveness_descriptor.get(); }

  // These serve the datagrams of a restart. `link` has a connection.
  [[nodiscard]] DatagramRoute get_route(LinkId link);
  void send_datagram(const DatagramRoute& route, std::string_view datagram);
  // Until `time`, each arrival wakes the router.
  void read_promptly_until(TimePoint time);
  [[nodiscard]] int get_socket() const { return sockets_.front().descriptor.get(); }

 private:
  struct Socket {
    Socket(DatagramLinks& owner, FileDescriptor socket);

    FileDescriptor descriptor;
    FileDescriptor liveness_descriptor;
    Poller::Watch watch;
    std::string host;
  };

  struct Link {
    LinkId id{};
    Connection* connection = nullptr;
    Socket* socket = nullptr;
    DatagramTarget target;
    bool is_dialed = false;
    bool is_local = false;        // As of the last datagram.
    std::uint8_t notice_age = 0;  // The datagrams that were sealed after the stall notice.
    DatagramSealer sealer;
    DatagramOpener opener;
    PeerAddressSelector address_selector;
    TimePoint keepalive_time;  // When the newest keepalive was read, or else the connection was established.
    std::shared_ptr<LivenessPath> liveness_path;
  };

  // One that waits for the emulated delay.
  struct HeldDatagram {
    LinkId link{};
    TimePoint due_time;
    std::string payload;
  };

  Link* find_link(LinkId id);
  Socket& choose_dialer_socket(const SocketAddress& own_address);
  void seal_datagram(Link& link, const DatagramContent& content);
  void handle_datagram(std::span<unsigned char> datagram, const DatagramAddress& source, TimePoint now);
  void report_datagram(const Link& link, std::string payload, TimePoint arrival_time);
  void update_watch();

  Connection::Environment environment_;
  OtherDatagramHandler handle_other_datagram_;
  std::optional<TimePoint> prompt_reading_end_;
  std::list<Socket> sockets_;  // The first has the port of the listener.
  std::vector<Link> links_;
  std::vector<HeldDatagram> outgoing_;  // To other machines.
  std::vector<HeldDatagram> incoming_;  // From this machine.
  DatagramBatch batch_;
  bool are_notices_valid_ = false;
  std::optional<StallAnnouncer> announcer_;  // It uses `sockets_`, so it ends first.
};

}  // namespace pomona

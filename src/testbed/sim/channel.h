// The transport of one link or one replica session: the successive connections between two hosts. The
// initiator opens a connection whenever it has none, and retries every 250 ms.
#pragma once

#include <array>
#include <memory>
#include <variant>

#include "emulation/delay_line.h"
#include "emulation/packet_loss.h"
#include "testbed/sim/host.h"

namespace pomona {

// For each direction: when its last segment has been transmitted.
using Bottleneck = std::array<TimePoint, 2>;

// What a link's transport network does to both its directions, beyond their propagation delay.
struct LinkConditions {
  Duration queueing_delay{};
  std::int64_t rate_kbps = 0;    // 0: unlimited.
  std::int64_t burst_bytes = 0;  // The size of a token bucket, which an idle link passes at once.
  // Links with the same one share `rate_kbps`.
  std::shared_ptr<Bottleneck> bottleneck;
  double packet_loss = 0;  // A probability, for segments and datagrams.
  // These apply only to datagrams. A firewall is a loss of 1.
  double datagram_loss = 0;
  double datagram_duplication = 0;
  Duration datagram_jitter{};  // The most by which a datagram is late. It then passes no frame, but frames
                               // pass it.
  Duration stream_jitter{};    // The same for a frame, which datagrams pass.
};

class Channel {
 public:
  using Identity = std::variant<LinkId, SessionId>;
  using Delays = std::array<Duration, 2>;  // Of what the initiator sends, and of what the acceptor sends.

  Channel(Environment& environment, Identity identity, SimulatedHost& initiator, SimulatedHost& acceptor,
          Delays delays);

  // `host` is the end that acts: the initiator or the acceptor.
  void send_frame(const SimulatedHost& host, std::string bytes);
  void send_datagram(const SimulatedHost& host, const std::string& bytes);
  // The session lasts as long as the current connection.
  void set_liveness_session(const SimulatedHost& host, LivenessSessionId session);
  void send_liveness_datagram(const SimulatedHost& host, LivenessSessionId session, const std::string& bytes);
  void prepare_restart_path(const SimulatedHost& host) { ends_[get_end_index(host)].has_restart_path = true; }
  void send_restart_datagram(const SimulatedHost& host, const std::string& bytes);
  void close_connection(const SimulatedHost& host);
  void set_emulation_state(const SimulatedHost& host, EmulationState state);
  // An end that is not configured has no connection, and neither opens nor accepts one.
  void set_configured(const SimulatedHost& host, bool is_configured);
  void handle_host_killed(const SimulatedHost& host, bool is_power_loss);

  // Applies to the frames that are sent from now on.
  void set_conditions(const LinkConditions& conditions);

  // Delivers what a pause or a partition has held back, and lets the initiator connect.
  void resume_traffic();

  // A partition delays the stream, as TCP retransmits it, and lets no new connection through.
  void set_partitioned(bool is_partitioned);
  // Both ends see their connection fail, as after a TCP timeout.
  void reset_connection();

  [[nodiscard]] const Identity& get_identity() const { return identity_; }

 private:
  static constexpr std::size_t kInitiator = 0;
  static constexpr std::size_t kAcceptor = 1;

  // What one end sends on one connection.
  struct Direction {
    DelayLine line;
    std::uint64_t boot_id = 0;  // Of the sending process.
    LivenessSessionId liveness_session{};
    std::size_t unread_bytes = 0;
    TimePoint serialized_until;  // When its last segment has been transmitted at the link's rate,
    TimePoint queued_until;      // and when it has left the queue.
    TimePoint last_datagram_arrival;
    std::vector<std::shared_ptr<const std::string>> due_datagrams;
    bool is_writable = true;
    bool is_closed = false;
  };
  using Connection = std::shared_ptr<std::array<Direction, 2>>;

  struct End {
    SimulatedHost* host = nullptr;
    EmulationState emulation_state = EmulationState::kUp;
    bool is_configured = false;
    bool has_restart_path = false;
    std::uint64_t cut_count = 0;
    Connection connection;  // As the router knows it. It changes only in a slice, or with a kill.
  };

  [[nodiscard]] std::size_t get_end_index(const SimulatedHost& host) const;
  [[nodiscard]] bool can_end_connect(std::size_t end_index) const;
  void schedule_handshake(Duration backoff);
  void finish_handshake();
  void post_connected(const Connection& connection, std::size_t end_index);
  void post_frame(const Connection& connection, std::size_t end_index, std::string bytes);
  void post_datagram(const Connection& connection, std::size_t end_index,
                     const std::shared_ptr<const std::string>& bytes);
  void post_closed(const Connection& connection, std::size_t end_index, std::string_view cause,
                   TimePoint signal_loss_time = TimePoint::min());
  void set_writable(const Connection& connection, std::size_t end_index, bool is_writable);
  void close_end(Connection connection, std::size_t end_index);
  void schedule_keepalive_probes(const Connection& connection, std::size_t lost_index);
  // Returns when a packet that is sent at `time` leaves the link's queue.
  TimePoint enqueue_packet(Direction& direction, std::size_t sender_index, TimePoint time,
                           std::int64_t byte_count);
  // Returns the arrival time of each copy of a datagram that is sent at `time`.
  std::vector<TimePoint> transmit_datagram(Direction& direction, std::size_t sender_index, TimePoint time,
                                           const std::string& bytes);
  // Without `bytes`, the segment is the close.
  void send_segment(const Connection& connection, std::size_t sender_index, TimePoint time,
                    std::optional<std::string> bytes);
  void deliver_datagrams(const Connection& connection, std::size_t sender_index);
  void deliver_segments(const Connection& connection, std::size_t sender_index);
  [[nodiscard]] std::vector<Connection> list_connections();

  Environment& environment_;
  Identity identity_;
  std::uint64_t source_;  // Identifies this channel's inputs at both hosts.
  Delays delays_;
  LinkConditions conditions_;
  PacketLoss loss_;
  std::array<End, 2> ends_;
  bool is_partitioned_ = false;
  bool is_connecting_ = false;  // A handshake is scheduled, or its result waits in the initiator's inputs.
  std::uint64_t handshake_number_ = 0;
  std::vector<Connection> connections_;  // Those that an end has not closed, or that hold segments.
};

}  // namespace pomona

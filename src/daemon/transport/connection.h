// One TCP connection: framing, TLS, link emulation and the socket.
//
// The emulated delay is served at one of two places. By default the sender holds the ciphertext. If both ends
// read the same clock, the sender writes at once with a marker, and the receiver holds the frames. Then a
// frame in flight does not need the sender's CPU again, as on a fiber.
#pragma once

#include "daemon/transport/framing.h"
#include "daemon/transport/poller.h"
#include "daemon/transport/stream.h"
#include "daemon/transport/tls_channel.h"
#include "emulation/delay_line.h"
#include "emulation/packet_loss.h"

namespace pomona {

class Connection {
 public:
  enum class Phase : std::uint8_t {
    kHandshaking,
    kEstablished,
    kClosing,  // Closed at this end. The socket stays open until the emulated link delivers the close.
    kFinished,
  };

  // No call is made for a connection after its close().
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void handle_established(Connection& connection) = 0;
    // Reports all kinds between kConnected and kClosed.
    virtual void handle_event(Connection& connection, StreamEvent::Kind kind, std::string data,
                              TimePoint arrival_time) = 0;
    // A read has made has_timers() true.
    virtual void schedule_connection(Connection& connection) = 0;
    // The connection is still in the phase in which it failed, and finishes afterwards.
    virtual void handle_failure(Connection& connection, std::string_view cause) = 0;
  };

  struct Environment {
    Poller& poller;
    Listener& listener;
    TransportCounters& counters;
  };

  // Who is at the other end. An acceptor learns `stream` from the preamble.
  struct Peer {
    std::optional<StreamId> stream;
    std::string address;
    bool is_dialed = false;
  };

  // `connect_timeout` lasts until this end has written or read its first bytes. The remaining handshake gets
  // twice as long.
  Connection(const Environment& environment, FileDescriptor socket, Peer peer, Duration connect_timeout);

  void start_dialing(const TlsContext& context, const Preamble& preamble, const NetworkKey& key,
                     std::string_view previous_group);
  void start_accepting(const TlsContext& context, TlsChannel::KeySelector select_key);

  // Fails the connection unless the peer proves one of `keys` within `proof_timeout`, since its proof may be
  // in flight. Proves the new keys to the peer.
  void apply_keys(const std::vector<NetworkKey>& keys, Duration proof_timeout);
  [[nodiscard]] bool is_awaiting_key_proof() const {
    return phase_ == Phase::kEstablished && !awaited_keys_.empty();
  }

  // Requires kEstablished. All frames up to the next flush_frames() share one write.
  void queue_frame(std::string_view frame);
  void flush_frames(TimePoint now);

  // Applies the emulation to a datagram that leaves at `now`. Returns when it arrives, or kNever. On a local
  // link the datagram carries that time, and the receiver holds it.
  TimePoint admit_datagram(TimePoint now);
  // The peer's datagrams that are due after this time never arrive.
  [[nodiscard]] TimePoint get_cut_time() const { return cut_time_; }
  [[nodiscard]] bool is_passing() const { return outgoing_.is_passing(); }
  [[nodiscard]] Duration get_emulated_delay() const { return outgoing_.get_delay(); }
  [[nodiscard]] bool is_local() const { return is_local_; }
  [[nodiscard]] const TlsChannel& get_tls() const { return *tls_; }
  [[nodiscard]] const FileDescriptor& get_socket() const { return socket_; }

  // Delivers the segments that are due, and applies the timeout of the current phase.
  void run_timers(TimePoint now);
  [[nodiscard]] bool has_timers() const {
    return timeout_time_ != kNever || !outgoing_.is_empty() || !incoming_.is_empty();
  }
  [[nodiscard]] TimePoint get_timeout_time() const { return timeout_time_; }
  // The functions of DelayLine, over both directions.
  [[nodiscard]] TimePoint get_delivery_deadline() const;
  [[nodiscard]] TimePoint get_last_due_time(TimePoint limit) const;

  // Applies to what this end sends.
  void set_emulation(Duration delay, EmulationState state);
  void set_emulated_loss(double probability);

  // If a cut drops the close, the socket stays open for `linger_time`, so that the peer learns nothing from
  // it.
  void close(TimePoint now, Duration linger_time);
  // Reports `cause` and closes the socket at once.
  void fail(std::string_view cause);

  [[nodiscard]] Phase get_phase() const { return phase_; }
  [[nodiscard]] bool is_active() const {
    return phase_ == Phase::kHandshaking || phase_ == Phase::kEstablished;
  }
  [[nodiscard]] Peer& get_peer() { return peer_; }

 private:
  void handle_established();
  void handle_key_proof(const KeyProof& proof);
  void handle_ports_marker(const Marker& marker);
  void handle_socket_events(std::uint32_t events);
  void read_socket();
  void consume_plaintext();
  void handle_frame(std::string_view frame, TimePoint now);
  void handle_marker(const Marker& marker, TimePoint now);
  void report_due_frames(TimePoint now);
  std::string encrypt_queued_plaintext();
  void send_ciphertext(std::string ciphertext);
  void write_socket();
  void start_handshake_timeout();
  void finish();

  Environment environment_;
  Phase phase_ = Phase::kHandshaking;
  bool is_blocked_ = false;
  TimePoint timeout_time_;
  std::optional<Duration> connect_timeout_;  // Until the first write or read.
  std::vector<NetworkKey> awaited_keys_;     // The peer must prove one of these before `timeout_time_`.
  bool is_local_ = false;                    // The peer reads the same clock, and no proxy lies between.
  TimePoint cut_time_ = kNever;
  PacketLoss loss_;
  TimePoint last_marked_due_time_;  // Of the frames and datagrams that the peer holds for this end.
  Marker incoming_marker_;          // The latest due time that the peer has sent.
  DelayLine outgoing_;              // Ciphertext.
  DelayLine incoming_;              // Frames.
  std::string queued_plaintext_;
  std::string unsent_ciphertext_;     // Due, but the socket has not taken it.
  std::size_t sent_prefix_size_ = 0;  // The bytes at its start that are sent and not yet erased.
  std::string received_plaintext_;
  FileDescriptor socket_;
  Poller::Watch watch_;
  std::optional<TlsChannel> tls_;
  Peer peer_;
};

}  // namespace pomona

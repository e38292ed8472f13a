// One TCP connection. Outgoing frames pass the length prefix, TLS, the emulated delay and the socket, in that
// order, so a delayed segment needs only one system call when it is due.
#pragma once

#include "daemon/transport/poller.h"
#include "daemon/transport/stream.h"
#include "daemon/transport/tls_channel.h"
#include "emulation/delay_line.h"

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
    // Reports kFrame, kBlocked and kWritable.
    virtual void handle_event(Connection& connection, StreamEvent::Kind kind, std::string_view data) = 0;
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

  Connection(const Environment& environment, FileDescriptor socket, Peer peer, TimePoint handshake_deadline);

  void start_dialing(const TlsContext& context, const Preamble& preamble, const NetworkKey& key);
  void start_accepting(const TlsContext& context, TlsChannel::KeySelector select_key);

  // Requires kEstablished. All frames up to the next flush_frames() share one write.
  void queue_frame(std::string_view frame, bool is_keepalive);
  void flush_frames(TimePoint now);

  // Delivers the segments that are due, and applies the timeout of the current phase.
  void run_timers(TimePoint now);
  [[nodiscard]] bool has_timers() const {
    return std::min(timeout_time_, delay_line_.get_next_due_time()) != kNever;
  }
  [[nodiscard]] TimePoint get_timeout_time() const { return timeout_time_; }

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
  [[nodiscard]] DelayLine& get_delay_line() { return delay_line_; }

 private:
  void handle_socket_events(std::uint32_t events);
  void read_socket();
  void report_frames();
  void write_socket();
  void finish();

  Environment environment_;
  Phase phase_ = Phase::kHandshaking;
  bool has_urgent_frame_ = false;
  bool is_blocked_ = false;
  TimePoint timeout_time_;
  DelayLine delay_line_;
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

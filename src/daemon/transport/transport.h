// Keeps one authenticated connection for each link and replica session of a router.
// docs/protocol/transport.md describes the protocol.
//
// One iteration of the host's loop: Poller::run_ready_handlers, take_events, queue_frame and flush_frames for
// the router's output, run_timers, and a wait until get_next_deadline. No call blocks.
#pragma once

#include <map>
#include <set>

#include "daemon/transport/connection.h"
#include "daemon/transport/dialer.h"
#include "daemon/transport/event_queue.h"
#include "daemon/transport/restart_datagrams.h"
#include "emulation/emulation_schedule.h"

namespace pomona {

struct TransportLink {
  std::string name;
  std::string neighbor;
  Endpoint address;
  Duration emulated_delay{};
  std::optional<EmulationState> emulated_state;  // nullopt keeps the current state.
  double emulated_loss_probability = 0;
};

struct TransportSettings {
  std::string name;
  TlsContext tls;
  std::vector<TransportLink> links;
  std::map<std::string, Endpoint> replicas;
  Duration hold_time = Timers().hold_time;
  std::size_t max_unauthenticated_connections = 256;
  TimePoint read_time = kNever;  // A link keeps an emulation state that has been set since.
};

class Transport : private Connection::Listener {
 public:
  // Receives each failure of a connection, for the log. Repeated failures of a dialer are reported once.
  using FailureHandler = std::function<void(std::string_view code, std::string_view message)>;

  // `datagram_socket` is the result of open_datagram_socket.
  Transport(Poller& poller, FileDescriptor listener, FileDescriptor datagram_socket,
            TransportSettings settings, FailureHandler report_failure);

  // A connection stays unless its stream is removed, its peer changes, or the peer proves no listed key
  // within the hold time.
  void apply_settings(TransportSettings settings);
  // Calls `handler` once each peer has proved a listed key or lost its connection. One call waits at a time.
  void wait_for_key_proofs(std::function<void()> handler);
  // From now on dials only the replicas `names`, each at the last address that any settings had for it.
  void select_replicas(const std::vector<std::string>& names);
  // Requires a configured link.
  void set_emulation_state(LinkId link, EmulationState state);
  // Sets the state at `due_time`, which is then a deadline like the arrival of a frame. A later run_timers or
  // flush_frames still drops what would have crossed the link since.
  void schedule_emulation_state(LinkId link, EmulationState state, TimePoint due_time) {
    emulation_schedule_.add_change(due_time, {link, state});
    update_liveness_path(link);
  }
  [[nodiscard]] std::size_t get_scheduled_state_count() const {
    return emulation_schedule_.get_change_count();
  }

  // Reads the datagrams, which may wake nobody. Call it before a lease or evidence may expire.
  void read_datagrams() { datagrams_.read_datagrams(); }
  [[nodiscard]] bool has_events() const { return events_.has_events(); }
  [[nodiscard]] std::vector<StreamEvent> take_events() { return events_.take_batch(); }

  // These apply to the connection that the taken events describe, and do nothing if it is gone.
  void queue_frame(const StreamId& stream, std::string_view frame);
  void send_datagrams(std::span<const LinkFrame> datagrams);
  void close_stream(const StreamId& stream);
  // Hands the queued frames to their links. The emulated delay counts from this call.
  void flush_frames();

  // For an element of Output::liveness_sessions. Returns nullptr if its connection is gone.
  [[nodiscard]] std::shared_ptr<LivenessPath> open_liveness_path(LinkId link, LivenessSessionId session);
  [[nodiscard]] int get_liveness_socket() const { return datagrams_.get_liveness_socket(); }

  // In transport_restart.cc. The first two take the fields of Output.
  void prepare_restart_paths(std::span<const LinkId> links);
  void send_restart_datagrams(std::span<const LinkFrame> datagrams);
  // Of each link that has a connection. Call it once, as the last use of this object.
  [[nodiscard]] std::map<LinkId, RestartPath> export_restart_paths();
  void import_restart_path(LinkId link, const RestartPath& path);
  // By name: the address of each connected replica, and the tls_group of each link's connection.
  [[nodiscard]] std::map<std::string, SocketAddress> list_replica_addresses();
  [[nodiscard]] std::map<std::string, std::string> list_tls_groups();
  // If this end dials `id`, its next attempt goes to `address`.
  void set_next_address(const StreamId& id, const SocketAddress& address);
  [[nodiscard]] int get_datagram_socket() const { return datagrams_.get_socket(); }

  // The router next sends keepalives at `time`, and the neighbors get a stall notice if those are
  // `stall_timeout` late. Call it after the keepalives of a slice have left.
  void set_keepalive_deadline(TimePoint time, std::optional<Duration> stall_timeout) {
    datagrams_.set_keepalive_deadline(time, stall_timeout);
  }

  // Extends the timeout of each later handshake.
  void set_handshake_grace(Duration grace) { handshake_grace_ = grace; }
  // Dials one connection at most, if that is due.
  void run_dialers(TimePoint now);
  [[nodiscard]] TimePoint get_dial_deadline() const { return next_dial_time_; }
  void run_timers(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  [[nodiscard]] int get_listener() const { return listener_.get(); }
  [[nodiscard]] EmulationState get_emulation_state(LinkId link) const {
    return streams_.at(link).emulated_state;
  }
  [[nodiscard]] const TransportCounters& get_counters() const { return counters_; }

 private:
  struct Stream {
    // The established connection, or this end's attempt. An accepted one is set only once it is
    // authenticated.
    Connection* connection = nullptr;
    Duration emulated_delay{};
    EmulationState emulated_state = EmulationState::kUp;
    TimePoint emulated_state_time = TimePoint::min();
    double emulated_loss_probability = 0;
    TimePoint signal_loss_time = kNever;  // While a loss of signal closes a link that has worked until then.
    std::string peer;
    std::string link;  // Empty for a replica session.
    std::unique_ptr<Dialer> dialer;
    std::string last_failure;
    // Of the last connection. The peer keeps it until it has reloaded another tls_group too.
    std::string previous_group;
  };

  // transport.cc
  // Adds the sessions with replicas, and removes each stream that is no longer configured.
  void update_streams();
  void configure_stream(const StreamId& id, const std::string& peer,
                        const std::optional<Endpoint>& dial_address);
  void apply_due_emulation_states();
  void apply_emulation_state(LinkId link, EmulationState state, TimePoint time);
  void update_liveness_path(LinkId link);
  void schedule_connection(Connection& connection) override;
  void run_connection_timers(TimePoint now);
  void report_key_proofs();
  void close_connections(const StreamId& id, std::string_view cause);
  void close_connection(Connection& connection, std::string_view cause);
  // Detaches `connection` from its stream, and reports the close if it was established.
  void release_stream(Connection& connection, std::string_view cause);
  Connection* find_announced_connection(const StreamId& id);
  static std::string describe_stream(const Stream& stream);
  void handle_established(Connection& connection) override;
  void handle_event(Connection& connection, StreamEvent::Kind kind, std::string data,
                    TimePoint arrival_time) override;
  void handle_failure(Connection& connection, std::string_view cause) override;

  // transport_handshakes.cc
  Connection& add_connection(FileDescriptor socket, Connection::Peer peer);
  void dial_stream(const StreamId& id, Stream& stream, TimePoint now);
  void report_dial_failure(Stream& stream, std::string_view cause);
  void accept_connection();
  void limit_unauthenticated_connections();
  tl::expected<NetworkKey, std::string> admit_dialer(Connection& connection, const Preamble& preamble);

  // transport_restart.cc
  bool receive_restart_datagram(std::span<unsigned char> datagram, const SocketAddress& source);

  Poller& poller_;
  TransportSettings settings_;
  std::optional<std::set<std::string>> selected_replicas_;
  FailureHandler report_failure_;
  std::function<void()> key_proofs_handler_;
  FileDescriptor listener_;
  Poller::Watch listener_watch_;
  Duration handshake_grace_{};
  TimePoint accept_resume_time_ = kNever;
  TimePoint next_dial_time_{};  // At most the next attempt time of every dialer that has no connection.
  std::map<StreamId, Stream> streams_;
  std::vector<std::unique_ptr<Connection>> connections_;  // Oldest first.
  // Those with a timeout or a delayed segment, and those to destroy. A wake-up touches no other's memory.
  std::vector<Connection*> scheduled_connections_;
  std::vector<Connection*> unflushed_connections_;
  EmulationSchedule emulation_schedule_;
  EventQueue events_;
  TransportCounters counters_;
  DatagramLinks datagrams_;
  RestartDatagrams restart_datagrams_{datagrams_};
};

}  // namespace pomona

// The state machine of one link: hello, lease and readiness.
//
// An end reports that it is ready once it has accepted the hello and its damping has ended, and it comes up
// when it is ready and receives a frame of a ready peer. So an end that is up has a ready peer, which comes
// up on its next frame at the latest: no payload reaches a connected end that is not up.
#pragma once

#include <optional>

#include "core/adjacency/burst_meter.h"
#include "core/adjacency/datagram_path.h"
#include "core/adjacency/delay_monitor.h"
#include "core/adjacency/flap_damper.h"
#include "core/adjacency/frame_pacer.h"
#include "core/adjacency/label_assignments.h"
#include "core/adjacency/lease.h"
#include "core/adjacency/restart_handshake.h"
#include "core/adjacency/silence_timer.h"
#include "core/model/identifiers.h"
#include "core/model/output.h"
#include "core/model/overload_policy.h"
#include "core/wire/frame.pb.h"

namespace pomona {

inline constexpr wire::ProtocolVersion kMinProtocolVersion = wire::PROTOCOL_VERSION_0_3;
inline constexpr wire::ProtocolVersion kMaxProtocolVersion = wire::PROTOCOL_VERSION_0_4;

class Adjacency {
 public:
  Adjacency(std::string router, const LinkSettings& link, const Timers& timers);
  // `link` has the same name and neighbor as before.
  void reconfigure(const LinkSettings& link, const Timers& router_timers);

  void open_connection(TimePoint now, std::uint64_t nonce, std::uint64_t boot_id = 0);
  void close_connection(TimePoint now);
  // Adds the parts that the frame's fragments complete. After an error the caller closes the connection,
  // unless is_peer_incompatible().
  // `arrival_time` is that of a frame that waited.
  tl::expected<void, std::string> handle_frame(wire::Frame& frame, TimePoint now,
                                               TimePoint arrival_time = kNever,
                                               std::ptrdiff_t network_link_count = 1);
  // Returns true, at most once a minute, if a process that another had replaced answers again. A hello alone
  // may be a late one of a process that has ended.
  bool detect_duplicate_neighbor(const wire::Frame& frame, TimePoint now);
  // Requires a connection. See Lease::extend_term.
  void extend_lease(const wire::Lease& message, TimePoint now);
  // Requires a connection. With protocol version 3, an empty datagram says that either end's loop is stalled.
  void handle_stall_notice(TimePoint arrival_time);
  // The arguments apply until the next tick.
  void handle_keepalive_tick(LeaseGrace grace = {}, bool is_overloaded = false);
  // Whether the threads of both ends do all that the keepalive of a tick at `now` would.
  [[nodiscard]] bool may_skip_keepalive(TimePoint now) const;
  void skip_keepalive() { connection_->is_keepalive_due = connection_->is_tick_due = false; }
  void raise_max_renewal_grace(Duration grace);
  // See SilenceTimer::record_lag.
  void record_lag(TimePoint due_time, Duration grace);
  void request_keepalive();
  void set_writable(bool is_writable);
  // Requires a connection.
  void record_overdue_ages() { connection_->pacer.record_overdue_ages(); }

  [[nodiscard]] bool needs_frame(TimePoint now) const;
  [[nodiscard]] bool has_partial_probe() const {
    return connection_ && connection_->pacer.get_window().has_partial_probe();
  }
  // Returns whether the added part only renews the lease.
  bool fill_frame(wire::Frame& frame, TimePoint now);
  // Follows fill_frame and all payload. See FramePacer::finish_frame.
  void finish_frame(wire::Frame& frame, TimePoint now);

  // In adjacency_datagrams.cc. These require a connection.
  // Requires is_up(). Removes the digests if they are outdated, and the ages if they must wait for the
  // stream.
  tl::expected<void, std::string> handle_datagram(wire::Frame& frame, TimePoint now,
                                                  TimePoint arrival_time = kNever,
                                                  std::ptrdiff_t network_link_count = 1);
  // `message` is that of a datagram.
  [[nodiscard]] AgeOrigin get_age_origin(const wire::Lease& message) const;
  // Returns the ages that have waited for the frames handled so far.
  std::vector<EarlyAges> take_early_ages();
  // Asks the peer for its ages on the stream and by datagram, unless no datagram has ever arrived.
  void request_ages();
  // Whether ages that are close to their limits must not rely on a datagram and the peer's request.
  [[nodiscard]] bool needs_redundant_ages(TimePoint now) const;
  // Replaces finish_frame for a frame that is only a keepalive, unless it returns false.
  bool send_as_datagrams(wire::Frame& frame, TimePoint now, std::vector<LinkFrame>& datagrams);
  // Follows finish_frame. If that frame had the keepalive of a tick, a datagram renews the lease too. On a
  // link that is long or may be losing packets, it also carries the ages.
  void add_due_datagram(TimePoint now, std::vector<LinkFrame>& datagrams);

  [[nodiscard]] LinkId get_link() const { return link_; }
  [[nodiscard]] const std::string& get_link_name() const { return link_name_; }
  [[nodiscard]] const std::string& get_neighbor() const { return neighbor_; }
  [[nodiscard]] bool is_connected() const { return connection_.has_value(); }
  [[nodiscard]] bool is_up() const { return connection_ && connection_->is_up; }
  // Whether the link works in both directions, but the damping at either end still delays the adjacency.
  [[nodiscard]] bool is_coming_up() const {
    return connection_ && !is_up() && get_last_echo_time() >= get_connection_time();
  }
  // Such a connection ignores all frames. It stays open until the peer closes it or the handshake times out,
  // so that the peer gets this end's hello and reports the cause too.
  [[nodiscard]] bool is_peer_incompatible() const { return connection_ && connection_->is_peer_incompatible; }
  [[nodiscard]] SendBudgets get_send_budgets() const;
  // Returns 0 unless the adjacency is up or retained.
  [[nodiscard]] std::uint64_t get_id() const;
  [[nodiscard]] TimePoint get_expiry() const;
  // The same without the lease of the liveness thread, which can end at any time.
  [[nodiscard]] TimePoint get_loop_expiry() const;
  // The cause of an end at get_expiry().
  [[nodiscard]] std::string_view describe_expiry() const;
  [[nodiscard]] TimePoint get_next_deadline() const;
  // When a keepalive without ages is due between two ticks, or kNever.
  [[nodiscard]] TimePoint get_heartbeat_time() const {
    return connection_ ? connection_->heartbeats.get_time() : kNever;
  }
  [[nodiscard]] bool is_keepalive_due() const { return connection_ && connection_->is_keepalive_due; }
  // Requires a connection.
  [[nodiscard]] LinkTiming get_timing() const;
  // The same, but `received_at` is the time from which the ages of the next frame count back.
  [[nodiscard]] LinkTiming get_evidence_timing() const;
  [[nodiscard]] TimePoint get_connection_time() const { return connection_->lease.get_start_time(); }
  [[nodiscard]] TimePoint get_last_echo_time() const { return connection_->lease.get_last_echo_time(); }
  [[nodiscard]] TimePoint get_last_arrival_time() const {
    return std::max(connection_->lease.get_timing().received_at, connection_->thread_lease.arrival_time);
  }
  // From then on, a keepalive is missing.
  [[nodiscard]] TimePoint get_overdue_time() const;
  // The highest version that both ends support, or 0 until the peer's hello has arrived.
  [[nodiscard]] std::uint32_t get_protocol_version() const {
    return connection_ ? connection_->protocol_version : 0;
  }
  // Each of keepalive_interval and hold_time is the larger of the two ends' values. Requires a connection.
  [[nodiscard]] Timers get_negotiated_timers() const;
  // The same, with a hold time that covers the queue of a full send window.
  [[nodiscard]] Timers choose_announced_timers() const;
  [[nodiscard]] const DelayMonitor& get_delay_monitor() const { return delay_monitor_; }
  // The link is unstable before this time.
  [[nodiscard]] TimePoint get_stable_time() const { return damper_.get_stable_time(); }

  // These concern the liveness thread, and all but the first require a connection.
  [[nodiscard]] LivenessSessionId get_liveness_session() const {
    return connection_ ? connection_->liveness_session : LivenessSessionId{};
  }
  void set_liveness_session(LivenessSessionId session) { connection_->liveness_session = session; }
  void set_thread_lease(const ThreadLease& lease, TimePoint now);
  [[nodiscard]] bool is_link_fast() const { return connection_->pacer.get_window().is_fast(); }
  [[nodiscard]] bool are_datagrams_blocked() const { return connection_->datagrams.is_blocked(); }
  // Whether keepalives must carry the ages, although the thread relays them.
  [[nodiscard]] bool needs_own_ages(TimePoint now) const;

  // In adjacency_restart.cc. A retained adjacency is up for all but flooding, and has no connection that is.
  void announce_restart(bool is_announced);
  [[nodiscard]] bool is_restart_acknowledged() const;
  // Also true while the adjacency is retained. No signaling or plan leaves meanwhile.
  [[nodiscard]] bool is_peer_restarting() const;
  // Like close_connection, but retains the adjacency. Requires is_peer_restarting().
  void suspend_connection(TimePoint now);
  // Whether the peer's hello shows that the retained adjacency cannot resume.
  [[nodiscard]] bool is_resumption_refused() const;
  // Returns what the next process retains. Requires is_up().
  [[nodiscard]] RetainedAdjacency export_adjacency(TimePoint now) const;
  [[nodiscard]] const std::optional<RetainedAdjacency>& get_retained() const { return retained_; }
  void set_retained(std::optional<RetainedAdjacency> retained) { retained_ = retained; }
  // Takes on what the previous process has advertised of the link.
  void import_measurements(Duration measured_delay, const FlapDamper::State& damper);
  [[nodiscard]] const FlapDamper& get_damper() const { return damper_; }
  // Whether the link is up, and carries no UDP.
  [[nodiscard]] bool lacks_datagrams() const;

 private:
  enum class DatagramNeed : std::uint8_t { kNone, kKeepalive, kPoll, kAgeRequest };
  enum class AgeCarrier : std::uint8_t { kStream, kDatagrams, kBoth };

  struct Connection {
    Lease lease;
    FramePacer pacer;
    BurstMeter burst;
    RestartHandshake restart;
    DatagramPath datagrams;
    LabelAssignments assignments;
    SilenceTimer silence;
    LivenessSessionId liveness_session{};
    TimePoint own_ages_until;
    TimePoint expiry;       // update_expiry computes these three.
    TimePoint held_expiry;  // It replaces `expiry` while the thread holds its lease.
    ThreadLease thread_lease;
    std::uint64_t acknowledged_frame_count = 0;  // By this end.
    TimePoint poll_time = kNever;
    HeartbeatSchedule heartbeats;
    TimePoint stall_time = TimePoint::min();   // Of the last stall notice.
    std::vector<std::uint32_t> repeated_ages;  // From finish_frame, for add_due_datagram.
    std::uint64_t sent_signaling_count = 0;    // The frames with signaling.
    std::uint64_t received_signaling_count = 0;
    std::uint64_t nonce = 0;
    std::uint64_t boot_id = 0;
    std::uint64_t unchecked_peer_boot_id = 0;  // From the hello until the first echo.
    std::optional<std::uint64_t> peer_nonce;   // Set by the peer's hello.
    std::uint32_t protocol_version = 0;
    Duration peer_keepalive_interval{};
    Duration peer_hold_time{};
    Duration peak_renewal_age{};  // The recent peak of how much of its term the lease had used at a renewal.
    Duration renewal_grace{};     // What that peak asks to add to the term. It may be negative.
    std::ptrdiff_t blocked_age_bytes = 0;  // Sent since the socket stopped being writable.
    bool is_relayed = false;               // See wire::Lease.
    bool is_peer_relayed = false;
    bool expects_datagrams = false;  // See RetainedAdjacency::had_datagrams.
    bool is_peer_incompatible = false;
    // The peer runs, but has not received a frame that left a hold time earlier. No lack of CPU time explains
    // that, so the lease gets no grace.
    bool is_outbound_broken = false;
    bool is_stream_stalled = false;  // Only datagrams have reached the peer for seconds.
    bool has_polled = false;         // Since `poll_time`.
    bool is_age_request_due = false;
    bool has_sent_timers = false;
    bool has_sent_hello = false;
    bool has_sent_ready = false;
    bool is_up = false;
    bool is_writable = true;
    bool is_handshake_reply_due = false;
    bool is_keepalive_due = false;
    bool is_tick_due = false;  // No frame has left since the last tick.
    DatagramNeed datagram_need = DatagramNeed::kNone;
  };

  [[nodiscard]] tl::expected<void, std::string> check_hello(const wire::Hello& hello) const;
  void apply_peer_timers(const wire::Lease& message);
  [[nodiscard]] bool is_backlogged() const;
  // Keepalives are then a large part of what the link may send.
  [[nodiscard]] bool has_small_window() const {
    constexpr std::ptrdiff_t kSmallWindowBytes = 4096;
    return connection_->pacer.get_window().get_size_bytes() < kSmallWindowBytes;
  }
  [[nodiscard]] bool may_send_payload() const { return is_up() && connection_->is_writable; }
  [[nodiscard]] bool may_probe_delay() const { return is_up() && !is_backlogged(); }
  // When a frame is due, or kNever. Requires a connection.
  [[nodiscard]] TimePoint get_send_time() const;
  // The same, without the keepalives that a datagram can carry.
  [[nodiscard]] TimePoint get_stream_time() const;
  [[nodiscard]] std::uint64_t compute_id() const;
  [[nodiscard]] bool is_ready(TimePoint now) const;
  [[nodiscard]] bool has_handshake_message(TimePoint now) const;
  [[nodiscard]] bool is_signaling_sent() const;
  [[nodiscard]] bool has_restart_notice() const;
  void record_assignments(const wire::Frame& frame);
  // Whether datagrams have worked on this connection, but packets may be lost now.
  [[nodiscard]] bool suspects_loss(TimePoint now) const;
  // Whether the answer to a request for ages would be too late, even without a queue.
  [[nodiscard]] bool is_long() const;
  // `frame` has ages, and is about to leave on the stream.
  [[nodiscard]] AgeCarrier choose_age_carrier(const wire::Frame& frame, TimePoint now) const;
  // These two send `frame`, which is only a keepalive. The first splits its ages.
  void add_datagrams(wire::Frame& frame, TimePoint now, std::vector<LinkFrame>& datagrams);
  void add_datagram(wire::Frame& frame, std::uint64_t signaling_count, TimePoint now,
                    std::vector<LinkFrame>& datagrams);

  // In adjacency_liveness.cc.
  tl::expected<void, std::string> handle_lease(const wire::Lease& message, TimePoint now,
                                               TimePoint arrival_time, std::ptrdiff_t network_link_count);
  void check_delivery(const wire::Lease& message, TimePoint now, const Timers& timers);
  void record_renewal(TimePoint old_expiry, TimePoint now);
  void restart_silence_timer(const wire::Lease& message, TimePoint arrival_time);
  [[nodiscard]] TimePoint get_silence_expiry() const;
  void update_expiry();
  [[nodiscard]] bool needs_keepalives(const ThreadLease& lease, TimePoint now) const;
  // Whether neither loop needs keepalives.
  [[nodiscard]] bool is_mutually_relayed() const {
    return connection_->is_relayed && connection_->is_peer_relayed;
  }
  [[nodiscard]] bool has_newer_thread_timestamp() const {
    return connection_->thread_lease.peer_timestamp_us > connection_->lease.get_peer_timestamp_us();
  }
  void fill_lease(wire::Lease& message, TimePoint now);
  // Returns whether the frame that leaves at `now` must ask the peer for a renewal.
  bool take_poll(TimePoint now);
  [[nodiscard]] TimePoint get_poll_time() const {
    return connection_->has_polled ? kNever : connection_->poll_time;
  }
  [[nodiscard]] TimePoint get_keepalive_time() const;
  [[nodiscard]] Timers get_window_timers() const;

  LinkId link_;
  std::optional<Connection> connection_;
  std::optional<RetainedAdjacency> retained_;
  FlapDamper damper_;
  Timers timers_;
  DelayMonitor delay_monitor_;
  bool is_overloaded_ = false;
  LeaseGrace grace_;
  Duration lag_grace_{};
  std::uint64_t earlier_signaling_count_ = 0;   // It exceeds the counts of all earlier connections.
  TimePoint probe_lost_at_ = TimePoint::min();  // When an adjacency last ended behind a probe.
  std::vector<std::uint64_t> peer_boot_ids_;    // Of the last few processes of the neighbor, oldest first.
  TimePoint next_duplicate_report_at_ = TimePoint::min();
  std::string router_;
  std::string link_name_;
  std::string neighbor_;
};

}  // namespace pomona

// The part of Adjacency that decides when keepalives leave, and when their absence ends the adjacency.
#include <fmt/core.h>

#include <utility>

#include "core/adjacency/adjacency.h"

namespace pomona {
namespace {

// The backlog of one long slice makes the next one longer. See journal/bugs/overload_collapses_network.md.
constexpr int kTermPerRenewalAge = 4;
// The peak of a renewal's age falls by 1 s in this many seconds.
constexpr int kRenewalAgeDecayDivisor = 8;
// TCP retransmits a segment three times within this, on a link of 150 ms.
constexpr Duration kStreamTimeout = std::chrono::seconds(4);
// What a stall notice adds to a lease, until the link has worked in both directions again.
constexpr Duration kStallGrace = std::chrono::seconds(3);
// A loop that has waited this long for a core is of no use to its neighbors, although its thread runs.
constexpr Duration kMaxThreadLeaseExtension = std::chrono::seconds(30);
// On a link whose threads relay, the loops' keepalives only repeat the digests, in case a record was lost.
constexpr Duration kRelayedKeepaliveInterval = std::chrono::seconds(2);
constexpr Duration kMaxQuietRoundTrip = std::chrono::milliseconds(100);
// Four times what a peer needs to handle a byte of signaling.
constexpr Duration kPayloadByteTime{1};

// Returns how long before the end of `timers.hold_time` a router polls its peer. A keepalive may wait unread
// until the next tick, so an earlier poll would cost a wake-up. A later one would get no answer in time.
Duration compute_poll_lead(const Timers& timers, Duration round_trip) {
  const Duration interval = timers.keepalive_interval;
  return std::min(std::max(timers.hold_time - interval * 9 / 4, round_trip + interval / 4),
                  timers.hold_time - interval * 5 / 4);
}

}  // namespace

tl::expected<void, std::string> Adjacency::handle_lease(const wire::Lease& message, TimePoint now,
                                                        TimePoint arrival_time,
                                                        std::ptrdiff_t network_link_count) {
  Connection& connection = *connection_;
  if (message.received_datagram_number() > connection.datagrams.get_sent_number()) {
    return tl::unexpected(fmt::format("received_datagram_number is {}; the latest datagram sent is {}",
                                      message.received_datagram_number(),
                                      connection.datagrams.get_sent_number()));
  }
  const Timers timers = get_lease_timers(get_negotiated_timers());
  const TimePoint old_expiry = connection.lease.get_expiry();
  const bool is_newest = connection.lease.is_newest(message);
  const SendWindow& window = connection.pacer.get_window();
  if (auto result = connection.lease.handle_message(message, arrival_time, timers,
                                                    connection.burst.get_burst_time(window, now));
      !result) {
    return result;
  }
  record_renewal(old_expiry, now);
  connection.pacer.handle_acknowledgment(message, arrival_time,
                                         {get_window_timers(), network_link_count, grace_.base > Duration{}});
  if (is_newest) {
    restart_silence_timer(message, arrival_time);
    // The peer's ages are no newer than the last keepalive that it has received.
    connection.is_keepalive_due |= is_mutually_relayed() && !message.is_relayed();
    connection.is_peer_relayed = message.is_relayed();
  }
  if (is_newest && message.echo_timestamp_us() != 0) {
    check_delivery(message, now, timers);
    connection.burst.record_message(
        connection.lease.get_last_round_trip() - timers.hold_time / 4 > window.get_base_round_trip(), window,
        now);
    delay_monitor_.record_sample({.sent_at = connection.lease.get_echoed_time(message),
                                  .round_trip = connection.lease.get_last_round_trip(),
                                  .has_waited = message.is_backlogged() || is_backlogged(),
                                  .may_be_slow = !window.has_proven_high_rate()},
                                 now);
  }
  connection.assignments.handle_acknowledgment(message.received_frame_count());
  if (message.requests_ages()) {
    connection.datagrams.revoke_confirmation();
    connection.own_ages_until = now + timers.hold_time;
    // A peer that has seen a gap in the datagrams also requests an acknowledgment.
    connection.is_keepalive_due |=
        message.requests_ack() ||
        message.received_datagram_number() < connection.datagrams.get_sent_number() ||
        message.received_frame_count() < connection.pacer.get_window().get_stream_frame_count();
  }
  connection.is_keepalive_due |= !is_mutually_relayed() && connection.lease.is_echo_urgent(timers);
  update_expiry();
  // Datagrams that are always this late leave no time for a poll once they stop, so each causes another one.
  const bool is_late_datagram = message.datagram_number() != 0 &&
                                connection.lease.get_expiry() > old_expiry && !is_overloaded_ &&
                                !has_small_window();
  connection.has_polled = connection.has_polled && connection.poll_time <= now && !is_late_datagram;
  return {};
}

// Compares what the peer had received with what had left by then.
void Adjacency::check_delivery(const wire::Lease& message, TimePoint now, const Timers& timers) {
  Connection& connection = *connection_;
  const SendWindow& window = connection.pacer.get_window();
  const TimePoint echoed_at = connection.lease.get_echoed_time(message);
  const TimePoint peer_time =
      echoed_at + Duration(std::min<std::uint64_t>(message.echo_delay_us(), (now - echoed_at).count()));
  connection.is_outbound_broken = window.get_next_departure_time(echoed_at) < peer_time - timers.hold_time;
  connection.is_stream_stalled =
      window.get_stream_departure_time() < peer_time - kStreamTimeout - grace_.base;
  const bool was_confirmed = connection.datagrams.is_confirmed();
  connection.datagrams.handle_acknowledgment(message.received_datagram_number(), peer_time,
                                             timers.keepalive_interval);
  // The ages of the lost datagrams follow on the stream.
  connection.is_keepalive_due |= was_confirmed && !connection.datagrams.is_confirmed();
}

void Adjacency::extend_lease(const wire::Lease& message, TimePoint now) {
  if (message.timestamp_us() == 0) {
    handle_stall_notice(now);
    return;
  }
  apply_peer_timers(message);
  const TimePoint old_expiry = connection_->lease.get_expiry();
  connection_->lease.extend_term(message, now, get_lease_timers(get_negotiated_timers()));
  record_renewal(old_expiry, now);
  if (connection_->lease.is_newest(message)) {
    restart_silence_timer(message, now);
  }
  update_expiry();
}

void Adjacency::handle_stall_notice(TimePoint arrival_time) {
  connection_->stall_time = std::max(connection_->stall_time, arrival_time);
  connection_->silence.record_arrival(arrival_time, {});
  update_expiry();
}

// Only a renewal changes the peak, so silence neither extends nor shortens a lease.
void Adjacency::record_renewal(TimePoint old_expiry, TimePoint now) {
  Connection& connection = *connection_;
  if (const Duration extension = connection.lease.get_expiry() - old_expiry; extension > Duration{}) {
    const Duration hold_time = get_lease_timers(get_negotiated_timers()).hold_time;
    connection.peak_renewal_age = std::max(now - (old_expiry - hold_time),
                                           connection.peak_renewal_age - extension / kRenewalAgeDecayDivisor);
    connection.is_outbound_broken = false;
    connection.renewal_grace = kTermPerRenewalAge * connection.peak_renewal_age - hold_time;
  }
}

void Adjacency::restart_silence_timer(const wire::Lease& message, TimePoint arrival_time) {
  if (arrival_time > connection_->stall_time) {
    connection_->silence.record_message(message, arrival_time, get_negotiated_timers(),
                                        connection_->datagrams.has_recent_loss(arrival_time));
  }
}

// Frames that go on after the datagrams of the threads show that only those have stopped.
TimePoint Adjacency::get_silence_expiry() const {
  const Connection& connection = *connection_;
  const Timers timers = get_negotiated_timers();
  if (const TimePoint arrival_time = connection.lease.get_timing().received_at;
      arrival_time <= connection.thread_lease.arrival_time + 2 * timers.keepalive_interval) {
    return std::max(connection.thread_lease.silence_expiry, arrival_time + timers.hold_time);
  }
  // The peer's loop handles the payload in flight before its next keepalive.
  const TimePoint expiry = connection.silence.get_expiry();
  return expiry == kNever
             ? kNever
             : expiry + kPayloadByteTime * connection.pacer.get_window().get_payload_flight_bytes();
}

void Adjacency::update_expiry() {
  if (!connection_) {
    return;
  }
  Connection& connection = *connection_;
  const SendWindow& window = connection.pacer.get_window();
  const bool uses_datagrams = connection.datagrams.get_received_number() > 0;
  // A lease starts a round trip before its renewal arrives, and a poll needs that time back.
  const Duration round_trip =
      uses_datagrams ? std::min(window.get_base_round_trip(), kMaxHoldTime / 2) : Duration{};
  const bool is_stalled = connection.lease.get_last_echo_time() < connection.stall_time;
  const Timers timers = get_negotiated_timers();
  // A later renewal by the loop shows that only the datagrams of the threads have stopped.
  const bool is_timed_by_threads =
      connection.lease.get_expiry() <=
      connection.thread_lease.expiry + 2 * get_lease_timers(timers).keepalive_interval;
  const Duration grace =
      std::min(std::max({grace_.base, std::min(connection.renewal_grace, grace_.max_renewal_grace),
                         is_stalled ? kStallGrace : Duration{}}),
               is_timed_by_threads ? connection.thread_lease.max_grace : Duration::max());
  connection.expiry = connection.is_outbound_broken ? connection.lease.get_expiry()
                                                    : std::max(connection.lease.get_expiry() + round_trip,
                                                               connection.lease.get_delivery_expiry()) +
                                                          grace;
  // Behind a small window and a queue, a late renewal is probably queued, and an early poll would join it.
  constexpr Duration kMinQueueingDelay = std::chrono::milliseconds(20);
  const bool is_congested =
      has_small_window() && connection.lease.get_timing().round_trip > round_trip + kMinQueueingDelay;
  // The grace does not postpone a poll, since it can fall at any tick, and evidence gets none.
  connection.poll_time = connection.lease.get_expiry() + round_trip -
                         (is_congested ? round_trip + Timers{}.keepalive_interval
                                       : compute_poll_lead(get_lease_timers(timers), round_trip));
  connection.held_expiry = connection.lease.get_expiry() + kMaxThreadLeaseExtension;
  if (const TimePoint expiry = get_silence_expiry(); connection.is_up && expiry != kNever) {
    connection.expiry = std::min(connection.expiry, expiry);
    connection.poll_time = std::min(connection.poll_time, expiry - compute_poll_lead(timers, round_trip));
  }
  if (connection.is_stream_stalled) {
    connection.expiry = connection.held_expiry = TimePoint::min();
  }
  connection.poll_time = uses_datagrams && !is_mutually_relayed() ? connection.poll_time : kNever;
}

void Adjacency::set_thread_lease(const ThreadLease& lease, TimePoint now) {
  Connection& connection = *connection_;
  const ThreadLease old_lease = std::exchange(connection.thread_lease, lease);
  const bool was_relayed = std::exchange(connection.is_relayed, !needs_keepalives(lease, now));
  connection.is_keepalive_due |=
      was_relayed != connection.is_relayed || (old_lease.is_relayed && !lease.is_relayed);
  if (lease.arrival_time == old_lease.arrival_time && lease.silence_expiry == old_lease.silence_expiry &&
      lease.max_grace == old_lease.max_grace && was_relayed == connection.is_relayed) {
    return;
  }
  const TimePoint old_expiry = connection.lease.get_expiry();
  connection.lease.extend_term(lease);
  record_renewal(old_expiry, now);
  update_expiry();
  connection.has_polled = connection.has_polled && connection.poll_time <= now;
}

// The poll of a long link must leave before the thread has missed a datagram. Only the keepalives of the
// loops measure a delay, and show that the stream has stalled.
bool Adjacency::needs_keepalives(const ThreadLease& lease, TimePoint now) const {
  return !lease.is_relayed || lease.round_trip > kMaxQuietRoundTrip ||
         delay_monitor_.needs_samples(lease.round_trip) ||
         connection_->pacer.get_window().get_stream_departure_time() < now - kStreamTimeout / 4;
}

// A thread may leave a datagram unread for an interval, but stops relaying two intervals after the last one.
TimePoint Adjacency::get_overdue_time() const {
  const Duration interval = get_negotiated_timers().keepalive_interval;
  return get_last_arrival_time() +
         (connection_->thread_lease.is_relayed ? interval * 9 / 4 : interval * 3 / 2);
}

bool Adjacency::may_skip_keepalive(TimePoint now) const {
  return is_up() && !connection_->is_keepalive_due && is_mutually_relayed() &&
         connection_->acknowledged_frame_count == connection_->pacer.get_received_frame_count() &&
         now < connection_->lease.get_last_send_time() + kRelayedKeepaliveInterval;
}

// The thread ends with its process, and a request for ages suggests that its datagrams are lost.
bool Adjacency::needs_own_ages(TimePoint now) const {
  return connection_->restart.is_announced() || is_peer_restarting() || now < connection_->own_ages_until;
}

std::string_view Adjacency::describe_expiry() const {
  if (retained_) {
    return "a restart timed out";
  }
  return connection_->is_stream_stalled ? "the peer acknowledges no frame of the stream"
                                        : "the lease expired";
}

void Adjacency::handle_keepalive_tick(LeaseGrace grace, bool is_overloaded) {
  grace_ = grace;
  is_overloaded_ = is_overloaded;
  if (connection_) {
    connection_->is_keepalive_due = true;
    connection_->is_tick_due = true;
    update_expiry();
  }
}

void Adjacency::raise_max_renewal_grace(Duration grace) {
  if (grace > grace_.max_renewal_grace) {
    grace_.max_renewal_grace = grace;
    update_expiry();
  }
}

void Adjacency::record_lag(TimePoint due_time, Duration grace) {
  lag_grace_ = grace;
  if (connection_ &&
      connection_->silence.record_lag(due_time, grace, get_negotiated_timers().keepalive_interval)) {
    update_expiry();
  }
}

void Adjacency::request_keepalive() {
  if (connection_) {
    connection_->is_keepalive_due = true;
  }
}

// Overdue evidence causes a tick every few milliseconds. On a slow link, those keepalives would queue until
// the lease expires, so a full window admits only one for each keepalive_interval.
TimePoint Adjacency::get_keepalive_time() const {
  if (!connection_->is_keepalive_due) {
    return get_heartbeat_time();
  }
  return connection_->pacer.get_window().get_free_age_bytes() > 0
             ? TimePoint{}
             : std::min(get_heartbeat_time(), connection_->lease.get_last_send_time() +
                                                  get_lease_timers(timers_).keepalive_interval);
}

Timers Adjacency::choose_announced_timers() const {
  Timers timers = get_negotiated_timers();
  if (const SendWindow& window = connection_->pacer.get_window(); window.is_fast()) {
    timers.hold_time = std::max(timers.hold_time, timers.keepalive_interval + 2 * window.get_drain_time());
  }
  return timers;
}

// The queue of a slow link must fit its hold time. A fast link announces its queue instead.
Timers Adjacency::get_window_timers() const {
  const Timers timers = get_negotiated_timers();
  return connection_->pacer.get_window().is_fast() ? get_lease_timers(timers) : timers;
}

void Adjacency::fill_lease(wire::Lease& message, TimePoint now) {
  Connection& connection = *connection_;
  connection.lease.fill_message(message, now);
  connection.acknowledged_frame_count = connection.pacer.get_received_frame_count();
  message.set_is_relayed(connection.is_relayed);
  if (has_newer_thread_timestamp()) {
    message.set_thread_echo_timestamp_us(connection.thread_lease.peer_timestamp_us);
    message.set_thread_echo_delay_us(
        std::max(now - connection.thread_lease.arrival_time, Duration{}).count());
  }
  message.set_is_backlogged(is_backlogged());
  message.set_received_datagram_number(connection.datagrams.get_received_number());
  const Timers timers = choose_announced_timers();
  if (connection.is_up) {
    announce_hold_time(message, timers, lag_grace_);
  }
  const bool needs_heartbeats = connection.is_up && !is_mutually_relayed();
  if (connection.heartbeats.take_heartbeat(now, std::exchange(connection.is_tick_due, false),
                                           needs_heartbeats ? timers : Timers{}, lag_grace_)) {
    connection.datagram_need = std::max(connection.datagram_need, DatagramNeed::kKeepalive);
  }
}

// Datagrams may have stopped although the stream works, or the reverse. So a poll takes both.
bool Adjacency::take_poll(TimePoint now) {
  if (get_poll_time() > now) {
    return false;
  }
  connection_->has_polled = true;
  connection_->datagram_need = DatagramNeed::kPoll;
  connection_->datagrams.revoke_confirmation();
  return true;
}

}  // namespace pomona

// Liveness of one connection, judged on the local clock alone.
//
// The time at which a frame is read says nothing about the peer: the frame may have waited in a buffer while
// this router was paused. Its echo of a local timestamp does, since the peer sent the frame after that time.
#pragma once

#include <algorithm>
#include <tl/expected.hpp>
#include <utility>

#include "core/model/evidence_limits.h"
#include "core/model/settings.h"
#include "core/wire/link_state.pb.h"

namespace pomona {

// What the datagrams of the liveness threads have shown about a connection.
struct ThreadLease {
  // Only the thread ends it, after it has read its socket. Until then the adjacency outlasts late loops.
  bool is_held = false;
  bool is_relayed = false;  // The thread sends the ages, so the loop's keepalives need none.
  Duration max_grace{};   // It follows the lag of the two threads, since that of a loop explains no silence.
  Duration round_trip{};  // No wait of a loop lengthens it.
  TimePoint expiry;
  TimePoint silence_expiry = kNever;  // See SilenceTimer.
  TimePoint echo_time;                // See Lease::get_last_echo_time.
  std::uint64_t peer_timestamp_us = 0;
  TimePoint arrival_time;  // Of `peer_timestamp_us`, or later.
};

// The echo from whose arrival the ages of a frame count back.
inline std::uint64_t get_age_echo_timestamp_us(const wire::Lease& message) {
  return std::max(message.echo_timestamp_us(), message.thread_echo_timestamp_us());
}

class Lease {
 public:
  // The first term covers the handshake.
  Lease(TimePoint connected_at, const Timers& timers);

  // See BurstMeter for `burst_time`.
  tl::expected<void, std::string> handle_message(const wire::Lease& message, TimePoint received_at,
                                                 const Timers& timers, Duration burst_time = {});
  // The part of handle_message that can move the expiry. It ignores an invalid echo.
  void extend_term(const wire::Lease& message, TimePoint now, const Timers& timers);
  void extend_term(const ThreadLease& lease) {
    expires_at_ = std::max(expires_at_, lease.expiry);
    last_echo_time_ = std::max(last_echo_time_, lease.echo_time);
  }
  void fill_message(wire::Lease& message, TimePoint now);

  // False if a later message has overtaken `message`.
  [[nodiscard]] bool is_newest(const wire::Lease& message) const {
    return message.timestamp_us() >= peer_timestamp_us_;
  }
  // When this end sent what the valid `message` echoes.
  [[nodiscard]] TimePoint get_echoed_time(const wire::Lease& message) const {
    return epoch_ + Duration(message.echo_timestamp_us());
  }
  // The same for the ages that have come with `message` by `now`.
  [[nodiscard]] TimePoint get_age_origin_time(const wire::Lease& message, TimePoint now) const {
    return epoch_ +
           Duration(std::min(get_age_echo_timestamp_us(message), get_timestamp(std::max(now, epoch_))));
  }
  [[nodiscard]] TimePoint get_start_time() const { return epoch_ + Duration(1); }
  [[nodiscard]] std::uint64_t get_peer_timestamp_us() const { return peer_timestamp_us_; }
  // Whether the peer's lease rests on so old an echo that it should not wait for the next tick.
  [[nodiscard]] bool is_echo_urgent(const Timers& timers) const;
  [[nodiscard]] TimePoint get_expiry() const { return expires_at_; }
  // The same without the time that the newest message and its echo have spent on the link, so that a queue
  // does not end a link that keeps delivering. It is at most one hold time and the burst time later.
  [[nodiscard]] TimePoint get_delivery_expiry() const { return delivery_expiry_; }
  [[nodiscard]] TimePoint get_last_send_time() const { return last_sent_at_; }
  // The link has worked in both directions at or after this time.
  [[nodiscard]] TimePoint get_last_echo_time() const { return last_echo_time_; }
  // `round_trip` is the measured one.
  [[nodiscard]] const LinkTiming& get_timing() const { return timing_; }
  // Of the newest message alone, which had an echo.
  [[nodiscard]] Duration get_last_round_trip() const { return last_round_trip_; }

 private:
  // Returns the time and the delay of the later of the two echoes of `message`.
  [[nodiscard]] std::pair<TimePoint, std::uint64_t> get_latest_echo(const wire::Lease& message,
                                                                    TimePoint now) const;
  [[nodiscard]] std::uint64_t get_timestamp(TimePoint time) const;

  TimePoint epoch_;  // Just before the connection started, so that no timestamp is 0.
  TimePoint expires_at_;
  TimePoint delivery_expiry_;
  TimePoint last_sent_at_;
  TimePoint last_echo_time_ = epoch_;
  std::uint64_t peer_timestamp_us_ = 0;
  std::uint64_t echoed_timestamp_us_ = 0;
  LinkTiming timing_;
  Duration last_round_trip_{};
};

}  // namespace pomona

#include "core/adjacency/lease.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace pomona {
namespace {

Duration measure_round_trip(TimePoint echoed_at, std::uint64_t echo_delay_us, TimePoint received_at) {
  const Duration elapsed = std::max(received_at - echoed_at, Duration{});
  return elapsed - Duration(std::min<std::uint64_t>(echo_delay_us, elapsed.count()));
}

}  // namespace

Lease::Lease(TimePoint connected_at, const Timers& timers)
    : epoch_(connected_at - Duration(1)),
      expires_at_(connected_at + timers.hold_time),
      last_sent_at_(epoch_) {}

tl::expected<void, std::string> Lease::handle_message(const wire::Lease& message, TimePoint received_at,
                                                      const Timers& timers, Duration burst_time) {
  if (message.timestamp_us() == 0) {
    return tl::unexpected<std::string>("the frame has no timestamp_us");
  }
  if (message.echo_timestamp_us() > get_timestamp(last_sent_at_)) {
    return tl::unexpected(fmt::format("echo_timestamp_us is {}; the latest timestamp sent is {}",
                                      message.echo_timestamp_us(), get_timestamp(last_sent_at_)));
  }
  last_echo_time_ = std::max(last_echo_time_, get_echoed_time(message));
  if (message.datagram_number() == 0) {
    timing_.echoed_at = get_age_origin_time(message, received_at);
  }
  if (!is_newest(message)) {
    return {};
  }
  const bool is_repeated =
      std::exchange(peer_timestamp_us_, message.timestamp_us()) == message.timestamp_us() &&
      message.datagram_number() != 0;
  timing_.received_at = received_at;
  if (message.echo_timestamp_us() != 0) {
    const Duration round_trip =
        measure_round_trip(get_echoed_time(message), message.echo_delay_us(), received_at);
    // One late frame does not count.
    timing_.round_trip = std::min(round_trip, std::exchange(last_round_trip_, round_trip));
    // An end that runs sends once an interval. Otherwise the message may have waited for it, and not in a
    // queue.
    if (!is_repeated && received_at <= last_sent_at_ + timers.keepalive_interval) {
      const auto [echoed_at, echo_delay_us] = get_latest_echo(message, received_at);
      const Duration delivery_time = measure_round_trip(echoed_at, echo_delay_us, received_at);
      const Duration credit =
          std::clamp(received_at - echoed_at - delivery_time, Duration{}, timers.keepalive_interval);
      delivery_expiry_ = std::max(
          delivery_expiry_,
          echoed_at + credit + std::min(delivery_time, timers.hold_time + burst_time) + timers.hold_time);
    }
  }
  extend_term(message, received_at, timers);
  return {};
}

void Lease::extend_term(const wire::Lease& message, TimePoint now, const Timers& timers) {
  if (message.echo_timestamp_us() == 0 || message.echo_timestamp_us() > get_timestamp(last_sent_at_)) {
    return;
  }
  // The limit on the credit ends the lease when the peer still sends but no longer receives.
  const auto [echoed_at, echo_delay_us] = get_latest_echo(message, now);
  const Duration credit(std::min<std::uint64_t>(echo_delay_us, timers.keepalive_interval.count()));
  const TimePoint earliest_send_time = std::min(now, echoed_at + credit);
  expires_at_ = std::max(expires_at_, earliest_send_time + timers.hold_time);
}

bool Lease::is_echo_urgent(const Timers& timers) const {
  const auto limit_us = static_cast<std::uint64_t>(timers.hold_time.count() / 2);
  return echoed_timestamp_us_ != 0 && peer_timestamp_us_ > echoed_timestamp_us_ &&
         peer_timestamp_us_ - echoed_timestamp_us_ > limit_us;
}

void Lease::fill_message(wire::Lease& message, TimePoint now) {
  last_sent_at_ = now;
  message.set_timestamp_us(get_timestamp(now));
  echoed_timestamp_us_ = peer_timestamp_us_;
  message.set_echo_timestamp_us(peer_timestamp_us_);
  message.set_echo_delay_us(peer_timestamp_us_ == 0 ? 0 : (now - timing_.received_at).count());
}

std::pair<TimePoint, std::uint64_t> Lease::get_latest_echo(const wire::Lease& message, TimePoint now) const {
  return message.thread_echo_timestamp_us() > message.echo_timestamp_us()
             ? std::pair(get_age_origin_time(message, now), message.thread_echo_delay_us())
             : std::pair(get_echoed_time(message), message.echo_delay_us());
}

std::uint64_t Lease::get_timestamp(TimePoint time) const {
  return (time - epoch_).count();
}

}  // namespace pomona

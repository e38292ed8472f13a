#include "core/adjacency/send_window.h"

#include <utility>

#include "core/model/link_state_timing.h"

namespace pomona {
namespace {

constexpr std::ptrdiff_t kFrameOverheadBytes = 80;     // The headers of framing, TLS, TCP and IP.
constexpr std::ptrdiff_t kDatagramOverheadBytes = 68;  // Those of the transport, UDP and IP.
constexpr std::ptrdiff_t kMinFreeBytes = 1024;
constexpr std::ptrdiff_t kMaxKeepaliveBytes = kFrameOverheadBytes + 64;  // Without ages.
constexpr std::ptrdiff_t kUnqueuedInitialBytes = 1280;
// A shaper lets a short burst pass at any speed, so a measurement vouches for only this multiple of its size.
constexpr std::ptrdiff_t kMaxGrowthFactor = 4;
// A probe leaves in frames of this size, which renew the leases of even the slowest link while they arrive.
constexpr std::ptrdiff_t kMaxProbeFrameBytes = 3500;
constexpr std::ptrdiff_t kSlowGrowthDivisor = 8;
constexpr int kNegligibleDelayDivisor = 8;  // Of the target delay.
// An idle window is what the link delivers in this time, so a bottleneck can take those of 200 links at once.
constexpr Duration kIdleDeliveryTime = std::chrono::milliseconds(2);
// 32 Mbit/s, which deliver the signaling of 20,000 tunnels within a lease.
constexpr std::ptrdiff_t kMinFastIdleBytes = 8000;
constexpr Duration kUsageHalfLife = std::chrono::seconds(1);
// A lease survives the delay of five windows. The links of a small network keep two of them among themselves.
constexpr std::ptrdiff_t kSharedWindowCount = 2;
// A lease survives five.
constexpr int kMaxLatePeerTargetDelays = 4;
// A queue is assumed to drain at this fraction of the measured rate, which may have fallen since.
constexpr int kDrainRateDivisor = 4;

// A long link leaves its lease less slack. The idle windows of up to 200 links may take two thirds of it.
Duration compute_idle_delivery_time(Duration target_delay, std::ptrdiff_t network_link_count) {
  constexpr std::ptrdiff_t kMaxSharingLinkCount = 200;
  return std::min(kIdleDeliveryTime,
                  target_delay * 10 / 3 / std::min(network_link_count, kMaxSharingLinkCount));
}

}  // namespace

Duration SendWindow::get_drain_time() const {
  return kIdleDeliveryTime * size_bytes_ / idle_size_bytes_;
}

TimePoint SendWindow::get_next_departure_time(TimePoint time) const {
  const auto frame = std::ranges::upper_bound(frames_, time, {}, &SentFrame::time);
  const auto next =
      frame == frames_.end() ? frame : std::ranges::upper_bound(frames_, frame->time, {}, &SentFrame::time);
  return next == frames_.end() ? kNever : next->time;
}

TimePoint SendWindow::get_stream_departure_time() const {
  const auto frame = std::ranges::find(frames_, false, &SentFrame::is_datagram);
  return frame == frames_.end() ? kNever : get_next_departure_time(frame->time - Duration(1));
}

bool SendWindow::is_busy() const {
  return standing_usage_.byte_count >
         std::max(kUnqueuedInitialBytes, std::max(size_bytes_, measured_size_bytes_) / 2);
}

TimePoint SendWindow::get_probe_time() const {
  return size_bytes_ < kBurstBytes && open_request_count_ == 0 ? probes_.get_probe_time() : kNever;
}

std::ptrdiff_t SendWindow::get_probe_bytes() const {
  return std::min(get_remaining_probe_bytes(), kMaxProbeFrameBytes);
}

std::ptrdiff_t SendWindow::get_remaining_probe_bytes() const {
  return remaining_probe_bytes_ > 0
             ? remaining_probe_bytes_
             : std::min(size_bytes_ - queued_bytes_, kBurstBytes / (kMaxGrowthFactor - 1));
}

bool SendWindow::has_overdue_probe(TimePoint now, const Timers& timers) const {
  const auto probe = std::ranges::find_if(frames_, &SentFrame::is_probe);
  return probe != frames_.end() && now - probe->time > timers.hold_time / 2;
}

// Acknowledgments of keepalives would double what idle links take of a bottleneck.
bool SendWindow::needs_ack(std::ptrdiff_t byte_count) const {
  return acknowledged_frame_count_ > 0 && byte_count > kMaxKeepaliveBytes &&
         2 * (unrequested_bytes_ + byte_count) > std::clamp(size_bytes_, kInitialBytes, kMaxBulkBytes);
}

bool SendWindow::record_frame(std::ptrdiff_t byte_count, std::ptrdiff_t age_bytes, TimePoint now,
                              bool is_probe) {
  byte_count += kFrameOverheadBytes;
  remaining_probe_bytes_ = is_probe ? get_remaining_probe_bytes() - byte_count : 0;
  const bool requests_ack =
      is_probe ? remaining_probe_bytes_ <= 0 : needs_ack(byte_count + expected_datagram_bytes_);
  expected_datagram_bytes_ = 0;
  add_frame({.time = now,
             .byte_count = byte_count,
             .age_bytes = age_bytes,
             .requests_ack = requests_ack,
             .is_probe = is_probe,
             .number = ++stream_frame_count_});
  return requests_ack;
}

bool SendWindow::admits_datagrams(std::ptrdiff_t age_bytes) const {
  return !needs_ack(kMaxKeepaliveBytes + age_bytes);
}

void SendWindow::record_datagram(std::ptrdiff_t byte_count, std::ptrdiff_t age_bytes, TimePoint now,
                                 std::uint64_t number) {
  add_frame({.time = now,
             .byte_count = byte_count + kDatagramOverheadBytes,
             .age_bytes = age_bytes,
             .is_datagram = true,
             .number = number});
}

void SendWindow::add_frame(SentFrame frame) {
  // Ages that the link delivers as fast as they come leave its queue empty once in each keepalive interval.
  const bool may_ages_queue =
      !is_fast() && frame.age_bytes + std::ptrdiff_t{sizeof(std::uint32_t)} > get_free_age_bytes();
  frame.flight_bytes = flight_bytes_ += frame.byte_count;
  frame.queued_bytes = queued_bytes_ += frame.byte_count;
  age_flight_bytes_ += frame.age_bytes;
  unrequested_bytes_ = frame.requests_ack ? 0 : unrequested_bytes_ + frame.byte_count;
  open_request_count_ += frame.requests_ack ? 1 : 0;
  if (frame.is_probe) {
    probes_.record_probe();
  } else if (!probes_.is_probing()) {
    usage_.record_sample(queued_bytes_, frame.time);
    standing_usage_.record_sample(queued_bytes_ - (may_ages_queue ? 0 : age_flight_bytes_), frame.time);
  }
  frames_.push_back(frame);
}

std::size_t SendWindow::count_acknowledged_frames(const Acknowledgment& acknowledgment) const {
  std::size_t count = 0;
  for (std::size_t index = 0; index < frames_.size(); ++index) {
    const SentFrame& frame = frames_[index];
    if (frame.number <= (frame.is_datagram ? acknowledgment.datagram_number : acknowledgment.frame_count)) {
      count = index + 1;
    } else if (!frame.is_datagram) {
      break;
    }
  }
  return count;
}

void SendWindow::measure_overtaken_bytes(const Acknowledgment& acknowledgment, std::size_t frame_count) {
  overtaken_bytes_ = 0;
  std::ptrdiff_t byte_count = 0;
  for (const SentFrame& frame : std::span(frames_).subspan(frame_count)) {
    byte_count += frame.byte_count;
    if (frame.is_datagram && frame.number <= acknowledgment.datagram_number) {
      overtaken_bytes_ = byte_count;
    }
  }
}

void SendWindow::handle_acknowledgment(const Acknowledgment& acknowledgment, TimePoint now,
                                       const WindowConditions& conditions) {
  const std::size_t frame_count = count_acknowledged_frames(acknowledgment);
  measure_overtaken_bytes(acknowledgment, frame_count);
  if (frame_count == 0 || acknowledgment.frame_count > stream_frame_count_) {
    return;
  }
  const Delivery delivery = measure_delivery(acknowledgment, frame_count, now, conditions.timers);
  grow_window(delivery);
  if (acknowledged_frame_count_ == 0) {
    choose_first_window(delivery, now, conditions.timers);
  }
  if (delivery.is_exact) {
    handle_exact_delivery(delivery, now, conditions);
  }
  measured_size_bytes_ = std::max(measured_size_bytes_, size_bytes_);
  peak_size_bytes_ = std::max(peak_size_bytes_, size_bytes_);
  if (!probes_.is_probing() && !is_fast() && !conditions.is_cpu_saturated) {
    limit_shared_window(delivery, conditions.network_link_count);
  }
  release_frames(delivery, now);
}

SendWindow::Delivery SendWindow::measure_delivery(const Acknowledgment& acknowledgment,
                                                  std::size_t frame_count, TimePoint now,
                                                  const Timers& timers) {
  Delivery delivery{.frames = std::span(frames_).first(frame_count), .old_size_bytes = size_bytes_};
  delivery.is_peer_backlogged = acknowledgment.is_backlogged;
  for (const SentFrame& frame : delivery.frames) {
    delivery.byte_count += frame.byte_count;
    delivery.is_exact |= frame.requests_ack;
  }
  delivery.round_trip = std::max(Duration{}, now - delivery.frames.back().time - acknowledgment.delay);
  round_trips_.record_sample(delivery.round_trip, delivery.is_exact, acknowledged_frame_count_);

  // Against an outdated base round trip, every frame seems to queue, and the window never opens again. A true
  // queue must not become the base round trip again and again, so each rise halves `peak_size_bytes_`.
  const Duration old_target_delay = get_target_queueing_delay(timers, round_trips_.get_base_round_trip());
  const bool has_collapsed = kMaxGrowthFactor * size_bytes_ <= peak_size_bytes_;
  const Duration min_excess = has_collapsed ? old_target_delay / 3 : 2 * old_target_delay;
  const bool was_open = peak_size_bytes_ >= kMaxGrowthFactor * kUnqueuedInitialBytes;
  if (round_trips_.detect_longer_path(delivery.round_trip, delivery.is_exact,
                                      was_open ? min_excess : Duration::max(), now)) {
    peak_size_bytes_ /= 2;
  }

  delivery.queueing_delay = delivery.round_trip - round_trips_.get_base_round_trip();
  delivery.forward_delay = round_trips_.measure_forward_delay(
      delivery.queueing_delay, now.time_since_epoch() - acknowledgment.timestamp);
  delivery.target_delay = get_target_queueing_delay(timers, round_trips_.get_base_round_trip());
  return delivery;
}

// Each run of frames up to the last one has been delivered within its time, which proves a rate. Waiting for
// a core can only hide a rate, so the best proof counts.
void SendWindow::grow_window(const Delivery& delivery) {
  const Duration queueing_delay = delivery.queueing_delay + round_trips_.get_hidden_delay();
  std::ptrdiff_t delivered_bytes = 0;
  for (auto frame = delivery.frames.rbegin(); frame != delivery.frames.rend(); ++frame) {
    delivered_bytes += frame->byte_count;
    const Duration delivery_time = queueing_delay + (delivery.frames.back().time - frame->time);
    const std::ptrdiff_t proven_bytes = delivered_bytes * delivery.target_delay /
                                        std::max(delivery_time, delivery.target_delay / kMaxGrowthFactor);
    // Payload keeps a token bucket empty, so it exceeds the measured size more carefully than a probe.
    const std::ptrdiff_t limit_bytes =
        probes_.is_probing() ? kMaxBytes : std::max(measured_size_bytes_, 2 * delivered_bytes);
    size_bytes_ = std::clamp(std::min(proven_bytes, limit_bytes), size_bytes_, kMaxBytes);
    idle_size_bytes_ = std::max<std::ptrdiff_t>(
        idle_size_bytes_, delivered_bytes * kIdleDeliveryTime / std::max(delivery_time, kIdleDeliveryTime));
  }
}

// The base round trip is not known yet. A hello that has met no queue saves the first probe.
void SendWindow::choose_first_window(const Delivery& delivery, TimePoint now, const Timers& timers) {
  const Duration queueing_delay = delivery.round_trip - round_trips_.get_declared_round_trip();
  if (queueing_delay <= delivery.target_delay / kNegligibleDelayDivisor) {
    size_bytes_ = kUnqueuedInitialBytes;
  } else if (queueing_delay > delivery.target_delay) {
    size_bytes_ = kMinBytes;
    probes_.end_series(now, timers.hold_time, round_trips_.get_base_round_trip(), is_fast());
  }
}

void SendWindow::handle_exact_delivery(const Delivery& delivery, TimePoint now,
                                       const WindowConditions& conditions) {
  const Duration target_delay = delivery.target_delay;
  if (delivery.queueing_delay > 2 * target_delay) {
    // On a fast link, the delay of an overloaded peer is its wait for a core. A smaller window would not
    // shorten that, and evidence would fill it.
    const bool is_peer_late = delivery.is_peer_backlogged && is_fast() &&
                              delivery.queueing_delay <= kMaxLatePeerTargetDelays * target_delay;
    // A queue in the opposite direction must not starve a small window.
    if (!is_peer_late && (delivery.forward_delay > target_delay || size_bytes_ > 2 * kUnqueuedInitialBytes)) {
      shrink_window(delivery);
    }
    probes_.postpone_probes(now + conditions.timers.hold_time);
  } else if (!probes_.is_probing()) {
    // The queue of the opposite direction hides this one's rate, and would keep a small window small.
    size_bytes_ =
        std::max(size_bytes_, std::min({delivery.old_size_bytes + delivery.byte_count / kSlowGrowthDivisor,
                                        kUnqueuedInitialBytes, 3 * target_delay / kMaxByteTime}));
  }
  const bool has_queued =
      !conditions.is_cpu_saturated && delivery.queueing_delay > target_delay / kMaxGrowthFactor;
  const bool has_grown = 4 * size_bytes_ >= 5 * delivery.old_size_bytes;
  if (probes_.is_probing() && (has_queued || !has_grown || size_bytes_ >= kBurstBytes)) {
    probes_.end_series(now, conditions.timers.hold_time, round_trips_.get_base_round_trip(), is_fast());
  }
}

void SendWindow::shrink_window(const Delivery& delivery) {
  const std::ptrdiff_t queued_bytes = delivery.frames.back().queued_bytes;
  // The smallest window cannot cause this delay, so the path has become longer. A quicker frame corrects
  // that.
  if (size_bytes_ == kMinBytes && queued_bytes <= 2 * kInitialBytes) {
    round_trips_.set_base_round_trip(delivery.round_trip - delivery.target_delay);
  }
  size_bytes_ = std::clamp(queued_bytes / 2, kMinBytes, size_bytes_);
  measured_size_bytes_ = 0;
  idle_size_bytes_ = kInitialBytes;
}

// As in TCP's slow start, and its validation of the congestion window (RFC 7661).
void SendWindow::limit_shared_window(const Delivery& delivery, std::ptrdiff_t network_link_count) {
  const std::ptrdiff_t idle_bytes =
      std::max(kInitialBytes, idle_size_bytes_ *
                                  compute_idle_delivery_time(delivery.target_delay, network_link_count) /
                                  kIdleDeliveryTime);
  size_bytes_ = std::min({size_bytes_, delivery.old_size_bytes + delivery.byte_count,
                          std::max(idle_bytes, 2 * usage_.byte_count)});
  size_bytes_ = std::clamp(kSharedWindowCount * measured_size_bytes_ / network_link_count, size_bytes_,
                           measured_size_bytes_);
}

void SendWindow::release_frames(const Delivery& delivery, TimePoint now) {
  for (const SentFrame& frame : delivery.frames) {
    age_flight_bytes_ -= frame.age_bytes;
    open_request_count_ -= frame.requests_ack ? 1 : 0;
  }
  flight_bytes_ -= delivery.byte_count;
  acknowledged_bytes_ += delivery.byte_count;
  unrequested_bytes_ = std::min(unrequested_bytes_, flight_bytes_);
  acknowledged_frame_count_ += delivery.frames.size();
  // A token bucket inflates the measured rate, so the bytes in flight exceed the measured size only
  // gradually.
  const bool may_exceed =
      measured_size_bytes_ < kMaxBulkBytes && delivery.queueing_delay <= delivery.target_delay;
  const std::ptrdiff_t max_drained_bytes = measured_size_bytes_ - size_bytes_ +
                                           round_trips_.get_base_round_trip() / kMaxByteTime / 2 +
                                           (may_exceed ? delivery.frames.back().flight_bytes / 2 : 0);
  frames_.erase(frames_.begin(), frames_.begin() + std::ssize(delivery.frames));
  update_queued_bytes(now, delivery.target_delay, max_drained_bytes);
}

// On a long link, most bytes in flight have passed the bottleneck, and delay no lease.
void SendWindow::update_queued_bytes(TimePoint now, Duration target_delay, std::ptrdiff_t max_drained_bytes) {
  queued_bytes_ = std::max<std::ptrdiff_t>(0, flight_bytes_ - max_drained_bytes);
  std::ptrdiff_t later_bytes = flight_bytes_;
  for (const SentFrame& frame : frames_) {
    const Duration drain_time = std::clamp(
        now - frame.time, Duration{}, round_trips_.get_base_round_trip() - round_trips_.get_hidden_delay());
    queued_bytes_ = std::max<std::ptrdiff_t>(
        queued_bytes_, later_bytes - size_bytes_ * drain_time / (kDrainRateDivisor * target_delay));
    later_bytes -= frame.byte_count;
  }
}

std::ptrdiff_t SendWindow::get_free_bytes(std::ptrdiff_t limit_bytes) const {
  const std::ptrdiff_t free_bytes = limit_bytes - queued_bytes_;
  return free_bytes < std::min(limit_bytes / 4, kMinFreeBytes) ? 0 : free_bytes;
}

void SendWindow::PeakUsage::record_sample(std::ptrdiff_t queued_bytes, TimePoint now) {
  if (queued_bytes >= byte_count || now >= time + kUsageHalfLife) {
    byte_count = std::max(queued_bytes, byte_count / 2);
    time = now;
  }
}

bool SendWindow::is_fast() const {
  return idle_size_bytes_ >= kMinFastIdleBytes;
}

}  // namespace pomona

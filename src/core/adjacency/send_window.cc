#include "core/adjacency/send_window.h"

#include <span>

#include "core/model/link_state_timing.h"

namespace pomona {
namespace {

constexpr std::ptrdiff_t kFrameOverheadBytes = 80;  // The headers of framing, TLS, TCP and IP.
constexpr std::ptrdiff_t kMinFreeBytes = 1024;
constexpr std::ptrdiff_t kMaxKeepaliveBytes = kFrameOverheadBytes + 56;  // Without ages.
constexpr std::ptrdiff_t kUnqueuedInitialBytes = 1280;
// A shaper lets a short burst pass at any speed, so a measurement vouches for only this multiple of its size.
constexpr std::ptrdiff_t kMaxGrowthFactor = 4;
constexpr std::ptrdiff_t kSlowGrowthDivisor = 8;
constexpr Duration kMaxByteTime{125};       // At 64 kbit/s, the lowest supported rate.
constexpr int kNegligibleDelayDivisor = 8;  // Of the target delay.
// An idle window is what the link delivers in this time, so a bottleneck can take those of 200 links at once.
constexpr Duration kIdleDeliveryTime = std::chrono::milliseconds(2);
// 32 Mbit/s, which deliver the signaling of 20,000 tunnels within a lease.
constexpr std::ptrdiff_t kMinFastIdleBytes = 8000;
constexpr Duration kUsageHalfLife = std::chrono::seconds(1);
// A lease survives the delay of five windows. The links of a small network keep two of them among themselves.
constexpr std::ptrdiff_t kSharedWindowCount = 2;
// A queue is assumed to drain at this fraction of the measured rate, which may have fallen since.
constexpr int kDrainRateDivisor = 4;
// A series of probes takes three round trips, and those of a bottleneck's links must rarely overlap.
constexpr int kProbeJitterRoundTrips = 20;
constexpr std::uint64_t kMinSpreadFrameCount = 16;  // Fewer round trips may be equal by chance.
// A queue that the window has not ended within this time may be a longer path.
constexpr Duration kLongerPathTime = std::chrono::seconds(2);
constexpr Duration kSignalingByteTime{1};  // Four times what a peer needs to handle a byte of signaling.

// The second term is what the peer handles while its acknowledgment is in flight.
std::ptrdiff_t compute_max_signaling_bytes(const Timers& timers, Duration round_trip) {
  if (timers.hold_time >= Timers{}.hold_time) {
    return PTRDIFF_MAX;
  }
  return SendWindow::kMaxBytes * timers.hold_time / Timers{}.hold_time + round_trip / kSignalingByteTime;
}

// A long link leaves its lease less slack. The idle windows of up to 200 links may take two thirds of it.
Duration compute_idle_delivery_time(Duration target_delay, std::ptrdiff_t network_link_count) {
  constexpr std::ptrdiff_t kMaxSharingLinkCount = 200;
  return std::min(kIdleDeliveryTime,
                  target_delay * 10 / 3 / std::min(network_link_count, kMaxSharingLinkCount));
}

}  // namespace

std::ptrdiff_t SendWindow::get_signaling_allowance() const {
  const std::ptrdiff_t free_bytes = max_signaling_bytes_ - signaling_flight_bytes_;
  return free_bytes < kMinFreeBytes ? 0 : free_bytes;
}

Duration SendWindow::estimate_transmission_time(const Timers& timers) const {
  constexpr std::ptrdiff_t kPaddedFrameBytes = 1024;  // The transport pads a frame that must wake the peer.
  const std::ptrdiff_t size_bytes = std::max(size_bytes_, measured_size_bytes_);
  return size_bytes >= kBurstBytes
             ? Duration{}
             : get_target_queueing_delay(timers, {}) * (used_bytes_ + kPaddedFrameBytes) / size_bytes;
}

TimePoint SendWindow::get_probe_time() const {
  return may_probe_ && size_bytes_ < kBurstBytes && open_request_count_ == 0 ? probe_time_ : kNever;
}

std::ptrdiff_t SendWindow::get_probe_bytes() const {
  return std::min(size_bytes_ - queued_bytes_, kBurstBytes / (kMaxGrowthFactor - 1));
}

bool SendWindow::has_overdue_probe(TimePoint now, const Timers& timers) const {
  const auto probe = std::ranges::find_if(frames_, &SentFrame::is_probe);
  return probe != frames_.end() && now - probe->time > timers.hold_time / 2;
}

bool SendWindow::record_frame(std::ptrdiff_t byte_count, std::ptrdiff_t age_bytes, TimePoint now,
                              bool is_probe, std::ptrdiff_t signaling_bytes) {
  byte_count += kFrameOverheadBytes;
  flight_bytes_ += byte_count;
  queued_bytes_ += byte_count;
  age_flight_bytes_ += age_bytes;
  signaling_flight_bytes_ += signaling_bytes;
  unrequested_bytes_ += byte_count;
  is_probing_ |= is_probe;
  if (!is_probing_) {
    record_usage(now);
  }
  // Acknowledgments of keepalives would double what idle links take of a bottleneck.
  const bool may_request = acknowledged_frame_count_ > 0 && byte_count > kMaxKeepaliveBytes;
  const bool requests_ack =
      is_probe || (signaling_bytes > 0 && signaling_flight_bytes_ > max_signaling_bytes_ / 2) ||
      (may_request && 2 * unrequested_bytes_ > std::clamp(size_bytes_, kInitialBytes, kMaxBulkBytes));
  if (requests_ack) {
    unrequested_bytes_ = 0;
    ++open_request_count_;
  }
  frames_.push_back(
      {now, byte_count, age_bytes, queued_bytes_, flight_bytes_, requests_ack, is_probe, signaling_bytes});
  return requests_ack;
}

void SendWindow::handle_acknowledgment(const Acknowledgment& acknowledgment, TimePoint now,
                                       const WindowConditions& conditions) {
  const auto& [timers, network_link_count, is_running_late] = conditions;
  const auto& [frame_count, ack_delay, peer_timestamp] = acknowledgment;
  if (frame_count <= acknowledged_frame_count_ || frame_count - acknowledged_frame_count_ > frames_.size()) {
    return;
  }
  const std::span frames = std::span(frames_).first(frame_count - acknowledged_frame_count_);
  const std::size_t request_count = std::ranges::count_if(frames, &SentFrame::requests_ack);
  const Duration round_trip = std::max(Duration{}, now - frames.back().time - ack_delay);
  // Any acknowledgment that was not requested may have waited for a keepalive tick before it was read.
  record_round_trip(round_trip, request_count > 0);
  detect_longer_path(round_trip, request_count > 0, now, timers);
  max_signaling_bytes_ = compute_max_signaling_bytes(timers, base_round_trip_);
  const Duration queueing_delay = round_trip - base_round_trip_;
  const Duration forward_delay =
      measure_forward_delay(queueing_delay, now.time_since_epoch() - peer_timestamp);
  const Duration target_delay = get_target_queueing_delay(timers, base_round_trip_);
  const std::ptrdiff_t old_size_bytes = size_bytes_;

  const Duration hidden_delay = get_hidden_delay();
  // Each run of frames up to the last one has been delivered within its time, which proves a rate. Waiting
  // for a core can only hide a rate, so the best proof counts.
  std::ptrdiff_t delivered_bytes = 0;
  for (auto frame = frames.rbegin(); frame != frames.rend(); ++frame) {
    delivered_bytes += frame->byte_count;
    age_flight_bytes_ -= frame->age_bytes;
    signaling_flight_bytes_ -= frame->signaling_bytes;
    const Duration delivery_time = queueing_delay + hidden_delay + (frames.back().time - frame->time);
    const std::ptrdiff_t proven_bytes =
        delivered_bytes * target_delay / std::max(delivery_time, target_delay / kMaxGrowthFactor);
    // Payload keeps a token bucket empty, so it exceeds the measured size more carefully than a probe.
    const std::ptrdiff_t limit_bytes =
        is_probing_ ? kMaxBytes : std::max(measured_size_bytes_, 2 * delivered_bytes);
    size_bytes_ = std::clamp(std::min(proven_bytes, limit_bytes), size_bytes_, kMaxBytes);
    idle_size_bytes_ = std::max<std::ptrdiff_t>(
        idle_size_bytes_, delivered_bytes * kIdleDeliveryTime / std::max(delivery_time, kIdleDeliveryTime));
  }
  if (acknowledged_frame_count_ == 0) {
    choose_first_window(round_trip - declared_round_trip_, target_delay, now, timers);
  }
  if (request_count > 0 && queueing_delay > 2 * target_delay) {
    // A queue in the opposite direction must not starve a small window.
    if (forward_delay > target_delay || size_bytes_ > 2 * kUnqueuedInitialBytes) {
      shrink_window(frames.back(), round_trip, target_delay);
    }
    probe_time_ = std::max(probe_time_, now + timers.hold_time);
  } else if (request_count > 0 && !is_probing_) {
    // The queue of the opposite direction hides this one's rate, and would keep a small window small.
    size_bytes_ = std::max(size_bytes_, std::min({old_size_bytes + delivered_bytes / kSlowGrowthDivisor,
                                                  kUnqueuedInitialBytes, 3 * target_delay / kMaxByteTime}));
  }
  if (request_count > 0 && is_probing_) {
    const bool has_queued = !is_running_late && queueing_delay > target_delay / kMaxGrowthFactor;
    schedule_probe(!has_queued && 4 * size_bytes_ >= 5 * old_size_bytes && size_bytes_ < kBurstBytes, now,
                   timers);
  }
  measured_size_bytes_ = std::max(measured_size_bytes_, size_bytes_);
  peak_size_bytes_ = std::max(peak_size_bytes_, size_bytes_);
  // As in TCP's slow start, and its validation of the congestion window (RFC 7661).
  if (!is_probing_ && !is_fast() && !is_running_late) {
    const std::ptrdiff_t idle_bytes = std::max(
        kInitialBytes,
        idle_size_bytes_ * compute_idle_delivery_time(target_delay, network_link_count) / kIdleDeliveryTime);
    size_bytes_ =
        std::min({size_bytes_, old_size_bytes + delivered_bytes, std::max(idle_bytes, 2 * used_bytes_)});
    size_bytes_ = std::clamp(kSharedWindowCount * measured_size_bytes_ / network_link_count, size_bytes_,
                             measured_size_bytes_);
  }
  open_request_count_ -= request_count;
  flight_bytes_ -= delivered_bytes;
  acknowledged_bytes_ += delivered_bytes;
  unrequested_bytes_ = std::min(unrequested_bytes_, flight_bytes_);
  acknowledged_frame_count_ = frame_count;
  // A token bucket inflates the measured rate, so the bytes in flight exceed the measured size only
  // gradually.
  const bool may_exceed = measured_size_bytes_ < kMaxBulkBytes && queueing_delay <= target_delay;
  const std::ptrdiff_t max_drained_bytes = measured_size_bytes_ - size_bytes_ +
                                           base_round_trip_ / kMaxByteTime / 2 +
                                           (may_exceed ? frames.back().flight_bytes / 2 : 0);
  frames_.erase(frames_.begin(), frames_.begin() + std::ssize(frames));
  update_queued_bytes(now, target_delay, max_drained_bytes);
}

void SendWindow::record_round_trip(Duration round_trip, bool is_exact) {
  if (acknowledged_frame_count_ > 0) {
    round_trip_spread_ = std::max({round_trip_spread_ * 7 / 8, base_round_trip_ - round_trip,
                                   is_exact ? round_trip - base_round_trip_ : Duration{}});
  }
  if (acknowledged_frame_count_ >= kMinSpreadFrameCount) {
    least_spread_ = std::min(least_spread_, round_trip_spread_);
  }
  base_round_trip_ = std::min(base_round_trip_, round_trip);
}

// Against an outdated least round trip, every frame seems to queue, and the window never opens again. A true
// queue must not become the least round trip again and again, so each rise halves `peak_size_bytes_`.
void SendWindow::detect_longer_path(Duration round_trip, bool is_exact, TimePoint now, const Timers& timers) {
  const Duration target_delay = get_target_queueing_delay(timers, base_round_trip_);
  const bool has_collapsed = kMaxGrowthFactor * size_bytes_ <= peak_size_bytes_;
  if (peak_size_bytes_ < kMaxGrowthFactor * kUnqueuedInitialBytes ||
      round_trip - base_round_trip_ <= (has_collapsed ? target_delay / 3 : 2 * target_delay)) {
    long_round_trips_ = {};
    return;
  }
  auto& [start, least, has_exact_sample] = long_round_trips_;
  start = std::min(start, now);
  least = std::min(least, round_trip);
  has_exact_sample |= is_exact;
  if (has_exact_sample && now >= start + kLongerPathTime) {
    // The rise counts as a hidden queue until round trips are steady.
    round_trip_spread_ = std::max(Duration{}, least - base_round_trip_);
    least_spread_ = Duration::max();
    base_round_trip_ = least;
    peak_size_bytes_ /= 2;
    long_round_trips_ = {};
  }
}

// Until round trips have been steady once, even the least one may have met a queue.
Duration SendWindow::get_hidden_delay() const {
  return std::clamp(base_round_trip_ - declared_round_trip_, Duration{},
                    std::min(round_trip_spread_, least_spread_));
}

// No direction queues for longer than both together, which corrects the drift between the clocks.
Duration SendWindow::measure_forward_delay(Duration queueing_delay, Duration return_time) {
  base_return_time_ = std::clamp(base_return_time_, return_time - queueing_delay, return_time);
  return queueing_delay - (return_time - base_return_time_);
}

// On a long link, most bytes in flight have passed the bottleneck, and delay no lease.
void SendWindow::update_queued_bytes(TimePoint now, Duration target_delay, std::ptrdiff_t max_drained_bytes) {
  queued_bytes_ = std::max<std::ptrdiff_t>(0, flight_bytes_ - max_drained_bytes);
  std::ptrdiff_t later_bytes = flight_bytes_;
  for (const SentFrame& frame : frames_) {
    const Duration drain_time =
        std::clamp(now - frame.time, Duration{}, base_round_trip_ - get_hidden_delay());
    queued_bytes_ = std::max<std::ptrdiff_t>(
        queued_bytes_, later_bytes - size_bytes_ * drain_time / (kDrainRateDivisor * target_delay));
    later_bytes -= frame.byte_count;
  }
}

std::ptrdiff_t SendWindow::get_free_bytes(std::ptrdiff_t limit_bytes) const {
  const std::ptrdiff_t free_bytes = limit_bytes - queued_bytes_;
  return free_bytes < std::min(limit_bytes / 4, kMinFreeBytes) ? 0 : free_bytes;
}

// The least round trip is not known yet. A hello that has met no queue saves the first probe.
void SendWindow::choose_first_window(Duration queueing_delay, Duration target_delay, TimePoint now,
                                     const Timers& timers) {
  if (queueing_delay <= target_delay / kNegligibleDelayDivisor) {
    size_bytes_ = kUnqueuedInitialBytes;
  } else if (queueing_delay > target_delay) {
    size_bytes_ = kMinBytes;
    schedule_probe(false, now, timers);
  }
}

void SendWindow::shrink_window(const SentFrame& frame, Duration round_trip, Duration target_delay) {
  // The smallest window cannot cause this delay, so the path has become longer. A quicker frame corrects
  // that.
  if (size_bytes_ == kMinBytes && frame.queued_bytes <= 2 * kInitialBytes) {
    base_round_trip_ = round_trip - target_delay;
  }
  size_bytes_ = std::clamp(frame.queued_bytes / 2, kMinBytes, size_bytes_);
  measured_size_bytes_ = 0;
  idle_size_bytes_ = kInitialBytes;
}

void SendWindow::schedule_probe(bool is_immediate, TimePoint now, const Timers& timers) {
  is_probing_ = is_immediate;
  if (!is_immediate) {
    const Duration jitter(nonce_ % (timers.hold_time + kProbeJitterRoundTrips * base_round_trip_).count());
    probe_interval_ =
        is_fast() ? timers.hold_time
                  : std::min(std::max(2 * probe_interval_, timers.hold_time + jitter), kMaxProbeInterval);
    probe_time_ = now + probe_interval_;
  }
}

void SendWindow::record_usage(TimePoint now) {
  if (queued_bytes_ >= used_bytes_ || now >= used_at_ + kUsageHalfLife) {
    used_bytes_ = std::max(queued_bytes_, used_bytes_ / 2);
    used_at_ = now;
  }
}

bool SendWindow::is_fast() const {
  return idle_size_bytes_ >= kMinFastIdleBytes;
}

}  // namespace pomona

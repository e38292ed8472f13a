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
constexpr int kNegligibleDelayDivisor = 8;  // Of the target delay.
// An idle window is what the link delivers in this time, so a bottleneck can take those of 200 links at once.
constexpr Duration kIdleDeliveryTime = std::chrono::milliseconds(2);
// 32 Mbit/s, which deliver the signaling of 20,000 tunnels within a lease.
constexpr std::ptrdiff_t kMinFastIdleBytes = 8000;
constexpr Duration kUsageHalfLife = std::chrono::seconds(1);

}  // namespace

TimePoint SendWindow::get_probe_time() const {
  return size_bytes_ < kBurstBytes && open_request_count_ == 0 ? probe_time_ : kNever;
}

std::ptrdiff_t SendWindow::get_probe_bytes() const {
  return std::min(size_bytes_ - flight_bytes_, kBurstBytes / (kMaxGrowthFactor - 1));
}

bool SendWindow::record_frame(std::ptrdiff_t byte_count, std::ptrdiff_t age_bytes, TimePoint now,
                              bool is_probe) {
  byte_count += kFrameOverheadBytes;
  flight_bytes_ += byte_count;
  age_flight_bytes_ += age_bytes;
  unrequested_bytes_ += byte_count;
  is_probing_ |= is_probe;
  if (!is_probing_) {
    record_usage(now);
  }
  // Acknowledgments of keepalives would double what idle links take of a bottleneck.
  const bool may_request = acknowledged_frame_count_ > 0 && byte_count > kMaxKeepaliveBytes;
  const bool requests_ack =
      is_probe ||
      (may_request && 2 * unrequested_bytes_ > std::clamp(size_bytes_, kInitialBytes, kMaxBulkBytes));
  if (requests_ack) {
    unrequested_bytes_ = 0;
    ++open_request_count_;
  }
  frames_.push_back({now, byte_count, age_bytes, flight_bytes_, requests_ack});
  return requests_ack;
}

void SendWindow::handle_acknowledgment(std::uint64_t frame_count, Duration ack_delay, TimePoint now,
                                       const Timers& timers, bool is_running_late) {
  if (frame_count <= acknowledged_frame_count_ || frame_count - acknowledged_frame_count_ > frames_.size()) {
    return;
  }
  const std::span frames = std::span(frames_).first(frame_count - acknowledged_frame_count_);
  const Duration round_trip = std::max(Duration{}, now - frames.back().time - ack_delay);
  const Duration old_base_round_trip =
      std::exchange(base_round_trip_, std::min(base_round_trip_, round_trip));
  const Duration target_delay = get_target_queueing_delay(timers, base_round_trip_);
  const std::ptrdiff_t old_size_bytes = size_bytes_;

  // Each run of frames up to the last one has been delivered within its time, which proves a rate. Waiting
  // for a core can only hide a rate, so the best proof counts.
  std::ptrdiff_t delivered_bytes = 0;
  std::size_t request_count = 0;
  for (auto frame = frames.rbegin(); frame != frames.rend(); ++frame) {
    delivered_bytes += frame->byte_count;
    age_flight_bytes_ -= frame->age_bytes;
    request_count += frame->requests_ack ? 1 : 0;
    const Duration delivery_time = round_trip - base_round_trip_ + (frames.back().time - frame->time);
    size_bytes_ = std::clamp<std::ptrdiff_t>(
        delivered_bytes * target_delay / std::max(delivery_time, target_delay / kMaxGrowthFactor),
        size_bytes_, kMaxBytes);
    idle_size_bytes_ = std::max<std::ptrdiff_t>(
        idle_size_bytes_, delivered_bytes * kIdleDeliveryTime / std::max(delivery_time, kIdleDeliveryTime));
  }
  if (acknowledged_frame_count_ == 0) {
    choose_first_window(round_trip - declared_round_trip_, target_delay, now, timers);
  } else if (old_base_round_trip - round_trip > target_delay / kNegligibleDelayDivisor &&
             round_trip - declared_round_trip_ > target_delay / kNegligibleDelayDivisor) {
    // Every earlier frame has met a queue, and this one may have too, so it proves no rate.
    size_bytes_ = old_size_bytes;
    idle_size_bytes_ = kInitialBytes;
  }
  // Any other acknowledgment may have waited for a keepalive tick before it was read.
  if (request_count > 0 && round_trip - base_round_trip_ > 2 * target_delay) {
    shrink_window(frames.back(), round_trip, target_delay);
    probe_time_ = std::max(probe_time_, now + timers.hold_time);
  } else if (request_count > 0 && !is_probing_) {
    // The queue of the opposite direction hides this one's rate, and would keep a small window small.
    size_bytes_ = std::max(
        size_bytes_, std::min(old_size_bytes + delivered_bytes / kSlowGrowthDivisor, kUnqueuedInitialBytes));
  }
  if (request_count > 0 && is_probing_) {
    const bool has_queued =
        !is_running_late && round_trip - base_round_trip_ > target_delay / kMaxGrowthFactor;
    schedule_probe(!has_queued && 4 * size_bytes_ >= 5 * old_size_bytes && size_bytes_ < kBurstBytes, now,
                   timers);
  }
  // As in TCP's slow start, and its validation of the congestion window (RFC 7661).
  if (!is_probing_ && !is_fast() && !is_running_late) {
    size_bytes_ = std::min(
        {size_bytes_, old_size_bytes + delivered_bytes, std::max(idle_size_bytes_, 2 * used_bytes_)});
  }
  open_request_count_ -= request_count;
  flight_bytes_ -= delivered_bytes;
  acknowledged_bytes_ += delivered_bytes;
  unrequested_bytes_ = std::min(unrequested_bytes_, flight_bytes_);
  acknowledged_frame_count_ = frame_count;
  frames_.erase(frames_.begin(), frames_.begin() + std::ssize(frames));
}

std::ptrdiff_t SendWindow::get_free_bytes(std::ptrdiff_t limit_bytes) const {
  const std::ptrdiff_t free_bytes = limit_bytes - flight_bytes_;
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
  if (size_bytes_ == kMinBytes && frame.flight_bytes <= 2 * kInitialBytes) {
    base_round_trip_ = round_trip - target_delay;
  }
  size_bytes_ = std::clamp(frame.flight_bytes / 2, kMinBytes, size_bytes_);
  idle_size_bytes_ = kInitialBytes;
}

void SendWindow::schedule_probe(bool is_immediate, TimePoint now, const Timers& timers) {
  is_probing_ = is_immediate;
  if (!is_immediate) {
    probe_interval_ =
        is_fast() ? timers.hold_time : std::clamp(2 * probe_interval_, timers.hold_time, kMaxProbeInterval);
    probe_time_ = now + probe_interval_;
  }
}

void SendWindow::record_usage(TimePoint now) {
  if (flight_bytes_ >= used_bytes_ || now >= used_at_ + kUsageHalfLife) {
    used_bytes_ = std::max(flight_bytes_, used_bytes_ / 2);
    used_at_ = now;
  }
}

bool SendWindow::is_fast() const {
  return idle_size_bytes_ >= kMinFastIdleBytes;
}

}  // namespace pomona

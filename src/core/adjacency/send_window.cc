#include "core/adjacency/send_window.h"

#include <span>

#include "core/model/link_state_timing.h"

namespace pomona {
namespace {

constexpr std::ptrdiff_t kFrameOverheadBytes = 80;  // The headers of framing, TLS, TCP and IP.
constexpr std::ptrdiff_t kMinFreeBytes = 1024;
// A shaper lets a short burst pass at any speed, so a measurement vouches for only this multiple of its size.
constexpr std::ptrdiff_t kMaxGrowthFactor = 4;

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
  const bool requests_ack = is_probe || 2 * unrequested_bytes_ > get_bulk_limit();
  if (requests_ack) {
    unrequested_bytes_ = 0;
    ++open_request_count_;
  }
  frames_.push_back({now, byte_count, age_bytes, flight_bytes_, requests_ack});
  return requests_ack;
}

void SendWindow::handle_acknowledgment(std::uint64_t frame_count, Duration ack_delay, TimePoint now,
                                       const Timers& timers) {
  if (frame_count <= acknowledged_frame_count_ || frame_count - acknowledged_frame_count_ > frames_.size()) {
    return;
  }
  const std::span frames = std::span(frames_).first(frame_count - acknowledged_frame_count_);
  const Duration round_trip = std::max(Duration{}, now - frames.back().time - ack_delay);
  base_round_trip_ = std::min(base_round_trip_, round_trip);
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
    const Duration delivery_time = std::max(
        round_trip - base_round_trip_ + (frames.back().time - frame->time), target_delay / kMaxGrowthFactor);
    size_bytes_ =
        std::clamp<std::ptrdiff_t>(delivered_bytes * target_delay / delivery_time, size_bytes_, kMaxBytes);
  }
  // Any other acknowledgment may have waited for a keepalive tick before it was read.
  if (request_count > 0) {
    shrink_window(frames.back(), round_trip, target_delay);
    schedule_probe(4 * size_bytes_ >= 5 * old_size_bytes, now, timers);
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

void SendWindow::shrink_window(const SentFrame& frame, Duration round_trip, Duration target_delay) {
  if (round_trip - base_round_trip_ <= 2 * target_delay) {
    return;
  }
  // The smallest window cannot cause this delay, so the path has become longer. A quicker frame corrects
  // that.
  if (size_bytes_ == kMinBytes && frame.flight_bytes <= 2 * kMinBytes) {
    base_round_trip_ = round_trip - target_delay;
  }
  size_bytes_ = std::clamp(frame.flight_bytes / 2, kMinBytes, size_bytes_);
}

void SendWindow::schedule_probe(bool has_grown, TimePoint now, const Timers& timers) {
  probe_interval_ =
      has_grown ? Duration{} : std::clamp(2 * probe_interval_, timers.hold_time, kMaxProbeInterval);
  probe_time_ = now + probe_interval_;
}

}  // namespace pomona

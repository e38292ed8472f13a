// Bounds the bytes queued on one connection, so that a router's own data never ends its lease.
//
// Leases share the link with all payload, so they wait for whatever was sent before them. The window
// is what the link has been measured to deliver within a fifth of the lease's slack. It starts small, and
// padded frames measure a link that has no payload, so a burst finds the window of a fast link open and that
// of a slow link narrow. Slow links may share their bottleneck, and each would measure all of it. So their
// windows close to their share while they are unused, and a burst opens them gradually. See
// journal/send-window.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "core/adjacency/probe_schedule.h"
#include "core/adjacency/round_trip_estimator.h"
#include "core/model/settings.h"

namespace pomona {

inline constexpr Duration kMaxByteTime{125};  // At 64 kbit/s, the lowest supported rate.

struct WindowConditions {
  Timers timers;
  std::ptrdiff_t network_link_count = 1;  // At most this many links share a bottleneck.
  bool is_cpu_saturated = false;          // A delay may then be a wait for a core, which makes no link slow.
};

struct Acknowledgment {
  std::uint64_t frame_count = 0;      // Received by the peer so far.
  Duration delay{};                   // From the arrival of the newest frame or datagram until `timestamp`.
  Duration timestamp{};               // When the acknowledgment left, on the peer's clock.
  std::uint64_t datagram_number = 0;  // The highest that the peer has received.
  bool is_backlogged = false;         // See wire::Lease.
};

class SendWindow {
 public:
  static constexpr std::ptrdiff_t kMinBytes = 256;
  static constexpr std::ptrdiff_t kInitialBytes = 512;
  static constexpr std::ptrdiff_t kBurstBytes = 72 << 10;  // Probes stop at this size.
  static constexpr std::ptrdiff_t kMaxBytes = 256 << 10;
  // Records and plans stop at this many queued bytes, not counting ages. That leaves room for signaling,
  // and bounds the receiver's work ahead of the next lease.
  static constexpr std::ptrdiff_t kMaxBulkBytes = 64 << 10;

  SendWindow(Duration declared_round_trip, std::uint64_t nonce)
      : round_trips_(declared_round_trip), probes_(nonce) {}

  // These return 0 instead of a remainder that is not worth a frame. An acknowledgment is then on its way.
  [[nodiscard]] std::ptrdiff_t get_free_bytes() const { return get_free_bytes(size_bytes_); }
  [[nodiscard]] std::ptrdiff_t get_free_bulk_bytes() const {
    return get_free_bytes(std::min(size_bytes_, kMaxBulkBytes + age_flight_bytes_));
  }
  // The ages of a keepalive go before all other payload, since an LSP without them is signaled again.
  [[nodiscard]] std::ptrdiff_t get_free_age_bytes() const {
    const std::ptrdiff_t queued_bytes = std::max<std::ptrdiff_t>(0, queued_bytes_ - overtaken_bytes_);
    return std::clamp<std::ptrdiff_t>(size_bytes_ + size_bytes_ / 2 - queued_bytes, 0, size_bytes_);
  }
  // The bytes in flight up to the last acknowledged datagram. They wait in TCP, and not in the link's queue.
  [[nodiscard]] std::ptrdiff_t get_overtaken_bytes() const { return overtaken_bytes_; }
  // Whether payload has recently taken over half of what the link delivers within the target delay.
  [[nodiscard]] bool is_busy() const;
  // False on a slow link, but also on a long or jittery one, whose window opens slowly.
  [[nodiscard]] bool has_proven_high_rate() const {
    return std::max(size_bytes_, measured_size_bytes_) >= kBurstBytes;
  }
  [[nodiscard]] std::ptrdiff_t get_size_bytes() const { return size_bytes_; }
  [[nodiscard]] std::uint64_t get_stream_frame_count() const { return stream_frame_count_; }
  [[nodiscard]] std::int64_t get_sent_bytes() const { return acknowledged_bytes_ + flight_bytes_; }
  [[nodiscard]] std::int64_t get_acknowledged_bytes() const { return acknowledged_bytes_; }
  [[nodiscard]] std::ptrdiff_t get_payload_flight_bytes() const { return flight_bytes_ - age_flight_bytes_; }
  // Whether the link has been measured at 32 Mbit/s or more.
  [[nodiscard]] bool is_fast() const;
  // How long a full window takes at the highest measured rate.
  [[nodiscard]] Duration get_drain_time() const;
  // Duration::max() until the first acknowledgment.
  [[nodiscard]] Duration get_base_round_trip() const { return round_trips_.get_base_round_trip(); }
  // A time by which the first frame or datagram after `time` had surely left, or kNever. Its own slice may
  // have stalled.
  [[nodiscard]] TimePoint get_next_departure_time(TimePoint time) const;
  // The same for the oldest frame of the stream that is not acknowledged.
  [[nodiscard]] TimePoint get_stream_departure_time() const;

  // When a frame should be padded to get_probe_bytes, or kNever.
  [[nodiscard]] TimePoint get_probe_time() const;
  [[nodiscard]] std::ptrdiff_t get_probe_bytes() const;
  // Whether the last frame has begun a probe, and the next one must follow in the same slice.
  [[nodiscard]] bool has_partial_probe() const { return remaining_probe_bytes_ > 0; }
  [[nodiscard]] bool has_overdue_probe(TimePoint now, const Timers& timers) const;
  // Only payload then opens the window.
  void disable_probes() { probes_.disable_probes(); }

  // Call it for every frame. Returns whether the peer must acknowledge the frame at once.
  bool record_frame(std::ptrdiff_t byte_count, std::ptrdiff_t age_bytes, TimePoint now, bool is_probe);
  // Whether a keepalive with `age_bytes` needs no acknowledgment at once.
  [[nodiscard]] bool admits_datagrams(std::ptrdiff_t age_bytes) const;
  // Datagrams with these ages follow the next frame, which requests the acknowledgment that they need.
  void expect_datagrams(std::ptrdiff_t age_bytes) { expected_datagram_bytes_ = age_bytes; }
  // A datagram leaves the window, delivered or lost, once anything that followed it is acknowledged.
  void record_datagram(std::ptrdiff_t byte_count, std::ptrdiff_t age_bytes, TimePoint now,
                       std::uint64_t number);
  void handle_acknowledgment(const Acknowledgment& acknowledgment, TimePoint now,
                             const WindowConditions& conditions);

 private:
  struct SentFrame {
    TimePoint time;
    std::ptrdiff_t byte_count = 0;
    std::ptrdiff_t age_bytes = 0;     // The part of `byte_count` that is evidence.
    std::ptrdiff_t queued_bytes = 0;  // `queued_bytes_` when it left, itself included.
    std::ptrdiff_t flight_bytes = 0;  // The same for `flight_bytes_`.
    bool requests_ack = false;
    bool is_probe = false;
    bool is_datagram = false;
    std::uint64_t number = 0;  // Among the datagrams, or among the frames of the stream.
  };

  // The recent peak of `queued_bytes_`, without probes.
  struct PeakUsage {
    void record_sample(std::ptrdiff_t queued_bytes, TimePoint now);

    std::ptrdiff_t byte_count = 0;
    TimePoint time;
  };

  // What one acknowledgment has shown.
  struct Delivery {
    std::span<const SentFrame> frames;
    std::ptrdiff_t byte_count = 0;
    std::ptrdiff_t old_size_bytes = 0;  // `size_bytes_` before the acknowledgment.
    bool is_peer_backlogged = false;
    bool is_exact = false;  // The acknowledgment was requested.
    Duration round_trip{};
    Duration queueing_delay{};
    Duration forward_delay{};  // This direction's part of `queueing_delay`.
    Duration target_delay{};
  };

  [[nodiscard]] std::ptrdiff_t get_free_bytes(std::ptrdiff_t limit_bytes) const;
  [[nodiscard]] std::ptrdiff_t get_remaining_probe_bytes() const;
  void add_frame(SentFrame frame);
  [[nodiscard]] bool needs_ack(std::ptrdiff_t byte_count) const;
  [[nodiscard]] std::size_t count_acknowledged_frames(const Acknowledgment& acknowledgment) const;
  // The first `frame_count` frames are acknowledged.
  void measure_overtaken_bytes(const Acknowledgment& acknowledgment, std::size_t frame_count);
  Delivery measure_delivery(const Acknowledgment& acknowledgment, std::size_t frame_count, TimePoint now,
                            const Timers& timers);
  void grow_window(const Delivery& delivery);
  void choose_first_window(const Delivery& delivery, TimePoint now, const Timers& timers);
  void handle_exact_delivery(const Delivery& delivery, TimePoint now, const WindowConditions& conditions);
  void shrink_window(const Delivery& delivery);
  void limit_shared_window(const Delivery& delivery, std::ptrdiff_t network_link_count);
  void release_frames(const Delivery& delivery, TimePoint now);
  void update_queued_bytes(TimePoint now, Duration target_delay, std::ptrdiff_t max_drained_bytes);

  std::vector<SentFrame> frames_;               // Not acknowledged yet, oldest first.
  std::uint64_t acknowledged_frame_count_ = 0;  // With the datagrams.
  std::uint64_t stream_frame_count_ = 0;
  std::int64_t acknowledged_bytes_ = 0;
  std::ptrdiff_t size_bytes_ = kInitialBytes;
  std::ptrdiff_t flight_bytes_ = 0;
  std::ptrdiff_t queued_bytes_ = 0;  // The part of `flight_bytes_` that may not have passed the bottleneck.
  std::ptrdiff_t measured_size_bytes_ = 0;  // The largest `size_bytes_` since shrink_window.
  std::ptrdiff_t peak_size_bytes_ = 0;      // The largest `size_bytes_`. See measure_delivery.
  std::ptrdiff_t age_flight_bytes_ = 0;
  std::ptrdiff_t overtaken_bytes_ = 0;
  std::ptrdiff_t expected_datagram_bytes_ = 0;
  std::ptrdiff_t unrequested_bytes_ = 0;  // In flight, and sent after the last request for an acknowledgment.
  std::ptrdiff_t remaining_probe_bytes_ = 0;  // Positive between the frames of a probe.
  std::size_t open_request_count_ = 0;
  std::ptrdiff_t idle_size_bytes_ = kInitialBytes;  // What an unused window of a slow link closes to.
  PeakUsage usage_;
  PeakUsage standing_usage_;  // Without ages that cause no standing queue.
  RoundTripEstimator round_trips_;
  ProbeSchedule probes_;
};

}  // namespace pomona

// What one connection knows about its keepalive datagrams, which may be lost, duplicated and reordered. See
// docs/protocol/keepalives.md.
#pragma once

#include <span>
#include <vector>

#include "core/model/evidence_limits.h"

namespace pomona {

// The ages of a datagram that has overtaken signaling on the stream.
struct EarlyAges {
  AgeOrigin origin;
  std::vector<std::uint32_t> ages;
};

class DatagramPath {
 public:
  // Returns the number of the datagram that leaves at `now`.
  std::uint64_t record_sending(TimePoint now);
  void record_arrival(std::uint64_t number, TimePoint now);
  // The peer had received the datagram `number` at `peer_time`, which is on the local clock. It reads its
  // datagrams at least once in `read_interval`.
  void handle_acknowledgment(std::uint64_t number, TimePoint peer_time, Duration read_interval);
  // Keepalives return to the stream until the peer acknowledges a later datagram.
  void revoke_confirmation() { last_doubted_number_ = sent_number_; }

  void hold_ages(const AgeOrigin& origin, std::span<const std::uint32_t> ages);
  // Returns the held ages that follow no more than `signaling_count` frames.
  std::vector<EarlyAges> take_ages(std::uint64_t signaling_count);

  // Datagrams have arrived in both directions.
  [[nodiscard]] bool is_confirmed() const {
    return received_number_ > 0 && acknowledged_number_ > last_doubted_number_;
  }
  // The path has long delivered no datagram, like one through a TCP proxy.
  [[nodiscard]] bool is_blocked() const;
  // False for most of the time on a blocked path.
  [[nodiscard]] bool is_worth_sending(TimePoint now) const;
  [[nodiscard]] bool has_recent_loss(TimePoint now) const { return now < lossy_until_; }
  [[nodiscard]] std::uint64_t get_sent_number() const { return sent_number_; }
  [[nodiscard]] std::uint64_t get_received_number() const { return received_number_; }

 private:
  std::uint64_t sent_number_ = 0;
  std::uint64_t acknowledged_number_ = 0;
  std::uint64_t received_number_ = 0;  // The highest one.
  std::uint64_t last_doubted_number_ = 0;
  // One datagram at a time is timed until it, or a later one, is acknowledged.
  std::uint64_t timed_number_ = 0;
  TimePoint timed_send_time_ = kNever;
  TimePoint last_send_time_;
  TimePoint lossy_until_ = TimePoint::min();
  std::vector<EarlyAges> early_ages_;
};

}  // namespace pomona

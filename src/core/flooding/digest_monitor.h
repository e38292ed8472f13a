// Decides when differing digests mean a lost record. While records are in flight digests differ all the time,
// so only the same pair of different values, seen for a whole interval, counts.
#pragma once

#include <optional>
#include <utility>

#include "core/model/units.h"

namespace pomona {

class DigestMonitor {
 public:
  void record_peer_digest(std::uint64_t digest) { peer_digest_ = digest; }
  // The one that was received since the last comparison.
  [[nodiscard]] std::optional<std::uint64_t> get_peer_digest() const { return peer_digest_; }

  // Returns whether to start a summary exchange, which is at most once in `persistence_time`.
  bool compare_digests(std::uint64_t own_digest, TimePoint now, Duration persistence_time) {
    if (!peer_digest_) {
      return false;
    }
    const std::pair digests(own_digest, *std::exchange(peer_digest_, std::nullopt));
    const bool has_changed = std::exchange(last_digests_, digests) != digests;
    if (!has_changed && digests.first != digests.second && now < unchanged_since_ + persistence_time) {
      return false;
    }
    unchanged_since_ = now;
    return !has_changed && digests.first != digests.second;
  }

 private:
  std::optional<std::uint64_t> peer_digest_;  // Received since the last comparison.
  std::pair<std::uint64_t, std::uint64_t> last_digests_;
  TimePoint unchanged_since_;
};

}  // namespace pomona

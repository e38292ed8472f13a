// The headers that catch-up has read from the copies of one generation of a log.
#pragma once

#include <span>

#include "core/request_log/log_copy.h"

namespace pomona {

// Added to the clock's milliseconds in a recovery. It is 557 years, so the epoch exceeds those that a wrong
// clock has left on unread replicas, and stays below 2^53.
inline constexpr std::uint64_t kRecoveryEpochOffset = std::uint64_t{1} << 44U;
// The epoch of the state of a recovery that has found no copy, until a majority has stored it.
inline constexpr std::uint64_t kRecoveredEmptyEpoch = 1;
// The number of lost disks that a log tolerates.
inline constexpr std::size_t kMaxOldDiskCount = 2;

struct ReadCopy : LogHeader {
  std::string replica;        // Empty for the own copy.
  bool is_caught_up = false;  // A replica on an old disk is never caught up.

  [[nodiscard]] std::string describe_location() const {
    return replica.empty() ? "the own copy" : "the copy on " + replica;
  }
};

struct ReadCopies {
  std::vector<ReadCopy> all;  // The own copy, then the replicas that have answered, sorted by name.
  // The routers whose topology records say that they have a copy, with its replica_set_epoch.
  std::map<std::string, std::uint64_t> advertised_replicas;
  // A replica set that a witness has stored, and that is later than the staged state.
  std::optional<ReplicaNames> witnessed_replicas;
  std::uint64_t clock_epoch = 0;  // get_clock_epoch() at the time of the read.

  [[nodiscard]] const ReadCopy& get_own() const { return all.front(); }
  [[nodiscard]] std::span<const ReadCopy> get_replicas() const { return std::span(all).subspan(1); }
  [[nodiscard]] const ReadCopy* find_replica(const std::string& name) const {
    const auto copy = std::ranges::find(get_replicas(), name, &ReadCopy::replica);
    return copy != get_replicas().end() ? &*copy : nullptr;
  }
  [[nodiscard]] bool has_caught_up_copy(const auto& predicate) const {
    return std::ranges::any_of(all, [&](const auto& copy) { return copy.is_caught_up && predicate(copy); });
  }
  [[nodiscard]] std::string describe_source(const LogHeader& state) const {
    const auto copy =
        std::ranges::find_if(all, [&](const auto& other) { return other.is_same_state(state); });
    return copy != all.end() ? copy->describe_location() : "the fetched state";
  }
};

}  // namespace pomona

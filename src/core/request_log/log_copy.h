// One copy of a request log, as its owner or a replica holds it in memory.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "core/model/settings.h"
#include "core/request_log/log_entry.h"

namespace pomona {

inline constexpr std::uint32_t kLogFormatVersion = 2;

using ReplicaNames = std::vector<std::string>;

// How much of its identity a copy proves. Once a majority has stored it, a log's provenance only grows, so a
// copy that is ahead of one with a higher provenance belongs to another log.
enum class Provenance : std::uint8_t { kNoState, kFormat1, kDigest, kNetworkId };

// One boot of the owner writes each epoch, so of two copies with equal epochs one is a prefix of the other.
struct LogPosition {
  std::uint64_t epoch = 0;
  std::uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

// Each list is sorted. See OwnerWitnesses.
struct WitnessLists {
  ReplicaNames current;
  // No entry commits under the state until all of `former` know its replica set, or some and all but one of
  // `former_replicas`.
  ReplicaNames former;
  ReplicaNames former_replicas;
};

struct LogHeader {
  std::uint64_t promised_epoch = 0;  // At least `position.epoch`.
  LogPosition position;
  ReplicaNames replicas;                // The sorted replica set under which the state was stored.
  std::uint64_t replica_set_epoch = 0;  // The epoch in which `replicas` replaced another set, or 0.
  std::uint64_t digest = 0;             // The sum of hash_entry() over all entries.
  // A copy of format 1 keeps that version until catch-up has compared its content with the other copies.
  std::uint32_t format_version = kLogFormatVersion;
  std::string network_id;
  std::uint64_t generation = 0;
  // Identifies a log: an early epoch of it, which every later state inherits, or 0.
  std::uint64_t origin_epoch = 0;
  // The sorted set of a pending change that the ready owner accepted, if it lacks a majority of `replicas`.
  ReplicaNames accepted_replicas;
  bool has_accepted_empty_set = false;    // Stands for an empty `accepted_replicas`.
  std::uint64_t commit_index = 0;         // Every entry up to this index is committed. Later ones may be.
  std::vector<LogPosition> ancestors;     // The latest states without an origin that this state continues.
  std::vector<LogPosition> epoch_starts;  // Of the latest epochs since a recovery, latest first.
  // Only in the own copy: the entries after `commit_index` may have been acknowledged.
  bool is_tail_trusted = false;
  WitnessLists witnesses;
  std::string unknown_fields;  // Those of a later release, encoded.

  [[nodiscard]] bool has_state() const { return position.epoch != 0; }
  // A copy that failed its verification has no state, but keeps its entries until a state replaces them.
  [[nodiscard]] bool is_damaged() const { return !has_state() && position.index != 0; }
  [[nodiscard]] Provenance get_provenance() const;
  [[nodiscard]] bool is_same_state(const LogHeader& other) const {
    return position == other.position && digest == other.digest && get_provenance() == other.get_provenance();
  }
  // Whether `other` has a state with this origin_epoch.
  [[nodiscard]] bool shares_origin_with(const LogHeader& other) const {
    return other.has_state() && other.origin_epoch == origin_epoch;
  }
};

struct LogCopy {
  LogHeader header;
  LogEntries entries;
};

struct LogUpdate {
  std::string key;
  std::optional<std::string> value;  // nullopt removes the key.
  std::uint64_t index = 0;
};

// The new entry of each changed key. nullopt removes the key.
using LogChanges = std::map<std::string, std::optional<LogEntry>, std::less<>>;

void apply_update(LogEntries& entries, LogUpdate update);
void record_update(LogChanges& changes, LogUpdate update);
void apply_changes(LogEntries& entries, LogChanges changes);

// Returns 0 for a null `entry`.
std::uint64_t hash_entry(std::string_view key, const LogEntry* entry);
std::uint64_t hash_key(std::string_view key);

// The entries that result from applying `changes`, which may be null, to `entries`.
class LogView {
 public:
  explicit LogView(const LogEntries& entries, const LogChanges* changes = nullptr)
      : entries_(entries), changes_(changes) {}

  [[nodiscard]] const LogEntry* find_entry(std::string_view key) const;
  // Returns what applying `changes` to this view adds to its digest.
  [[nodiscard]] std::uint64_t compute_digest_change(const LogChanges& changes) const;

  // Calls `visit(key, entry)` for each entry.
  void visit_entries(const auto& visit) const {
    for (const auto& [key, entry] : entries_) {
      if (changes_ == nullptr || !changes_->contains(key)) {
        visit(key, entry);
      }
    }
    if (changes_ != nullptr) {
      for (const auto& [key, entry] : *changes_) {
        if (entry) {
          visit(key, *entry);
        }
      }
    }
  }

 private:
  const LogEntries& entries_;
  const LogChanges* changes_;
};

// Returns the index above which a start at `wall_time` appends.
inline std::uint64_t get_clock_index(UnixTime wall_time) {
  return static_cast<std::uint64_t>(std::max<Duration::rep>(wall_time.time_since_epoch().count(), 0));
}

// Returns the lowest epoch that a start at `wall_time` chooses: the time in milliseconds.
inline std::uint64_t get_clock_epoch(UnixTime wall_time) {
  return get_clock_index(wall_time) / 1000;
}

inline bool contains_name(const auto& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

// Returns the router to which all links of `settings` lead, or an empty name.
std::string find_only_neighbor(const RouterSettings& settings);

// Returns the members of `names` that `excluded_names` lacks.
ReplicaNames subtract_names(ReplicaNames names, const ReplicaNames& excluded_names);

// Returns how many of `replica_count` replicas are a majority, which is 0 if there are none.
constexpr std::size_t get_majority_count(std::size_t replica_count) {
  return replica_count == 0 ? 0 : replica_count / 2 + 1;
}

}  // namespace pomona

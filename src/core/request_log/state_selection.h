// Decides which of the copies that catch-up has read becomes the log's state, and when none may.
#pragma once

#include "core/request_log/log_copy.h"

namespace pomona {

// Added to the clock's milliseconds in a recovery. It is 557 years, so the epoch exceeds those that a wrong
// clock has left on unread replicas, and stays below 2^53.
inline constexpr std::uint64_t kRecoveryEpochOffset = std::uint64_t{1} << 44U;
// The epoch of the state of a recovery that has found no copy, until a majority has stored it.
inline constexpr std::uint64_t kRecoveredEmptyEpoch = 1;

// The headers of one generation of a log.
struct ReadCopies {
  LogHeader own;
  std::map<std::string, LogHeader> replicas;  // Those that have answered, by name.
  // The routers whose topology records say that they have a copy, with its replica_set_epoch.
  std::map<std::string, std::uint64_t> advertised_replicas;
  std::vector<std::string> caught_up_replicas;  // Among `replicas`.
  std::uint64_t clock_epoch = 0;                // get_clock_epoch() at the time of the read.
};

// How much of its origin a copy proves. Once a majority has stored it, a log's provenance only grows, so a
// copy that is ahead of one with a higher provenance belongs to another log.
enum class Provenance : std::uint8_t { kNoState, kFormat1, kDigest, kNetworkId };

Provenance get_provenance(const LogHeader& header);

// Returns whether two copies hold the same state.
bool is_same_state(const LogHeader& first, const LogHeader& second);

// Returns the members of `old_replicas` that `new_replicas` lacks.
std::vector<std::string> list_removed_replicas(const std::vector<std::string>& old_replicas,
                                               const std::vector<std::string>& new_replicas);

// Returns the best of `copies` and `present`: by provenance, then by position, then by the number of copies
// with that content. It prefers `present` to an equal one. A state from before a rebuild ranks low.
const LogHeader& select_state(const ReadCopies& copies, const LogHeader& present);

// Returns the latest replica set that `copies` or `selected` name, or nullopt.
std::optional<std::vector<std::string>> find_latest_replica_set(const ReadCopies& copies,
                                                                const LogHeader& selected);

// Returns a message if the copies are of two logs, and only clocks could order them.
std::optional<std::string> find_tied_logs(const ReadCopies& copies, const LogHeader& selected);

// Returns a message if `selected` has an epoch that the clock has not reached, and a copy without an origin
// differs from it. That copy may be of a log that was rebuilt after the clock was corrected.
std::optional<std::string> find_future_epoch_conflict(const ReadCopies& copies, const LogHeader& selected);

// Returns why adopting `selected` could undo a committed entry although `copies` are a read quorum of
// `replicas`, or nullopt. `network_id` is the configured one.
std::optional<std::string> find_adoption_risk(const ReadCopies& copies, const LogHeader& selected,
                                              const std::vector<std::string>& replicas,
                                              const std::string& network_id);

}  // namespace pomona

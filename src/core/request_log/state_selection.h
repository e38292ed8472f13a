// Decides which of the copies that catch-up has read becomes the log's state, and when none may.
#pragma once

#include "core/request_log/read_copies.h"

namespace pomona {

// Returns the best of `copies` and `current`: by provenance, then by position, then by the number of copies
// with that content. It prefers `current` to an equal copy. A state from before a rebuild ranks low.
const LogHeader& select_state(const ReadCopies& copies, const LogHeader& current);

// Returns the latest replica set that `copies` or `selected` name, or nullopt.
std::optional<ReplicaNames> find_latest_replica_set(const ReadCopies& copies, const LogHeader& selected);

// Returns a message if the copies are of two logs, and only clocks could order them.
std::optional<std::string> find_tied_logs(const ReadCopies& copies, const LogHeader& selected);

// Returns why adopting `selected` could undo a committed entry although `copies` are a read quorum of
// `replicas`, or nullopt. `network_id` is the configured one.
std::optional<std::string> find_adoption_risk(const ReadCopies& copies, const LogHeader& selected,
                                              const ReplicaNames& replicas, const std::string& network_id);

}  // namespace pomona

// The rules for copies that do not identify their log. A copy of format 1 (release 0.1.0) has no holder,
// network_id or origin, and a configuration may still lack a network_id. A log that release 0.2.0 began with
// a network_id never gets an origin, because its own earlier disks would then appear to be of another log.
#pragma once

#include "core/model/context.h"
#include "core/request_log/read_copies.h"
#include "core/wire/replication.pb.h"

namespace pomona {

// Every write stores the header, so its `ancestors` are limited. An older copy gets a needless backup.
inline constexpr std::size_t kMaxAncestorCount = 16;

// Returns why the stored `header` of the log of `owner` cannot be from the disk of `router`, or nullopt.
std::optional<std::string> find_format_1_holder_conflict(const std::string& router, const std::string& owner,
                                                         const wire::LogHeader& header);

// Sets the `origin_epoch` and the `ancestors` of `state`, which is `previous` under the owner's epoch.
void record_lineage(LogHeader& state, const LogHeader& previous);

// Returns the provenance by which `header` ranks among `copies`.
Provenance get_ranked_provenance(const ReadCopies& copies, const LogHeader& header);

// Returns whether `copy` does not descend from `own`, in a log without a network_id.
bool holds_other_log(const LogHeader& own, const LogHeader& copy);

// Returns a message if only the own copy has a network_id. `network_id` is the configured one.
std::optional<std::string> find_foreign_own_copy(const ReadCopies& copies, const std::string& network_id);

// Returns a message if `selected` has no network_id, and does not continue the own copy or a majority.
std::optional<std::string> find_origin_conflict(const ReadCopies& copies, const LogHeader& selected);

// Returns a message if `selected` has an epoch that the clock has not reached, and a copy without an origin
// differs from it. That copy may be of a log that was rebuilt after the clock was corrected.
std::optional<std::string> find_future_epoch_conflict(const ReadCopies& copies, const LogHeader& selected);

// Call this before the write that replaces the copy with `old_header` by the state with `new_header`. Unless
// an origin or the state's ancestors show that both are of one branch of one log, `holder` saves a backup of
// the requests that `new_entries` lacks or changes.
void save_overwritten_entries(Context& context, const std::string& holder, const std::string& owner,
                              const LogHeader& old_header, const LogView& old_entries,
                              const LogHeader& new_header, const LogView& new_entries);

}  // namespace pomona

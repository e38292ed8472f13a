// Tells an old copy of a log from one of another branch, such as that of a network that was cloned from its
// disks. Both have the log's origin, but only an old copy is a prefix of the current state.
#pragma once

#include "core/request_log/read_copies.h"

namespace pomona {

// Sets the `epoch_starts` of `state`, which is `previous` under the owner's epoch.
void record_epoch_start(LogHeader& state, const LogHeader& previous);

// Whether `copy` alone proves that `state` does not continue it.
bool has_diverged(const LogHeader& copy, const LogHeader& state);

// Whether `copy` shares none of the epochs that `state` still lists, so that it may be of any branch.
bool precedes_history(const LogHeader& copy, const LogHeader& state);

// Returns a message if `selected` lacks an entry that `copies` show to be committed, or if more of them
// precede its history than can be old.
std::optional<std::string> find_diverged_copy(const ReadCopies& copies, const LogHeader& selected);

}  // namespace pomona

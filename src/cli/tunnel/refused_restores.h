// A restore makes a deletion, or a second write of a row without a free path, only if no working tunnel goes
// down.
#pragma once

#include "cli/tunnel/change_job.h"
#include "cli/tunnel/change_target.h"

namespace pomona {

// `waves` has the rows that RestoreMode::kFreePathOnly has refused. This sets the mode of each that may be
// written. Without `allows_preemption`, only a row with a free path may. It removes the others, and with
// `allows_preemption` adds the cause to their errors in `results`.
void choose_restore_modes(ChangeTarget& target, const ChangeJob& job, bool allows_preemption,
                          std::vector<std::vector<Submission>>& waves, ChangeResults& results);

// Returns those of `deletions` that let none of `job.plan.held_tunnels` preempt a working tunnel. Each of the
// others gets an error in `results`.
std::vector<TunnelName> choose_safe_deletions(ChangeTarget& target, const ChangeJob& job,
                                              std::vector<TunnelName> deletions, ChangeResults& results);

}  // namespace pomona

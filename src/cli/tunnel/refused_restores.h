// A row of a backup that has no free path gets a second write, unless that would take a working tunnel down.
#pragma once

#include "cli/tunnel/change_job.h"
#include "cli/tunnel/change_target.h"

namespace pomona {

// `waves` has the rows that RestoreMode::kFreePathOnly has refused. This sets the mode of each that may be
// written. It removes the others, and adds the cause to their errors in `results`.
void choose_restore_modes(ChangeTarget& target, const ChangeJob& job,
                          std::vector<std::vector<Submission>>& waves, ChangeResults& results);

}  // namespace pomona

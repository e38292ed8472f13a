// The paths of a backup fit together, but a tunnel that is off its path can keep another one down.
#pragma once

#include "cli/tunnel/change_job.h"
#include "cli/tunnel/change_target.h"

namespace pomona {

// Returns the rows of `results.down_reasons` whose tunnels were up in the backup.
std::vector<std::size_t> list_lost_rows(const ChangePlan& plan, const ChangeOptions& options,
                                        const ChangeResults& results);

// It follows the requests of the plan. While a tunnel that was up in the backup is down, this asks the
// tunnels on its path to return to their own, and then takes down those that cannot (release_plan.h). With
// ChangeOptions::returns_to_paths, it does so until every tunnel has been on its path. It updates
// `results.down_reasons` and `results.off_path_tunnels`.
void return_blockers_to_paths(ChangeTarget& target, const ChangeJob& job, ChangeResults& results,
                              RouterErrors& unanswered);

}  // namespace pomona

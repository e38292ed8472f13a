// The paths of a backup fit together, but a tunnel that is off its path can keep another one down.
#pragma once

#include "cli/tunnel/change_job.h"
#include "cli/tunnel/change_target.h"

namespace pomona {

// Returns the rows of `results.down_reasons` whose tunnels were up in the backup.
std::vector<std::size_t> list_lost_rows(const ChangePlan& plan, const ChangeOptions& options,
                                        const ChangeResults& results);

// It follows the requests of the plan. While a tunnel lacks a path or a standby that it had in the backup, or
// its row is refused, this carries out the steps of plan_releases. With ChangeOptions::returns_to_paths, it
// does so until every tunnel has been on its paths. It updates `results`, and ends the holds of
// `held_tunnels`.
void return_blockers_to_paths(ChangeTarget& target, const ChangeJob& job,
                              const std::set<TunnelName>& held_tunnels, ChangeResults& results,
                              RouterErrors& unanswered);

}  // namespace pomona

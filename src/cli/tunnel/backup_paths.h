// The paths of a backup fit together, but a tunnel that is off its path can keep another one down.
#pragma once

#include "cli/tunnel/change_submitter.h"

namespace pomona {

// For a dry run: adds to `results` the unchanged tunnels that are down and were up in the backup. Marks
// each down row as uncertain whose path in the backup is up.
void add_unchanged_down_rows(const ChangePlan& plan, const NetworkState& network,
                             const ChangeOptions& options, ChangeResults& results);

// Returns the rows of `results.down_reasons` whose tunnels were up in the backup.
std::vector<std::size_t> list_lost_rows(const ChangePlan& plan, const ChangeOptions& options,
                                        const ChangeResults& results);

// Call it after submit_changes. While a tunnel that was up in the backup is down, this asks the tunnels on
// its path to return to their own, and then takes down those that cannot (release_plan.h). It updates
// `results.down_reasons`.
void return_blockers_to_paths(Application& application, const ChangePlan& plan, const NetworkState& network,
                              const ChangeOptions& options, ChangeResults& results, RouterErrors& unanswered);

}  // namespace pomona

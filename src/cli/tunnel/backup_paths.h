// The paths of a backup fit together, but a tunnel that is off its path can keep another one down.
#pragma once

#include "cli/tunnel/change_submitter.h"

namespace pomona {

// For a dry run: adds to `results` the unchanged tunnels that are down and were up in the backup.
void add_unchanged_down_rows(const ChangePlan& plan, const NetworkState& network,
                             const ChangeOptions& options, ChangeResults& results);

// Call it after submit_changes. While a tunnel that was up in the backup is down, this asks the tunnels on
// its path to return to their own. It updates `results.down_reasons` for the tunnels that were up in the
// backup.
void return_blockers_to_paths(Application& application, const ChangePlan& plan, const NetworkState& network,
                              const ChangeOptions& options, ChangeResults& results, RouterErrors& unanswered);

}  // namespace pomona

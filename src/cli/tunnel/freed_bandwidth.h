// A preview sees the network as it is, whereas `apply` deletes and decreases tunnels before all other rows.
#pragma once

#include "cli/tunnel/change_submitter.h"

namespace pomona {

// Withdraws the refusals of a dry run for the rows that fit into what the deletions and decreases free.
void admit_rows_on_freed_bandwidth(Application& application, const ChangePlan& plan,
                                   const ChangeOptions& options, ChangeResults& results);

}  // namespace pomona

// The output of `apply`.
#pragma once

#include "cli/common/output.h"
#include "cli/tunnel/change_job.h"

namespace pomona {

// Returns the totals, and under "changes" one entry for each row or deletion that is not a repeat, or whose
// tunnel is down, or may be, although it was up in the backup.
Json describe_changes(const NetworkState& network, const ChangePlan& plan, const ChangeResults& results);

// Lists what needs attention: refusals, the old and new value of each changed field, and in a dry run the
// deletions.
void print_changes(const Json& document);

}  // namespace pomona

// The output of `apply`.
#pragma once

#include "cli/tunnel/change_submitter.h"

namespace pomona {

// Returns the totals, and under "changes" one entry for each row or deletion that is not a repeat.
Json describe_changes(std::span<const TunnelRow> rows, const NetworkState& network, const ChangePlan& plan,
                      const ChangeResults& results);

// Lists what needs attention: refusals, and in a dry run also what would be deleted or changed.
void print_changes(const Json& document);

}  // namespace pomona

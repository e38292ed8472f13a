// A preview counts the saved tunnels against max_tunnels, but not the other rows.
#pragma once

#include "cli/tunnel/change_submitter.h"

namespace pomona {

// For a dry run: refuses the new rows beyond the max_tunnels of their head-end. Where new rows compete for
// that limit, they and the rows that name them are uncertain.
void apply_tunnel_limits(const ChangePlan& plan, const NetworkState& network, ChangeResults& results);

}  // namespace pomona

// A preview sees the network as it is, whereas `apply` deletes and decreases tunnels before all other rows.
#pragma once

#include "cli/tunnel/change_submitter.h"
#include "prediction/network_model.h"

namespace pomona {

// Corrects the verdicts of a dry run for what the deletions and decreases free, and for the down tunnels that
// then return, and for the pairs that change or dissolve. Returns a warning for each row whose verdict
// depends on a race.
std::vector<std::string> apply_freed_bandwidth(const ReportedNetwork& live_network, const ChangePlan& plan,
                                               const NetworkState& network, const ChangeOptions& options,
                                               ChangeResults& results);

}  // namespace pomona

// A preview gives a tunnel none of the bandwidth that its partner releases, so this searches in a model.
#pragma once

#include "cli/tunnel/change_plan.h"
#include "prediction/network_model.h"

namespace pomona {

using RequestPair = std::array<TunnelRequest, 2>;

// Returns for each of `pairs` whether its requests have two diverse paths in `network`, once both tunnels
// have released their present paths. The other pairs keep theirs.
std::vector<bool> check_pair_feasibility(const ReportedNetwork& network, std::span<const RequestPair> pairs);

}  // namespace pomona

// How much each link would have to carry so that no failure leaves a tunnel down for lack of bandwidth.
//
// The tunnels without a path take the one that overbooks the fewest links. That is done first without a
// failure. Each failure then starts from the network with those upgrades.
#pragma once

#include "prediction/predictor_pool.h"

namespace pomona {

struct EdgeDemand {
  Mbps normal_mbps = 0;  // Without a failure.
  Mbps worst_mbps = 0;
  std::optional<std::size_t> worst_failure_index;  // Empty if no failure exceeds `normal_mbps`.
};

struct LinkDemands {
  std::vector<EdgeDemand> edges;
  // By failure: the tunnels that no upgrade helps, because no route meets their constraints.
  std::vector<std::vector<TunnelIndex>> routeless_tunnels;
};

LinkDemands predict_link_demands(const NetworkModel& model, std::span<const Failure> failures,
                                 const ProgressHandler& report_progress = {});

}  // namespace pomona

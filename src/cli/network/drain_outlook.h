// What a drain would leave behind on a running network.
#pragma once

#include "cli/network/drain_scope.h"
#include "prediction/drain_prediction.h"

namespace pomona {

struct DrainOutlook {
  DrainPrediction prediction;
  TunnelBandwidths terminating_tunnels;  // Those that start or end at a drained router.
  std::map<TunnelName, std::string> customers;
  bool has_pending_tunnels = false;  // The prediction counts an unfinished setup as staying.
};

// The prediction names those of `tunnels` that cannot leave when all of them try.
DrainOutlook predict_live_drain(Application& application, const Drain& drain, const DrainScope& scope,
                                const TunnelBandwidths& tunnels, RouterErrors& unanswered);

}  // namespace pomona

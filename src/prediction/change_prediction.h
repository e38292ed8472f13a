// Predicts the outcome of a new topology. The routers first move tunnels make-before-break, which preempts
// nothing. A tunnel that cannot move goes down, and is then restored like those that were down before.
#pragma once

#include "formats/workload/topology.h"
#include "prediction/network_model.h"

namespace pomona {

struct ChangePrediction {
  std::vector<TunnelName> failing_tunnels;  // Up now, and down at least briefly during the change.
  std::vector<TunnelName> deleted_tunnels;  // Saved by a router that the topology lacks.
};

// A new link comes up unless one of its ends is among `silent_routers`.
ChangePrediction predict_change(const ReportedNetwork& current, const Topology& topology,
                                const std::set<std::string>& silent_routers = {});

}  // namespace pomona

// Predicts the outcome of a new topology. The routers first move tunnels make-before-break, which preempts
// nothing. A tunnel that cannot move goes down, and is then restored like those that were down before.
#pragma once

#include "formats/workload/topology.h"
#include "prediction/network_model.h"

namespace pomona {

enum class Rollout : std::uint8_t {
  kRouterByRouter,  // In any order.
  kAdditionsFirst,  // As in `lab apply`: all new links and raised capacities come before the rest.
};

struct ChangePrediction {
  std::vector<TunnelName> failing_tunnels;  // Up now, and with some timing down at least briefly.
  std::vector<TunnelName> deleted_tunnels;  // Saved by a router that the topology lacks.
  std::vector<TunnelName>
      unprotected_tunnels;  // They stay up, but with some timing end without their standby.
  bool has_race = false;    // With some timing, one of `failing_tunnels` stays up.
};

// A new link comes up unless one of its ends is among `silent_routers`.
ChangePrediction predict_change(const ReportedNetwork& current, const Topology& topology, Rollout rollout,
                                const std::set<std::string>& silent_routers = {});

}  // namespace pomona

// Predicts the outcome of drains. Unlike a cut, a drain releases and preempts nothing: a tunnel keeps its
// whole path until it has a new one, so a tunnel that stays also blocks others.
#pragma once

#include "prediction/network_model.h"

namespace pomona {

struct DrainObstacle {
  Reason reason;
  std::vector<TunnelName> blocking_tunnels;  // Lower priorities without which the tunnel could leave.
};

struct DrainPrediction {
  std::map<TunnelName, DrainObstacle> staying_tunnels;
  // Several moves compete for bandwidth, and their timing may decide which succeed.
  bool has_race = false;
  // With some timing, the moves give a down tunnel of a higher priority a path on which it preempts these.
  std::set<TunnelName> victims;
};

// The head-ends move tunnels off every drain of `model`. Returns those that stay on one of `links`.
DrainPrediction predict_drain(const NetworkModel& model, const std::set<std::string>& links);

}  // namespace pomona

// Predicts the outcome of a cut: first the bypasses of the routers' plan, then each head-end's setups for the
// other tunnels and for the victims of preemptions.
#pragma once

#include "prediction/network_model.h"

namespace pomona {

struct CutPrediction {
  NetworkModel outcome;
  std::vector<TunnelIndex> affected;  // Up on a link of the cut.
  std::set<TunnelIndex> victims;      // Up before the cut and then preempted, whether or not they return.
  std::vector<TunnelIndex> down;      // Up before the cut and down after it, in the order of their setups.
  // Several setups compete for bandwidth, and their timing may decide which succeed.
  bool has_race = false;
};

CutPrediction predict_cut(const NetworkModel& model, const std::set<std::string>& links);

}  // namespace pomona

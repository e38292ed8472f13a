// Checks the paths of saved tunnels against constraints, whatever the reservations are.
#pragma once

#include "cli/tunnel/change_plan.h"
#include "core/paths/path_check.h"
#include "prediction/model_query.h"

namespace pomona {

class PresentPaths {
 public:
  explicit PresentPaths(const NetworkState& network);

  // Returns whether the path of the saved tunnel that `request` names meets the constraints of `request`.
  [[nodiscard]] bool meets_constraints(const TunnelRequest& request) const;

 private:
  ReportedNetwork reported_;
  NetworkModel model_{reported_};
  BandwidthView view_{model_.get_graph()};
  std::map<TunnelName, TunnelIndex> indexes_;
};

}  // namespace pomona

// The most bandwidth that one further tunnel can have, without preempting.
#pragma once

#include "prediction/sale_prediction.h"

namespace pomona {

struct CapacityQuery {
  std::string head_end;
  TunnelSpec spec;  // Its bandwidth is ignored.
  // No single failure may put the tunnel at risk, or expose another one.
  bool must_survive = false;
  // Returns the path that the head-end would choose, which decides ties. Without it, or if the result is not
  // admissible, the model searches.
  std::function<std::vector<std::string>(const TunnelSpec&)> preview_path;
  ProgressHandler report_progress;
};

struct Capacity {
  Mbps bandwidth_mbps = 0;
  std::vector<std::string> path;  // For that bandwidth.
  Mbps unprotected_mbps = 0;      // The result without `must_survive`.
  // What stands in the way of more.
  std::set<std::string> limiting_links;
  std::optional<std::string> limiting_failure;
  std::vector<const TunnelView*> limiting_tunnels;  // Those of the network that the failure would expose.
};

// Both ends of the tunnel must be among the routers of `state`.
Capacity find_capacity(const ReportedNetwork& state, const CapacityQuery& query);

}  // namespace pomona

// A running network in the form that the central planner takes, for commands that answer "what if".
#pragma once

#include "cli/common/router_query.h"
#include "verify/checks/planner.h"

namespace pomona {

struct LiveNetwork {
  verify::NetworkGraph graph;
  verify::LinkUsage usage;       // A link is live if both ends report it up.
  std::vector<bool> is_drained;  // By link.
  std::vector<verify::RoutedTunnel> tunnels;
};

// Reads the links of all routers, and the tunnels of `head_ends`. Adds the failures to `unanswered`.
LiveNetwork read_live_network(Application& application, const std::vector<std::string>& head_ends,
                              RouterErrors& unanswered);

}  // namespace pomona

// What a drain covers: links, routers and tunnels.
#pragma once

#include <set>

#include "cli/common/router_query.h"

namespace pomona {

// The links that a drain covers, and the routers that save it.
struct DrainScope {
  std::set<std::string> links;
  std::vector<std::string> routers;
};

using TunnelBandwidths = std::map<TunnelName, Mbps>;

DrainScope find_scope(Application& application, const SetDrain& command, RouterErrors& unanswered);

// Returns the tunnels that have to leave.
TunnelBandwidths find_tunnels(Application& application, const Drain& drain, const DrainScope& scope,
                              RouterErrors& unanswered);

}  // namespace pomona

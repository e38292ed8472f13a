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
using RoutersByDrain = std::map<Drain, std::set<std::string>>;

// A router that does not answer, or is not ready, is drained through its neighbors.
DrainScope find_drain_scope(Application& application, const Drain& drain, RouterErrors& unanswered);
// Includes `saved_at`, because a router keeps a drain whose element has left its configuration.
DrainScope find_undrain_scope(Application& application, const Drain& drain,
                              const std::set<std::string>& saved_at, RouterErrors& unanswered);

RoutersByDrain group_saved_drains(const std::map<std::string, StatusView>& statuses);

// Returns the tunnels that have to leave.
TunnelBandwidths find_tunnels(Application& application, const Drain& drain, const DrainScope& scope,
                              RouterErrors& unanswered);

}  // namespace pomona

// What a drain covers: links, routers and tunnels.
#pragma once

#include <set>

#include "cli/common/router_query.h"

namespace pomona {

// The links that a drain covers, and the routers that save it.
struct DrainScope {
  std::set<std::string> links;
  std::vector<std::string> routers;
  std::vector<std::string> link_ends;  // Each has the reservations of one direction.
};

using TunnelBandwidths = std::map<TunnelName, Mbps>;
using RoutersByDrain = std::map<Drain, std::set<std::string>>;

struct SavedDrains {
  std::map<std::string, StatusView> statuses;
  RoutersByDrain routers_by_drain;
  RouterErrors unread_routers;  // They do not answer or are not ready, so they may have further drains.
};

SavedDrains query_saved_drains(Application& application);

// A router that does not answer, or is not ready, is drained through its neighbors.
DrainScope find_drain_scope(Application& application, const Drain& drain, RouterErrors& unanswered);
// Includes `saved_at`, because a router keeps a drain whose element has left its configuration, and each of
// `unread_routers` at which `drain` saves it.
DrainScope find_undrain_scope(Application& application, const Drain& drain,
                              const std::set<std::string>& saved_at, const RouterErrors& unread_routers,
                              RouterErrors& unanswered);

// Returns the tunnels that have to leave.
TunnelBandwidths find_tunnels(Application& application, const Drain& drain, const DrainScope& scope,
                              RouterErrors& unanswered);

}  // namespace pomona

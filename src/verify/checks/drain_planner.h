// A central planner for drains. Unlike a cut, a drain releases nothing: a tunnel keeps its whole path until
// it has a new one, so a tunnel that stays also blocks others.
#pragma once

#include <map>
#include <set>

#include "core/model/reason.h"
#include "verify/checks/planner.h"

namespace pomona::verify {

// Moves the tunnels at `indices` onto live links without preemption, by priority and largest first, until
// none can move. The drained links must not be live in `usage`, and no new path has one of `drained_routers`
// as a transit router. Returns the reason of each tunnel that stays, by index.
std::map<std::size_t, Reason> plan_drain(const NetworkGraph& graph, std::span<const RoutedTunnel> tunnels,
                                         std::vector<std::size_t> indices, LinkUsage usage,
                                         const std::set<RouterIndex>& drained_routers);

}  // namespace pomona::verify

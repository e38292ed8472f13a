#pragma once

#include <optional>

#include "core/feedback/te_database.h"

namespace pomona {

// Returns the router that plans for `srlg`: one end of its usable links, chosen by rendezvous hashing.
// Routers with the same database agree, and the conduits of a site spread over its routers.
std::optional<RouterId> elect_planner(TeDatabase& ted, GroupId srlg);

}  // namespace pomona

// Optional moves stop by themselves, so a tunnel that keeps changing its path without a request is a fault.
#pragma once

#include "verify/checks/snapshot.h"
#include "verify/checks/violations.h"

namespace pomona::verify {

// Watches the tunnels of `snapshot` that had just moved at `snapshot_time`, for as long as they go on moving
// and for at most 2 s. Returns at once if there is none.
void audit_moves(RouterAccess& access, const NetworkGraph& graph, const NetworkSnapshot& snapshot,
                 UnixTime snapshot_time, ViolationLog& log);

}  // namespace pomona::verify

// No standby path enters a drained element, so during planned work a protected tunnel may rightly lack one.
#pragma once

#include "verify/checks/snapshot.h"

namespace pomona::verify {

// Returns the tunnels that lack a standby path only because of drains. They have no two diverse paths with
// enough bandwidth that avoid the drained links and transit routers. After an undrain they have, either at
// once, or when the tunnels that the drains have displaced are back on their shorter paths.
std::set<TunnelName> list_drain_blocked_standbys(const NetworkGraph& graph, const NetworkSnapshot& snapshot,
                                                 const ReportedLinks& links);

}  // namespace pomona::verify

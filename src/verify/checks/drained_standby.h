// No standby path enters a drained element, so during planned work a protected tunnel may rightly lack one.
#pragma once

#include "verify/checks/snapshot.h"

namespace pomona::verify {

// Returns the tunnels of `head_end` that lack a standby path only because of drains: they have two diverse
// paths with enough bandwidth, but none without a drained link or transit router.
std::set<std::string> list_drain_blocked_standbys(const NetworkGraph& graph, const NetworkSnapshot& snapshot,
                                                  const ReportedLinks& links, RouterIndex head_end);

}  // namespace pomona::verify

// The tunnels that may need a move, now or later. MoveScheduler reviews them.
#pragma once

#include <absl/container/btree_map.h>

#include <set>

#include "core/model/identifiers.h"
#include "core/model/units.h"

namespace pomona {

struct ReviewQueue {
  std::set<TunnelId> due;
  std::set<std::pair<TimePoint, TunnelId>> deferred;
  // The tunnels that have lost a path, for PathRecovery. The value is since when an earlier path has had all
  // of its links, or kNever.
  absl::btree_map<TunnelId, TimePoint> lost;
  bool has_partner_change = false;  // A partner of a tunnel without its standby has left a path.
};

}  // namespace pomona

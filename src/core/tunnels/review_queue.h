// The tunnels that may need a move, now or later. MoveScheduler reviews them.
#pragma once

#include <set>

#include "core/model/identifiers.h"
#include "core/model/units.h"

namespace pomona {

struct ReviewQueue {
  std::set<TunnelId> due;
  std::set<std::pair<TimePoint, TunnelId>> deferred;
};

}  // namespace pomona

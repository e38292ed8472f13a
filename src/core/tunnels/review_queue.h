// The tunnels that may need a move, now or later. MoveScheduler reviews them.
#pragma once

#include <absl/container/btree_map.h>

#include <set>

#include "core/model/identifiers.h"
#include "core/model/units.h"
#include "core/signaling/messages.h"

namespace pomona {

// The paths that a tunnel has left for a change that may fail. See MoveRollback.
struct Rollback {
  std::vector<Route> routes;  // The active one first.
  TimePoint change_time;      // That of Tunnel::earlier_paths. Any later change of a path ends the rollback.
  std::optional<Mbps> reservable_mbps;  // For a reload: the sum over `routes`, which its acceptance changes.
  TimePoint time;                       // Of the next attempt.
  TimePoint expiry;
};

struct ReviewQueue {
  void set_rollback(TunnelId id, Rollback rollback) {
    Rollback& entry = rollbacks[id];
    rollback_times.erase({entry.time, id});
    entry = std::move(rollback);
    rollback_times.emplace(entry.time, id);
  }

  absl::btree_map<TunnelId, Rollback> rollbacks;
  std::set<std::pair<TimePoint, TunnelId>> rollback_times;
  std::set<TunnelId> due;
  std::set<std::pair<TimePoint, TunnelId>> deferred;
  // The tunnels that have lost a path, for PathRecovery. The value is since when an earlier path has had all
  // of its links, or kNever.
  absl::btree_map<TunnelId, TimePoint> lost;
  bool has_partner_change = false;  // A partner of a tunnel without its standby has left a path.
};

}  // namespace pomona

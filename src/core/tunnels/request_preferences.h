// The paths that a request prefers and permits. Its preview must use the same.
#pragma once

#include "core/model/commands.h"
#include "core/tunnels/tunnel.h"

namespace pomona {

// Completes `goal`, which has its demand. `tunnel` is null if it does not exist yet.
inline void set_request_preferences(SetupGoal& goal, const Tunnel* tunnel,
                                    const std::optional<RestoreOptions>& restore) {
  goal.allows_drained = restore.has_value();
  if (restore && !restore->path.empty()) {
    std::ranges::transform(restore->path, std::back_inserter(goal.suggested_route), make_link_id);
  } else {
    goal.keeps_path = tunnel != nullptr && tunnel->keeps_path(*goal.demand);
  }
}

}  // namespace pomona

// A tunnel that was up in a backup can be blocked by tunnels that no make-before-break move removes: those
// that were down in the backup, and those that hold each other's paths. This plans which to take down.
#pragma once

#include "cli/tunnel/change_plan.h"

namespace pomona {

struct ReleasePlan {
  std::set<TunnelName> released;  // Up now. Each is also in `placed`, unless it was down in the backup.
  std::set<TunnelName> placed;    // These fit on their paths in the backup once `released` are down.
};

// `restored` are the tunnels of `network` that have the values of the backup, and only those are released.
// A tunnel is released only if a down tunnel then fits on its path in `backup_paths`, and so does each
// released tunnel that has one. A tunnel that was down in the backup must not return by preemption, so the
// tunnels that kept it down may be placed too. So are `off_path_tunnels`.
ReleasePlan plan_releases(const NetworkState& network, const std::set<TunnelName>& restored,
                          const TunnelPaths& backup_paths, std::span<const TunnelName> off_path_tunnels);

}  // namespace pomona

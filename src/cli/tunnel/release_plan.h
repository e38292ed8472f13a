// Plans the next steps that bring back the paths of a backup. Those paths fit together, so only two kinds of
// path can block one: those that are off their place in the backup, and those that it lacks.
#pragma once

#include "cli/tunnel/change_plan.h"
#include "prediction/network_model.h"

namespace pomona {

struct TunnelRoutes {
  std::vector<std::string> path;  // Empty while the tunnel is down.
  std::vector<std::string> standby_path;

  bool operator==(const TunnelRoutes&) const = default;
};

// A row that the plan may act on. Its tunnel may be unsaved, or saved with other values.
struct RestoreGoal {
  const TunnelRequest* request = nullptr;
  TunnelRoutes routes;      // In the backup.
  bool is_working = false;  // See the function of that name.
  bool is_saved = true;
  bool must_return = false;  // To `routes`, even if the tunnel has other paths that block nothing.
  bool may_move = true;
  bool may_swap = false;  // It may lose its paths before it gets the new ones.
};

struct ReleasePlan {
  std::map<TunnelName, TunnelRoutes> moves;  // These have room now, make-before-break.
  // The backup lacks these paths. No tunnel of them can return by preempting one that is up in the backup.
  std::set<TunnelName> released_tunnels;
  std::set<TunnelName> released_standbys;
  bool frees_bandwidth = false;  // Later steps need what those above release.
  // Only if nothing else is left to do. These tunnels hold each other's paths, and all of them fit
  // afterwards.
  std::map<TunnelName, TunnelRoutes> swaps;
  std::map<std::string, std::map<std::string, Mbps>> swapped_mbps;  // What they take, by router and link.

  [[nodiscard]] bool is_empty() const {
    return moves.empty() && released_tunnels.empty() && released_standbys.empty() && swaps.empty();
  }
};

// A step is planned only if it and later steps give a goal its missing path, its missing standby, its row's
// values, or with `must_return` its routes.
ReleasePlan plan_releases(const ReportedNetwork& network, std::span<const RestoreGoal> goals);

}  // namespace pomona

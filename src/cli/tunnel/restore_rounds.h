// A restore whose old path lacks room searches at once, and may take the old path of another tunnel. So it
// should follow the restores that release that room.
#pragma once

#include <span>

#include "cli/common/link_selection.h"
#include "cli/tunnel/change_plan.h"

namespace pomona {

struct PathRestore {
  TunnelName tunnel;
  Mbps bandwidth_mbps = 0;
  std::span<const std::string> path;
  std::string diverse_from;
  std::span<const std::string> standby_path;
};

// Returns a round for each of `restores`: the first in which its path has room and its partners have left it,
// after `deletions` and the earlier rounds. Within a round they take room in their order. Those that never
// get room share the last round.
std::vector<std::size_t> assign_restore_rounds(const NetworkState& network,
                                               std::span<const TunnelName> deletions,
                                               std::span<const PathRestore> restores);

}  // namespace pomona

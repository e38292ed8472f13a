// Which tunnels constrain each other while a table is applied.
#pragma once

#include "cli/tunnel/change_plan.h"

namespace pomona {

struct DiversityGroups {
  // In both directions, by the saved diverse_from and by that of the table.
  std::map<TunnelName, std::set<TunnelName>> partners;
  // Equal for the tunnels that `partners` connects. Both maps have every saved tunnel and every row.
  std::map<TunnelName, std::size_t> group_indexes;
  std::size_t group_count = 0;
};

DiversityGroups find_diversity_groups(const ChangePlan& plan, const NetworkState& network);

}  // namespace pomona

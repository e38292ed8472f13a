// Makes the drains of a network match those of a backup.
#pragma once

#include "cli/common/link_selection.h"
#include "cli/common/router_query.h"
#include "formats/backup/backup.h"

namespace pomona {

// The routers at which each drain is to be saved, or to be cleared.
using DrainChanges = std::map<Drain, std::vector<std::string>>;

struct DrainPlan {
  DrainChanges additions;
  DrainChanges removals;
  std::vector<std::string> warnings;
};

// `links` has an entry for each router that answers. Only `prunes` clears drains that `backup` lacks.
DrainPlan plan_drain_changes(Application& application, const BackupRequests& backup,
                             const LinksByRouter& links, bool prunes, RouterErrors& unanswered);

// Returns the number of changes that are in force: saved at any of their routers, or cleared at all.
std::size_t submit_drain_changes(Application& application, const DrainChanges& changes, bool is_drained,
                                 RouterErrors& unanswered);

}  // namespace pomona

// Changes to the data directory of a router that is not running.
#pragma once

#include "testbed/exploration/loss_budget.h"

namespace pomona {

// Reverts a random range of the rows of one copy to the disk's snapshot, or removes them if it has none.
void restore_stale_page(Simulator& simulator, const std::string& router, Random& random);

// Gives `router` the directory of another router, or of its namesake in another network. As in the daemon, a
// directory that the router refuses is never used: the operator then puts the right one back.
void offer_foreign_directory(Simulator& simulator, LossBudget& loss_budget, const std::string& router,
                             Random& random);

}  // namespace pomona

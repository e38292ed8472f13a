// A head-end of release 0.3.0 refuses the restore options `requires_free_path` and `hold_down_standby`.
#pragma once

#include "cli/tunnel/change_target.h"

namespace pomona {

// Returns the `requests` that were refused for those options and are to be repeated, now without them. A
// model of the network checks `requires_free_path` instead: it answers a write that has no free path, and
// gives the others paths that fit together. A mere hold of a standby path stays refused.
std::vector<RouterRequest*> downgrade_refused_restores(ChangeTarget& target,
                                                       std::span<RouterRequest* const> requests);

}  // namespace pomona

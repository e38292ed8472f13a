// Sends the requests of a ChangePlan, and collects what became of them.
#pragma once

#include "cli/tunnel/change_job.h"
#include "cli/tunnel/change_target.h"

namespace pomona {

// Every request is conditional on the revision in `job.network`.
// Deletes first, so that the freed bandwidth is available. A request whose outcome is unknown is repeated. A
// head-end that is in `unanswered`, or stops answering, gets no further requests. Last, it makes room for
// the tunnels that were up in a backup (backup_paths.h, refused_restores.h).
ChangeResults submit_changes(ChangeTarget& target, ChangeJob& job, RouterErrors& unanswered);

}  // namespace pomona

// The request that `apply` sends for a submission of its plan.
#pragma once

#include "cli/tunnel/change_job.h"

namespace pomona {

// The write of a backup's row is a restore: see RestoreMode.
PutTunnel make_write_request(const ChangePlan& plan, const Submission& submission,
                             const ChangeOptions& options);

// Asks whether the row of `submission` has a path beside the row of its new partner, at `partner_row_index`.
PreviewTunnel make_pair_preview(const ChangeJob& job, const Submission& submission,
                                std::size_t partner_row_index);

}  // namespace pomona

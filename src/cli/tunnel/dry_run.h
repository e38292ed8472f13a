// `apply --dry-run` executes the plan like the real run, but on a model of the network.
#pragma once

#include "cli/tunnel/change_submitter.h"

namespace pomona {

// Returns the results of the nominal run. Its `uncertain_rows` are those whose verdict depends on timing, and
// its `victims` are those of any run. `reported` is the network after the drains that the plan clears.
// `inspect_run` is called after each run.
ChangeResults predict_changes(const ChangeJob& job, const ReportedNetwork& reported,
                              RequestModelOptions options, const RouterErrors& unanswered,
                              const std::function<void(RequestModel&)>& inspect_run = {});

}  // namespace pomona

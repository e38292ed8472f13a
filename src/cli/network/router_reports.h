// Asks the routers of a generated network what they run, also at the addresses of earlier plans.
#pragma once

#include "cli/common/application.h"
#include "formats/deployment/plan_change.h"

namespace pomona {

// `root` is the output directory of `config generate`. No file changes.
RouterReports fetch_router_reports(const Application& application, const std::filesystem::path& root,
                                   const RouterApis& apis);

// Notes in the plan.json beside the inventory what is rolled out, which `config generate` cannot learn once a
// router is dead.
void record_rollout(const Application& application);

}  // namespace pomona

// The part of `check` that concerns the deployment: refused configurations, orphans, and the copies of saved
// requests.
#pragma once

#include "cli/common/application.h"
#include "verify/checks/violations.h"

namespace pomona {

struct DeploymentAudit {
  std::vector<verify::Violation> violations;
  std::vector<std::string>
      possible_orphans;                    // Their names may be on the links of routers that were not read.
  std::vector<std::string> shared_copies;  // A message for each site or host with several copies of one log.
};

// With `requires_redundancy`, every router must be ready, with all of its planned replicas caught up. It
// waits up to `timeout` for that. `skipped_routers` are known not to answer.
DeploymentAudit audit_deployment(Application& application, const std::vector<std::string>& skipped_routers,
                                 bool requires_redundancy, Duration timeout);

void print_audit_notes(const DeploymentAudit& audit);

}  // namespace pomona

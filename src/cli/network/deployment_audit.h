// The part of `check` that concerns the deployment: refused configurations, and the copies of saved requests.
#pragma once

#include "cli/common/application.h"
#include "verify/checks/violations.h"

namespace pomona {

struct DeploymentAudit {
  std::vector<verify::Violation> violations;
  std::vector<std::string> shared_copies;  // A message for each site or host with several copies of one log.
};

// With `requires_redundancy`, every router must be ready, with all of its planned replicas caught up. It
// waits up to `timeout` for that. `skipped_routers` are known not to answer.
DeploymentAudit audit_deployment(Application& application, const std::vector<std::string>& skipped_routers,
                                 bool requires_redundancy, Duration timeout);

void print_shared_copies(const DeploymentAudit& audit);

}  // namespace pomona

// Decides from the routers' status alone whether a network has come to rest.
#pragma once

#include "testbed/interface/fault_state.h"
#include "testbed/interface/router_access.h"
#include "testbed/verify/audit.h"

namespace pomona::verify {

struct ConvergenceState {
  UnixTime queried;
  // Why the databases are not yet identical and exact, or the routers not ready. Empty if they are.
  std::string disagreement;
  std::string activity;       // Names a router that still has work to do, or is empty.
  UnixTime database_changed;  // The latest of any router.

  [[nodiscard]] bool is_at_rest() const { return disagreement.empty() && activity.empty(); }
};

// Expects exactly the routers and links that `faults` leaves intact.
AuditOptions make_audit_options(const NetworkGraph& graph, const FaultState& faults);

// `expected.is_link_expected` must not be empty.
ConvergenceState query_convergence(RouterAccess& access, const NetworkGraph& graph,
                                   const AuditOptions& expected);

}  // namespace pomona::verify

// Decides from the routers' status alone whether a network has come to rest.
#pragma once

#include "verify/access/fault_state.h"
#include "verify/access/router_access.h"
#include "verify/checks/audit.h"

namespace pomona::verify {

struct ConvergenceState {
  UnixTime queried;
  // Why the databases are not yet identical and exact, or the routers not ready. Empty if they are.
  std::string disagreement;
  // If there is a disagreement: which routers differ, and which still have changes to make or to advertise.
  std::string diagnosis;
  std::optional<std::string> busy_router;  // One with pending work or unadvertised changes.
  UnixTime database_changed;               // The latest of any router.

  [[nodiscard]] bool is_at_rest() const { return disagreement.empty() && !busy_router; }
};

// Expects exactly the routers and links that `faults` leaves intact.
AuditOptions make_audit_options(const NetworkGraph& graph, const FaultState& faults);

// `expected.is_link_expected` must not be empty. Without `requires_exact_databases`, requests may continue,
// and only moves make a router busy.
ConvergenceState query_convergence(RouterAccess& access, const NetworkGraph& graph,
                                   const AuditOptions& expected);

// Queries one router. Returns whether it answers, and is busy.
bool is_router_busy(RouterAccess& access, const std::string& router, const AuditOptions& expected);

}  // namespace pomona::verify

// Every check that needs a quiet network and its history. `lab run`, `sim run`, fault exploration and the
// scenario tests all end with it.
#pragma once

#include "verify/checks/audit.h"
#include "verify/checks/history_checker.h"

namespace pomona::verify {

// The network of a run, for whichever testbed.
struct ObservedNetwork {
  RouterAccess& access;
  std::function<void(const std::string& router, Command, std::function<void(Reply)>)> submit_command;
  // Lets the duration pass. The caller may use the returned checker, whose history is then complete, until
  // the next call.
  std::function<HistoryChecker&(Duration)> catch_up_after;
};

// Audits the network, and checks that it then stays unchanged. No call may be outstanding. The findings are
// final only if P4's deadline has passed. Returns the audited snapshot.
NetworkSnapshot audit_settled_network(const ObservedNetwork& network, const AuditOptions& options,
                                      ViolationLog& log);

// Checks that each expected router is ready and idle, and has its replicas and its acknowledged drains.
void audit_statuses(RouterAccess& access, HistoryChecker& checker, ViolationLog& log);

}  // namespace pomona::verify

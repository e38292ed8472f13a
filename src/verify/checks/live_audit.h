// Audits a network of which nothing is known but the names of its routers, while requests and faults
// continue.
//
// The queries of one audit are not simultaneous, so a change between two of them looks like a violation. Such
// a finding names the state that it is about, and counts only if every audit finds it again for longer
// than a request can take, with no change of the topology meanwhile.
#pragma once

#include "verify/checks/audit.h"

namespace pomona::verify {

struct LiveAuditOptions {
  // If set: waits up to this long for every link that is coming up, every move and every bandwidth record.
  std::optional<Duration> wait_timeout;
  bool requires_all_up = false;          // A link or a tunnel that is down is a violation.
  std::set<std::string> absent_routers;  // Known to be dead or paused.
};

struct LiveAudit {
  std::size_t router_count = 0;
  std::vector<std::string> unanswered_routers;  // Each is a violation too.
  std::size_t down_link_count = 0;
  std::size_t up_tunnel_count = 0;
  std::size_t down_tunnel_count = 0;
  std::vector<Violation> violations;
};

LiveAudit audit_live_network(RouterAccess& access, std::span<const std::string> routers,
                             const LiveAuditOptions& options = {});

}  // namespace pomona::verify

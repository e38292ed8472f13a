// Audits a network of which nothing is known but the names of its routers.
#pragma once

#include "verify/checks/audit.h"

namespace pomona::verify {

struct LiveAudit {
  std::size_t router_count = 0;
  std::vector<std::string> unanswered_routers;  // Each is a violation too.
  std::size_t down_link_count = 0;
  std::size_t up_tunnel_count = 0;
  std::size_t down_tunnel_count = 0;
  std::vector<Violation> violations;
};

// Requests and faults may continue. A change between two queries looks like a violation, so only what a
// second audit finds again after P3's deadline is reported. Bandwidth records may be stale.
LiveAudit audit_under_load(RouterAccess& access, std::span<const std::string> routers);

// Repeats the audit, with exact databases, until the network is at rest without a violation or `timeout`
// passes.
LiveAudit audit_when_at_rest(RouterAccess& access, std::span<const std::string> routers, Duration timeout);

}  // namespace pomona::verify

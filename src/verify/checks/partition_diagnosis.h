// Describes a partition whose databases have not converged, so that a violation of P4 can be traced from the
// report alone.
#pragma once

#include <span>

#include "verify/access/router_access.h"

namespace pomona::verify {

// `statuses` are those of the partition's routers, and the last arrived at `now`. A router differs if its
// digest is not the most common one.
std::string diagnose_partition(std::span<const QueryResult<StatusView>> statuses, UnixTime now);

}  // namespace pomona::verify

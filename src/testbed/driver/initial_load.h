// Requests the tunnels that exist before the first event of a workload.
#pragma once

#include "testbed/driver/observer.h"
#include "testbed/driver/request_client.h"

namespace pomona {

// Returns once each tunnel has a verdict, or has used up its attempts.
RequestReport request_initial_tunnels(Observer& observer, RequestClient& client,
                                      std::span<const TunnelRequest> tunnels);

}  // namespace pomona

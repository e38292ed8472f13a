// Requests the tunnels that exist before the first event of a workload.
#pragma once

#include "testbed/driver/observer.h"
#include "testbed/driver/request_client.h"

namespace pomona {

struct InitialLoadReport {
  RequestReport requests;                      // The last attempt of each tunnel.
  std::map<std::string, std::size_t> retries;  // The earlier attempts, by error code.
  HostCompletions hosts;
};

// Returns once each tunnel has a verdict, or has used up its attempts.
InitialLoadReport request_initial_tunnels(const DriverOptions& options, Observer& observer,
                                          RequestClient& client, std::span<const TunnelRequest> tunnels);

}  // namespace pomona

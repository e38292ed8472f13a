// Notices when a machine of a lab dies or returns, so that the checkers can treat it as a fault of each of
// its routers. It watches only the hosts that the user expects to fail: any other loss is a violation.
#pragma once

#include <mutex>
#include <thread>

#include "testbed/driver/driver.h"
#include "testbed/lab/lab.h"

namespace pomona {

class HostMonitor {
 public:
  // `lab` must outlive the monitor. Each of `hosts` must be running now.
  HostMonitor(const Lab& lab, const std::vector<std::string>& hosts);

  // Returns the kills and starts since the last call.
  std::vector<ExternalFault> take_faults();

 private:
  void watch_host(const std::stop_token& stop, ApiClient& client, const std::vector<std::string>& routers);

  std::mutex mutex_;
  std::vector<ExternalFault> faults_;
  std::vector<std::jthread> threads_;  // One for each host, since a probe blocks.
};

}  // namespace pomona

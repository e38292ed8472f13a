// Runs a workload on a testbed, checks the promises, and measures (docs/report.md).
#pragma once

#include "testbed/driver/report.h"
#include "testbed/interface/testbed.h"

namespace pomona {

// A kill, start, pause or resumption that happened at `time` without the driver, such as the loss of a
// machine.
struct ExternalFault {
  UnixTime time;
  WorkloadAction action;
};

struct DriverOptions {
  RouterSettings router_defaults;  // The timers and policies of the routers.
  // Receives a line of text at each phase and fault, and every few seconds. May be empty.
  std::function<void(std::string_view)> report_progress;
  // Once this returns true, no further planner starts, and the result is an error. To end the phases before
  // the planners, the testbed's event loop throws. May be empty.
  std::function<bool()> is_interrupted;
  // Returns the faults since the last call, in the order of their times. May be empty.
  std::function<std::vector<ExternalFault>()> take_external_faults;
  std::string other_client_prefix;                  // See CheckerOptions.
  std::map<std::string, std::string> router_hosts;  // By router. Empty in a lab on one machine.
};

// Every router of `workload.topology` must be running, and no fault in force; the driver waits until all are
// ready. A broken promise is not an error: it is listed in Report::violations. No handler is outstanding
// when it returns. After an exception, the testbed must not run its event loop again.
tl::expected<Report, std::string> run_workload(Testbed& testbed, const Workload& workload,
                                               const DriverOptions& options);

}  // namespace pomona

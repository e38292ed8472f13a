// A workload's tunnels in the simulator, with which the benchmarks compare predictions.
#pragma once

#include <fmt/core.h>

#include "formats/placement/router_settings.h"
#include "prediction/network_model.h"
#include "testbed/driver/driver.h"
#include "testbed/sim/simulator.h"
#include "verify/access/fan_out.h"

namespace pomona {

inline constexpr Duration kSettlingTime = std::chrono::seconds(8);

// Leaves out the routers that do not answer.
inline ReportedNetwork read_state(Simulator& simulator) {
  ReportedNetwork state;
  for (const TopologyRouter& router : simulator.get_topology().routers) {
    const std::span names(&router.name, 1);
    if (auto tunnels = query_routers(simulator, &RouterAccess::fetch_tunnels, names).front()) {
      std::ranges::move(*tunnels, std::back_inserter(state.tunnels));
      state.links[router.name] = *query_routers(simulator, &RouterAccess::fetch_links, names).front();
    }
  }
  return state;
}

// Prints the error and returns null if the workload cannot be read or run. Its events are ignored.
inline std::unique_ptr<Simulator> load_workload(const std::string& directory) {
  auto workload = read_workload(directory);
  if (!workload) {
    fmt::print(stderr, "{}\n", workload.error());
    return nullptr;
  }
  workload->events.clear();
  auto simulator =
      std::make_unique<Simulator>(workload->topology, make_router_settings(workload->topology, {}));
  if (const auto report = run_workload(*simulator, *workload, {}); !report) {
    fmt::print(stderr, "{}\n", report.error());
    return nullptr;
  }
  run_for(*simulator, kSettlingTime);
  return simulator;
}

}  // namespace pomona

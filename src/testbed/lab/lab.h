// A lab as its directory records it. Every `pomona lab` command starts from this state alone.
#pragma once

#include "client/api_client.h"
#include "formats/deployment/deployment_plan.h"
#include "testbed/lab/lab_directory.h"
#include "verify/access/fault_state.h"

namespace pomona {

struct LabSettings {
  std::string local_host;  // This machine's name in the plan.
  bool has_link_delay = true;
  RouterSettings router_defaults;  // Only the policies are saved.
};

struct Lab {
  LabDirectory directory;
  Topology topology;
  DeploymentPlan plan;
  LabSettings settings;
  Inventory inventory;  // As it was when the lab was loaded or started.
};

// Throws unless `directory` holds a lab.
void require_lab(const LabDirectory& directory);
Lab load_lab(const LabDirectory& directory);

// Writes the topology, the plan, the settings and the inventory, whose process IDs it looks up anew.
void save_lab(Lab& lab);

bool is_local_router(const Lab& lab, const std::string& router);
std::vector<std::string> list_local_routers(const Lab& lab);

// Returns a message if `action` is a process fault of a router on another host, or nullopt.
std::optional<std::string> find_locality_error(const Lab& lab, const WorkloadAction& action);

// Asks the kernel. A router of another host counts as dead.
ProcessState probe_process_state(const Lab& lab, const std::string& router);

using RouterConfigs = std::map<std::string, RouterConfig>;  // By router.

// Returns the configuration of each local router, with no cut or load in force.
RouterConfigs make_local_configs(const Lab& lab);

// Copies the replicas of the local routers from their files into `plan`, since an operator may have replaced
// one.
void adopt_configured_replicas(const LabDirectory& directory, DeploymentPlan& plan);

using ProcessIds = std::map<std::string, std::optional<std::int64_t>>;  // By router.

void record_process_ids(const LabDirectory& directory, const ProcessIds& process_ids);

// Returns a message for each router that has a process ID in `inventory`, but no process.
std::vector<std::string> find_unexpected_exits(const LabDirectory& directory, const Inventory& inventory);

// The saved cuts are those whose target is in `topology`.
std::vector<CutAction> read_cuts(const LabDirectory& directory, const Topology& topology);
void write_cuts(const LabDirectory& directory, const std::vector<WorkloadAction>& actions);

}  // namespace pomona

// A lab as its directory records it. Every `pomona lab` command starts from this state alone.
#pragma once

#include "client/api_client.h"
#include "formats/deployment/deployment_plan.h"
#include "formats/deployment/lab_directory.h"
#include "verify/access/fault_state.h"

namespace pomona {

struct LabSettings {
  std::string local_host;  // This machine's name in the plan.
  bool has_link_delay = true;
  double loss_percent = 0;
  bool has_switches = false;                  // See lab_switch.h.
  RouterSettings router_defaults;             // Only the policies are saved. The timers follow the plan.
  bool is_changing = false;                   // A `lab apply` has started, and has not finished.
  std::set<std::string> joining_routers;      // The routers that the unfinished change adds.
  std::vector<std::string> starting_routers;  // It has yet to start these.
};

inline constexpr std::string_view kUnfinishedChangeMessage =
    "a change of the topology is unfinished; run `lab apply` with the new or the previous topology";

class SessionLauncher;

struct Lab {
  LabDirectory directory;
  Topology topology;
  DeploymentPlan plan;
  LabSettings settings;
  Inventory inventory;                  // As it was when the lab was loaded or started.
  SessionLauncher* launcher = nullptr;  // Only in the process that has started the lab, which owns it.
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

// Returns the timers that the routers of `plan` run with.
Timers get_planned_timers(const DeploymentPlan& plan);

// Like update_plan. It first takes the replicas of the local routers from their files, which are ahead of the
// plan after an interrupted change. A router that `lab up` has only left out still has its file, and resumes.
DeploymentPlan update_lab_plan(const LabDirectory& directory, DeploymentPlan plan, const Topology& topology,
                               std::size_t max_replacement_count,
                               const std::set<std::string>& silent_routers = {});

// Renames the data directory that a retired router has left for each new one of its name.
void set_aside_retired_data(const LabDirectory& directory, const DeploymentPlan& before,
                            const DeploymentPlan& after);

using ProcessIds = std::map<std::string, std::optional<std::int64_t>>;  // By router.

void record_process_ids(const LabDirectory& directory, const ProcessIds& process_ids);

// Returns a message for each router that has a process ID in `inventory`, but no process.
std::vector<std::string> find_unexpected_exits(const LabDirectory& directory, const Inventory& inventory);

// The saved cuts are those whose target is in `topology`.
std::vector<CutAction> read_cuts(const LabDirectory& directory, const Topology& topology);
void write_cuts(const LabDirectory& directory, const std::vector<WorkloadAction>& actions);

// Does not sync `file`: `lab up` writes it anew, and neither a start nor a cut should wait for the disk.
void write_lab_config(const RouterConfig& config, const std::filesystem::path& file);

}  // namespace pomona

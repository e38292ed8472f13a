#include "testbed/lab/lab.h"

#include <fmt/core.h>

#include <sstream>

#include "formats/deployment/secrets_directory.h"
#include "formats/files/json_file.h"
#include "testbed/lab/lab_error.h"
#include "testbed/lab/router_process.h"

namespace pomona {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RestorationPolicy, feedback, detours, plans)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RouterSettings, flooding, restoration)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LabSettings, local_host, has_link_delay, loss_percent,
                                                has_switches, router_defaults, is_changing, joining_routers,
                                                starting_routers)

void require_lab(const LabDirectory& directory) {
  if (!exists(directory.get_settings_file())) {
    throw LabInputError(
        fmt::format("{} holds no lab; create one with `lab up`", directory.get_root().string()));
  }
}

Lab load_lab(const LabDirectory& directory) {
  require_lab(directory);
  const FileDescriptor lock = directory.lock_files();
  Lab lab{.directory = directory,
          .topology = get_or_throw(read_topology(directory.get_topology_file())),
          .plan = get_or_throw(read_plan(directory.get_plan_file())),
          .settings = get_or_throw(read_json_file<LabSettings>(directory.get_settings_file())),
          .inventory = get_or_throw(read_inventory(directory.get_inventory_file()))};
  lab.settings.router_defaults.timers = get_planned_timers(lab.plan);
  return lab;
}

void save_lab(Lab& lab) {
  const LabDirectory& directory = lab.directory;
  const FileDescriptor lock = directory.lock_files();
  Inventory inventory =
      get_or_throw(make_inventory(lab.topology, lab.plan, directory.get_secrets_directory()));
  for (InventoryRouter& router : inventory.routers) {
    if (is_local_router(lab, router.name)) {
      const RouterFiles files = directory.get_router_files(router.name);
      router.data_dir = files.data;
      if (const auto process = RouterProcess::find(files)) {
        router.pid = process->get_id();
      }
    }
  }
  get_or_throw(write_file(directory.get_topology_file(), format_topology(lab.topology)));
  get_or_throw(write_plan(directory.get_plan_file(), lab.plan));
  get_or_throw(write_json_file(directory.get_settings_file(), lab.settings));
  get_or_throw(write_inventory(directory.get_inventory_file(), inventory));
  lab.inventory = get_or_throw(read_inventory(directory.get_inventory_file()));  // Resolves the CA file.
}

bool is_local_router(const Lab& lab, const std::string& router) {
  const auto placement = lab.plan.routers.find(router);
  return placement != lab.plan.routers.end() && placement->second.host == lab.settings.local_host;
}

std::vector<std::string> list_local_routers(const Lab& lab) {
  std::vector<std::string> routers;
  for (const TopologyRouter& router : lab.topology.routers) {
    if (is_local_router(lab, router.name)) {
      routers.push_back(router.name);
    }
  }
  return routers;
}

std::optional<std::string> find_locality_error(const Lab& lab, const WorkloadAction& action) {
  const std::optional<std::string> router = get_action_router(action);
  if (!router || is_local_router(lab, *router)) {
    return std::nullopt;
  }
  return fmt::format("the router {} runs on the host {}; a process fault can be applied only there", *router,
                     lab.plan.routers.at(*router).host);
}

ProcessState probe_process_state(const Lab& lab, const std::string& router) {
  const auto process = RouterProcess::find(lab.directory.get_router_files(router));
  if (!process) {
    return ProcessState::kDead;
  }
  return process->is_paused() ? ProcessState::kPaused : ProcessState::kRunning;
}

RouterConfigs make_local_configs(const Lab& lab) {
  RouterConfigs configs;
  for (RouterConfig& config : get_or_throw<LabInputError>(
           make_router_configs(lab.topology, lab.plan, lab.settings.router_defaults))) {
    const std::string name = config.settings.name;
    if (!is_local_router(lab, name)) {
      continue;
    }
    config.data_directory = lab.directory.get_router_files(name).data;
    set_secret_paths(config, lab.directory.get_secrets_directory(), lab.plan);
    config.is_emulation_enabled = true;
    for (const LinkSettings& link : config.settings.links) {
      config.links.at(link.name).emulated_delay = lab.settings.has_link_delay ? link.delay : Duration{};
      if (lab.settings.loss_percent > 0) {
        config.links.at(link.name).emulated_loss_percent = lab.settings.loss_percent;
      }
    }
    if (const auto error = find_config_error(config)) {
      throw LabInputError(fmt::format("router {}: {}", name, *error));
    }
    configs.emplace(name, std::move(config));
  }
  return configs;
}

Timers get_planned_timers(const DeploymentPlan& plan) {
  RouterConfig config;
  get_or_throw<LabInputError>(apply_overrides(config, plan.settings));
  return config.settings.timers;
}

DeploymentPlan update_lab_plan(const LabDirectory& directory, DeploymentPlan plan, const Topology& topology,
                               std::size_t max_replacement_count,
                               const std::set<std::string>& silent_routers) {
  for (const std::string& router : list_returning_routers(plan, topology)) {
    if (exists(directory.get_router_files(router).config)) {
      reinstate_router(plan, router);
    }
  }
  for (auto& [router, placement] : plan.routers) {
    const std::filesystem::path file = directory.get_router_files(router).config;
    // A power loss can leave this file unreadable. It is generated, so the plan's replicas then stand.
    if (const auto config = read_router_config(file)) {
      placement.replicas = config->settings.replicas;
    }
  }
  return get_or_throw<LabInputError>(
      update_plan(std::move(plan), topology, max_replacement_count, {}, silent_routers));
}

void set_aside_retired_data(const LabDirectory& directory, const DeploymentPlan& before,
                            const DeploymentPlan& after) {
  for (const auto& [router, placement] : after.routers) {
    const RouterFiles files = directory.get_router_files(router);
    if (placement.generation > before.generation && exists(files.data)) {
      rename(files.data, fmt::format("{}.before-generation-{}", files.data.string(), placement.generation));
      remove(files.config);
    }
  }
}

void record_process_ids(const LabDirectory& directory, const ProcessIds& process_ids) {
  const FileDescriptor lock = directory.lock_files();
  Inventory inventory = get_or_throw(read_inventory(directory.get_inventory_file()));
  if (!inventory.ca_file.empty()) {
    inventory.ca_file = std::filesystem::path(inventory.ca_file).lexically_proximate(directory.get_root());
  }
  for (InventoryRouter& router : inventory.routers) {
    if (const auto change = process_ids.find(router.name); change != process_ids.end()) {
      router.pid = change->second;
    }
  }
  get_or_throw(write_inventory(directory.get_inventory_file(), inventory));
}

std::vector<std::string> find_unexpected_exits(const LabDirectory& directory, const Inventory& inventory) {
  std::vector<std::string> messages;
  for (const InventoryRouter& router : inventory.routers) {
    const RouterFiles files = directory.get_router_files(router.name);
    if (router.pid && !RouterProcess::find(files)) {
      messages.push_back(describe_unexpected_exit(router.name, static_cast<pid_t>(*router.pid), files));
    }
  }
  return messages;
}

std::vector<CutAction> read_cuts(const LabDirectory& directory, const Topology& topology) {
  std::istringstream lines(get_or_throw(read_file(directory.get_cuts_file())));
  std::optional<TopologyIndex> index;
  std::vector<CutAction> cuts;
  for (std::string line; std::getline(lines, line);) {
    const auto cut = std::get<CutAction>(get_or_throw(parse_workload_action(line)));
    if (!(index ? *index : index.emplace(topology)).get_target_links(cut.target).empty()) {
      cuts.push_back(cut);
    }
  }
  return cuts;
}

void write_cuts(const LabDirectory& directory, const std::vector<WorkloadAction>& actions) {
  std::string lines;
  for (const WorkloadAction& action : actions) {
    if (std::holds_alternative<CutAction>(action)) {
      lines += format_workload_event({.action = action}) + '\n';
    }
  }
  get_or_throw(write_file(directory.get_cuts_file(), lines));
}

void write_lab_config(const RouterConfig& config, const std::filesystem::path& file) {
  get_or_throw(write_file(file, format_router_config(config), FileAccess::kShared, FileDurability::kCached));
}

}  // namespace pomona

#include "testbed/lab/startup.h"

#include <fmt/format.h>
#include <netdb.h>

#include <future>
#include <thread>

#include "formats/config/refused_reload.h"
#include "formats/deployment/secrets_directory.h"
#include "testbed/lab/lab_error.h"
#include "testbed/lab/router_process.h"
#include "testbed/lab/shutdown.h"

namespace pomona {
namespace {

constexpr Duration kStartTimeout = std::chrono::seconds(30);  // Since the latest answer of any router.
constexpr Duration kStartProbeTimeout = std::chrono::seconds(2);
constexpr Duration kStartProbeInterval = std::chrono::milliseconds(5);

void require_stopped_lab(const LabDirectory& directory) {
  for (const std::string& router : directory.list_router_directories()) {
    if (const auto process = RouterProcess::find(directory.get_router_files(router))) {
      throw LabError(
          fmt::format("the lab in {} is already up ({} runs as process {}); use `lab down` or `lab apply`",
                      directory.get_root().string(), router, process->get_id()));
    }
  }
  require_no_deleted_locks(directory);
  if (const auto processes = RouterProcess::list_switch_processes(directory); !processes.empty()) {
    throw LabError(
        fmt::format("the switches of the lab in {} still run, such as process {}; stop them with `lab down`",
                    directory.get_root().string(), processes.front().get_id()));
  }
}

// Binds the port as the daemon will, so that a conflict is reported before any router starts.
void require_free_port(const std::string& router, const Endpoint& endpoint) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* address = nullptr;
  if (const int error =
          getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &address)) {
    throw LabError(fmt::format("cannot resolve the address {}: {}", endpoint.host, gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> address_owner(address, freeaddrinfo);
  const FileDescriptor probe(socket(address->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  if (setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      bind(probe.get(), address->ai_addr, address->ai_addrlen) != 0) {
    const int error = errno;
    throw LabError(fmt::format("the router {} cannot listen on {}: {}{}", router, format_endpoint(endpoint),
                               std::generic_category().message(error),
                               error == EADDRINUSE ? "; choose another --base-port" : ""));
  }
}

void run_in_parallel(const RouterConfigs& configs, bool is_interruptible,
                     const std::function<void(const RouterConfig&)>& work) {
  std::vector<std::future<void>> workers;
  workers.reserve(kSpawnThreadCount);
  for (std::size_t worker = 0; worker < kSpawnThreadCount; ++worker) {
    workers.push_back(std::async(std::launch::async, [&, worker] {
      std::size_t index = 0;
      for (const auto& [name, config] : configs) {
        if (index++ % kSpawnThreadCount == worker && !(is_interruptible && is_interrupted())) {
          work(config);
        }
      }
    }));
  }
  std::ranges::for_each(workers, &std::future<void>::get);
  if (is_interruptible && is_interrupted()) {
    throw LabError("interrupted");
  }
}

// The routers are stopped, so any data directory may hold saved tunnels.
void require_resumable_data(const LabDirectory& directory, const DeploymentPlan& previous,
                            const DeploymentPlan& plan, bool accepts_data_loss) {
  std::vector<std::string> abandoned_routers;
  for (const std::string& router : directory.list_router_directories()) {
    if (!exists(directory.get_router_files(router).data)) {
      continue;
    }
    if (previous.routers.contains(router) && plan.routers.contains(router)) {
      std::vector<std::string> removed = previous.routers.at(router).replicas;
      std::erase_if(removed, [&](const std::string& replica) { return plan.routers.contains(replica); });
      if (2 * removed.size() > previous.routers.at(router).replicas.size()) {
        throw LabInputError(
            fmt::format("the topology lacks {}, without which {} cannot read its saved requests; start the "
                        "lab with {} and use "
                        "`lab apply`, or delete its data with --fresh",
                        fmt::join(removed, ", "), router, directory.get_topology_file().string()));
      }
    } else if (previous.routers.contains(router) ||
               (plan.routers.contains(router) && plan.routers.at(router).generation > previous.generation)) {
      abandoned_routers.push_back(router);
    }
  }
  std::ranges::sort(abandoned_routers);
  if (!abandoned_routers.empty() && !accepts_data_loss) {
    throw LabInputError(fmt::format(
        "the lab would run without the saved requests of {}, which the topology lacks or adds as new "
        "routers; give "
        "--accept-data-loss to leave their data directories unused, or --fresh to delete all data",
        fmt::join(abandoned_routers, ", ")));
  }
}

}  // namespace

Lab prepare_lab(const LabDirectory& directory, Topology topology, const PlanOptions& options,
                LabSettings settings, bool is_fresh, bool accepts_data_loss) {
  require_stopped_lab(directory);
  const DeploymentPlan previous = get_or_throw(read_plan(directory.get_plan_file()));
  DeploymentPlan plan = apply_plan_options(previous, options);
  if (settings.local_host.empty() && plan.hosts.size() == 1) {
    settings.local_host = plan.hosts.front().name;
  }
  if (settings.has_switches && plan.hosts.size() > 1) {
    throw LabInputError("--forwarding needs a lab on one host");
  }
  // Each machine of a larger lab has its own copy of the plan, and all must name the same network.
  const bool is_only_copy = plan.hosts.size() == 1 || settings.local_host.empty() || previous.routers.empty();
  if (is_fresh && plan.hosts.size() == 1) {
    plan = {.base_port = plan.base_port, .settings = plan.settings, .hosts = plan.hosts};
  }
  if (plan.network_id.empty() && is_only_copy) {
    plan.network_id = generate_network_id();
  }
  const bool has_new_hosts = plan.hosts != previous.hosts;
  plan = update_lab_plan(directory, std::move(plan), topology, has_new_hosts ? 1 : 0);
  if (!is_fresh) {
    require_resumable_data(directory, previous, plan, accepts_data_loss);
  }
  settings.router_defaults.timers = get_planned_timers(plan);
  Lab lab{directory, std::move(topology), std::move(plan), std::move(settings)};
  make_local_configs(lab);  // Refuses invalid settings before any file changes.
  get_or_throw<LabInputError>(create_missing_secrets(directory.get_secrets_directory(), lab.plan));
  set_aside_retired_data(directory, previous, lab.plan);
  save_lab(lab);
  write_cuts(directory, {});
  return lab;
}

std::unique_ptr<SessionLauncher> start_lab(Lab& lab, bool clears_data) {
  if (std::ranges::count(lab.plan.hosts, lab.settings.local_host, &Host::name) == 0) {
    throw LabInputError(
        fmt::format("--host is \"{:.80}\"; expected this machine's name in the hosts file, such as {}",
                    lab.settings.local_host, lab.plan.hosts.front().name));
  }
  if (clears_data) {
    for (const std::string& router : lab.directory.list_router_directories()) {
      remove_all(lab.directory.get_router_files(router).directory);
    }
  }
  auto launcher = start_routers(lab, make_local_configs(lab), /*is_interruptible=*/true);
  lab.inventory = get_or_throw(read_inventory(lab.directory.get_inventory_file()));
  return launcher;
}

void require_no_deleted_locks(const LabDirectory& directory) {
  if (const auto processes = RouterProcess::list_with_deleted_lock(directory); !processes.empty()) {
    throw LabError(
        fmt::format("{} routers in {} still run although their files were deleted, such as process {}; stop "
                    "them with `lab down`",
                    processes.size(), directory.get_root().string(), processes.front().get_id()));
  }
}

void require_free_ports(const RouterConfig& config) {
  require_free_port(config.settings.name, config.api.listen);
  require_free_port(config.settings.name, config.listen);
}

void wait_until_started(const LabDirectory& directory, std::vector<std::string> routers) {
  const Inventory inventory = get_or_throw(read_inventory(directory.get_inventory_file()));
  const auto client = get_or_throw(ApiClient::create(inventory, {.timeout = kStartProbeTimeout}));
  auto deadline = std::chrono::steady_clock::now() + kStartTimeout;
  while (!routers.empty() && !is_interrupted()) {
    const auto statuses = client->call_routers(routers, make_status_call());
    std::vector<std::string> silent_routers;
    for (std::size_t index = 0; index < routers.size(); ++index) {
      const std::string& router = routers[index];
      const RouterFiles files = directory.get_router_files(router);
      if (!RouterProcess::find(files)) {
        const auto id = std::ranges::find(inventory.routers, router, &InventoryRouter::name)->pid;
        throw LabError(describe_unexpected_exit(router, static_cast<pid_t>(id.value_or(0)), files));
      }
      // A refusal, as of a token that was rotated, also shows that the router has started.
      if (statuses[index] || statuses[index].error().code != ErrorCode::kUnavailable) {
        deadline = std::chrono::steady_clock::now() + kStartTimeout;
      } else if (std::chrono::steady_clock::now() > deadline) {
        throw LabError(fmt::format("the router {} runs, but does not answer: {}", router,
                                   statuses[index].error().message));
      } else {
        silent_routers.push_back(router);
      }
    }
    if (routers = std::move(silent_routers); !routers.empty()) {
      std::this_thread::sleep_for(kStartProbeInterval);
    }
  }
}

std::unique_ptr<SessionLauncher> start_routers(const Lab& lab, const RouterConfigs& configs,
                                               bool is_interruptible) {
  if (configs.empty()) {
    return nullptr;
  }
  const LabDirectory& directory = lab.directory;
  const std::filesystem::path daemon = find_daemon_executable();
  for (const auto& [name, config] : configs) {
    require_free_ports(config);
  }
  run_in_parallel(configs, is_interruptible, [&](const RouterConfig& config) {
    const RouterFiles files = directory.get_router_files(config.settings.name);
    create_directories(files.data);
    remove(files.data / kRefusedReloadFileName);
    write_lab_config(config, files.config);
  });
  std::vector<RouterFiles> routers;
  for (const auto& [name, config] : configs) {
    routers.push_back(directory.get_router_files(name));
  }
  auto launcher = std::make_unique<SessionLauncher>(daemon, std::move(routers),
                                                    get_router_grouping(lab.settings.has_switches));
  const std::vector<pid_t> ids = launcher->spawn_all_routers();
  ProcessIds process_ids;
  for (auto id = ids.begin(); const auto& [name, config] : configs) {
    process_ids.emplace(name, *id++);
  }
  record_process_ids(directory, process_ids);
  return launcher;
}

}  // namespace pomona

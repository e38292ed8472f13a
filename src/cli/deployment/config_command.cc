// `config generate` writes the configuration files and secrets of a real network, in one directory for each
// host. `config check` predicts what they will do to its tunnels.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/common/router_query.h"
#include "cli/deployment/deployment_commands.h"
#include "cli/deployment/plan_options.h"
#include "cli/deployment/topology_impact.h"
#include "formats/deployment/host_directories.h"
#include "formats/deployment/lab_directory.h"
#include "formats/deployment/secrets_directory.h"
#include "formats/files/files.h"

namespace pomona {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDefaultDataRoot = "/var/lib/pomona";

struct ConfigOptions {
  std::string topology_path;
  std::string output_directory = "pomona-config";
  std::optional<std::string> data_root;
  PlanOptions plan;
  bool accepts_data_loss = false;
  bool prunes_certificates = false;
};

void require_data_loss_consent(const ConfigOptions& options, const std::string& cause) {
  if (!options.accepts_data_loss) {
    throw CliError(ExitStatus::kUsage,
                   cause + "; to go ahead anyway, or if the data is moved too, give --accept-data-loss");
  }
}

// A plan of release 0.1.0 does not record the root, but the generated files show it.
void update_data_root(DeploymentPlan& plan, GeneratedConfigs& existing, const ConfigOptions& options) {
  if (plan.data_root.empty() && !existing.empty()) {
    plan.data_root = existing.begin()->second.data_directory.parent_path();
  }
  const auto normalize = [](const fs::path& path) {
    return (absolute(path) / "").lexically_normal().parent_path().string();
  };
  if (plan.data_root.empty()) {
    plan.data_root = normalize(options.data_root.value_or(kDefaultDataRoot));
  } else if (options.data_root && normalize(*options.data_root) != normalize(plan.data_root)) {
    require_data_loss_consent(
        options,
        fmt::format("the saved requests are under {}, and every router would start empty", plan.data_root));
    plan.data_root = normalize(*options.data_root);
    for (auto& [router, config] : existing) {
      config.data_directory = fs::path(plan.data_root) / router;
    }
  }
}

struct Rollout {
  RunningReplicas replicas;
  bool is_complete =
      false;  // Every router answers, with the replicas and the link count of its generated file.
};

// Asks the routers of the last run what they use, since its files may never have been installed.
Rollout fetch_rollout(const Application& application, const GeneratedConfigs& generated,
                      const fs::path& root) {
  const auto inventory = read_inventory(root / "inventory.json");
  if (!inventory) {
    return {};
  }
  ClientOptions client_options = application.get_client_options();
  client_options.fan_out = inventory->routers.size();  // A network that is out of reach costs one timeout.
  const auto client = ApiClient::create(*inventory, client_options);
  if (!client) {
    return {};
  }
  Rollout rollout{.is_complete = true};
  const std::vector<std::string>& routers = (*client)->get_router_names();
  const auto statuses = (*client)->call_routers(routers, make_status_call());
  for (std::size_t index = 0; index < routers.size(); ++index) {
    const auto& status = statuses[index];
    if (!status || status->name != routers[index]) {
      rollout.is_complete = false;
      continue;
    }
    std::vector<std::string>& replicas = rollout.replicas[status->name];
    std::ranges::transform(status->replicas, std::back_inserter(replicas), &ReplicaView::name);
    const auto config = generated.find(status->name);
    rollout.is_complete = rollout.is_complete && config != generated.end() &&
                          config->second.settings.links.size() == status->link_count &&
                          std::ranges::is_permutation(config->second.settings.replicas, replicas);
  }
  return rollout;
}

// A router that was left out of the topology by mistake still runs, and a new generation would end its log.
// Returns the other routers of `topology` that have the name of a removed one.
std::vector<std::string> reinstate_running_routers(const Application& application, DeploymentPlan& plan,
                                                   const Topology& topology, const fs::path& root) {
  for (const std::string& router : list_returning_routers(plan, topology)) {
    require_value(create_missing_secrets(root / "secrets", plan));  // Trusts a returning host again.
    DeploymentPlan reinstated = plan;
    reinstate_router(reinstated, router);
    if (std::ranges::count(plan.hosts, reinstated.routers.at(router).host, &Host::name) > 0) {
      Inventory inventory =
          require_value(make_inventory({.routers = {{.name = router}}}, reinstated, root / "secrets"));
      inventory.ca_file = inventory.ca_file.empty() ? "" : root / inventory.ca_file;
      const auto status = require_value(ApiClient::create(inventory, application.get_client_options()))
                              ->call_router(router, make_status_call());
      if (status && status->name == router) {
        plan = std::move(reinstated);
      }
    }
  }
  return list_returning_routers(plan, topology);
}

DeploymentPlan make_safe_plan(const Application& application, const Topology& topology,
                              const DeploymentPlan& previous, DeploymentPlan plan,
                              const GeneratedConfigs& existing, const ConfigOptions& options) {
  const fs::path root = options.output_directory;
  const std::vector<std::string> reused_names = reinstate_running_routers(application, plan, topology, root);
  // A router gives up one replica in one change, and none in the change that gives its log an identity.
  const std::size_t max_replacement_count = plan.network_id.empty() ? 0 : 1;
  plan.network_id = plan.network_id.empty() ? generate_network_id() : plan.network_id;
  DeploymentPlan updated = require_value(update_plan(plan, topology, max_replacement_count));
  if (reused_names.empty() && !moves_copies(previous, updated)) {
    return updated;
  }
  const Rollout rollout = fetch_rollout(application, existing, root);
  if (!rollout.is_complete && !rollout.replicas.empty()) {
    updated = require_value(update_plan(plan, topology, /*max_replacement_count=*/0));
  }
  if (const auto cause = find_data_loss(previous, updated, rollout.replicas)) {
    require_data_loss_consent(options,
                              *cause + ". Change one host or router at a time, and roll each change out");
  }
  for (const std::string& router : reused_names) {
    if (!rollout.is_complete) {
      require_data_loss_consent(
          options,
          fmt::format("{} does not answer, and its removal may not be rolled out. Start it to keep its "
                      "saved requests, which a new router of that name erases",
                      router));
    }
    print_error_line(fmt::format(
        "{} has the name of a retired router. It is a new one, and needs an empty data directory", router));
  }
  return updated;
}

std::size_t count_replica_changes(const DeploymentPlan& before, const DeploymentPlan& after) {
  return std::ranges::count_if(after.routers, [&](const auto& entry) {
    return before.routers.contains(entry.first) &&
           !std::ranges::is_permutation(before.routers.at(entry.first).replicas, entry.second.replicas);
  });
}

// The plan is written before the files that follow from it, so an interrupted run is completed by the next.
void write_deployment(const Topology& topology, const DeploymentPlan& previous, const DeploymentPlan& plan,
                      const GeneratedConfigs& configs, const ConfigOptions& options) {
  const fs::path root = options.output_directory;
  require_value(create_missing_secrets(root / "secrets", plan));
  if (options.prunes_certificates) {
    require_value(prune_trusted_certificates(root / "secrets", plan), ExitStatus::kFailed);
  }
  const Inventory inventory = require_value(make_inventory(topology, plan, root / "secrets"));
  require_value(write_plan(root / "plan.json", plan)
                    .and_then([&] { return write_inventory(root / "inventory.json", inventory); })
                    .and_then([&] { return write_host_directories(root, previous, plan, configs); }),
                ExitStatus::kFailed);
}

ExitStatus generate_configs(const Application& application, const ConfigOptions& options) {
  const fs::path root = options.output_directory;
  const Topology topology = require_value(read_topology(options.topology_path));
  require_value(create_directory_tree(root), ExitStatus::kFailed);
  const FileDescriptor lock = LabDirectory(root).lock_files();
  const DeploymentPlan previous = require_value(read_plan(root / "plan.json"));
  GeneratedConfigs existing = require_value(read_generated_configs(root, previous));

  DeploymentPlan plan = apply_plan_options(previous, options.plan);
  update_data_root(plan, existing, options);
  plan = make_safe_plan(application, topology, previous, std::move(plan), existing, options);
  const GeneratedConfigs configs =
      require_value(make_generated_configs(topology, plan, existing, options.plan.settings));
  write_deployment(topology, previous, plan, configs, options);

  const std::size_t postponed_count = count_replica_changes(plan, require_value(update_plan(plan, topology)));
  std::string sentence =
      "Wrote {routers} routers on {hosts} hosts. Copy {directory}/hosts/HOST to /etc/pomona on each host.";
  sentence +=
      count_replica_changes(previous, plan) > 0 ? "\n{replica_changes} routers get another replica." : "";
  sentence += postponed_count > 0
                  ? "\nThe copies of {postponed_replica_changes} routers can be spread better. Once `check "
                    "--wait --redundant` passes with these files, generate them again."
                  : "";
  return print_result(application,
                      {{"routers", configs.size()},
                       {"hosts", plan.hosts.size()},
                       {"directory", root.string()},
                       {"replica_changes", count_replica_changes(previous, plan)},
                       {"postponed_replica_changes", postponed_count}},
                      sentence);
}

ExitStatus check_topology(Application& application, const ConfigOptions& options) {
  const TopologyImpact impact =
      predict_topology_impact(application, require_value(read_topology(options.topology_path)));
  require_no_impact(impact, "");
  return print_answers(
      application, {{"blocking_tunnels", Json::array()}}, impact.unanswered, [&](const Json& /*document*/) {
        print_line(impact.unanswered.empty()
                       ? "The change takes no tunnel down."
                       : "The effect on the tunnels of the routers that were not read is unknown.");
      });
}

}  // namespace

void add_config_command(Application& application) {
  const auto options = std::make_shared<ConfigOptions>();
  CLI::App& group = application.add_group("config", "Configure a real network");
  CLI::App& command =
      application.add_command(group, "generate", "Write each router's configuration file and secrets",
                              [&application, options] { return generate_configs(application, *options); });
  command.add_option("TOPOLOGY", options->topology_path, "A topology file")->required();
  command
      .add_option("--output", options->output_directory,
                  "Secrets, ports, replicas and settings found there are kept")
      ->type_name("DIR")
      ->capture_default_str();
  command
      .add_option("--data-root", options->data_root,
                  fmt::format("The parent of the routers' data directories (default: as last time, or {})",
                              kDefaultDataRoot))
      ->type_name("DIR");
  add_plan_options(command, options->plan);
  command.add_flag("--accept-data-loss", options->accepts_data_loss,
                   "Permit a change that leaves saved requests behind");
  command.add_flag("--prune-certificates", options->prunes_certificates,
                   "Stop trusting the generated certificates that were replaced");

  application
      .add_command(group, "check", "Name the tunnels that a new topology would take down or delete",
                   [&application, options] { return check_topology(application, *options); })
      .add_option("TOPOLOGY", options->topology_path, "A topology file")
      ->required();
}

}  // namespace pomona

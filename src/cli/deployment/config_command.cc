// `config generate` writes the configuration files and secrets of a real network, in one directory for each
// host. `config check` predicts what they will do to its tunnels.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/common/router_query.h"
#include "cli/deployment/deployment_commands.h"
#include "cli/deployment/plan_options.h"
#include "cli/deployment/topology_impact.h"
#include "cli/network/router_reports.h"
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
void update_data_root(DeploymentPlan& plan, const GeneratedConfigs& existing, const ConfigOptions& options) {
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
    plan.pending_changes.resets_data_directories = true;
  }
}

PlanChange make_safe_change(const Application& application, const Topology& topology,
                            const DeploymentPlan& previous, const ConfigOptions& options) {
  const fs::path root = options.output_directory;
  const GeneratedConfigs existing = require_value(read_generated_configs(root, previous, previous));
  std::map<std::string, std::size_t> link_counts;
  for (const auto& [router, config] : existing) {
    link_counts.emplace(router, config.settings.links.size());
  }
  PlanChange change = require_value(make_plan_change(
      previous, options.plan, topology, link_counts,
      [&](const RouterApis& apis) { return fetch_router_reports(application, root, apis); }));
  update_data_root(change.plan, existing, options);
  if (options.plan.hosts) {  // A pipe cannot be read again.
    const fs::path file = options.plan.hosts_file;
    change.plan.hosts_file =
        is_regular_file(file) && !file.string().starts_with("/dev/") ? relative(file, root) : "";
  }
  if (change.data_loss) {
    require_data_loss_consent(options, *change.data_loss);
  }
  for (const auto& [key, value] : options.plan.settings) {
    change.plan.pending_changes.settings[key] = value;
  }
  return change;
}

std::size_t count_replica_changes(const DeploymentPlan& before, const DeploymentPlan& after) {
  return std::ranges::count_if(after.routers, [&](const auto& entry) {
    return before.routers.contains(entry.first) &&
           !std::ranges::is_permutation(before.routers.at(entry.first).replicas, entry.second.replicas);
  });
}

// Two processes of one router take each other's links and log.
Json list_moved_routers(const DeploymentPlan& before, const DeploymentPlan& after) {
  Json moves = Json::array();
  for (const auto& [router, placement] : after.routers) {
    const std::string address = get_api_endpoint(after, router).host;
    std::set<std::string> former_addresses;
    std::ranges::transform(placement.former_apis, std::inserter(former_addresses, former_addresses.end()),
                           &ApiLocation::address);
    former_addresses.erase(address);
    for (const std::string& former_address : former_addresses) {
      const auto host = std::ranges::find(before.hosts, former_address, &Host::address);
      moves.push_back(fmt::format(
          "{} moves from {} to {} ({})", router,
          host == before.hosts.end() ? former_address : fmt::format("{} ({})", host->name, former_address),
          placement.host, address));
    }
  }
  return moves;
}

// The plan is saved first, with the changes that the existing files need, so the next run completes an
// interrupted one.
void write_deployment(const Topology& topology, const DeploymentPlan& previous, DeploymentPlan plan,
                      const GeneratedConfigs& configs, const ConfigOptions& options) {
  const fs::path root = options.output_directory;
  require_value(check_secrets(root / "secrets", previous, plan));
  plan.pending_changes.renames = list_config_renames(root, previous, plan);
  for (const auto& [source, target] :
       require_value(stage_renamed_certificates(root / "secrets", previous, plan), ExitStatus::kFailed)) {
    plan.pending_changes.renames.emplace("secrets/" + source, "secrets/" + target);
  }
  require_value(
      write_plan(root / "plan.json", plan).and_then([&] { return apply_pending_renames(root, plan); }),
      ExitStatus::kFailed);
  require_value(create_missing_secrets(root / "secrets", plan));
  if (options.prunes_certificates) {
    require_value(prune_trusted_certificates(root / "secrets", plan), ExitStatus::kFailed);
  }
  const Inventory inventory = require_value(make_inventory(topology, plan, root / "secrets"));
  require_value(update_removed_configs(root, plan), ExitStatus::kFailed);
  plan.pending_changes = {};
  require_value(write_inventory(root / "inventory.json", inventory)
                    .and_then([&] { return write_host_directories(root, plan, configs); })
                    .and_then([&] { return write_plan(root / "plan.json", plan); }),
                ExitStatus::kFailed);
}

ExitStatus generate_configs(const Application& application, const ConfigOptions& options) {
  const fs::path root = options.output_directory;
  const Topology topology = require_value(read_topology(options.topology_path));
  require_value(create_directory_tree(root), ExitStatus::kFailed);
  const FileDescriptor lock = LabDirectory(root).lock_files();
  const DeploymentPlan previous = require_value(read_plan(root / "plan.json"));
  require_value(apply_pending_renames(root, previous), ExitStatus::kFailed);

  const PlanChange change = make_safe_change(application, topology, previous, options);
  const DeploymentPlan& plan = change.plan;
  GeneratedConfigs existing = require_value(read_generated_configs(root, previous, plan));
  if (plan.pending_changes.resets_data_directories) {
    for (auto& [router, config] : existing) {
      config.data_directory = fs::path(plan.data_root) / router;
    }
  }
  const std::vector<std::string> certificate_messages =
      reset_moved_certificates(root, previous, plan, existing);
  const GeneratedConfigs configs =
      require_value(make_generated_configs(topology, plan, existing, plan.pending_changes.settings));
  write_deployment(topology, previous, plan, configs, options);
  std::ranges::for_each(certificate_messages, print_error_line);
  for (const std::string& router : change.reused_names) {
    print_error_line(fmt::format(
        "{} has the name of a retired router. It is a new one, and needs an empty data directory", router));
  }

  const std::size_t postponed_count = count_replica_changes(plan, require_value(update_plan(plan, topology)));
  std::string sentence =
      "Wrote {routers} routers on {hosts} hosts. Copy {directory}/hosts/HOST to /etc/pomona on each host.";
  sentence +=
      count_replica_changes(previous, plan) > 0 ? "\n{replica_changes} routers get another replica." : "";
  sentence += postponed_count > 0
                  ? "\nThe copies of {postponed_replica_changes} routers can be spread better. Once `check "
                    "--wait --redundant` passes with these files, generate them again."
                  : "";
  const Json moves = list_moved_routers(previous, plan);
  sentence +=
      moves.empty()
          ? ""
          : "\nStop and disable each of these routers on its old machine before it starts on the new one:";
  for (const Json& move : moves) {
    sentence += "\n  " + move.get<std::string>();
  }
  return print_result(application,
                      {{"routers", configs.size()},
                       {"moves", moves},
                       {"hosts", plan.hosts.size()},
                       {"directory", root.string()},
                       {"replica_changes", count_replica_changes(previous, plan)},
                       {"postponed_replica_changes", postponed_count}},
                      sentence);
}

// Returns the routers that the next `config generate` puts on another machine, if it reads the same hosts
// file.
std::set<std::string> predict_moved_routers(const Application& application, const Topology& topology) {
  const std::optional<fs::path> root = application.find_deployment_directory();
  if (!root || !application.get_options().lab_directory.empty()) {
    return {};
  }
  const DeploymentPlan previous = require_value(read_plan(*root / "plan.json"));
  PlanOptions options;
  if (!previous.hosts_file.empty() && exists(*root / previous.hosts_file)) {
    options.hosts = require_value(read_hosts(*root / previous.hosts_file)).hosts;
  } else if (previous.hosts.size() > 1) {
    print_error_line(
        "pomona: an edit of the hosts file is not checked; first run `config generate --hosts FILE` with the "
        "unchanged files, which records the file's location");
  }
  const DeploymentPlan plan = require_value(
      update_plan(apply_plan_options(previous, options), topology, /*max_replacement_count=*/1, previous));
  std::set<std::string> routers;
  for (const auto& [router, placement] : previous.routers) {
    if (plan.routers.contains(router) &&
        get_api_endpoint(plan, router).host != get_api_endpoint(previous, router).host) {
      routers.insert(router);
    }
  }
  return routers;
}

ExitStatus check_topology(Application& application, const ConfigOptions& options) {
  const Topology topology = require_value(read_topology(options.topology_path));
  const std::set<std::string> moved_routers = predict_moved_routers(application, topology);
  const TopologyImpact impact = predict_topology_impact(application, topology, moved_routers);
  require_no_impact(impact, moved_routers.empty()
                                ? ""
                                : fmt::format(". These routers stop, since they move to another machine: {}. "
                                              "Drain them first, which moves their transit tunnels away",
                                              fmt::join(moved_routers, ", ")));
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
  command.add_flag(
      "--accept-data-loss", options->accepts_data_loss,
      "Permit a change that leaves saved requests behind, or puts three copies of them on one host");
  command.add_flag("--prune-certificates", options->prunes_certificates,
                   "Stop trusting the generated certificates that were replaced");

  application
      .add_command(group, "check",
                   "Name the tunnels that a new topology would take down or delete, and the constraints and "
                   "drains that it would void",
                   [&application, options] { return check_topology(application, *options); })
      .add_option("TOPOLOGY", options->topology_path, "A topology file")
      ->required();
}

}  // namespace pomona

// `config generate`: the configuration files and secrets of a real network, in one directory for each host.
#include <nlohmann/json.hpp>

#include "cli/testbed/command_groups.h"
#include "cli/testbed/lab_launch.h"
#include "formats/deployment/secrets_directory.h"
#include "formats/files/files.h"

namespace pomona {
namespace {

namespace fs = std::filesystem;

struct ConfigOptions {
  std::string topology_path;
  std::string output_directory = "pomona-config";
  std::string data_root = "/var/lib/pomona";
  PlanOptions plan;
};

// The paths of the secrets are relative, so the host's directory works wherever it is installed.
void write_host_files(RouterConfig config, const DeploymentPlan& plan, const ConfigOptions& options) {
  const fs::path root = options.output_directory;
  const std::string& router = config.settings.name;
  const fs::path host_directory = root / "hosts" / plan.routers.at(router).host;
  create_directories(host_directory / "secrets");
  config.data_directory = fs::absolute(options.data_root) / router;
  for (const fs::path& secret : set_secret_paths(config, "secrets", plan)) {
    require_value(read_file(root / secret).and_then([&](const std::string& content) {
      return write_file(host_directory / secret, content, FileAccess::kOwnerOnly);
    }),
                  ExitStatus::kFailed);
  }
  require_value(write_router_config(config, host_directory / (router + ".toml")), ExitStatus::kFailed);
}

ExitStatus generate_configs(const Application& application, const ConfigOptions& options) {
  const fs::path root = options.output_directory;
  const Topology topology = require_value(read_topology(options.topology_path));
  const DeploymentPlan previous = require_value(read_plan(root / "plan.json"));
  const DeploymentPlan plan =
      require_value(update_plan(apply_plan_options(previous, options.plan), topology));
  const auto configs = require_value(make_router_configs(topology, plan, {}));
  require_value(create_missing_secrets(root / "secrets", plan)
                    .and_then([&] { return write_plan(root / "plan.json", plan); })
                    .and_then([&] { return make_inventory(topology, plan, root / "secrets"); })
                    .and_then([&](const Inventory& inventory) {
                      return write_inventory(root / "inventory.json", inventory);
                    })
                    .and_then([&] { return sync_directory(root); }),
                ExitStatus::kFailed);
  for (const auto& [router, placement] : previous.routers) {
    if (!plan.routers.contains(router) || plan.routers.at(router).host != placement.host) {
      fs::remove(root / "hosts" / placement.host / (router + ".toml"));
    }
  }
  for (const RouterConfig& config : configs) {
    write_host_files(config, plan, options);
  }
  return print_result(
      application, {{"routers", configs.size()}, {"hosts", plan.hosts.size()}, {"directory", root.string()}},
      "Wrote {routers} routers on {hosts} hosts. Copy {directory}/hosts/HOST to /etc/pomona on each host.");
}

}  // namespace

void add_config_command(Application& application) {
  const auto options = std::make_shared<ConfigOptions>();
  CLI::App& command =
      add_lab_command(application, application.add_group("config", "Configure a real network"), "generate",
                      "Write each router's configuration file and secrets",
                      [&application, options] { return generate_configs(application, *options); });
  command.add_option("TOPOLOGY", options->topology_path, "A topology file")->required();
  command
      .add_option("--output", options->output_directory, "Secrets, ports and replicas found there are kept")
      ->type_name("DIR")
      ->capture_default_str();
  command.add_option("--data-root", options->data_root, "The parent of the routers' data directories")
      ->type_name("DIR")
      ->capture_default_str();
  add_plan_options(command, options->plan);
}

}  // namespace pomona

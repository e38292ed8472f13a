#include "cli/testbed/lab_launch.h"

#include <fmt/core.h>

#include "cli/common/output.h"
#include "cli/testbed/command_groups.h"
#include "cli/testbed/policy_options.h"

namespace pomona {

void add_base_port_option(CLI::App& command, PlanOptions& options) {
  constexpr std::uint32_t kMaxBasePort = 65'534;
  command
      .add_option("--base-port", options.base_port,
                  "The first port on each host; a router takes two (default: 10000)")
      ->check(CLI::Range(1U, kMaxBasePort));
}

void add_plan_options(CLI::App& command, PlanOptions& options) {
  add_base_port_option(command, options);
  const auto store_hosts = [&options](const std::string& path) {
    auto table = read_hosts(path);
    if (!table) {
      throw CLI::ValidationError(table.error());
    }
    for (const std::string& column : table->ignored_columns) {
      print_error_line(fmt::format("{}: the column \"{}\" is ignored", path, column));
    }
    options.hosts = std::move(table->hosts);
  };
  command.add_option_function<std::string>("--hosts", store_hosts, "A CSV table of the machines")
      ->type_name("FILE");
  const auto store_settings = [&options](const std::vector<std::string>& assignments) {
    for (const std::string& assignment : assignments) {
      const std::size_t separator = assignment.find('=');
      if (separator == std::string::npos) {
        throw CLI::ValidationError("--set", fmt::format("expected KEY=VALUE, found \"{:.80}\"", assignment));
      }
      options.settings[assignment.substr(0, separator)] = assignment.substr(separator + 1);
    }
    RouterConfig config;
    if (const auto result = apply_overrides(config, options.settings); !result) {
      throw CLI::ValidationError("--set", result.error());
    }
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--set", store_settings,
          "Set log_level, tls_group, timers.KEY or limits.KEY of every router; later runs keep it")
      ->allow_extra_args(false)
      ->type_name("KEY=VALUE");
}

void add_launch_options(CLI::App& command, LaunchOptions& options) {
  add_plan_options(command, options.plan);
  command.add_option("--host", options.settings.local_host, "This machine's name in the hosts file");
  command.add_flag("--delay,!--no-delay", options.settings.has_link_delay, "Emulate each link's delay_us");
  command.add_flag("--fresh", options.clears_data, "First delete the routers' data directories and logs");
  command.add_option("--timeout", options.timeout_s, "Seconds to wait for convergence; 0 does not wait")
      ->check(CLI::Range(0.0, 86'400.0))
      ->capture_default_str();
  add_policy_options(command, options.settings.router_defaults);
}

LabLaunch::LabLaunch(const LabDirectory& directory, Topology topology, const LaunchOptions& options) {
  const auto start = std::chrono::steady_clock::now();
  create_directories(directory.get_root());
  const FileDescriptor lock = directory.lock_commands();
  lab_ = prepare_lab(directory, std::move(topology), options.plan, options.settings, options.clears_data);
  catch_interrupts();
  guard_.emplace(directory);
  start_lab(*lab_, options.clears_data);
  if (options.timeout_s > 0) {
    wait_for_convergence(*lab_, convert_seconds(options.timeout_s));
  }
  duration_ = std::chrono::steady_clock::now() - start;
}

}  // namespace pomona

#include "cli/deployment/plan_options.h"

#include <fmt/core.h>

#include "cli/common/output.h"
#include "formats/config/tls_group.h"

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
    options.hosts_file = path;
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
    if (const auto result = apply_overrides(config, options.settings).and_then([&] {
          return validate_tls_group(config.tls_group);
        });
        !result) {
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

}  // namespace pomona

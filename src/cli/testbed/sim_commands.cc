#include "cli/testbed/testbed_commands.h"

#include <fmt/core.h>

#include "cli/common/output.h"
#include "cli/testbed/policy_options.h"
#include "cli/testbed/report_output.h"
#include "formats/placement/router_settings.h"
#include "testbed/driver/driver.h"
#include "testbed/sim/simulator.h"

namespace pomona {
namespace {

struct SimRunOptions {
  std::string workload_directory;
  std::string report_file;
  RouterSettings router_defaults;
  SimulatorOptions simulator;
  // Fitted to 600 processes, which have cold caches. See journal/cpu-model.md.
  CpuModel cpu_model{.core_count = 0,
                     .wakeup_cost = CpuModel::Cost(30),
                     .frame_cost = CpuModel::Cost(25),
                     .byte_cost = CpuModel::Cost(0.05),
                     .work_unit_cost = CpuModel::Cost(0.5)};
};

ExitStatus run_simulation(const SimRunOptions& options, bool is_json) {
  const Workload workload = require_value(read_workload(options.workload_directory));
  std::ranges::for_each(workload.warnings, print_error_line);
  require_writable_report(options.report_file);
  std::vector<RouterSettings> settings = make_router_settings(workload.topology, options.router_defaults);
  for (const RouterSettings& router : settings) {
    if (const auto error = find_settings_error(router)) {
      throw CliError(ExitStatus::kUsage, fmt::format("router {}: {}", router.name, *error));
    }
  }
  SimulatorOptions simulator_options = options.simulator;
  if (options.cpu_model.core_count > 0) {
    simulator_options.cpu_model = options.cpu_model;
    simulator_options.cpu_model->reports_arrival_times = true;
  }
  Simulator simulator(workload.topology, std::move(settings), simulator_options);
  const Report report = require_value(
      run_workload(simulator, workload,
                   {.router_defaults = options.router_defaults, .report_progress = print_error_line}),
      ExitStatus::kFailed);
  return deliver_report(report, options.report_file, is_json);
}

void add_cpu_model_options(CLI::App& command, CpuModel& model) {
  constexpr std::size_t kMaxCount = 100'000;
  CLI::Option* cores =
      command.add_option("--cores", model.core_count, "Model CPU time, on machines with this many cores")
          ->check(CLI::Range(std::size_t{1}, kMaxCount));
  command.add_option("--machines", model.machine_count, "The machines that share the routers")
      ->check(CLI::Range(std::size_t{1}, kMaxCount))
      ->capture_default_str()
      ->needs(cores);
  for (const auto& [name, cost, subject] :
       {std::tuple("--wakeup-cost", &model.wakeup_cost, "a wake-up"),
        std::tuple("--frame-cost", &model.frame_cost, "sending or receiving a frame"),
        std::tuple("--byte-cost", &model.byte_cost, "a received byte"),
        std::tuple("--work-cost", &model.work_unit_cost, "a unit of work")}) {
    command
        .add_option_function<double>(
            name, [target = cost](double value) { *target = CpuModel::Cost(value); },
            fmt::format("The CPU time of {}, in microseconds", subject))
        ->check(CLI::Range(0.0, 100'000.0))
        ->default_str(fmt::format("{}", cost->count()))
        ->needs(cores);
  }
}

void add_sim_run_command(Application& application, CLI::App& group) {
  auto options = std::make_shared<SimRunOptions>();
  CLI::App& command = application.add_command(
      group, "run", "Run a workload in virtual time",
      [&application, options] { return run_simulation(*options, application.get_options().is_json); });
  command.add_option("WORKLOAD", options->workload_directory, "The workload's directory")->required();
  command.add_option("--seed", options->simulator.seed, "Determines every random choice of the run")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  command.add_option("--report", options->report_file, "Write the report to this file, as JSON");
  command.add_flag("!--no-delay", options->simulator.has_link_delay, "Ignore the links' propagation delay");
  add_cpu_model_options(command, options->cpu_model);
  add_policy_options(command, options->router_defaults);
}

}  // namespace

void add_sim_commands(Application& application) {
  CLI::App& group = application.add_group("sim", "Run networks in virtual time");
  add_sim_run_command(application, group);
  add_explore_command(application, group);
}

}  // namespace pomona

// `lab run`: a workload on real processes, from `lab up` to the report.
#include <fmt/core.h>

#include "cli/common/output.h"
#include "cli/testbed/command_groups.h"
#include "cli/testbed/lab_launch.h"
#include "cli/testbed/report_output.h"
#include "testbed/lab/host_monitor.h"
#include "testbed/lab/lab_testbed.h"
#include "verify/checks/violations.h"

namespace pomona {
namespace {

struct RunOptions {
  std::string workload_directory;
  std::string report_file;
  bool keeps_lab = false;
  bool attaches = false;
  std::vector<std::string> failing_hosts;
  double clock_skew_ms = 20;
  std::string other_client_prefix;
  LaunchOptions launch;
};

void require_matching_lab(const Lab& lab, const Workload& workload) {
  if (lab.settings.is_changing) {
    throw CliError(ExitStatus::kFailed, std::string(kUnfinishedChangeMessage));
  }
  if (lab.topology != workload.topology) {
    throw CliError(ExitStatus::kUsage,
                   "the lab's topology differs from the workload's; use `lab apply` first");
  }
  if (const auto cuts = read_cuts(lab.directory, lab.topology); !cuts.empty()) {
    throw CliError(ExitStatus::kFailed,
                   fmt::format("{} is cut; use `lab repair` first", cuts.front().target.name));
  }
}

void require_local_process_faults(const Lab& lab, const Workload& workload) {
  for (const WorkloadEvent& event : workload.events) {
    if (const auto error = find_locality_error(lab, event.action)) {
      throw CliError(ExitStatus::kUsage, *error);
    }
  }
}

std::map<std::string, std::string> list_router_hosts(const DeploymentPlan& plan) {
  std::map<std::string, std::string> hosts;
  if (plan.hosts.size() > 1) {
    for (const auto& [router, placement] : plan.routers) {
      hosts.emplace(router, placement.host);
    }
  }
  return hosts;
}

Report measure_workload(const Lab& lab, const Workload& workload, const RunOptions& options) {
  require_local_process_faults(lab, workload);
  HostMonitor monitor(lab, options.failing_hosts);
  LabTestbed testbed(lab,
                     lab.plan.hosts.size() > 1 ? convert_seconds(options.clock_skew_ms / 1000) : Duration{});
  for (const WorkloadEvent& event : workload.events) {
    testbed.prepare_action(event.action);
  }
  const auto check_interrupt = [] {
    if (is_interrupted()) {
      throw CliError(ExitStatus::kFailed, "interrupted");
    }
  };
  testbed.set_interrupt_check(check_interrupt);
  testbed.open_connections();
  const auto take_host_faults = [&] {
    std::vector<ExternalFault> faults = monitor.take_faults();
    std::ranges::for_each(faults,
                          [&](const ExternalFault& fault) { testbed.record_remote_action(fault.action); });
    return faults;
  };
  auto report = run_workload(testbed, workload,
                             {.router_defaults = lab.settings.router_defaults,
                              .report_progress = print_error_line,
                              .is_interrupted = is_interrupted,
                              .take_external_faults = take_host_faults,
                              .other_client_prefix = options.other_client_prefix,
                              .router_hosts = list_router_hosts(lab.plan)});
  check_interrupt();
  testbed.finish_actions();
  const std::vector<std::string> exits = testbed.list_unexpected_exits();
  if (!report) {
    throw CliError(ExitStatus::kFailed, exits.empty() ? report.error() : exits.front());
  }
  // An exit is the likely cause of any other violation, so it comes first.
  for (const std::string& message : exits) {
    report->violations.insert(report->violations.begin(), {std::string(verify::kLiveness), message});
    ++report->violation_count;
  }
  return std::move(*report);
}

ExitStatus run_lab_workload(const Application& application, const LabDirectory& directory,
                            const RunOptions& options) {
  const Workload workload = require_value(read_workload(options.workload_directory));
  std::ranges::for_each(workload.warnings, print_error_line);
  create_directories(directory.get_root());  // The report may be in it.
  require_writable_report(options.report_file);
  std::optional<LabLaunch> launch;
  if (options.attaches) {
    catch_interrupts();
  } else {
    launch.emplace(directory, workload.topology, options.launch);
    print_error_line(fmt::format("Started the routers in {:.1f} s", launch->get_duration_s()));
  }
  const Lab lab = launch ? launch->get_lab() : load_lab(directory);
  require_matching_lab(lab, workload);

  const Report report = measure_workload(lab, workload, options);
  if (launch && options.keeps_lab) {
    launch->keep_running();
  }
  return deliver_report(report, options.report_file, application.get_options().is_json);
}

}  // namespace

ExitStatus run_workload_once(const Application& application, const LabDirectory& directory,
                             const std::filesystem::path& workload_directory, const LaunchOptions& options) {
  return run_lab_workload(application, directory,
                          {.workload_directory = workload_directory, .launch = options});
}

void add_run_command(Application& application, CLI::App& group) {
  const auto options = std::make_shared<RunOptions>();
  CLI::App& command = add_lab_command(
      application, group, "run", "Run a workload, check the promises, and measure", [&application, options] {
        return run_lab_workload(application, LabDirectory(application.get_lab_directory()), *options);
      });
  command.add_option("WORKLOAD", options->workload_directory, "A workload directory")->required();
  add_launch_options(command, options->launch);
  const std::vector<CLI::Option*> launch_options = command.get_options(
      [&](CLI::Option* option) { return option->nonpositional() && option != command.get_help_ptr(); });
  CLI::Option* attach =
      command.add_flag("--attach", options->attaches, "Use the lab that is already up, and leave it up");
  std::ranges::for_each(launch_options, [&](CLI::Option* option) { attach->excludes(option); });
  command.add_option("--report", options->report_file, "Write the report as JSON")->type_name("FILE");
  command.add_flag("--keep", options->keeps_lab, "Leave the routers running");
  command
      .add_option("--may-fail", options->failing_hosts,
                  "Another host whose loss and return the checkers are to expect")
      ->type_name("HOST")
      ->allow_extra_args(false);
  command
      .add_option("--other-client", options->other_client_prefix,
                  "Another client writes the tunnels whose names start with this")
      ->type_name("PREFIX");
  command
      .add_option("--clock-skew", options->clock_skew_ms,
                  "The most milliseconds by which the hosts' clocks differ")
      ->check(CLI::Range(0.0, 1000.0))
      ->capture_default_str();
}

}  // namespace pomona

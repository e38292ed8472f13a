// `lab prepare`, `lab up`, `lab apply` and `lab down`.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/common/output.h"
#include "cli/deployment/deployment_commands.h"
#include "cli/deployment/topology_impact.h"
#include "cli/testbed/command_groups.h"
#include "cli/testbed/lab_launch.h"
#include "testbed/lab/lab_switch.h"
#include "testbed/lab/reconfiguration.h"

namespace pomona {
namespace {

struct LifecycleOptions {
  std::string topology_path;
  LaunchOptions launch;
  bool is_forced = false;
  bool accepts_data_loss = false;
};

ExitStatus run_prepare(const Application& application, const LifecycleOptions& options) {
  const LabDirectory directory(application.get_lab_directory());
  Topology topology = require_value(read_topology(options.topology_path));
  create_directories(directory.get_root());
  const FileDescriptor lock = directory.lock_commands();
  const Lab lab = prepare_lab(directory, std::move(topology), options.launch.plan, {}, false,
                              options.launch.accepts_data_loss);
  const auto crosses_hosts = [&](const TopologyLink& link) {
    return lab.plan.routers.at(link.a).host != lab.plan.routers.at(link.b).host;
  };
  return print_result(
      application,
      {{"routers", lab.topology.routers.size()},
       {"hosts", lab.plan.hosts.size()},
       {"links", lab.topology.links.size()},
       {"links_between_hosts", std::ranges::count_if(lab.topology.links, crosses_hosts)}},
      "Prepared {routers} routers on {hosts} hosts; {links_between_hosts} of {links} links join two hosts.");
}

ExitStatus run_up(const Application& application, const LifecycleOptions& options) {
  const LabDirectory directory(application.get_lab_directory());
  LabLaunch launch(directory, require_value(read_topology(options.topology_path)), options.launch);
  launch.keep_running();
  return print_result(application,
                      {{"routers", list_local_routers(launch.get_lab()).size()},
                       {"duration_s", std::round(launch.get_duration_s() * 1000) / 1000}},
                      "Started {routers} routers in {duration_s} s.");
}

// A dead or paused router has no tunnel up, but may have saved some. Each host decides for its own routers.
void require_consent_for_unread_routers(const Lab& lab, const Topology& topology,
                                        const RouterErrors& unanswered, const LifecycleOptions& options) {
  const TopologyIndex index(topology);
  const std::optional<std::string> renamed_group = find_renamed_group(lab.topology, topology);
  for (const auto& [router, error] : unanswered) {
    const bool was_never_ready =
        lab.settings.joining_routers.contains(router) &&
        (error.code == ErrorCode::kNotReady || !exists(lab.directory.get_router_files(router).log));
    if (!is_local_router(lab, router) || was_never_ready) {
      continue;
    }
    const bool is_removed = !index.find_router(router);
    if (is_removed && !options.accepts_data_loss) {
      throw CliError(
          ExitStatus::kFailed,
          fmt::format("the change would delete {}, whose saved tunnels are unknown: {}; start it, or give "
                      "--accept-data-loss",
                      router, error.message));
    }
    if (!is_removed && !options.is_forced && probe_process_state(lab, router) == ProcessState::kRunning) {
      throw CliError(ExitStatus::kFailed,
                     fmt::format("the effect on the tunnels of {} is unknown: {}; --force permits that",
                                 router, error.message));
    }
    if (!is_removed && !options.is_forced && renamed_group) {
      throw CliError(
          ExitStatus::kFailed,
          fmt::format("the change would void any saved constraint or drain of {} that names \"{}\", "
                      "and those are unknown: {}; start it, or give --force",
                      router, *renamed_group, error.message));
    }
  }
}

void erase_removed_logs(Application& application, const DeploymentPlan& plan,
                        const std::vector<std::string>& removed_routers) {
  for (const std::string& router : removed_routers) {
    std::vector<std::string> replicas = plan.routers.at(router).replicas;
    std::erase_if(replicas,
                  [&](const std::string& name) { return std::ranges::count(removed_routers, name) > 0; });
    for (const auto& [replica, error] : erase_log_copies(application, router, replicas)) {
      print_error_line(fmt::format("pomona: {} keeps the saved requests of {} until `router erase-log`: {}",
                                   replica, router, error.message));
    }
  }
}

ExitStatus run_apply(Application& application, const LifecycleOptions& options) {
  Topology topology = require_value(read_topology(options.topology_path));
  const FileDescriptor lock = lock_existing_lab(application);
  const Lab lab = finish_interrupted_starts(load_lab(application));
  require_same_wiring(lab, topology);
  const TopologyImpact impact = predict_topology_impact(application, topology);
  TopologyImpact unpermitted = impact;
  if (options.is_forced) {
    unpermitted.failing_tunnels.clear();
    unpermitted.unprotected_tunnels.clear();
    unpermitted.orphans.clear();
  }
  if (options.accepts_data_loss) {
    unpermitted.deleted_tunnels.clear();
  }
  require_no_impact(unpermitted, ". --accept-data-loss permits a deletion, and --force the rest");
  require_consent_for_unread_routers(lab, topology, impact.unanswered, options);
  // An interrupt takes effect where the change can be undone, or else not at all.
  catch_interrupts();
  const ReconfigurationResult result =
      reconfigure_lab(lab, std::move(topology),
                      {.permits_outages = options.is_forced, .permits_deletions = options.accepts_data_loss});
  if (result.refusals.empty()) {
    if (options.accepts_data_loss) {
      erase_removed_logs(application, lab.plan, result.removed_routers);
    }
    for (const std::string& owner : result.postponed_owners) {
      print_error_line(
          fmt::format("pomona: {} keeps its replicas, since other hosts have yet to start the new ones; then "
                      "run `lab apply` here again",
                      owner));
    }
    return print_result(application,
                        {{"added", result.added_routers.size()},
                         {"changed", result.changed_routers.size()},
                         {"removed", result.removed_routers.size()}},
                        "Routers: {added} added, {changed} changed, {removed} removed.");
  }
  CommandError error{.code = ErrorCode::kRefused, .message = "the topology is unchanged"};
  for (const auto& [router, refusal] : result.refusals) {
    error.message += fmt::format("; {} refused: {}", router, refusal.message);
    std::ranges::copy(refusal.blocking_tunnels, std::back_inserter(error.blocking_tunnels));
  }
  throw CliError(std::move(error));
}

ExitStatus run_down(const Application& application) {
  const LabDirectory directory(application.get_lab_directory());
  const std::size_t router_count = stop_lab(directory);
  if (router_count == 0 && !is_directory(directory.get_root())) {
    throw CliError(ExitStatus::kUsage, directory.get_root().string() + " is not a directory");
  }
  return print_result(application, {{"routers", router_count}}, "Stopped {routers} routers.");
}

}  // namespace

void add_lifecycle_commands(Application& application, CLI::App& group) {
  const auto options = std::make_shared<LifecycleOptions>();
  const auto add_topology_command = [&](const char* name, const char* description, auto* run) -> CLI::App& {
    CLI::App& command = add_lab_command(application, group, name, description,
                                        [&application, options, run] { return run(application, *options); });
    command.add_option("TOPOLOGY", options->topology_path, "A topology file or a workload directory")
        ->required();
    return command;
  };
  add_launch_options(add_topology_command("up", "Start the routers, and wait until they agree", run_up),
                     options->launch);
  CLI::App& prepare = add_topology_command(
      "prepare", "Write the plan and the secrets that all hosts of a lab share", run_prepare);
  add_plan_options(prepare, options->launch.plan);
  add_data_loss_option(prepare, options->launch);
  CLI::App& apply = add_topology_command("apply", "Change the topology of the running lab", run_apply);
  apply.add_flag("--force", options->is_forced,
                 "Permit taking tunnels down, and voiding constraints and drains");
  apply.add_flag("--accept-data-loss", options->accepts_data_loss,
                 "Permit removing routers that have saved tunnels");
  add_lab_command(application, group, "down", "Stop the routers; their data directories stay",
                  [&application] { return run_down(application); });
}

}  // namespace pomona

#include "cli/testbed/lab_launch.h"

#include <sys/file.h>

#include "cli/testbed/command_groups.h"
#include "cli/testbed/policy_options.h"
#include "testbed/lab/lab_switch.h"

namespace pomona {
namespace {

// The routers of an earlier start with --forwarding would otherwise expect their forwarders.
void remove_former_switches(const Lab& lab) {
  if (!exists(lab.directory.get_forwarding_directory())) {
    return;
  }
  const auto client = require_value(ApiClient::create(lab.inventory));
  const auto replies = client->call_routers(client->get_router_names(), make_command_call(RemoveSwitch{}));
  if (std::ranges::all_of(replies, [](const Reply& reply) { return reply.has_value(); })) {
    remove_all(lab.directory.get_forwarding_directory());
  }
}

}  // namespace

void add_data_loss_option(CLI::App& command, LaunchOptions& options) {
  command.add_flag("--accept-data-loss", options.accepts_data_loss,
                   "Permit a topology that leaves a router's data directory unused");
}

void add_launch_options(CLI::App& command, LaunchOptions& options) {
  add_plan_options(command, options.plan);
  command.add_option("--host", options.settings.local_host, "This machine's name in the hosts file");
  command.add_flag("--delay,!--no-delay", options.settings.has_link_delay, "Emulate each link's delay_us");
  command
      .add_option("--loss", options.settings.loss_percent,
                  "Emulate the loss of this percentage of each link's packets")
      ->check(CLI::Range(0.0, 100.0));
  command.add_flag("--forwarding", options.settings.has_switches,
                   "Also carry real packets, with Open vSwitch; needs root");
  command.add_flag("--fresh", options.clears_data, "First delete the routers' data directories and logs");
  add_data_loss_option(command, options);
  command
      .add_option("--timeout", options.timeout_s,
                  "Seconds to wait for convergence; 0 waits only until the routers answer")
      ->check(CLI::Range(0.0, 86'400.0))
      ->capture_default_str();
  add_policy_options(command, options.settings.router_defaults);
}

LabLaunch::LabLaunch(const LabDirectory& directory, Topology topology, const LaunchOptions& options) {
  const auto start = std::chrono::steady_clock::now();
  if (options.settings.has_switches) {
    require_switch_support(topology);
  }
  create_directories(directory.get_root());
  const FileDescriptor lock = directory.lock_commands();
  lab_ = prepare_lab(directory, std::move(topology), options.plan, options.settings, options.clears_data,
                     options.accepts_data_loss);
  catch_interrupts();
  guard_.emplace(directory);
  launcher_ = start_lab(*lab_, options.clears_data);
  lab_->launcher = launcher_.get();
  if (options.timeout_s > 0) {
    wait_for_convergence(*lab_, convert_seconds(options.timeout_s));
  } else {
    wait_until_started(directory, list_local_routers(*lab_));
    if (is_interrupted()) {
      throw CliError(ExitStatus::kFailed, "interrupted");
    }
  }
  if (options.settings.has_switches) {
    start_switches(*lab_);
  } else {
    remove_former_switches(*lab_);
  }
  flock(lock.get(), LOCK_UN);  // The launcher has inherited the descriptor.
  duration_ = std::chrono::steady_clock::now() - start;
}

}  // namespace pomona

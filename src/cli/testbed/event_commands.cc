// `lab event` and its short forms.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/common/output.h"
#include "cli/testbed/command_groups.h"
#include "formats/units/quantities.h"
#include "testbed/interface/action_commands.h"
#include "testbed/lab/lab_testbed.h"
#include "testbed/lab/startup.h"

namespace pomona {
namespace {

struct EventOptions {
  std::string json;
  std::string kind;  // "link" or "srlg"; the name may stand alone if it is only one of them.
  std::string name;
  std::string from;
  std::string bandwidth;
  CutMode mode = CutMode::kSignal;
  DiskChoice disk = DiskChoice::kKept;
};

using ActionFactory = WorkloadAction (*)(const EventOptions&, const TopologyIndex&);

CutTarget make_cut_target(const EventOptions& options, const TopologyIndex& index) {
  if (const auto kind = parse_enum<CutTargetKind>(options.kind); kind && !options.name.empty()) {
    return {*kind, options.name};
  }
  const std::string& name = options.kind;
  const bool is_link = index.find_link(name).has_value();
  if (!options.name.empty() || is_link != index.get_srlg_links(name).empty()) {
    throw CliError(
        ExitStatus::kUsage,
        fmt::format("\"{:.80}\" is not exactly one link or SRLG; expected `link NAME` or `srlg NAME`", name));
  }
  return {is_link ? CutTargetKind::kLink : CutTargetKind::kSrlg, name};
}

// A workload ignores an event that has no effect, but someone who types one has a wrong picture of the lab.
void require_effect(const Lab& lab, const WorkloadAction& action) {
  const auto require_liveness = [&](const std::string& router, bool is_alive) {
    if (is_local_router(lab, router) &&
        (probe_process_state(lab, router) != ProcessState::kDead) != is_alive) {
      throw CliError(ExitStatus::kFailed,
                     fmt::format("the router {} is {} running", router, is_alive ? "not" : "already"));
    }
  };
  if (const auto* start = std::get_if<StartRouterAction>(&action)) {
    require_liveness(start->router, false);
    // The daemon names the error of an invalid file, or starts with its last accepted one.
    if (const auto config = read_router_config(lab.directory.get_router_files(start->router).config);
        config && is_local_router(lab, start->router)) {
      require_free_ports(*config);
    }
  } else if (const auto* kill = std::get_if<KillRouterAction>(&action)) {
    // The router is to be dead, so this is no failure.
    if (is_local_router(lab, kill->router) && probe_process_state(lab, kill->router) == ProcessState::kDead) {
      print_error_line(fmt::format("pomona: warning: the router {} was not running", kill->router));
    }
  } else if (const auto* pause = std::get_if<PauseRouterAction>(&action)) {
    require_liveness(pause->router, true);
  } else if (const auto* resume = std::get_if<ResumeRouterAction>(&action)) {
    require_liveness(resume->router, true);
  }
}

void submit_commands(LabTestbed& testbed, const std::vector<RouterCommand>& commands) {
  std::vector<Reply> replies;
  for (const auto& [router, command] : commands) {
    testbed.submit_command(router, command, [&](Reply reply) { replies.push_back(std::move(reply)); });
  }
  run_until_done(testbed, [&] { return replies.size() == commands.size(); });
  for (Reply& reply : replies) {
    require_value(std::move(reply));
  }
}

ExitStatus run_event(const Application& application, const EventOptions& options, ActionFactory make_action) {
  const FileDescriptor lock = lock_existing_lab(application);
  const Lab lab = load_lab(application);
  const TopologyIndex index(lab.topology);
  const WorkloadAction action = make_action(options, index);
  if (const auto error = find_reference_error(action, lab.topology, index)) {
    throw CliError(ExitStatus::kUsage, *error);
  }
  require_effect(lab, action);
  LabTestbed testbed(lab);
  testbed.prepare_action(action);
  testbed.open_connections();
  const UnixTime start = testbed.get_time();
  if (const auto commands = make_action_commands(action, lab.topology, index); !commands.empty()) {
    submit_commands(testbed, commands);
  } else {
    std::optional<tl::expected<void, std::string>> result;
    testbed.apply_action(action,
                         [&](tl::expected<void, std::string> outcome) { result = std::move(outcome); });
    run_until_done(testbed, [&] { return result.has_value(); });
    testbed.finish_actions();
    require_value(*result, ExitStatus::kFailed);
    if (const auto* started = std::get_if<StartRouterAction>(&action)) {
      wait_until_started(lab.directory, {started->router});
    }
  }
  return print_result(application, {{"started_unix_us", start.time_since_epoch().count()}},
                      "Applied at {started_unix_us}.");
}

template <typename Action>
WorkloadAction make_router_action(const EventOptions& options, const TopologyIndex& /*index*/) {
  return Action{options.name};
}

WorkloadAction make_json_action(const EventOptions& options, const TopologyIndex& /*index*/) {
  return require_value(parse_workload_action(options.json));
}

WorkloadAction make_cut_action(const EventOptions& options, const TopologyIndex& index) {
  return CutAction{make_cut_target(options, index), options.mode};
}

WorkloadAction make_repair_action(const EventOptions& options, const TopologyIndex& index) {
  return RepairAction{make_cut_target(options, index)};
}

WorkloadAction make_start_action(const EventOptions& options, const TopologyIndex& /*index*/) {
  return StartRouterAction{options.name, options.disk};
}

WorkloadAction make_load_action(const EventOptions& options, const TopologyIndex& /*index*/) {
  return SetLoadAction{options.name, options.from, require_value(parse_bandwidth(options.bandwidth))};
}

}  // namespace

void add_event_commands(Application& application, CLI::App& group) {
  const auto options = std::make_shared<EventOptions>();
  const auto add_command = [&](const char* name, const char* description,
                               ActionFactory make_action) -> CLI::App& {
    return add_lab_command(application, group, name, description, [&application, options, make_action] {
      return run_event(application, *options, make_action);
    });
  };
  const auto add_target = [&](CLI::App& command) -> CLI::App& {
    command.add_option("KIND", options->kind, "link or srlg; may be left out if the name is unambiguous")
        ->required();
    command.add_option("NAME", options->name, "The link or the SRLG");
    return command;
  };
  const auto add_router = [&](CLI::App& command) -> CLI::App& {
    command.add_option("ROUTER", options->name)->required();
    return command;
  };
  add_command("event", "Apply one event of the workload format now", make_json_action)
      .add_option("JSON", options->json)
      ->required();
  add_enum_option(add_target(add_command("cut", "Cut a link or an SRLG", make_cut_action)), "--mode",
                  options->mode, "How the ends notice (default: signal)");
  add_target(add_command("repair", "Undo a cut", make_repair_action));
  add_router(add_command("kill", "End a router with SIGKILL", make_router_action<KillRouterAction>));
  add_enum_option(add_router(add_command("start", "Start a router again", make_start_action)), "--disk",
                  options->disk, "Its data directory (default: kept)");
  add_router(add_command("pause", "Stop a router with SIGSTOP", make_router_action<PauseRouterAction>));
  add_router(add_command("resume", "Continue a paused router", make_router_action<ResumeRouterAction>));
  add_router(add_command("snapshot", "Copy a router's data directory, for `start --disk snapshot`",
                         make_router_action<SnapshotDiskAction>));
  CLI::App& load = add_command("load", "Set the background load of one link direction", make_load_action);
  load.add_option("LINK", options->name)->required();
  load.add_option("FROM", options->from, "The router that sends")->required();
  load.add_option("BANDWIDTH", options->bandwidth, "Such as 500M or 10G")->required();
}

}  // namespace pomona

#include "cli/deployment/deployment_commands.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "cli/common/router_query.h"
#include "cli/network/router_reports.h"
#include "formats/deployment/host_directories.h"
#include "formats/deployment/lab_directory.h"
#include "formats/deployment/plan_change.h"
#include "formats/files/files.h"

namespace pomona {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kPollInterval{50};

struct ReplaceOptions {
  std::string router;
  std::string old_replica;
  std::string new_replica;
  std::string config_file;
  std::string address;
  bool accepts_data_loss = false;
};

// Polls until `is_done` accepts the router's status or --api-timeout expires, and returns the last status.
StatusView poll_status(Application& application, const std::string& router,
                       const std::function<bool(const StatusView&)>& is_done) {
  const auto deadline = std::chrono::steady_clock::now() + application.get_client_options().timeout;
  while (true) {
    StatusView status = require_value(application.get_client().call_router(router, make_status_call()));
    if (is_done(status) || std::chrono::steady_clock::now() >= deadline) {
      return status;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

void print_replicas(const Application& application, const StatusView& status, const std::string& summary) {
  print_document(application.get_options().is_json, encode_json(status), [&](const Json& document) {
    print_line(summary);
    print_table(document.at("replicas"), {{"REPLICA", "/name"},
                                          {"CONNECTED", "/connected"},
                                          {"CAUGHT UP", "/caught_up"},
                                          {"INDEX", "/index"}});
  });
}

// The directory of the inventory, if it is a lab or the output of `config generate`.
struct Deployment {
  LabDirectory directory;
  FileDescriptor lock;
  DeploymentPlan plan;
  fs::path config_file;  // Of the router whose replica is replaced.
};

std::optional<Deployment> open_deployment(const Application& application, const std::string& router) {
  const std::optional<fs::path> root = application.find_deployment_directory();
  if (!root) {
    return std::nullopt;
  }
  const LabDirectory directory(*root);
  FileDescriptor lock = directory.lock_files();
  DeploymentPlan plan = require_value(read_plan(directory.get_plan_file()));
  if (!plan.routers.contains(router)) {
    return std::nullopt;
  }
  const fs::path file = exists(directory.get_settings_file())
                            ? directory.get_router_files(router).config
                            : get_generated_config_file(*root, plan, router);
  return Deployment{directory, std::move(lock), std::move(plan), file};
}

Endpoint resolve_replica_address(const std::optional<Deployment>& deployment, const ReplaceOptions& options) {
  if (deployment && !deployment->plan.routers.contains(options.new_replica)) {
    throw CliError(ExitStatus::kUsage, fmt::format("the plan has no router \"{}\"", options.new_replica));
  }
  if (!options.address.empty()) {
    return require_value(parse_endpoint(options.address));
  }
  if (!deployment) {
    throw CliError(ExitStatus::kUsage, "--address is required without a plan.json beside the inventory");
  }
  return get_link_endpoint(deployment->plan, options.new_replica);
}

// The router's own file comes first.
std::vector<fs::path> list_config_files(const std::optional<Deployment>& deployment,
                                        const ReplaceOptions& options) {
  std::vector<fs::path> files;
  if (!options.config_file.empty()) {
    files.push_back(fs::weakly_canonical(options.config_file));
  }
  if (deployment && exists(deployment->config_file) &&
      std::ranges::count(files, fs::weakly_canonical(deployment->config_file)) == 0) {
    files.push_back(deployment->config_file);
  }
  if (files.empty()) {
    throw CliError(ExitStatus::kUsage,
                   fmt::format("--config is required, since the inventory's directory has no file of {}",
                               options.router));
  }
  return files;
}

// A set that already has the replacement is returned as it is, so an interrupted command can be repeated.
std::vector<std::string> replace_member(std::vector<std::string> replicas, const ReplaceOptions& options) {
  if (std::ranges::count(replicas, options.old_replica) ==
          std::ranges::count(replicas, options.new_replica) ||
      options.new_replica == options.router) {
    throw CliError(ExitStatus::kUsage,
                   fmt::format("OLD must be one of the replicas of {} ({}), and NEW another router",
                               options.router, fmt::join(replicas, ", ")));
  }
  std::ranges::replace(replicas, options.old_replica, options.new_replica);
  return replicas;
}

// Returns the replicas that the router runs with, if it has refused its file and `plan` has their addresses.
std::optional<std::map<std::string, Endpoint>> find_kept_replicas(const StatusView& status,
                                                                  const DeploymentPlan& plan) {
  std::map<std::string, Endpoint> addresses;
  for (const ReplicaView& replica : status.replicas) {
    if (const std::optional<Endpoint> address = find_link_endpoint(plan, replica.name)) {
      addresses.emplace(replica.name, *address);
    }
  }
  return !status.configuration_error.empty() && addresses.size() == status.replicas.size()
             ? std::optional(addresses)
             : std::nullopt;
}

// Returns the router's file with the new replica set. If the router has refused that file, the replacement
// starts from the set that it runs with, which may have a retired router.
RouterConfig make_new_config(const fs::path& file, const StatusView& status,
                             const std::optional<Deployment>& deployment, const ReplaceOptions& options) {
  RouterConfig config = require_value(read_router_config(file, RelativePaths::kKeep));
  if (config.settings.name != options.router) {
    throw CliError(ExitStatus::kUsage, fmt::format("the configuration file is that of {}, not of {}",
                                                   config.settings.name, options.router));
  }
  std::vector<std::string>& replicas = config.settings.replicas;
  if (const auto kept = deployment ? find_kept_replicas(status, deployment->plan) : std::nullopt) {
    replicas.clear();
    std::ranges::transform(status.replicas, std::back_inserter(replicas), &ReplicaView::name);
    config.replica_addresses.insert(kept->begin(), kept->end());
  }
  config.replica_addresses[options.new_replica] = resolve_replica_address(deployment, options);
  replicas = replace_member(replicas, options);
  return config;
}

void record_replacement(Deployment& deployment, const StatusView& status,
                        const std::vector<std::string>& replicas, const ReplaceOptions& options) {
  DeploymentPlan& plan = deployment.plan;
  for (const std::string& replica : replicas) {
    if (!plan.routers.contains(replica) && !find_kept_replicas(status, plan) &&
        std::ranges::count(plan.routers.at(options.router).replicas, replica) == 0) {
      throw CliError(
          ExitStatus::kFailed,
          fmt::format("the file of {} has the replica {}, which plan.json has removed; first install {}",
                      options.router, replica, deployment.config_file.string()));
    }
  }
  if (!exists(deployment.directory.get_settings_file())) {
    add_planned_state(plan, options.router);
  }
  const DeploymentPlan previous = plan;
  RouterPlacement& placement = plan.routers.at(options.router);
  placement.replicas = replicas;
  if (find_concentrated_copies(previous, plan) && !options.accepts_data_loss) {
    throw CliError(
        ExitStatus::kUsage,
        fmt::format("with {}, one host would store three copies of the saved requests of {}; choose a "
                    "router on another host, or give --accept-data-loss",
                    options.new_replica, options.router));
  }
  std::erase(placement.replaced_replicas, options.new_replica);
  std::erase(placement.replaced_replicas, options.old_replica);
  placement.replaced_replicas.push_back(options.old_replica);
}

// The router would refuse such a file, and a start with it on an empty disk might find no copy.
void require_single_removal(const StatusView& status, const std::vector<std::string>& replicas,
                            const fs::path& file) {
  std::vector<std::string> removed;
  for (const ReplicaView& replica : status.replicas) {
    if (std::ranges::count(replicas, replica.name) == 0) {
      removed.push_back(replica.name);
    }
  }
  if (removed.size() > 1) {
    throw CliError(ExitStatus::kFailed,
                   fmt::format("{} would give up the replicas {} at once; first install {}, and reload it",
                               status.name, fmt::join(removed, ", "), file.string()));
  }
}

fs::path get_backup_file(fs::path config_file) {
  return config_file += ".bak";
}

// A file that has NEW and lacks OLD is that of a repeated command only if OLD has been a replica.
void require_former_replica(const StatusView& status, const std::optional<Deployment>& deployment,
                            const fs::path& file, const ReplaceOptions& options) {
  std::vector<std::string> running;
  std::ranges::transform(status.replicas, std::back_inserter(running), &ReplicaView::name);
  std::vector<std::vector<std::string>> known_sets{running};
  for (const fs::path& path : {file, get_backup_file(file)}) {
    if (const auto config = read_router_config(path, RelativePaths::kKeep)) {
      known_sets.push_back(config->settings.replicas);
    }
  }
  if (deployment) {
    const RouterPlacement& placement = deployment->plan.routers.at(options.router);
    known_sets.insert(known_sets.end(), {placement.replicas, placement.replaced_replicas});
  }
  if (std::ranges::none_of(known_sets, [&](const auto& names) {
        return std::ranges::count(names, options.old_replica) > 0;
      })) {
    throw CliError(ExitStatus::kUsage,
                   fmt::format("{} is not one of the replicas of {} ({})", options.old_replica,
                               options.router, fmt::join(running, ", ")));
  }
}

// Writes the new set to the plan and to every file of the router, and reloads it. Returns the first file.
fs::path rewrite_and_reload(Application& application, const ReplaceOptions& options) {
  ApiClient& client = application.get_client();
  const StatusView status = require_value(client.call_router(options.router, make_status_call()));
  std::optional<Deployment> deployment = open_deployment(application, options.router);
  const std::vector<fs::path> files = list_config_files(deployment, options);
  const RouterConfig new_config = make_new_config(files.front(), status, deployment, options);
  require_former_replica(status, deployment, files.front(), options);
  require_single_removal(status, new_config.settings.replicas, files.front());
  // The replacement cannot complete before the new replica answers.
  if (std::ranges::count(client.get_router_names(), options.new_replica) > 0) {
    require_value(client.call_router(options.new_replica, make_ping_call()));
  }

  std::map<fs::path, std::string> old_texts;
  std::map<fs::path, std::string> new_texts;
  for (const fs::path& file : files) {
    const std::string text = require_value(read_file(file));
    RouterConfig config = require_value(parse_router_config(text, file, RelativePaths::kKeep));
    const std::string normalized_text = format_router_config(config);
    config.settings.replicas = new_config.settings.replicas;
    // The generated file may have newer addresses than the installed one.
    config.replica_addresses.erase(options.new_replica);
    config.replica_addresses.insert(new_config.replica_addresses.begin(), new_config.replica_addresses.end());
    if (format_router_config(config) != normalized_text) {
      old_texts[file] = text;
      new_texts[file] = format_router_config(config);
    }
  }
  if (deployment) {
    const fs::path plan_file = deployment->directory.get_plan_file();
    old_texts[plan_file] = require_value(read_file(plan_file));
    record_replacement(*deployment, status, new_config.settings.replicas, options);
  }
  // This write comes first, so that a directory that cannot be written leaves the plan unchanged.
  if (new_texts.contains(files.front()) && !options.config_file.empty()) {
    require_value(write_file(get_backup_file(files.front()), old_texts.at(files.front())),
                  ExitStatus::kFailed);
  }
  if (deployment) {
    require_value(write_plan(deployment->directory.get_plan_file(), deployment->plan), ExitStatus::kFailed);
  }
  for (const auto& [file, text] : new_texts) {
    require_value(write_file(file, text), ExitStatus::kFailed);
  }
  const auto reply = client.call_router(options.router, make_reload_call());
  // Without a verdict the router may be using the new set, so the files have to keep it. So do files that are
  // yet to replace one that the router refuses.
  if (!reply && reply.error().code != ErrorCode::kUnavailable && reply.error().code != ErrorCode::kTimeout &&
      reply.error().message != status.configuration_error) {
    for (const auto& [file, text] : old_texts) {
      require_value(write_file(file, text), ExitStatus::kFailed);
    }
    if (reply.error().code != ErrorCode::kNotReady) {
      std::ignore =
          client.call_router(options.router, make_reload_call());  // Clears its configuration_error.
    }
  }
  if (reply || reply.error().message != status.configuration_error) {
    require_value(reply);
  }
  return files.front();
}

ExitStatus replace_replica(Application& application, const ReplaceOptions& options) {
  const fs::path config_file = rewrite_and_reload(application, options);
  const auto is_caught_up = [&](const StatusView& status) {
    const auto replica = std::ranges::find(status.replicas, options.new_replica, &ReplicaView::name);
    if (replica == status.replicas.end()) {
      throw CliError(
          ExitStatus::kFailed,
          fmt::format("{} does not use the changed file yet; install {} on its host, and repeat this command",
                      options.router, config_file.string()));
    }
    return replica->is_caught_up && status.is_ready;
  };
  const StatusView status = poll_status(application, options.router, is_caught_up);
  record_rollout(application);
  std::string message = fmt::format("{} replaces {} as a replica of {}", options.new_replica,
                                    options.old_replica, options.router);
  if (!is_caught_up(status)) {
    message += ", but has not caught up yet. " + status.not_ready_reason;
    for (const ReplicaView& replica : status.replicas) {
      if (!replica.is_connected && replica.name != options.new_replica) {
        message +=
            fmt::format("\nThe replacement also waits for {0}: start {0}, or replace it now", replica.name);
      }
    }
  }
  print_replicas(application, status, message);
  return is_caught_up(status) ? ExitStatus::kDone : ExitStatus::kFailed;
}

ExitStatus recover_request_log(Application& application, const std::string& router) {
  ApiClient& client = application.get_client();
  require_value(submit_command(application, router, RecoverRequestLog{}));
  // Tunnel queries succeed from the end of catch-up, whereas `ready` may also need the write quorum.
  const StatusView status = poll_status(application, router, [&](const StatusView& /*status*/) {
    return client.call_router(router, make_tunnels_call()).has_value();
  });
  const std::size_t tunnel_count = require_value(client.call_router(router, make_tunnels_call())).size();
  print_replicas(application, status,
                 fmt::format("{} has caught up. Saved tunnels: {}", router, tunnel_count));
  return ExitStatus::kDone;
}

// A former neighbor that never knew the generation of `retired` would apply its drain to a new router of that
// name.
void clear_retired_drains(Application& application, const std::string& retired,
                          std::vector<std::string> routers, RouterErrors& errors) {
  const Drain drain{DrainKind::kRouter, retired};
  std::erase_if(routers, [&](const std::string& router) { return errors.contains(router); });
  std::vector<std::string> holders;
  for (const auto& [router, status] : query_routers(application, routers, make_status_call(), errors)) {
    if (std::ranges::count(status.drains, drain) > 0) {
      holders.push_back(router);
    }
  }
  std::vector<std::string> former_neighbors;
  for (const auto& [router, links] : query_routers(application, holders, make_links_call(false), errors)) {
    if (std::ranges::count(links, retired, &LinkView::neighbor) == 0) {
      former_neighbors.push_back(router);
    }
  }
  query_routers(application, former_neighbors, make_command_call(SetDrain{drain, false}), errors);
}

ExitStatus erase_request_log(Application& application, const std::string& router) {
  const std::vector<std::string> routers = select_routers(application);
  if (std::ranges::count(routers, router) > 0) {
    throw CliError(ExitStatus::kUsage, fmt::format("{} is still in the inventory; retire it first", router));
  }
  RouterErrors errors = erase_log_copies(application, router, routers);
  const std::size_t router_count = routers.size() - errors.size();
  clear_retired_drains(application, router, routers, errors);
  return print_answers(application, {{"routers", router_count}}, errors, [&](const Json& /*document*/) {
    print_line(fmt::format("Routers that hold no saved request of {}: {}", router, router_count));
  });
}

// Adds a command that runs `action` on one router, and needs consent to `loss`.
void add_lossy_command(Application& application, CLI::App& group, const std::string& name,
                       const std::string& description, const std::string& loss,
                       ExitStatus (*action)(Application&, const std::string&)) {
  const auto router = std::make_shared<std::string>();
  const auto accepts_data_loss = std::make_shared<bool>(false);
  CLI::App& command = application.add_command(group, name, description, [=, &application] {
    if (!*accepts_data_loss) {
      throw CliError(ExitStatus::kUsage, loss + "; confirm with --accept-data-loss");
    }
    return action(application, *router);
  });
  command.add_option("ROUTER", *router, "The router that owns the saved requests")->required();
  command.add_flag("--accept-data-loss", *accepts_data_loss,
                   "Confirm that acknowledged requests may be lost");
}

}  // namespace

RouterErrors erase_log_copies(Application& application, const std::string& owner,
                              const std::vector<std::string>& replicas) {
  RouterErrors errors;
  query_routers(application, replicas, make_command_call(EraseLogCopy{owner}), errors);
  return errors;
}

void add_replica_commands(Application& application) {
  CLI::App& group = application.add_group("router", "Inspect and maintain routers");

  const auto options = std::make_shared<ReplaceOptions>();
  CLI::App& replace =
      application.add_command(group, "replace-replica", "Replace one replica of a router's saved requests",
                              [&application, options] { return replace_replica(application, *options); });
  replace.add_option("ROUTER", options->router, "The router that owns the saved requests")->required();
  replace.add_option("OLD", options->old_replica, "The replica to remove")->required();
  replace.add_option("NEW", options->new_replica, "The router that replaces it")->required();
  replace
      .add_option("--config", options->config_file,
                  "The file that ROUTER reads, if it is not in the inventory's directory")
      ->type_name("FILE");
  replace.add_option("--address", options->address, "The listen address of NEW (default: as in the plan)")
      ->type_name("HOST:PORT");
  replace.add_flag("--accept-data-loss", options->accepts_data_loss, "Permit three copies on one host");

  add_lossy_command(application, group, "recover",
                    "Start a router's saved requests without their replica quorum",
                    "recovery loses the requests that only unreachable replicas hold", recover_request_log);
  add_lossy_command(application, group, "erase-log",
                    "Erase a retired router's saved requests from its replicas",
                    "the replicas may hold the last copies of these requests", erase_request_log);
}

}  // namespace pomona

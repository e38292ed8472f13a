#include "cli/deployment/deployment_commands.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "cli/common/router_query.h"
#include "formats/deployment/deployment_plan.h"
#include "formats/files/files.h"
#include "testbed/lab/lab_directory.h"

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

LabDirectory get_lab_for_option(const Application& application, std::string_view option) {
  if (application.get_options().lab_directory.empty()) {
    throw CliError(ExitStatus::kUsage, fmt::format("{} is required without --lab", option));
  }
  return LabDirectory(application.get_lab_directory());
}

Endpoint resolve_replica_address(const Application& application, const ReplaceOptions& options) {
  if (!options.address.empty()) {
    return require_value(parse_endpoint(options.address));
  }
  const DeploymentPlan plan =
      require_value(read_plan(get_lab_for_option(application, "--address").get_plan_file()));
  if (!plan.routers.contains(options.new_replica)) {
    throw CliError(ExitStatus::kUsage, fmt::format("the lab has no router \"{}\"", options.new_replica));
  }
  return get_link_endpoint(plan, options.new_replica);
}

// A file that already has the replacement is returned as it is, so an interrupted command can be repeated.
RouterConfig replace_configured_replica(RouterConfig config, const ReplaceOptions& options,
                                        Endpoint address) {
  std::vector<std::string>& replicas = config.settings.replicas;
  if (config.settings.name != options.router) {
    throw CliError(ExitStatus::kUsage, fmt::format("the configuration file is that of {}, not of {}",
                                                   config.settings.name, options.router));
  }
  const bool has_old_replica = config.replica_addresses.erase(options.old_replica) > 0;
  const bool has_new_replica = config.replica_addresses.contains(options.new_replica);
  if (has_old_replica == has_new_replica || options.new_replica == options.router) {
    throw CliError(ExitStatus::kUsage,
                   fmt::format("OLD must be one of the replicas of {} ({}), and NEW another router",
                               options.router, fmt::join(replicas, ", ")));
  }
  std::ranges::replace(replicas, options.old_replica, options.new_replica);
  config.replica_addresses[options.new_replica] = std::move(address);
  return config;
}

void rewrite_and_reload(Application& application, const ReplaceOptions& options, const fs::path& config_file,
                        const Endpoint& address) {
  const std::string old_text = require_value(read_file(config_file));
  const RouterConfig old_config = require_value(parse_router_config(old_text, config_file));
  const RouterConfig new_config = replace_configured_replica(old_config, options, address);
  if (new_config != old_config) {
    require_value(write_file(fs::path(config_file) += ".bak", old_text), ExitStatus::kFailed);
    require_value(write_router_config(new_config, config_file), ExitStatus::kFailed);
    // After a power loss the router must not start with an empty file, or with the replica that it has left.
    require_value(sync_directory(fs::absolute(config_file).parent_path()), ExitStatus::kFailed);
  }
  const auto reply = application.get_client().call_router(options.router, make_reload_call());
  // Without a verdict the router may be using the new set, so the file has to keep it.
  if (!reply && reply.error().code != ErrorCode::kUnavailable && reply.error().code != ErrorCode::kTimeout) {
    require_value(write_file(config_file, old_text), ExitStatus::kFailed);
  }
  require_value(reply);
}

ExitStatus replace_replica(Application& application, const ReplaceOptions& options) {
  ApiClient& client = application.get_client();
  const Endpoint address = resolve_replica_address(application, options);
  // Writes pause until the new replica answers, so an unreachable one is refused before anything changes.
  require_value(client.call_router(options.router, make_ping_call()));
  if (std::ranges::count(client.get_router_names(), options.new_replica) > 0) {
    require_value(client.call_router(options.new_replica, make_ping_call()));
  }
  if (options.config_file.empty()) {
    const LabDirectory lab = get_lab_for_option(application, "--config");
    const auto lock = lab.lock_files();
    rewrite_and_reload(application, options, lab.get_router_files(options.router).config, address);
  } else {
    rewrite_and_reload(application, options, options.config_file, address);
  }

  const auto is_caught_up = [&](const StatusView& status) {
    const auto replica = std::ranges::find(status.replicas, options.new_replica, &ReplicaView::name);
    if (replica == status.replicas.end()) {
      throw CliError(ExitStatus::kFailed,
                     fmt::format("{} has reloaded, but from another file than the one that was changed",
                                 options.router));
    }
    return replica->is_caught_up && status.is_ready;
  };
  const StatusView status = poll_status(application, options.router, is_caught_up);
  print_replicas(
      application, status,
      fmt::format("{} replaces {} as a replica of {}{}", options.new_replica, options.old_replica,
                  options.router,
                  is_caught_up(status) ? "" : ", but has not caught up yet. " + status.not_ready_reason));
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

}  // namespace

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
      .add_option("--config", options->config_file, "The configuration file of ROUTER (default: the lab's)")
      ->type_name("FILE");
  replace.add_option("--address", options->address, "The listen address of NEW (default: the lab's)")
      ->type_name("HOST:PORT");

  const auto router = std::make_shared<std::string>();
  const auto accepts_data_loss = std::make_shared<bool>(false);
  CLI::App& recover = application.add_command(
      group, "recover", "Start a router's saved requests without their replica quorum",
      [&application, router, accepts_data_loss] {
        if (!*accepts_data_loss) {
          throw CliError(ExitStatus::kUsage,
                         "recovery loses the requests that only unreachable replicas hold; confirm with "
                         "--accept-data-loss");
        }
        return recover_request_log(application, *router);
      });
  recover.add_option("ROUTER", *router, "The router that is waiting for its replicas")->required();
  recover.add_flag("--accept-data-loss", *accepts_data_loss,
                   "Confirm that acknowledged requests may be lost");
}

}  // namespace pomona

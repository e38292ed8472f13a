#include "cli/network/network_commands.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/common/output.h"
#include "cli/network/deployment_audit.h"
#include "verify/api_access/api_router_access.h"
#include "verify/checks/live_audit.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxPrintedViolations = 30;

struct CheckOptions {
  bool waits = false;
  bool requires_all_up = false;
  bool requires_redundancy = false;
  double wait_timeout_s = 30;
};

Json encode_result(const verify::LiveAudit& audit) {
  Json violations = Json::array();
  for (const verify::Violation& violation : audit.violations) {
    violations.push_back({{"promise", violation.promise}, {"message", violation.message}});
  }
  return {{"routers", audit.router_count},           {"unanswered", audit.unanswered_routers},
          {"down_links", audit.down_link_count},     {"up_tunnels", audit.up_tunnel_count},
          {"down_tunnels", audit.down_tunnel_count}, {"violations", violations}};
}

void print_result(const verify::LiveAudit& audit) {
  for (const verify::Violation& violation :
       std::span(audit.violations).first(std::min(audit.violations.size(), kMaxPrintedViolations))) {
    print_line(fmt::format("{}: {}", violation.promise, violation.message));
  }
  print_line(fmt::format("{} of {} routers answered, {} links down, {} tunnels up, {} down, {} violations",
                         audit.router_count - audit.unanswered_routers.size(), audit.router_count,
                         audit.down_link_count, audit.up_tunnel_count, audit.down_tunnel_count,
                         audit.violations.size()));
}

ExitStatus run_check(Application& application, const CheckOptions& options) {
  ApiSession session =
      require_value(create_api_session(application.get_inventory(), application.get_client_options()));
  const std::vector<std::string> routers = session.client->get_router_names();
  ApiRouterAccess access(std::move(session));
  verify::LiveAudit audit = verify::audit_live_network(
      access, routers,
      {.wait_timeout = options.waits ? std::optional(convert_seconds(options.wait_timeout_s)) : std::nullopt,
       .requires_all_up = options.requires_all_up});
  const DeploymentAudit deployment =
      audit_deployment(application, audit.unanswered_routers, options.requires_redundancy,
                       convert_seconds(options.waits ? options.wait_timeout_s : 0));
  audit.violations.insert(audit.violations.end(), deployment.violations.begin(), deployment.violations.end());
  Json document = encode_result(audit);
  if (!deployment.shared_copies.empty()) {
    document["shared_copies"] = deployment.shared_copies;
  }
  if (!deployment.possible_orphans.empty()) {
    document["possible_orphans"] = deployment.possible_orphans;
  }
  print_document(application.get_options().is_json, document, [&](const Json&) {
    print_audit_notes(deployment);
    print_result(audit);
  });
  return audit.violations.empty() ? ExitStatus::kDone : ExitStatus::kFailed;
}

}  // namespace

void add_check_command(Application& application) {
  auto options = std::make_shared<CheckOptions>();
  CLI::App& command =
      application.add_command(application.get_root(), "check", "Audit the promises of a running network",
                              [&application, options] { return run_check(application, *options); });
  CLI::Option* wait = command.add_flag(
      "--wait", options->waits, "Wait until tunnels have stopped moving, and require current databases");
  command.add_flag("--all-up", options->requires_all_up, "Also fail while any link or tunnel is down");
  command.add_flag("--redundant", options->requires_redundancy,
                   "Also require every router to be ready, with all of its replicas caught up");
  command
      .add_option("--wait-timeout", options->wait_timeout_s,
                  "Seconds after which --wait reports what it finds")
      ->check(CLI::Range(0.0, 86'400.0))
      ->capture_default_str()
      ->needs(wait);
}

}  // namespace pomona

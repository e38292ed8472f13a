#include <set>

#include "cli/common/router_query.h"
#include "cli/network/network_commands.h"

namespace pomona {
namespace {

void print_router_status(const Json& status) {
  print_fields(status, {{"Name", "/name"},
                        {"Version", "/version"},
                        {"Boot ID", "/boot_id"},
                        {"Ready", "/ready"},
                        {"Not ready because", "/not_ready_reason"},
                        {"Reload failed", "/configuration_error"},
                        {"Restart failed", "/restart_error"},
                        {"Switch unverified because", "/switch_error"},
                        {"Switch verified", "/switch_verified_unix_us"},
                        {"Certificate expires", "/api_certificate_expiry_unix_us"},
                        {"Links", "/link_count"},
                        {"Links up", "/up_link_count"},
                        {"Reachable routers", "/reachable_router_count"},
                        {"Tunnels up", "/up_tunnel_count"},
                        {"Tunnels down", "/down_tunnel_count"},
                        {"Without standby", "/missing_standby_count"},
                        {"Drains", "/drains"},
                        {"Database digest", "/database_digest"},
                        {"Topology digest", "/topology_digest"},
                        {"Database changed", "/database_changed_unix_us"},
                        {"Routes changed", "/routes_changed_unix_us"}});
  print_line("");
  print_table(status["replicas"], {{"REPLICA", "/name"},
                                   {"CONNECTED", "/connected"},
                                   {"CAUGHT UP", "/caught_up"},
                                   {"EPOCH", "/epoch"},
                                   {"INDEX", "/index"}});
  std::vector<Column> counters;
  for (const auto& counter : status["counters"].items()) {
    counters.push_back(
        {escape_for_terminal(counter.key()), (Json::json_pointer() / counter.key()).to_string()});
  }
  print_line("");
  print_fields(status["counters"], counters);
}

void print_network_status(const Json& document) {
  print_table(document["routers"], {{"ROUTER", "/name"},
                                    {"READY", "/ready"},
                                    {"LINKS", "/link_count"},
                                    {"LINKS UP", "/up_link_count"},
                                    {"REACHABLE", "/reachable_router_count"},
                                    {"TUNNELS UP", "/up_tunnel_count"},
                                    {"TUNNELS DOWN", "/down_tunnel_count"},
                                    {"DATABASE", "/database_digest"}});
  print_line("");
  print_fields(document["totals"], {{"Routers ready", "/ready_router_count"},
                                    {"Link directions down", "/down_link_count"},
                                    {"Tunnels up", "/up_tunnel_count"},
                                    {"Tunnels down", "/down_tunnel_count"},
                                    {"Without standby", "/missing_standby_count"},
                                    {"Switches unverified", "/unverified_switch_count"},
                                    {"Drains", "/drain_count"},
                                    {"Distinct databases", "/database_count"}});
}

ExitStatus show_status(Application& application, const std::string& router) {
  if (!router.empty()) {
    const StatusView status = require_value(application.get_client().call_router(router, make_status_call()));
    print_document(application.get_options().is_json, encode_json(status), print_router_status);
    return status.is_ready ? ExitStatus::kDone : ExitStatus::kFailed;
  }
  RouterErrors unanswered;
  Json routers = Json::array();
  std::map<std::string, std::size_t> totals;
  std::set<std::uint64_t> digests;
  std::set<Drain> drains;
  for (const auto& [name, status] :
       query_routers(application, select_routers(application), make_status_call(), unanswered)) {
    routers.push_back(encode_json(status));
    if (!status.is_ready) {  // The totals may lack its tunnels and drains.
      unanswered.emplace(name,
                         CommandError{ErrorCode::kNotReady, "it is not ready: " + status.not_ready_reason});
    }
    totals["ready_router_count"] += status.is_ready ? 1 : 0;
    totals["down_link_count"] += status.link_count - status.up_link_count;
    totals["up_tunnel_count"] += status.up_tunnel_count;
    totals["down_tunnel_count"] += status.down_tunnel_count;
    totals["missing_standby_count"] += status.missing_standby_count;
    if (status.switch_error) {
      totals["unverified_switch_count"] += status.switch_error->empty() ? 0 : 1;
    }
    drains.insert(status.drains.begin(), status.drains.end());
    digests.insert(status.database_digest);
  }
  add_unlisted_neighbors(application, unanswered);
  totals["drain_count"] = drains.size();
  totals["database_count"] = digests.size();
  return print_answers(application, {{"routers", std::move(routers)}, {"totals", totals}}, unanswered,
                       print_network_status);
}

}  // namespace

void add_status_command(Application& application) {
  const auto router = std::make_shared<std::string>();
  application
      .add_command(application.get_root(), "status", "Show the health of all routers, or the details of one",
                   [&application, router] { return show_status(application, *router); })
      .add_option("ROUTER", *router, "Default: every router");
}

}  // namespace pomona

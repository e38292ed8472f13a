// `lab status`: the processes of this machine, what their routers report, and the cuts in force.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/common/output.h"
#include "cli/testbed/command_groups.h"

namespace pomona {
namespace {

std::string_view describe_process(const Lab& lab, const InventoryRouter& router) {
  if (!is_local_router(lab, router.name)) {
    return "remote";
  }
  const ProcessState state = probe_process_state(lab, router.name);
  if (state == ProcessState::kDead) {
    return router.pid ? "exited" : "stopped";
  }
  return state == ProcessState::kPaused ? "paused" : "running";
}

Json describe_routers(const Lab& lab, ApiClient& client) {
  Json rows = Json::array();
  std::vector<std::string> queried_routers;
  std::vector<std::size_t> queried_rows;
  for (const InventoryRouter& router : lab.inventory.routers) {
    const std::string_view process = describe_process(lab, router);
    if (process == "running" || process == "remote") {
      queried_routers.push_back(router.name);
      queried_rows.push_back(rows.size());
    }
    rows.push_back({{"name", router.name},
                    {"host", lab.plan.routers.at(router.name).host},
                    {"process", process},
                    {"pid", router.pid ? Json(*router.pid) : Json()},
                    {"ready", false}});
  }
  const auto statuses = client.call_routers(queried_routers, make_status_call());
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    const ApiResult<StatusView>& status = statuses[index];
    rows[queried_rows[index]].update(status ? Json{{"ready", status->is_ready},
                                                   {"links", status->link_count},
                                                   {"links_up", status->up_link_count},
                                                   {"tunnels_up", status->up_tunnel_count},
                                                   {"tunnels_down", status->down_tunnel_count},
                                                   {"problem", status->not_ready_reason}}
                                            : Json{{"problem", status.error().message}});
  }
  return rows;
}

void print_status(const Json& document) {
  print_table(document["routers"], {{"ROUTER", "/name"},
                                    {"HOST", "/host"},
                                    {"PROCESS", "/process"},
                                    {"PID", "/pid"},
                                    {"READY", "/ready"},
                                    {"LINKS", "/links"},
                                    {"UP", "/links_up"},
                                    {"TUNNELS UP", "/tunnels_up"},
                                    {"DOWN", "/tunnels_down"},
                                    {"PROBLEM", "/problem"}});
  print_table_unless_empty(document["cuts"], {{"CUT", "/name"}, {"KIND", "/kind"}, {"MODE", "/mode"}});
  for (const Json& message : document["unexpected_exits"]) {
    print_line(message.get<std::string>());
  }
  if (document["unfinished_change"].get<bool>()) {
    print_line(kUnfinishedChangeMessage);
  }
}

ExitStatus run_status(Application& application) {
  const Lab lab = load_lab(application);
  Json cuts = Json::array();
  for (const CutAction& cut : read_cuts(lab.directory, lab.topology)) {
    cuts.push_back({{"kind", get_enum_name(cut.target.kind)},
                    {"name", cut.target.name},
                    {"mode", get_enum_name(cut.mode)}});
  }
  const Json document{{"routers", describe_routers(lab, application.get_client())},
                      {"cuts", cuts},
                      {"unexpected_exits", find_unexpected_exits(lab.directory, lab.inventory)},
                      {"unfinished_change", lab.settings.is_changing}};
  print_document(application.get_options().is_json, document, print_status);
  return document["unexpected_exits"].empty() && !lab.settings.is_changing ? ExitStatus::kDone
                                                                           : ExitStatus::kFailed;
}

}  // namespace

void add_lab_status_command(Application& application, CLI::App& group) {
  add_lab_command(application, group, "status", "Show each router's process, and the cuts in force",
                  [&application] { return run_status(application); });
}

}  // namespace pomona

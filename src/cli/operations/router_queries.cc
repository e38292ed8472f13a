#include <fmt/core.h>

#include <set>

#include "cli/common/router_query.h"
#include "cli/operations/link_selection.h"
#include "cli/operations/operations_commands.h"

namespace pomona {
namespace {

struct QueryOptions {
  std::string name;
  std::string destination;
  std::string state;
  bool is_only_congested = false;
  bool includes_reservations = false;
};

void print_router_status(const Json& status) {
  print_fields(status, {{"Name", "/name"},
                        {"Version", "/version"},
                        {"Boot ID", "/boot_id"},
                        {"Ready", "/ready"},
                        {"Not ready because", "/not_ready_reason"},
                        {"Links", "/link_count"},
                        {"Links up", "/up_link_count"},
                        {"Reachable routers", "/reachable_router_count"},
                        {"Tunnels up", "/up_tunnel_count"},
                        {"Tunnels down", "/down_tunnel_count"},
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
                                    {"Distinct databases", "/database_count"}});
}

ExitStatus show_status(Application& application, const QueryOptions& options) {
  if (!options.name.empty()) {
    const StatusView status =
        require_value(application.get_client().call_router(options.name, make_status_call()));
    print_document(application.get_options().is_json, encode_json(status), print_router_status);
    return ExitStatus::kDone;
  }
  RouterErrors unanswered;
  Json routers = Json::array();
  std::map<std::string, std::size_t> totals;
  std::set<std::uint64_t> digests;
  for (const auto& [name, status] :
       query_routers(application, select_routers(application), make_status_call(), unanswered)) {
    routers.push_back(encode_json(status));
    totals["ready_router_count"] += status.is_ready ? 1 : 0;
    totals["down_link_count"] += status.link_count - status.up_link_count;
    totals["up_tunnel_count"] += status.up_tunnel_count;
    totals["down_tunnel_count"] += status.down_tunnel_count;
    digests.insert(status.database_digest);
  }
  totals["database_count"] = digests.size();
  return print_answers(application, {{"routers", std::move(routers)}, {"totals", totals}}, unanswered,
                       print_network_status);
}

void print_links(const Json& document) {
  print_table(document["links"], {{"ROUTER", "/router"},
                                  {"LINK", "/name"},
                                  {"NEIGHBOR", "/neighbor"},
                                  {"STATE", "/state"},
                                  {"CAPACITY", "/capacity_mbps"},
                                  {"RESERVABLE", "/reservable_mbps"},
                                  {"RESERVED", "/reserved_mbps"},
                                  {"PEAK", "/peak_reserved_mbps"},
                                  {"LOAD", "/load_mbps"},
                                  {"CONGESTED", "/congested"},
                                  {"DRAINED", "/drained"},
                                  {"SRLGS", "/srlgs"}});
  for (const Json& link : document["links"]) {
    if (link.contains("reservations") && !link["reservations"].empty()) {
      print_line("");
      print_fields(link, {{"Reservations on", "/name"}, {"From", "/router"}});
      print_table(link["reservations"], {{"HEAD-END", "/head_end"},
                                         {"TUNNEL", "/tunnel"},
                                         {"BANDWIDTH", "/bandwidth_mbps"},
                                         {"PRIORITY", "/priority"}});
    }
  }
}

Json encode_link(const std::string& router, const LinkView& link, const QueryOptions& options) {
  Json json = encode_json(link);
  json["router"] = router;
  if (!options.includes_reservations) {
    json.erase("reservations");
  }
  return json;
}

// The argument names a router if the inventory has one of that name, and otherwise a link or an SRLG.
ExitStatus list_links(Application& application, const QueryOptions& options) {
  const std::vector<std::string> routers = select_routers(application);
  const bool names_router = std::ranges::find(routers, options.name) != routers.end();
  RouterErrors unanswered;
  const LinksByRouter links = query_routers(application, names_router ? std::vector{options.name} : routers,
                                            make_links_call(options.includes_reservations), unanswered);
  std::optional<std::set<std::string>> named_links;
  if (!options.name.empty() && !names_router) {
    named_links = select_links(links, {DrainKind::kLink, options.name}).links;
    named_links->merge(select_links(links, {DrainKind::kSrlg, options.name}).links);
    if (named_links->empty() && unanswered.empty()) {
      throw CliError(ExitStatus::kUsage,
                     fmt::format("the network has no router, link or SRLG \"{}\"", options.name));
    }
  }
  const auto is_selected = [&](const LinkView& link) {
    return (!named_links || named_links->contains(link.name)) &&
           (!options.is_only_congested || link.is_congested) &&
           (options.state.empty() || (options.state == "up") == link.is_up);
  };
  Json rows = Json::array();
  for (const auto& [router, own_links] : links) {
    for (const LinkView& link : own_links) {
      if (is_selected(link)) {
        rows.push_back(encode_link(router, link, options));
      }
    }
  }
  return print_answers(application, {{"links", std::move(rows)}}, unanswered, print_links);
}

ExitStatus list_routes(Application& application, const QueryOptions& options) {
  auto [router, routes] = query_one_router(application, options.name, make_routes_call());
  if (!options.destination.empty()) {
    std::erase_if(routes, [&](const RouteView& route) { return route.destination != options.destination; });
    if (routes.empty()) {
      throw CliError(
          {ErrorCode::kNotFound, fmt::format("{} has no route to {}", router, options.destination)});
    }
  }
  std::ranges::sort(routes, {}, &RouteView::destination);
  print_document(application.get_options().is_json, {{"router", router}, {"routes", encode_json(routes)}},
                 [](const Json& document) {
                   print_fields(document, {{"Router", "/router"}});
                   print_table(
                       document["routes"],
                       {{"DESTINATION", "/destination"}, {"METRIC", "/metric"}, {"NEXT HOPS", "/next_hops"}});
                 });
  return ExitStatus::kDone;
}

}  // namespace

void add_router_query_commands(Application& application) {
  const auto options = std::make_shared<QueryOptions>();
  const auto add_command = [&](const char* name, const char* description, auto run) -> CLI::App& {
    return application.add_command(application.get_root(), name, description,
                                   [&application, options, run] { return run(application, *options); });
  };

  add_command("status", "Show the health of all routers, or the details of one", show_status)
      .add_option("ROUTER", options->name, "Default: every router");

  CLI::App& link = add_command("link", "List link directions with their reservations and load", list_links);
  link.add_option("NAME", options->name, "A router, a link or an SRLG; default: every link");
  link.add_option("--state", options->state, "Only those in this state")
      ->check(CLI::IsMember({"up", "down"}));
  link.add_flag("--congested", options->is_only_congested, "Only the congested ones");
  link.add_flag("--reservations", options->includes_reservations, "List the tunnels on each direction");

  CLI::App& route = add_command("route", "List a router's shortest-path routes", list_routes);
  route.add_option("ROUTER", options->name, "Default: the first router that answers");
  route.add_option("DESTINATION", options->destination, "Default: every destination");
}

}  // namespace pomona

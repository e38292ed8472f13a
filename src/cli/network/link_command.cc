#include <fmt/core.h>

#include <set>

#include "cli/common/link_selection.h"
#include "cli/common/router_query.h"
#include "cli/network/network_commands.h"

namespace pomona {
namespace {

struct LinkOptions {
  std::string name;
  std::string state;
  bool is_only_congested = false;
  bool includes_reservations = false;
};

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

Json encode_link(const std::string& router, const LinkView& link, const LinkOptions& options) {
  Json json = encode_json(link);
  json["router"] = router;
  if (!options.includes_reservations) {
    json.erase("reservations");
  }
  return json;
}

// The argument names a router if the inventory has one of that name, and otherwise a link or an SRLG.
ExitStatus list_links(Application& application, const LinkOptions& options) {
  const std::vector<std::string> routers = select_routers(application);
  const bool names_router = std::ranges::find(routers, options.name) != routers.end();
  RouterErrors unanswered;
  const LinksByRouter links =
      names_router ? query_routers(application, {options.name},
                                   make_links_call(options.includes_reservations), unanswered)
                   : query_network_links(application, unanswered, options.includes_reservations);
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

}  // namespace

void add_link_command(Application& application) {
  const auto options = std::make_shared<LinkOptions>();
  CLI::App& link = application.add_command(
      application.get_root(), "link", "List link directions with their reservations and load",
      [&application, options] { return list_links(application, *options); });
  link.add_option("NAME", options->name, "A router, a link or an SRLG; default: every link");
  link.add_option("--state", options->state, "Only those in this state")
      ->check(CLI::IsMember({"up", "down"}));
  link.add_flag("--congested", options->is_only_congested, "Only the congested ones");
  link.add_flag("--reservations", options->includes_reservations, "List the tunnels on each direction");
}

}  // namespace pomona

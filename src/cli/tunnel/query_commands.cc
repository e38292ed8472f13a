#include <fmt/core.h>

#include <set>

#include "cli/common/link_selection.h"
#include "cli/common/router_query.h"
#include "cli/tunnel/tunnel_commands.h"
#include "cli/tunnel/tunnel_output.h"
#include "cli/tunnel/tunnel_reference.h"

namespace pomona {
namespace {

// An empty field selects everything.
struct TunnelFilter {
  std::string state;
  std::string head_end;
  std::string tail_end;
  std::string link;
  std::string srlg;
  std::string router;
  std::string customer;
  bool lacks_standby = false;
};

// The path of a listed tunnel must touch each of these sets.
using LinkSets = std::vector<std::set<std::string>>;

LinkSets find_required_links(Application& application, const TunnelFilter& filter, RouterErrors& unanswered) {
  std::vector<Drain> elements = {
      {DrainKind::kLink, filter.link}, {DrainKind::kSrlg, filter.srlg}, {DrainKind::kRouter, filter.router}};
  std::erase_if(elements, [](const Drain& element) { return element.name.empty(); });
  if (elements.empty()) {
    return {};
  }
  const LinksByRouter links = query_network_links(application, unanswered);
  LinkSets link_sets;
  for (const Drain& element : elements) {
    link_sets.push_back(select_links(links, element).links);
    if (link_sets.back().empty() && unanswered.empty()) {
      throw describe_unknown_element(element);
    }
  }
  return link_sets;
}

// A tunnel that is down matches by its last path, so a filter also finds the tunnels that a cut took down.
bool matches_filter(const TunnelView& tunnel, const TunnelFilter& filter, const LinkSets& link_sets) {
  const auto is_touched = [&](const std::set<std::string>& links) {
    const auto is_listed = [&](const std::string& link) { return links.contains(link); };
    return std::ranges::any_of(tunnel.is_up ? tunnel.path : tunnel.last_path, is_listed) ||
           std::ranges::any_of(tunnel.standby_path, is_listed);
  };
  return (filter.state.empty() || (filter.state == "up") == tunnel.is_up) &&
         (filter.tail_end.empty() || filter.tail_end == tunnel.spec.tail_end) &&
         (!filter.lacks_standby ||
          (tunnel.spec.protection == Protection::kStandby && tunnel.standby_path.empty())) &&
         matches_customer(filter.customer, tunnel.spec.customer) &&
         std::ranges::all_of(link_sets, is_touched);
}

ExitStatus list_tunnels(Application& application, const TunnelFilter& filter) {
  RouterErrors unanswered;
  const LinkSets link_sets = find_required_links(application, filter, unanswered);
  Json document = {{"tunnels", Json::array()}};
  for (auto& [head_end, tunnels] : query_routers(application, select_routers(application, filter.head_end),
                                                 make_tunnels_call(), unanswered)) {
    std::ranges::sort(tunnels, {}, &TunnelView::name);
    for (const TunnelView& tunnel : tunnels) {
      if (matches_filter(tunnel, filter, link_sets)) {
        Json& row = document["tunnels"].emplace_back(encode_json(tunnel));
        if (!tunnel.is_up && !application.get_options().is_json) {
          row.erase("path_delay_us");  // The table then shows "-" instead of a delay of 0.
        }
        if (tunnel.spec.protection == Protection::kStandby && !application.get_options().is_json) {
          row["standby"] = tunnel.standby_path.empty() ? "missing" : "ready";
        }
      }
    }
  }
  if (filter.head_end.empty() && link_sets.empty()) {
    add_unlisted_neighbors(application, unanswered);
  }
  // With --api the other routers are unknown.
  if (document["tunnels"].empty() && application.get_options().api_url.empty()) {
    select_routers(application, filter.tail_end);
  }
  return print_answers(application, std::move(document), unanswered, [](const Json& listing) {
    print_table(listing["tunnels"], {{"HEAD-END", "/head_end"},
                                     {"NAME", "/name"},
                                     {"TAIL-END", "/tail_end"},
                                     {"CUSTOMER", "/customer", /*is_optional=*/true},
                                     {"BANDWIDTH", "/bandwidth_mbps"},
                                     {"PRIORITY", "/priority"},
                                     {"STATE", "/state"},
                                     {"STANDBY", "/standby", /*is_optional=*/true},
                                     {"REASON", "/reason/code"},
                                     {"DELAY", "/path_delay_us"},
                                     {"PATH", "/path"}});
  });
}

ExitStatus show_tunnel(Application& application, const std::string& reference) {
  const TunnelName tunnel = resolve_tunnel(application, reference, TunnelUse::kRead);
  const TunnelView view =
      require_value(application.get_client().call_router(tunnel.head_end, make_tunnel_call(tunnel.name)));
  print_document(application.get_options().is_json, encode_json(view), print_tunnel);
  return ExitStatus::kDone;
}

ExitStatus trace_tunnel(Application& application, const std::string& reference) {
  const TunnelName tunnel = resolve_tunnel(application, reference, TunnelUse::kRead);
  const Json trace =
      encode_reply(require_value(submit_command(application, tunnel.head_end, TraceTunnel{tunnel.name})));
  print_document(application.get_options().is_json, trace, [](const Json& document) {
    print_table(document["hops"], {{"ROUTER", "/router"},
                                   {"IN LABEL", "/in_label"},
                                   {"OUT LINK", "/out_link"},
                                   {"OUT LABEL", "/out_label"}});
    print_fields(document, {{"Reached the tail-end", "/complete"}});
  });
  return trace["complete"] ? ExitStatus::kDone : ExitStatus::kFailed;
}

}  // namespace

void add_tunnel_query_commands(Application& application) {
  CLI::App& group = add_tunnel_group(application);

  const auto filter = std::make_shared<TunnelFilter>();
  CLI::App& list = application.add_command(
      group, "list", "List tunnels", [&application, filter] { return list_tunnels(application, *filter); });
  list.add_option("--state", filter->state, "Only those in this state")->check(CLI::IsMember({"up", "down"}));
  list.add_option("--from,--head-end", filter->head_end, "Only those that start here")->type_name("ROUTER");
  list.add_option("--to,--tail-end", filter->tail_end, "Only those that end here")->type_name("ROUTER");
  list.add_option("--customer", filter->customer, "Only those of this customer");
  list.add_flag("--without-standby", filter->lacks_standby,
                "Only protected tunnels that have no standby path");
  list.add_option("--link", filter->link, "Only those whose path, standby path or last path has this link")
      ->type_name("NAME");
  list.add_option("--srlg", filter->srlg, "The same for any link of this SRLG")->type_name("NAME");
  list.add_option("--router", filter->router, "The same for any link of this router")->type_name("NAME");

  const auto reference = std::make_shared<std::string>();
  add_tunnel_argument(
      application.add_command(group, "show", "Show a tunnel, its history, and why it is down",
                              [&application, reference] { return show_tunnel(application, *reference); }),
      *reference);
  add_tunnel_argument(
      application.add_command(group, "trace", "Send a probe through a tunnel's label tables",
                              [&application, reference] { return trace_tunnel(application, *reference); }),
      *reference);
}

}  // namespace pomona

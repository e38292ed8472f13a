#include <fmt/core.h>

#include "cli/common/router_query.h"
#include "cli/network/network_commands.h"

namespace pomona {
namespace {

struct RouteOptions {
  std::string router;
  std::string destination;
};

ExitStatus list_routes(Application& application, const RouteOptions& options) {
  auto [router, routes] =
      query_one_router(application, options.router, make_routes_call(options.destination));
  if (!options.destination.empty() && routes.empty()) {
    throw CliError({ErrorCode::kNotFound, fmt::format("{} has no route to {}", router, options.destination)});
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

void add_route_command(Application& application) {
  const auto options = std::make_shared<RouteOptions>();
  CLI::App& route =
      application.add_command(application.get_root(), "route", "List a router's shortest-path routes",
                              [&application, options] { return list_routes(application, *options); });
  route.add_option("ROUTER", options->router, "Default: the first router that answers");
  route.add_option("DESTINATION", options->destination, "Default: every destination");
}

}  // namespace pomona

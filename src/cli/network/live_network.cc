#include "cli/network/live_network.h"

namespace pomona {

ReportedNetwork read_live_network(Application& application, RouterErrors& unanswered) {
  return read_live_routers(application, query_network_links(application, unanswered), unanswered);
}

ReportedNetwork read_live_routers(Application& application, LinksByRouter links, RouterErrors& unanswered) {
  ReportedNetwork state{.links = std::move(links)};
  const std::vector<std::string> routers = list_answering_routers(state.links);
  for (auto& [head_end, tunnels] : query_routers(application, routers, make_tunnels_call(), unanswered)) {
    std::ranges::move(tunnels, std::back_inserter(state.tunnels));
  }
  for (const auto& [router, drains] : query_routers(application, routers, make_drains_call(), unanswered)) {
    state.drains.insert(drains.begin(), drains.end());
    for (const Drain& drain : drains) {
      state.drain_routers[drain].insert(router);
    }
  }
  return state;
}

void add_live_database(Application& application, ReportedNetwork& network) {
  for (const std::string& router : list_answering_routers(network.links)) {
    if (ApiResult<DatabaseView> database =
            application.get_client().call_router(router, make_database_call())) {
      network.add_database(std::move(*database));
      return;
    }
  }
}

}  // namespace pomona

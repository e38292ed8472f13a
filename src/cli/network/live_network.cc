#include "cli/network/live_network.h"

namespace pomona {

ReportedNetwork read_live_network(Application& application, RouterErrors& unanswered) {
  ReportedNetwork state{.links = query_network_links(application, unanswered)};
  std::vector<std::string> routers;
  routers.reserve(state.links.size());
  for (const auto& [router, links] : state.links) {
    routers.push_back(router);
  }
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

}  // namespace pomona

#include "cli/operations/drain_prediction.h"

#include "cli/live_network/live_network.h"

namespace pomona {
namespace {

std::set<verify::RouterIndex> find_drained_routers(Application& application,
                                                   const verify::NetworkGraph& graph) {
  std::set<verify::RouterIndex> drained_routers;
  RouterErrors errors;  // The links of a router that does not answer are not live.
  for (const auto& [router, status] :
       query_routers(application, select_routers(application), make_status_call(), errors)) {
    if (std::ranges::count(status.drains, DrainKind::kRouter, &Drain::kind) > 0) {
      drained_routers.insert(graph.find_router(router).value());
    }
  }
  return drained_routers;
}

}  // namespace

std::set<TunnelName> predict_leaving_tunnels(Application& application, const std::set<std::string>& links,
                                             const std::map<TunnelName, Mbps>& tunnels,
                                             RouterErrors& unanswered) {
  std::set<std::string> head_ends;
  std::set<TunnelName> leaving;
  for (const auto& [tunnel, bandwidth_mbps] : tunnels) {
    head_ends.insert(tunnel.head_end);
    leaving.insert(tunnel);
  }
  RouterErrors errors;  // The planner avoids a router that does not answer, as a head-end would.
  LiveNetwork network = read_live_network(application, {head_ends.begin(), head_ends.end()}, errors);
  std::erase_if(errors, [&](const auto& entry) { return !head_ends.contains(entry.first); });
  std::erase_if(leaving, [&](const TunnelName& tunnel) { return errors.contains(tunnel.head_end); });
  unanswered.merge(errors);

  std::vector<bool>& is_live = network.usage.is_live;
  for (std::size_t index = 0; index < is_live.size(); ++index) {
    is_live[index] = is_live[index] && !network.is_drained[index] &&
                     !links.contains(network.graph.get_topology().links[index].name);
  }
  const auto get_name = [&](const verify::RoutedTunnel& tunnel) {
    return TunnelName{network.graph.get_router_name(tunnel.head_end), tunnel.name};
  };
  // The planner would also move the tunnels that stay, such as those that end at a drained router.
  std::erase_if(network.tunnels, [&](const verify::RoutedTunnel& tunnel) {
    return !tunnels.contains(get_name(tunnel)) &&
           !std::ranges::all_of(tunnel.path, [&](verify::DirectionIndex direction) -> bool {
             return is_live[verify::get_link_index(direction)];
           });
  });
  for (const verify::Reroute& reroute : verify::plan_restoration(
           network.graph, network.tunnels, network.usage, find_drained_routers(application, network.graph))) {
    if (!reroute.path) {
      leaving.erase(get_name(network.tunnels[reroute.tunnel_index]));
    }
  }
  return leaving;
}

}  // namespace pomona

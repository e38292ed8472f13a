#include "cli/network/live_network.h"

#include "verify/api_access/api_router_access.h"
#include "verify/checks/graph_discovery.h"

namespace pomona {
namespace {

void read_links(Application& application, LiveNetwork& network, RouterErrors& unanswered) {
  const verify::NetworkGraph& graph = network.graph;
  verify::LinkUsage& usage = network.usage;
  usage.reserved_mbps.resize(graph.get_direction_count());
  usage.load_mbps.resize(graph.get_direction_count());
  network.is_drained.resize(graph.get_link_count());
  std::vector<int> up_end_counts(graph.get_link_count());
  for (const auto& [router, links] :
       query_routers(application, select_routers(application), make_links_call(false), unanswered)) {
    for (const LinkView& link : links) {
      // A link that was configured after the graph was read is left out.
      if (const auto direction = graph.find_direction(graph.find_router(router).value(), link.name)) {
        const verify::LinkIndex index = verify::get_link_index(*direction);
        usage.reserved_mbps[*direction] = link.reserved_mbps;
        usage.load_mbps[*direction] = link.load_mbps;
        up_end_counts[index] += link.is_up ? 1 : 0;
        network.is_drained[index] = network.is_drained[index] || link.is_drained;
      }
    }
  }
  for (const int count : up_end_counts) {
    usage.is_live.push_back(count == 2);
  }
}

void add_tunnel(LiveNetwork& network, TunnelView tunnel) {
  const auto head_end = network.graph.find_router(tunnel.head_end);
  const auto tail_end = network.graph.find_router(tunnel.spec.tail_end);
  if (head_end && tail_end) {
    network.tunnels.push_back(
        {.name = std::move(tunnel.name),
         .head_end = *head_end,
         .tail_end = *tail_end,
         .bandwidth_mbps = tunnel.spec.bandwidth_mbps,
         .priority = tunnel.spec.priority,
         .constraints = std::move(tunnel.spec.constraints),
         .path = network.graph.resolve_path(*head_end, tunnel.path).value_or(verify::Path())});
  }
}

}  // namespace

LiveNetwork read_live_network(Application& application, const std::vector<std::string>& head_ends,
                              RouterErrors& unanswered) {
  ApiRouterAccess access(
      require_value(create_api_session(application.get_inventory(), application.get_client_options())));
  LiveNetwork network{.graph = verify::discover_graph(access, select_routers(application))};
  read_links(application, network, unanswered);
  for (auto& [head_end, tunnels] : query_routers(application, head_ends, make_tunnels_call(), unanswered)) {
    for (TunnelView& tunnel : tunnels) {
      add_tunnel(network, std::move(tunnel));
    }
  }
  return network;
}

}  // namespace pomona

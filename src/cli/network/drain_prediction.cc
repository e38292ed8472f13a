#include "cli/network/drain_prediction.h"

#include "cli/network/live_network.h"
#include "verify/checks/drain_planner.h"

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

TunnelReasons find_blocked_tunnels(Application& application, const std::set<std::string>& links,
                                   const TunnelBandwidths& tunnels, RouterErrors& unanswered) {
  std::set<std::string> head_ends;
  for (const auto& [tunnel, bandwidth_mbps] : tunnels) {
    head_ends.insert(tunnel.head_end);
  }
  RouterErrors errors;  // The planner avoids a router that does not answer, as a head-end would.
  LiveNetwork network = read_live_network(application, {head_ends.begin(), head_ends.end()}, errors);
  std::erase_if(errors, [&](const auto& entry) { return !head_ends.contains(entry.first); });
  TunnelReasons reasons;
  for (const auto& [tunnel, bandwidth_mbps] : tunnels) {
    if (errors.contains(tunnel.head_end)) {
      reasons[tunnel] = {ReasonCode::kUnreachable, "its head-end does not answer"};
    }
  }
  unanswered.merge(errors);

  std::vector<bool>& is_live = network.usage.is_live;
  for (std::size_t index = 0; index < is_live.size(); ++index) {
    is_live[index] = is_live[index] && !network.is_drained[index] &&
                     !links.contains(network.graph.get_topology().links[index].name);
  }
  const auto get_name = [&](std::size_t index) {
    return TunnelName{network.graph.get_router_name(network.tunnels[index].head_end),
                      network.tunnels[index].name};
  };
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < network.tunnels.size(); ++index) {
    if (tunnels.contains(get_name(index))) {
      indices.push_back(index);
    }
  }
  for (auto& [index, reason] :
       verify::plan_drain(network.graph, network.tunnels, std::move(indices), network.usage,
                          find_drained_routers(application, network.graph))) {
    reasons[get_name(index)] = std::move(reason);
  }
  return reasons;
}

}  // namespace pomona

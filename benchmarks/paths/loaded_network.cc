#include "loaded_network.h"

#include <algorithm>

#include "core/paths/path_finder.h"
#include "core/paths/widest_paths.h"

namespace pomona {
namespace {

constexpr std::size_t kSampleCount = 1000;

void set_topology(Graph& graph, const Topology& topology, const std::vector<std::size_t>& cut_links) {
  const TopologyIndex index(topology);
  for (const TopologyRouter& router : topology.routers) {
    std::vector<AdvertisedLink> links;
    for (const std::size_t link : index.get_router_links(router.name)) {
      links.push_back({.settings = make_link_settings(topology.links[link], router.name),
                       .adjacency_id = std::ranges::binary_search(cut_links, link) ? 0U : 1U});
    }
    graph.set_router(router.name, links);
  }
}

std::vector<std::size_t> find_first_cut(const Workload& workload) {
  for (const WorkloadEvent& event : workload.events) {
    if (const auto* cut = std::get_if<CutAction>(&event.action)) {
      return TopologyIndex(workload.topology).get_target_links(cut->target);
    }
  }
  return {};
}

std::vector<PlacedTunnel> place_tunnels(Graph& graph, const std::vector<TunnelRequest>& requests) {
  std::vector<PlacedTunnel> tunnels;
  PathFinder finder(graph, RouterId{});
  const BandwidthView view(graph);
  for (const TunnelRequest& request : requests) {
    const PathQuery query{.source = graph.find_node(make_router_id(request.head_end)),
                          .destination = graph.find_node(make_router_id(request.spec.tail_end)),
                          .bandwidth_mbps = request.spec.bandwidth_mbps};
    if (const auto path = finder.find_path(view, query)) {
      PlacedTunnel& tunnel = tunnels.emplace_back(PlacedTunnel{query});
      for (const EdgeIndex edge : path->edges) {
        LinkBandwidth bandwidth;
        bandwidth.unreserved_mbps.fill(view.get_free_mbps(edge) - query.bandwidth_mbps);
        graph.set_bandwidth(edge, bandwidth);
        tunnel.credits.push_back({edge, query.bandwidth_mbps});
      }
    }
  }
  return tunnels;
}

}  // namespace

LoadedNetwork::LoadedNetwork(const Workload& workload) {
  set_topology(graph, workload.topology, {});
  std::vector<PlacedTunnel> tunnels = place_tunnels(graph, workload.tunnels);
  set_topology(graph, workload.topology, find_first_cut(workload));
  std::ranges::stable_sort(tunnels, {}, [](const PlacedTunnel& tunnel) { return tunnel.query.source; });
  for (std::size_t index = 0; index < tunnels.size(); ++index) {
    if (std::ranges::any_of(tunnels[index].credits,
                            [&](const Credit& credit) { return !graph.get_edge(credit.edge).is_usable; })) {
      affected_tunnels.push_back(tunnels[index]);
    }
    if (index % ((tunnels.size() / kSampleCount) + 1) == 0) {
      sampled_tunnels.push_back(tunnels[index]);
      PathQuery query = tunnels[index].query;
      const auto widths =
          compute_widest_paths(BandwidthView(graph), query.source, query.priority, query.level);
      query.bandwidth_mbps = widths[query.destination] + 1;
      oversized_tunnels.push_back({query});
    }
  }
}

}  // namespace pomona

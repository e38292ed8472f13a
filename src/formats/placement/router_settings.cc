#include "formats/placement/router_settings.h"

#include "formats/workload/topology_index.h"

namespace pomona {

std::vector<RouterSettings> make_router_settings(const Topology& topology, const RouterSettings& defaults) {
  const ReplicaSets replicas = place_replicas(list_failure_domains(topology));
  const TopologyIndex index(topology);
  std::vector<RouterSettings> all_settings(topology.routers.size(), defaults);
  for (std::size_t router = 0; router < all_settings.size(); ++router) {
    RouterSettings& settings = all_settings[router];
    settings.name = topology.routers[router].name;
    for (const std::size_t link : index.get_router_links(settings.name)) {
      settings.links.push_back(make_link_settings(topology.links[link], settings.name));
    }
    for (const std::size_t replica : replicas[router]) {
      settings.replicas.push_back(topology.routers[replica].name);
    }
  }
  return all_settings;
}

}  // namespace pomona

#include "testbed/generator/shortest_paths.h"

#include <map>

#include "verify/checks/path_search.h"

namespace pomona {
namespace {

// Distances from a router in the result are distances to it in `graph`, whose directions may differ in
// metric.
verify::NetworkGraph transpose_graph(const verify::NetworkGraph& graph) {
  Topology topology = graph.get_topology();
  for (TopologyLink& link : topology.links) {
    std::swap(link.a, link.b);
  }
  return verify::NetworkGraph(std::move(topology));
}

verify::Path follow_distances(const verify::NetworkGraph& graph, const std::vector<std::int64_t>& distances,
                              verify::RouterIndex router, verify::DirectionFilter is_usable, Random& random) {
  verify::Path path;
  std::vector<verify::DirectionIndex> candidates;
  while (distances[router] != 0 && distances[router] != verify::kUnreachable) {
    candidates.clear();
    std::ranges::copy_if(graph.get_outgoing(router), std::back_inserter(candidates), [&](auto index) {
      const verify::Direction& direction = graph.get_direction(index);
      return is_usable(index) && distances[direction.to] == distances[router] - direction.metric;
    });
    router = graph.get_direction(path.emplace_back(random.draw_element(candidates))).to;
  }
  return path;
}

}  // namespace

std::vector<verify::Path> compute_shortest_paths(const verify::NetworkGraph& graph,
                                                 std::span<const TunnelRequest> tunnels, Random& random,
                                                 const std::set<verify::LinkIndex>& failed_links) {
  const auto is_usable = [&](verify::DirectionIndex direction) {
    return !failed_links.contains(verify::get_link_index(direction));
  };
  std::map<verify::RouterIndex, std::vector<std::size_t>> by_tail_end;
  for (std::size_t index = 0; index < tunnels.size(); ++index) {
    by_tail_end[graph.find_router(tunnels[index].spec.tail_end).value()].push_back(index);
  }
  const verify::NetworkGraph transposed_graph = transpose_graph(graph);
  std::vector<verify::Path> paths(tunnels.size());
  for (const auto& [tail_end, indices] : by_tail_end) {
    const auto distances =
        verify::compute_distances(transposed_graph, {&tail_end, 1}, verify::Weight::kMetric, is_usable);
    for (const std::size_t index : indices) {
      paths[index] = follow_distances(graph, distances, graph.find_router(tunnels[index].head_end).value(),
                                      is_usable, random);
    }
  }
  return paths;
}

bool uses_links(const verify::Path& path, const std::set<verify::LinkIndex>& links) {
  return std::ranges::any_of(path, [&](verify::DirectionIndex direction) {
    return links.contains(verify::get_link_index(direction));
  });
}

std::vector<Mbps> compute_router_bandwidths(const verify::NetworkGraph& graph) {
  std::vector<Mbps> bandwidths_mbps(graph.get_router_count());
  for (verify::DirectionIndex index = 0; index < graph.get_direction_count(); ++index) {
    bandwidths_mbps[graph.get_direction(index).from] += graph.get_direction(index).reservable_mbps;
  }
  return bandwidths_mbps;
}

}  // namespace pomona

#include "core/restoration/planner_election.h"

namespace pomona {

std::optional<RouterId> elect_planner(TeDatabase& ted, GroupId srlg) {
  const Graph& graph = ted.get_graph();
  // Both identifiers are hashes already, so their exclusive or orders the routers differently for each SRLG.
  const auto get_weight = [srlg](RouterId router) { return to_integer(router) ^ to_integer(srlg); };
  std::optional<RouterId> planner;
  for (const EdgeIndex edge : ted.get_srlg_index().find_edges(srlg)) {
    const RouterId owner = graph.get_node(graph.get_edge(edge).from).id;
    if (graph.get_edge(edge).is_usable && (!planner || get_weight(owner) > get_weight(*planner))) {
      planner = owner;
    }
  }
  return planner;
}

}  // namespace pomona

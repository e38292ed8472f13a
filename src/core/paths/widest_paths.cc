#include "core/paths/widest_paths.h"

#include "core/paths/best_values.h"
#include "core/paths/edge_filter.h"

namespace pomona {

std::vector<Mbps> compute_widest_paths(const BandwidthView& view, NodeIndex source, Priority priority,
                                       AdmissionLevel level) {
  const Graph& graph = view.get_graph();
  if (source == kNoNode) {
    return std::vector<Mbps>(graph.get_nodes().size());
  }
  const PathQuery query{.source = source, .priority = priority, .level = level};
  const EdgeFilter filter(view, query);
  // Widths are negated, so that the least value is the widest path.
  std::vector<Mbps> widths = compute_best_values(graph, source, -kMaxMbps, [&](Mbps value, EdgeIndex edge) {
    return graph.get_edge(edge).is_usable ? std::max(value, -filter.get_available_mbps(edge)) : kNotReached;
  });
  for (Mbps& width : widths) {
    width = width == kNotReached ? 0 : -width;
  }
  return widths;
}

}  // namespace pomona

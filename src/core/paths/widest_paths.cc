#include "core/paths/widest_paths.h"

#include "core/paths/best_values.h"
#include "core/paths/edge_filter.h"

namespace pomona {

std::vector<Mbps> compute_widest_paths(const BandwidthView& view, NodeIndex source, Priority priority,
                                       AdmissionLevel level, Mbps max_mbps) {
  const Graph& graph = view.get_graph();
  if (source == kNoNode) {
    return std::vector<Mbps>(graph.get_nodes().size());
  }
  const PathQuery query{.source = source, .priority = priority, .level = level};
  const EdgeFilter filter(view, query);
  // Widths are negated, so that the least value is the widest path.
  std::vector<Mbps> widths = compute_best_values(graph, source, -max_mbps, [&](Mbps value, EdgeIndex edge) {
    return graph.get_edge(edge).is_usable ? std::max(value, -filter.get_available_mbps(edge)) : kNotReached;
  });
  for (Mbps& width : widths) {
    width = width == kNotReached ? 0 : -width;
  }
  return widths;
}

bool FitFilter::may_fit(NodeIndex destination, Mbps bandwidth_mbps, Priority priority) {
  if (priority != priority_ || bandwidth_mbps > max_mbps_) {
    priority_ = priority;
    max_mbps_ = bandwidth_mbps;
    widths_mbps_ = compute_widest_paths(view_, source_, priority, AdmissionLevel::kPreempt, max_mbps_);
  }
  return destination != kNoNode && widths_mbps_[destination] >= bandwidth_mbps;
}

}  // namespace pomona

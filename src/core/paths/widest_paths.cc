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
  if (destination == kNoNode) {
    return false;
  }
  if (priority != priority_ || bandwidth_mbps > max_mbps_) {
    if (is_cut_off(destination, bandwidth_mbps, priority)) {
      return false;
    }
    priority_ = priority;
    max_mbps_ = bandwidth_mbps;
    widths_mbps_ = compute_widest_paths(view_, source_, priority, AdmissionLevel::kPreempt, max_mbps_);
    forward_visit_count_ += widths_mbps_.size();
  }
  return widths_mbps_[destination] >= bandwidth_mbps;
}

// The obstacle is usually near the destination, which has failed with its neighbors or whose links are full.
bool FitFilter::is_cut_off(NodeIndex destination, Mbps bandwidth_mbps, Priority priority) {
  const Graph& graph = view_.get_graph();
  const PathQuery query{.source = source_, .priority = priority, .level = AdmissionLevel::kPreempt};
  const EdgeFilter filter(view_, query);
  std::vector<bool> is_reached(graph.get_nodes().size());
  is_reached[destination] = true;
  std::vector<NodeIndex> queue{destination};
  for (std::size_t head = 0; head < queue.size(); ++head) {
    if (queue[head] == source_ || 4 * ++backward_expansion_count_ > is_reached.size()) {
      return false;
    }
    for (const EdgeIndex index : graph.get_node(queue[head]).out_edges) {
      if (const Edge& edge = graph.get_edge(index);
          edge.is_usable && !is_reached[edge.to] &&
          filter.get_available_mbps(edge.reverse) >= bandwidth_mbps) {
        is_reached[edge.to] = true;
        queue.push_back(edge.to);
      }
    }
  }
  return true;
}

}  // namespace pomona

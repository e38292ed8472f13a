#include "core/paths/blocking_cuts.h"

#include "core/paths/edge_filter.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxBlockingCutCount = 8;

// A breadth-first search over the edges that `is_followed` accepts. Returns the number of marked nodes.
std::size_t mark_reached_nodes(const Graph& graph, NodeIndex start, std::vector<bool>& is_marked,
                               const auto& is_followed) {
  is_marked.assign(graph.get_nodes().size(), false);
  is_marked[start] = true;
  std::vector<NodeIndex> nodes{start};
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    for (const EdgeIndex edge : graph.get_node(nodes[index]).out_edges) {
      if (const NodeIndex neighbor = graph.get_edge(edge).to; !is_marked[neighbor] && is_followed(edge)) {
        is_marked[neighbor] = true;
        nodes.push_back(neighbor);
      }
    }
  }
  return nodes.size();
}

}  // namespace

const std::vector<EdgeIndex>* BlockingCuts::find_cut(const BandwidthView& view, const PathQuery& query) {
  drop_outdated_cuts(view.get_graph());
  std::optional<EdgeFilter> filter;
  for (auto cut = cuts_.begin(); cut != cuts_.end(); ++cut) {
    if (cut->is_beyond[query.source] || !cut->is_beyond[query.destination]) {
      continue;
    }
    if (!filter) {
      filter.emplace(view, query);
    }
    const auto admitted = std::ranges::find_if(
        cut->edges, [&](EdgeIndex edge) { return !filter->assess_edge(edge).rejection; });
    if (admitted == cut->edges.end()) {
      std::rotate(cuts_.begin(), cut, std::next(cut));
      return &cuts_.front().edges;
    }
    std::iter_swap(cut->edges.begin(), admitted);  // It probably admits the next query too.
  }
  return nullptr;
}

std::size_t BlockingCuts::record_cut(const BandwidthView& view, const PathQuery& query) {
  const Graph& graph = view.get_graph();
  drop_outdated_cuts(graph);
  const EdgeFilter filter(view, query);
  std::vector<bool> is_reached;
  const std::size_t reached_count = mark_reached_nodes(
      graph, query.source, is_reached, [&](EdgeIndex edge) { return !filter.assess_edge(edge).rejection; });
  if (is_reached[query.destination]) {
    return reached_count;
  }
  Cut cut;
  const std::size_t beyond_count =
      mark_reached_nodes(graph, query.destination, cut.is_beyond, [&](EdgeIndex index) {
        const Edge& edge = graph.get_edge(index);
        if (edge.reverse != kNoEdge && (!edge.is_usable || is_reached[edge.to])) {
          cut.edges.push_back(edge.reverse);
        }
        return edge.is_usable && !is_reached[edge.to];
      });
  std::erase_if(cut.edges, [&](EdgeIndex edge) { return cut.is_beyond[graph.get_edge(edge).from]; });
  cuts_.resize(std::min(cuts_.size(), kMaxBlockingCutCount - 1));
  cuts_.insert(cuts_.begin(), std::move(cut));
  return reached_count + beyond_count;
}

void BlockingCuts::drop_outdated_cuts(const Graph& graph) {
  if (std::exchange(structure_version_, graph.get_structure_version()) != graph.get_structure_version()) {
    cuts_.clear();
  }
}

}  // namespace pomona

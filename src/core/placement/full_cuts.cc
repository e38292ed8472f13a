#include "core/placement/full_cuts.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxCutCount = 32;

bool survives_failure(const BandwidthView& view, EdgeIndex edge) {
  return view.get_graph().get_edge(edge).is_usable && !view.is_avoided(edge);
}

}  // namespace

void FullCuts::record_failure(const BandwidthView& view, std::span<const EdgeIndex> path, Mbps bandwidth_mbps,
                              bool keeps_path) {
  const Graph& graph = view.get_graph();
  Cut cut{std::vector<bool>(graph.get_nodes().size())};
  std::vector<NodeIndex> nodes{graph.get_edge(path.front()).from};
  cut.is_inside[nodes.front()] = true;
  std::vector<EdgeIndex> full_edges;
  for (std::size_t head = 0; head < nodes.size(); ++head) {
    for (const EdgeIndex edge : graph.get_node(nodes[head]).out_edges) {
      const NodeIndex neighbor = graph.get_edge(edge).to;
      if (!survives_failure(view, edge) || cut.is_inside[neighbor]) {
        continue;
      }
      if (view.get_free_mbps(edge) >= bandwidth_mbps || (keeps_path && std::ranges::count(path, edge) > 0)) {
        cut.is_inside[neighbor] = true;
        nodes.push_back(neighbor);
      } else {
        full_edges.push_back(edge);
      }
    }
  }
  if (cut.is_inside[graph.get_edge(path.back()).to]) {
    return;  // A constraint has failed the search.
  }
  for (const EdgeIndex edge : full_edges) {
    if (!cut.is_inside[graph.get_edge(edge).to]) {
      cut.widest_mbps = std::max(cut.widest_mbps, view.get_free_mbps(edge));
    }
  }
  if (cuts_.size() == kMaxCutCount) {
    cuts_.pop_back();
  }
  cuts_.insert(cuts_.begin(), std::move(cut));
}

bool FullCuts::is_blocked(const BandwidthView& view, std::span<const EdgeIndex> path, Mbps bandwidth_mbps,
                          bool keeps_path) const {
  const Graph& graph = view.get_graph();
  return std::ranges::any_of(cuts_, [&](const Cut& cut) {
    const auto leaves_cut = [&](EdgeIndex first, EdgeIndex last) {
      return cut.is_inside[graph.get_edge(first).from] && !cut.is_inside[graph.get_edge(last).to];
    };
    const auto is_kept_exit = [&](EdgeIndex edge) {
      return keeps_path && survives_failure(view, edge) && leaves_cut(edge, edge);
    };
    return bandwidth_mbps > cut.widest_mbps && leaves_cut(path.front(), path.back()) &&
           std::ranges::none_of(path, is_kept_exit);
  });
}

}  // namespace pomona

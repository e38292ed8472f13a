#include "core/paths/suurballe.h"

#include "core/paths/best_values.h"
#include "core/paths/edge_filter.h"

namespace pomona {
namespace {

// Above the metric of any path.
constexpr std::int64_t kPenaltyCost = std::int64_t{1} << 40U;

// A flow of two units in which each router has a capacity of one. The residual graph splits router `n` into
// the vertex 2n, which its edges enter, and the vertex 2n + 1, which they leave.
class DisjointPathSearch {
 public:
  DisjointPathSearch(const BandwidthView& view, const PathQuery& query)
      : graph_(view.get_graph()),
        query_(query),
        filter_(view, query),
        first_path_entries_(graph_.get_nodes().size(), kNoEdge),
        vertices_(2 * graph_.get_nodes().size()) {}

  std::optional<std::pair<EdgeList, EdgeList>> find_paths() {
    std::vector<EdgeIndex> last_edges;
    distances_ = compute_best_values(
        graph_, query_.source, 0,
        [this](std::int64_t distance, EdgeIndex edge) {
          const std::int64_t cost = get_cost(edge);
          return cost == kNotReached ? kNotReached : distance + cost;
        },
        &last_edges);
    if (distances_[query_.destination] == kNotReached) {
      return std::nullopt;
    }
    std::vector<EdgeIndex> flow_edges;
    for (NodeIndex node = query_.destination; node != query_.source;
         node = graph_.get_edge(last_edges[node]).from) {
      flow_edges.push_back(first_path_entries_[node] = last_edges[node]);
    }
    if (!find_augmenting_path()) {
      return std::nullopt;
    }
    // The augmenting path adds its new edges, and cancels those that it has crossed backwards.
    for (std::size_t vertex = get_entry(query_.destination); vertex != get_exit(query_.source);
         vertex = vertices_[vertex].parent) {
      if (const EdgeIndex edge = vertices_[vertex].edge;
          edge != kNoEdge && std::erase(flow_edges, edge) == 0) {
        flow_edges.push_back(edge);
      }
    }
    EdgeList first = take_path(flow_edges);
    return std::pair(std::move(first), take_path(flow_edges));
  }

 private:
  struct Vertex {
    std::int64_t distance = kNotReached;
    std::size_t parent = 0;
    EdgeIndex edge = kNoEdge;  // From `parent`, in either direction. kNoEdge within a router.
  };
  using Candidate = std::pair<std::int64_t, std::size_t>;

  static std::size_t get_entry(NodeIndex node) { return 2 * std::size_t{node}; }
  static std::size_t get_exit(NodeIndex node) { return get_entry(node) + 1; }

  [[nodiscard]] std::int64_t get_cost(EdgeIndex edge) const {
    const EdgeVerdict verdict = filter_.assess_edge(edge);
    const int penalty_count =
        (verdict.needs_preemption ? 4 : 0) + (verdict.is_drained ? 2 : 0) + (verdict.is_congested ? 1 : 0);
    return verdict.rejection ? kNotReached : graph_.get_edge(edge).metric + (penalty_count * kPenaltyCost);
  }

  // Dijkstra's algorithm on the costs reduced by `distances_`, which are zero along the first path.
  bool find_augmenting_path() {
    relax_vertex(get_exit(query_.source), {.distance = 0});
    while (!candidates_.empty() && candidates_.top().second != get_entry(query_.destination)) {
      const auto [distance, vertex] = candidates_.top();
      candidates_.pop();
      if (distance == vertices_[vertex].distance) {
        expand_vertex(vertex, distance);
      }
    }
    return !candidates_.empty();
  }

  void expand_vertex(std::size_t vertex, std::int64_t distance) {
    const auto node = static_cast<NodeIndex>(vertex / 2);
    const EdgeIndex used_entry = first_path_entries_[node];
    if (vertex == get_entry(node)) {
      relax_vertex(get_exit(used_entry == kNoEdge ? node : graph_.get_edge(used_entry).from),
                   {distance, vertex, used_entry});
      return;
    }
    if (used_entry != kNoEdge) {
      relax_vertex(get_entry(node), {distance, vertex});
    }
    for (const EdgeIndex edge : graph_.get_node(node).out_edges) {
      const NodeIndex next = graph_.get_edge(edge).to;
      if (const std::int64_t cost = get_cost(edge);
          cost != kNotReached && next != query_.source && first_path_entries_[next] != edge) {
        relax_vertex(get_entry(next), {distance + cost + distances_[node] - distances_[next], vertex, edge});
      }
    }
  }

  void relax_vertex(std::size_t vertex, const Vertex& candidate) {
    if (candidate.distance < vertices_[vertex].distance) {
      vertices_[vertex] = candidate;
      candidates_.emplace(candidate.distance, vertex);
    }
  }

  // Removes the edges of one path from `flow_edges`.
  EdgeList take_path(std::vector<EdgeIndex>& flow_edges) const {
    EdgeList path;
    for (NodeIndex node = query_.source; node != query_.destination; node = graph_.get_edge(path.back()).to) {
      const auto edge = std::ranges::find(flow_edges, node,
                                          [this](EdgeIndex index) { return graph_.get_edge(index).from; });
      path.push_back(*edge);
      flow_edges.erase(edge);
    }
    return path;
  }

  const Graph& graph_;
  const PathQuery& query_;
  const EdgeFilter filter_;
  std::vector<std::int64_t> distances_;        // By node, from the source.
  std::vector<EdgeIndex> first_path_entries_;  // By node: the edge on which the shortest path enters it.
  std::vector<Vertex> vertices_;
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates_;
};

}  // namespace

std::optional<std::pair<EdgeList, EdgeList>> find_node_disjoint_paths(const BandwidthView& view,
                                                                      const PathQuery& query) {
  return DisjointPathSearch(view, query).find_paths();
}

}  // namespace pomona

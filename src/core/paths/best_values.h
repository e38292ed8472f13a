#pragma once

#include <functional>
#include <limits>
#include <queue>
#include <utility>
#include <vector>

#include "core/database/graph.h"

namespace pomona {

inline constexpr std::int64_t kNotReached = std::numeric_limits<std::int64_t>::max();

// Dijkstra's algorithm for any path value that an edge cannot lower: returns the least value of each node.
// `extend(value, edge)` gives the value after an edge, or kNotReached to prune the edge. `last_edges`, if
// given, receives the edge by which each node was reached.
template <typename Extend>
std::vector<std::int64_t> compute_best_values(const Graph& graph, NodeIndex source, std::int64_t source_value,
                                              const Extend& extend,
                                              std::vector<EdgeIndex>* last_edges = nullptr) {
  using Candidate = std::pair<std::int64_t, NodeIndex>;
  std::vector<std::int64_t> values(graph.get_nodes().size(), kNotReached);
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
  if (last_edges != nullptr) {
    last_edges->assign(values.size(), kNoEdge);
  }
  values[source] = source_value;
  // A node that ties with the one being expanded is final and bypasses the heap. Most widest paths tie.
  std::vector<Candidate> ties{{source_value, source}};
  while (!ties.empty() || !candidates.empty()) {
    const auto [value, node] = ties.empty() ? candidates.top() : ties.back();
    ties.empty() ? candidates.pop() : ties.pop_back();
    if (value > values[node]) {
      continue;
    }
    for (const EdgeIndex edge : graph.get_node(node).out_edges) {
      const NodeIndex neighbor = graph.get_edge(edge).to;
      if (values[neighbor] <= value) {
        continue;
      }
      const std::int64_t new_value = extend(value, edge);
      if (new_value < values[neighbor]) {
        values[neighbor] = new_value;
        const Candidate candidate{new_value, neighbor};
        new_value == value ? ties.push_back(candidate) : candidates.push(candidate);
        if (last_edges != nullptr) {
          (*last_edges)[neighbor] = edge;
        }
      }
    }
  }
  return values;
}

}  // namespace pomona

// The cuts at which recent searches have failed. In a shortage, most searches of a head-end fail at the same
// few cuts, and each would visit one whole side to learn that. See journal/machine-loss.md.
//
// A cut holds only topology. It blocks a query if that query rejects each of its edges now, so only a change
// of the graph's structure invalidates it.
#pragma once

#include <vector>

#include "core/paths/bandwidth_view.h"
#include "core/paths/path_query.h"

namespace pomona {

class BlockingCuts {
 public:
  // Returns the edges of a recorded cut that separates the ends of `query` and that it cannot cross, or
  // nullptr. The result is valid until the next call.
  [[nodiscard]] const std::vector<EdgeIndex>* find_cut(const BandwidthView& view, const PathQuery& query);
  // Records the minimal cut around the nodes that `query` reaches, unless those include its destination.
  // Returns the number of visited nodes.
  std::size_t record_cut(const BandwidthView& view, const PathQuery& query);

 private:
  struct Cut {
    std::vector<bool> is_beyond;   // By node.
    std::vector<EdgeIndex> edges;  // All edges that enter those nodes, also the ones that are down.
  };

  void drop_outdated_cuts(const Graph& graph);

  std::vector<Cut> cuts_;  // The most recently used one is first.
  std::uint64_t structure_version_ = 0;
};

}  // namespace pomona

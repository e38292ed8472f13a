// The link directions of each SRLG. It is rebuilt on the first use after the graph's structure changed, which
// a cut or a repair does not do.
#pragma once

#include <span>
#include <vector>

#include "core/database/graph.h"

namespace pomona {

class SrlgIndex {
 public:
  explicit SrlgIndex(const Graph& graph) : graph_(graph) {}

  void prepare();

  // Includes edges that are not usable. The result stays valid until the graph changes.
  [[nodiscard]] std::span<const EdgeIndex> find_edges(GroupId srlg);

 private:
  const Graph& graph_;
  std::vector<GroupId> srlgs_;    // Sorted, with one entry for each member.
  std::vector<EdgeIndex> edges_;  // Parallel to srlgs_.
  std::uint64_t structure_version_ = 0;
};

}  // namespace pomona

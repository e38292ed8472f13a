// The link directions of each SRLG. It is rebuilt on the first use after the graph changed.
#pragma once

#include <span>
#include <vector>

#include "core/database/graph.h"

namespace pomona {

class SrlgIndex {
 public:
  explicit SrlgIndex(const Graph& graph) : graph_(graph) {}

  // A link may have new SRLGs. A change of the graph's structure needs no call.
  void invalidate() { is_valid_ = false; }
  void prepare();

  // Includes edges that are not usable. The result stays valid until the graph changes.
  [[nodiscard]] std::span<const EdgeIndex> find_edges(GroupId srlg);

 private:
  const Graph& graph_;
  std::vector<GroupId> srlgs_;    // Sorted, with one entry for each member.
  std::vector<EdgeIndex> edges_;  // Parallel to srlgs_.
  std::uint64_t structure_version_ = 0;
  bool is_valid_ = false;
};

}  // namespace pomona

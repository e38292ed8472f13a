// The routers that one router can reach over usable edges.
//
// Nearly every cut and repair leaves that set as it is, which a search around the link shows. That matters in
// a large network: a search of the whole graph after each change saturates a shared machine, which loses
// leases and so causes further changes (journal/scale.md).
#pragma once

#include <optional>

#include "core/database/graph.h"

namespace pomona {

class Reachability {
 public:
  Reachability(const Graph& graph, RouterId source) : graph_(graph), source_(source) {}

  // Must see every edge that becomes or stops being usable while the graph keeps its structure.
  void handle_changed_edges(std::span<const EdgeIndex> edges);

  bool is_reachable(NodeIndex node);
  std::size_t get_reachable_count();
  // Changes when the set does.
  std::uint64_t get_version();

 private:
  void update_nodes();
  [[nodiscard]] bool is_unaffected_by_changes() const;

  const Graph& graph_;
  RouterId source_;
  std::vector<bool> reachable_nodes_;
  std::size_t reachable_count_ = 0;
  std::uint64_t version_ = 0;
  std::optional<std::uint64_t> structure_version_;  // nullopt if only a full search will do.
  std::vector<EdgeIndex> changed_edges_;
};

}  // namespace pomona

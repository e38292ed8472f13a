// The routers that one router can reach over usable edges.
//
// Nearly every cut and repair leaves that set as it is, which a search around the link shows. That matters in
// a large network: a search of the whole graph after each change saturates a shared machine, which loses
// leases and so causes further changes (journal/scale.md).
#pragma once

#include <optional>

#include "core/database/graph.h"
#include "core/model/work_budget.h"

namespace pomona {

enum class UpdateProgress : std::uint8_t {
  kCurrent,
  kRunning,
  kOutdated,  // The search has ended, but the graph changed too much while it ran.
};

class Reachability {
 public:
  Reachability(const Graph& graph, RouterId source) : graph_(graph), source_(source) {}

  // Must see every edge that becomes or stops being usable while the graph keeps its structure.
  void handle_changed_edges(std::span<const EdgeIndex> edges);
  // Does as much of the update as `budget` allows. The graph may change between calls.
  UpdateProgress advance_update(WorkBudget& budget);

  // These finish the update first.
  bool is_reachable(NodeIndex node);
  std::size_t get_reachable_count();
  // Changes when the set does.
  std::uint64_t get_version();

 private:
  // A breadth-first search.
  struct Search {
    Search(const Graph& graph, NodeIndex source);
    [[nodiscard]] bool is_finished() const { return head == queue.size(); }
    void expand_node(const Graph& graph);

    std::vector<bool> flags;
    std::vector<NodeIndex> queue;
    std::size_t head = 0;
  };

  void finish_update();
  [[nodiscard]] bool is_current(WorkBudget& budget);

  const Graph& graph_;
  RouterId source_;
  std::vector<bool> reachable_nodes_;
  std::size_t reachable_count_ = 0;
  std::uint64_t version_ = 0;
  std::optional<Search> search_;
  // Both refer to the start of the latest search.
  std::optional<std::uint64_t> structure_version_;  // nullopt if only a full search will do.
  std::vector<EdgeIndex> changed_edges_;
};

}  // namespace pomona

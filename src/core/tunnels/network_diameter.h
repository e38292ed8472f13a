// The delay across the network, from which a head-end derives the waits that no message can end.
#pragma once

#include "core/database/graph.h"
#include "core/model/work_budget.h"

namespace pomona {

class NetworkDiameter {
 public:
  NetworkDiameter(const Graph& graph, RouterId own_id, WorkBudget& budget)
      : graph_(graph), own_id_(own_id), budget_(budget) {}

  void handle_graph_changes(const GraphChanges& changes) {
    if (!changes.lost_edges.empty() || !changes.gained_edges.empty() || changes.has_attribute_change) {
      delay_.reset();
    }
  }
  // The one-way delay from the router that is farthest from here to the one that is farthest from there.
  [[nodiscard]] Duration get_delay();

 private:
  const Graph& graph_;
  const RouterId own_id_;
  WorkBudget& budget_;
  std::optional<Duration> delay_;
};

}  // namespace pomona

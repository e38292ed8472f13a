// The delay across the network, from which a head-end derives the waits that no message can end.
#pragma once

#include "core/database/graph.h"
#include "core/model/context.h"

namespace pomona {

class NetworkDiameter {
 public:
  NetworkDiameter(const Graph& graph, RouterId own_id, Context& context)
      : graph_(graph), own_id_(own_id), context_(context) {}

  void handle_graph_changes(const GraphChanges& changes) {
    if (!changes.lost_edges.empty() || !changes.gained_edges.empty() || changes.has_attribute_change) {
      is_current_ = false;
    }
  }
  // The one-way delay from the router that is farthest from here to the one that is farthest from there.
  // While the topology keeps changing, it is as old as get_search_hold_time allows.
  [[nodiscard]] Duration get_delay();

 private:
  const Graph& graph_;
  const RouterId own_id_;
  Context& context_;
  Duration delay_{};
  bool is_current_ = false;
  TimePoint held_until_ = TimePoint::min();
};

}  // namespace pomona

// Keeps the flooding topology up to date with the graph.
//
// Most changes move a few nodes of the tree, and apply at once. Every router repeats a larger update, so
// after a withdrawal that is deferred until the restoration is over.
#pragma once

#include "core/database/database.h"
#include "core/flooding/flooding_topology.h"
#include "core/flooding/search_schedule.h"

namespace pomona {

class TopologyTracker {
 public:
  TopologyTracker(Context& context, Database& database) : context_(context), database_(database) {}
  void reconfigure(const RouterSettings& settings);

  // Returns whether the topology may have changed.
  bool update_topology(bool has_withdrawal, bool may_defer);
  // The last complete one.
  [[nodiscard]] const FloodingTopology& get_topology() const { return topology_; }
  // While it is, other routers may have other trees, and the own one may have a link that is down.
  [[nodiscard]] bool is_update_deferred() const { return resume_time_ != kNever; }
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  void update_tree(bool has_withdrawal);
  // Returns whether `peer_links_` are new.
  bool update_second_forest();
  [[nodiscard]] NodeIndex get_own_node() const;

  Context& context_;
  Database& database_;
  FloodingPolicy policy_{};
  Timers timers_;

  TimePoint resume_time_ = kNever;
  FloodingTopology topology_;
  std::optional<GraphVersions> topology_versions_;  // Of the graph that it describes.

  SearchSchedule forest_schedule_;
  std::optional<SecondForestSearch> forest_search_;
  std::optional<GraphVersions> forest_versions_;  // Of the graph, at the start of the last search.
  std::vector<LinkId> peer_links_;
};

}  // namespace pomona

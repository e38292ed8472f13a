// The search behind PathFinder: A* from the destination back to the source, over labels.
//
// A label is a partial path. Without a bound each node keeps one label, and this is plain A*. With a bound on
// delay, hops or metric, a node keeps every label that no other label dominates, so the best path within the
// bounds is found whenever one exists.
//
// Explicit hops divide a path into segments, and a label competes only within its segment. So the result is
// simple within each segment, but two segments may share a node.
#pragma once

#include <vector>

#include "core/paths/distance_bounds.h"
#include "core/paths/edge_filter.h"
#include "core/paths/spread_costs.h"

namespace pomona {

// Segment i ends at waypoint i. The last waypoint is the destination.
struct Waypoint {
  NodeIndex node = kNoNode;
  bool is_strict = false;  // The segment is a single edge.
};

// A node that one segment must not visit.
struct SegmentBan {
  NodeIndex node = kNoNode;
  std::size_t segment = 0;
};

struct SearchRequest {
  const BandwidthView& view;
  const PathQuery& query;
  std::span<const Waypoint> waypoints;
  std::span<const SegmentBan> bans;
  const RiskSet* discouraged = nullptr;
  std::uint64_t effort_limit = 0;  // The value of get_effort() at which to give up.
  bool prunes_long_paths = false;  // Those beyond get_max_path_delay.
};

struct SearchResult {
  EdgeList edges;
  std::uint64_t cost = 0;  // Orders the results of one query.
};

class LabelSearch {
 public:
  LabelSearch(const Graph& graph, DistanceBounds& bounds)
      : graph_(graph), bounds_(bounds), spread_costs_(graph) {}

  void allocate_memory();
  [[nodiscard]] std::optional<SearchResult> run_search(const SearchRequest& request);
  [[nodiscard]] std::uint64_t get_expansion_count() const { return expansion_count_; }
  [[nodiscard]] std::uint64_t get_effort() const { return effort_; }
  void record_truncation() { ++truncation_count_; }
  [[nodiscard]] std::uint64_t get_truncation_count() const { return truncation_count_; }

 private:
  using LabelIndex = std::uint32_t;
  static constexpr LabelIndex kNoLabel = std::numeric_limits<LabelIndex>::max();

  struct Label {
    std::uint64_t cost = 0;
    std::uint32_t delay_us = 0;  // Counted only under a delay bound.
    NodeIndex node = kNoNode;
    EdgeIndex edge = kNoEdge;  // Leads from `node` to the node of `parent`.
    LabelIndex parent = kNoLabel;
    LabelIndex next = kNoLabel;  // The next label of the same node.
    std::uint8_t hop_count = 0;
    std::uint8_t segment = 0;  // The segment of the edges that enter `node`.
    bool is_dominated = false;
  };

  // A field is valid only if its stamp is that of the current pass, so no pass clears the array.
  struct NodeState {
    std::uint32_t label_stamp = 0;
    LabelIndex first_label = kNoLabel;
    std::uint32_t probe_stamp = 0;
  };

  struct QueueEntry {
    std::uint64_t estimate = 0;
    LabelIndex label = kNoLabel;
  };

  // The parameters and the findings of one pass.
  struct Pass {
    const SearchRequest& request;
    EdgeFilter filter;
    std::uint32_t max_hops = kMaxHopCount;
    std::optional<std::uint32_t> max_delay_us;
    std::uint64_t effort_limit = 0;
    bool compares_hops = false;
    bool compares_metric = false;
    bool counts_penalties = true;  // For preemption, drains and congestion.
    SearchObjective objective = SearchObjective::kCost;
    bool has_reached_hop_limit = false;
    bool has_reached_effort_limit = false;
    std::size_t probe_position = 0;
    bool is_probe_connected = false;
  };

  std::optional<SearchResult> run_pass(Pass& pass);
  void begin_pass(Pass& pass);
  void expand_label(Pass& pass, LabelIndex index);
  [[nodiscard]] bool assign_segment(const Pass& pass, Label& label);
  [[nodiscard]] static bool dominates(const Pass& pass, const Label& first, const Label& second);
  [[nodiscard]] bool is_dominated(const Pass& pass, const Label& label);
  [[nodiscard]] std::uint64_t get_remaining_bound(const Pass& pass, const Label& label) const;
  void add_label(const Pass& pass, Label label);
  [[nodiscard]] bool advance_probe(Pass& pass);
  [[nodiscard]] SearchResult trace_path(LabelIndex index) const;

  const Graph& graph_;
  DistanceBounds& bounds_;
  SpreadCosts spread_costs_;
  std::uint32_t stamp_ = 0;
  std::vector<NodeState> node_states_;
  std::vector<Label> labels_;
  std::vector<QueueEntry> queue_;
  std::vector<NodeIndex> probe_nodes_;
  std::vector<std::uint64_t> waypoint_bounds_;  // From the source through the waypoints before each one.
  std::uint64_t expansion_count_ = 0;
  std::uint64_t effort_ = 0;
  std::uint64_t truncation_count_ = 0;
};

}  // namespace pomona

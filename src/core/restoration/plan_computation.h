// Computes paths that fit together for the tunnels of one SRLG, supposing that it is cut. It runs in steps,
// so that the router stays responsive.
//
// Tunnels are placed by priority. Within one, the largest go first and leave a margin on every link. Those
// that did not fit then fill the margins, smallest first, which restores the most tunnels from what is left.
#pragma once

#include "core/feedback/network_view.h"

namespace pomona {

struct PlannedTunnel {
  TunnelId id{};
  RouterId head_end{};
  Mbps bandwidth_mbps = 0;
  Priority priority = kLowestPriority;
  bool is_head_end_routed = false;
  std::shared_ptr<const ResolvedConstraints> constraints;
  EdgeList current_edges;
  EdgeList planned_edges;  // Empty if there is no room.
};

// What a plan assumes about a link direction that it adds bandwidth to.
struct EdgeAssumption {
  EdgeIndex edge = kNoEdge;
  std::int32_t free_mbps = 0;
  std::int32_t added_mbps = 0;
};

class PlanComputation {
 public:
  // Valid while the graph's structure stays the same. Each tunnel has a complete current path.
  PlanComputation(NetworkView& network, GroupId srlg, std::vector<PlannedTunnel> tunnels);

  // Runs a bounded number of searches. Returns whether the plan is complete.
  bool run_step();

  [[nodiscard]] GroupId get_srlg() const { return srlg_; }
  [[nodiscard]] const std::vector<PlannedTunnel>& get_tunnels() const { return tunnels_; }
  [[nodiscard]] std::vector<EdgeAssumption> list_assumptions() const;

 private:
  void start_next_pass();
  void apply_margins(Mbps sign);
  bool place_tunnel(PlannedTunnel& tunnel);

  NetworkView& network_;
  GroupId srlg_;
  std::vector<PlannedTunnel> tunnels_;  // In the order of placement.
  BandwidthView bandwidth_;
  std::vector<std::int32_t> margins_mbps_;  // By edge.

  std::size_t next_priority_start_ = 0;
  bool has_margins_ = false;
  std::vector<std::size_t> pass_indexes_;  // What the current pass has yet to place, the next one last.
  std::vector<std::size_t> unplaced_indexes_;
};

}  // namespace pomona

// Computes paths that fit together for the tunnels that a failure takes down. The result depends only on the
// graph, the tunnels and the failure, so the routers' plans and `pomona plan` agree. It runs in steps, so
// that a router stays responsive.
//
// Tunnels are placed by priority. Each gets a bypass if one fits before anything is released, because all
// repairs start at once. The others get a new path, which their head-ends signal after the releases.
//
// Within a priority, the largest go first, which packs best. If many are left over, the priority is placed
// again with the smallest first: the same bandwidth then restores the most tunnels, and the few that remain
// are too large to race for every fragment.
#pragma once

#include "core/placement/bypass.h"
#include "core/placement/full_cuts.h"

namespace pomona {

struct BypassChoice {
  Bypass bypass;
  std::uint64_t best_metric = 0;  // Of the path with the shortest bypass that fitted.
};

struct PlannedTunnel {
  TunnelId id{};
  RouterId head_end{};
  Mbps bandwidth_mbps = 0;
  Priority priority = kLowestPriority;
  bool is_head_end_routed = false;
  std::shared_ptr<const ResolvedConstraints> constraints;
  EdgeList current_edges;
  const BypassChoice* previous_choice = nullptr;  // For the same failure and path. It is kept if it fits.
  EdgeList planned_edges;                         // Empty if no path fits.
  std::optional<Bypass> bypass;   // What makes `planned_edges` of `current_edges`, unless it is a new path.
  std::uint64_t best_metric = 0;  // See BypassChoice.
  bool needs_preemption = false;
  RoutePenalties penalties;  // Of the bypass or the new path.

  [[nodiscard]] bool is_unplaced() const { return planned_edges.empty() && !is_head_end_routed; }
};

// What a plan assumes about a link direction that it adds bandwidth to.
struct EdgeAssumption {
  EdgeIndex edge = kNoEdge;
  std::int32_t free_mbps = 0;
  std::int32_t added_mbps = 0;
  std::int32_t preferred_mbps = 0;
};

// The free bandwidth of `edge` that is no last resort: neither drained nor congesting.
std::int32_t get_preferred_mbps(const Graph& graph, const Edge& edge);

// What fails together.
struct FailureScenario {
  std::vector<EdgeIndex> edges;  // Both directions of each link.
  // The routers that it separates from all others. A tunnel with one end among them is only released.
  std::vector<NodeIndex> enclosed_nodes;
};

class Placement {
 public:
  // Valid while the structure of `graph` stays the same. Each tunnel has a complete current path, whose
  // reservations `graph` still shows. `finder` supplies only the memory and the distance bounds of searches.
  Placement(const Graph& graph, PathFinder& finder, const FailureScenario& failure,
            std::vector<PlannedTunnel> tunnels);

  // Searches while `budget` lasts. Returns whether the plan is complete.
  bool run_step(WorkBudget& budget);

  [[nodiscard]] const std::vector<PlannedTunnel>& get_tunnels() const { return tunnels_; }
  // Whether the tunnels of some priority had to be placed smallest first.
  [[nodiscard]] bool has_shortage() const { return has_shortage_; }
  [[nodiscard]] std::vector<EdgeAssumption> list_assumptions() const;

 private:
  // The passes over the tunnels of one priority. Each takes those that are still unplaced.
  enum class Pass : std::uint8_t {
    kLargestFirst,   // Leaves a margin on every link.
    kSmallestFirst,  // The same, after undoing kLargestFirst.
    kFillMargins,
    kNewPath,  // This pass and the next place no bypass.
    kPreempt,
  };

  void restart_smallest_first();
  // Returns false if the plan is complete.
  bool start_next_pass();
  void start_priority(std::span<PlannedTunnel> tunnels);
  void start_pass(Pass pass);
  [[nodiscard]] bool lacks_capacity() const;
  void set_margins(bool has_margins);
  void place_tunnel(PlannedTunnel& tunnel);
  void place_bypass(PlannedTunnel& tunnel, const PathQuery& query);
  [[nodiscard]] bool can_keep_bypass(const PlannedTunnel& tunnel, const PathQuery& query) const;
  [[nodiscard]] std::optional<BypassChoice> choose_bypass(const PlannedTunnel& tunnel,
                                                          const PathQuery& query);
  // Counts the planned path of `tunnel` once more, or with -1 once less.
  void add_reservation(const PlannedTunnel& tunnel, Mbps factor);

  const Graph& graph_;
  PathFinder& finder_;
  std::vector<PlannedTunnel> tunnels_;  // By priority, then the largest first.
  // By priority, the bandwidth that the failure releases and that the graph still shows as preemptible.
  std::array<std::vector<Credit>, kPriorityCount> releases_;
  std::uint32_t hop_cost_;
  BandwidthView initial_bandwidth_;  // With what the plan adds, before anything is released.
  BandwidthView final_bandwidth_;
  // Weighted by bandwidth: the metrics of the best bypasses so far, and what the chosen ones add to that.
  double best_metric_sum_ = 0;
  double added_metric_sum_ = 0;
  Duration target_time_;                    // Within which a repair should reach its head-end.
  std::vector<std::int32_t> margins_mbps_;  // By edge.
  bool has_margins_ = false;
  bool has_shortage_ = false;

  std::span<PlannedTunnel> priority_tunnels_;  // Those of the current priority.
  Pass pass_ = Pass::kPreempt;
  std::vector<PlannedTunnel*> pass_tunnels_;  // What the current pass has yet to place, the next one last.
  std::ptrdiff_t pass_failure_count_ = 0;
  FullCuts pass_cuts_;
};

}  // namespace pomona

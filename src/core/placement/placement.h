// Computes paths that fit together for the tunnels that a failure takes down. The routers' plans and `pomona
// plan` both use it. It runs in steps, so that a router stays responsive.
//
// Tunnels are placed by priority. Each gets a bypass if one fits before anything is released, because all
// repairs start at once. The others get a new path, which their head-ends signal after the releases.
//
// Within a priority, the tunnels of an earlier placement keep their bypasses while those fit, so that the
// work follows the size of the change. Of the others the largest go first, which packs best. If many are left
// over, the priority is placed again with the smallest first: the same bandwidth then restores the most
// tunnels, and the few that remain are too large to race for every fragment.
#pragma once

#include "core/placement/bypass_pool.h"
#include "core/placement/full_cuts.h"

namespace pomona {

enum class PlanOutcome : std::uint8_t { kUnplanned, kBypass, kNewPath, kNoCapacity };

// The result for one tunnel. The next placement for the same failure and path starts from it.
struct PlanChoice {
  PlanOutcome outcome = PlanOutcome::kUnplanned;
  bool needs_preemption = false;
  RoutePenalties penalties;
  Bypass route;  // A new path has only its edges.
};

inline bool is_last_resort(RoutePenalties penalties) {
  return penalties.is_drained || penalties.is_congested;
}

struct PlannedTunnel {
  TunnelId id{};
  Mbps bandwidth_mbps = 0;
  Priority priority = kLowestPriority;
  bool is_head_end_routed = false;
  std::shared_ptr<const ResolvedConstraints> constraints;
  EdgeList current_edges;

  PlanChoice choice;
  bool is_choice_new = false;  // A placement sets it when it changes `choice`, and never clears it.
  bool is_placed = false;      // The running placement has counted the bandwidth of `choice`.
  // The metric of the path with the shortest bypass that fitted, and what the chosen one adds to that.
  float best_metric = 0;
  float added_metric = 0;

  // Empty if no path fits.
  [[nodiscard]] EdgeList make_planned_path() const {
    return choice.outcome == PlanOutcome::kBypass ? choice.route.apply(current_edges) : choice.route.edges;
  }
};

std::vector<PlannedTunnel*> list_addresses(std::span<PlannedTunnel> tunnels);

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
  // reservations `graph` still shows, and a choice whose edges have not changed since it was made. A tunnel
  // that is head-end routed or only released keeps its choice. `finder` supplies only the memory and the
  // distance bounds of searches.
  Placement(const Graph& graph, PathFinder& finder, const FailureScenario& failure,
            std::vector<PlannedTunnel*> tunnels);

  // Searches while `budget` lasts. Returns whether the plan is complete.
  bool run_step(WorkBudget& budget);

  [[nodiscard]] std::vector<EdgeAssumption> list_assumptions() const;

 private:
  // The passes over the tunnels of one priority. Each takes those that are still unplaced.
  enum class Pass : std::uint8_t {
    kKeepSmall,  // These two are like the next two, for the small tunnels down to `lowest_early_priority_`.
    kSmall,
    kKeep,          // The smallest first, so that a link that has lost room evicts few tunnels.
    kLargestFirst,  // Leaves a margin on every link, and skips the tunnels that had no bypass last time.
    kFillMargins,
    kNewPath,  // This pass and the next place no bypass.
    kPreempt,
  };

  struct SearchedBypass {
    Bypass bypass;
    std::uint64_t best_metric = 0;  // See PlannedTunnel.
  };

  using BypassFinder = absl::FunctionRef<std::optional<Bypass>(BypassWindow)>;

  // Returns false if the plan is complete.
  bool start_next_pass();
  void start_priority();
  // Undoes the small tunnels of lower priorities if the current one lacks a bypass. Returns whether any was
  // placed.
  bool undo_lower_priorities();
  void start_pass(Pass pass);
  void create_final_bandwidth();
  void prepare_searches();
  [[nodiscard]] bool is_keeping() const { return pass_ == Pass::kKeepSmall || pass_ == Pass::kKeep; }
  void set_margins(bool has_margins);
  [[nodiscard]] PathQuery make_query(const PlannedTunnel& tunnel) const;
  [[nodiscard]] bool has_preferred_room(const PlannedTunnel& tunnel, EdgeIndex edge) const;
  [[nodiscard]] bool can_keep_path(const PlannedTunnel& tunnel, const Bypass& bypass) const;
  void place_tunnel(PlannedTunnel& tunnel);
  bool keep_bypass(PlannedTunnel& tunnel);
  void place_bypass(PlannedTunnel& tunnel);
  void place_new_path(PlannedTunnel& tunnel);
  [[nodiscard]] std::optional<SearchedBypass> share_bypass(const PlannedTunnel& tunnel);
  [[nodiscard]] std::optional<SearchedBypass> search_bypass(const PlannedTunnel& tunnel);
  // Takes the best bypass of the whole path, or a nearer one if that is worth its length.
  [[nodiscard]] std::optional<SearchedBypass> choose_bypass(const PlannedTunnel& tunnel, LostRange lost,
                                                            BypassFinder find_in_window) const;
  void set_placed(PlannedTunnel& tunnel, bool is_placed);

  const Graph& graph_;
  PathFinder& finder_;
  std::vector<EdgeIndex> failed_edges_;
  std::vector<PlannedTunnel*> tunnels_;           // By priority, then the largest first.
  std::vector<PlannedTunnel*> small_tunnels_;     // A subsequence of `tunnels_`.
  std::vector<PlannedTunnel*> released_tunnels_;  // They get no choice.
  BandwidthView initial_bandwidth_;               // With what the plan adds, before anything is released.
  std::vector<EdgeIndex> loaded_edges_;  // Those that the plan has added to. Only they have a margin.
  std::vector<bool> is_loaded_;
  bool has_margins_ = false;
  std::optional<BandwidthView> final_bandwidth_;  // After the releases. Created for the first new path.
  // Weighted by bandwidth: the sums of best_metric and added_metric over the placed bypasses.
  double best_metric_sum_ = 0;
  double added_metric_sum_ = 0;

  // Set before the first search.
  std::optional<BypassPool> pool_;
  std::uint32_t hop_cost_ = 0;
  double mean_weighted_metric_ = 0;  // Of the current paths.
  Duration target_time_{};           // Within which a repair should reach its head-end.

  std::span<PlannedTunnel*> priority_tunnels_;  // Those of the current priority.
  // The highest priority that has lacked a bypass. The small tunnels of lower ones must not precede it.
  Priority lowest_early_priority_ = kLowestPriority;
  Pass pass_ = Pass::kPreempt;
  std::vector<PlannedTunnel*> pass_tunnels_;  // What the current pass has yet to place, the next one last.
  FullCuts pass_cuts_;
};

}  // namespace pomona

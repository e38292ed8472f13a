// The search of plan_releases: it moves tunnels to their paths in a backup, and first those that block them.
#pragma once

#include "cli/tunnel/release_plan.h"

namespace pomona {

// The reservations of one tunnel.
struct PathLayout {
  std::vector<EdgeIndex> edges;
  std::vector<EdgeIndex> standby_edges;
  Mbps bandwidth_mbps = 0;
  bool has_row_values = false;

  [[nodiscard]] std::vector<EdgeIndex> list_edges() const;
  [[nodiscard]] Mbps get_held_mbps(EdgeIndex edge) const;
  bool operator==(const PathLayout&) const = default;
};

struct GoalTunnel {
  const RestoreGoal* goal = nullptr;  // Null if the tunnel must stay as it is.
  ModelTunnel request;                // The row's.
  PathLayout backup;                  // Without each path that the tunnel cannot take.
  bool may_release = true;

  [[nodiscard]] bool is_working() const { return goal != nullptr && goal->is_working; }
  [[nodiscard]] bool is_up_in_backup() const { return goal != nullptr && !goal->routes.path.empty(); }
  [[nodiscard]] bool has_standby_in_backup() const {
    return goal != nullptr && !goal->routes.standby_path.empty();
  }
};

class PathRearranger {
 public:
  struct Step {
    TunnelIndex index = 0;
    PathLayout old_layout;
    PathLayout layout;
    bool is_release = false;  // Of a path that the backup lacks.
  };
  using LayoutFilter = std::function<bool(const PathLayout&)>;

  // `tunnels` has the indexes of `model`. Both must outlive this object.
  PathRearranger(const NetworkModel& model, std::span<const GoalTunnel> tunnels, bool allows_swaps);

  // Without swaps, each step has room after those before it.
  [[nodiscard]] const std::vector<Step>& get_steps() const { return steps_; }
  [[nodiscard]] const PathLayout& get_layout(TunnelIndex index) const { return layouts_[index]; }

  // Gives the tunnel one or both of its paths in the backup, in a layout that `is_acceptable`. If that fails,
  // it changes nothing.
  bool return_tunnel(TunnelIndex index, const LayoutFilter& is_acceptable);
  // Reserves what `layout` needs besides the tunnel's present paths, and returns whether that had room.
  bool reserve_layout(TunnelIndex index, const PathLayout& layout);
  // Undoes each step that no other one needs, and returns the tunnels that stay changed.
  std::set<TunnelIndex> keep_cycles();

 private:
  using PathFilter = std::function<bool(std::span<const EdgeIndex>)>;

  [[nodiscard]] std::vector<PathLayout> list_layouts(TunnelIndex index) const;
  [[nodiscard]] PathFilter make_risk_filter(TunnelIndex index, const PathLayout& layout,
                                            TunnelIndex partner) const;
  [[nodiscard]] bool has_conflicting_partner(TunnelIndex index, const PathLayout& layout) const;
  const std::vector<TunnelIndex>& get_occupants(EdgeIndex edge);
  bool move_tunnel(TunnelIndex index, const PathLayout& layout);
  bool make_room(TunnelIndex index, const PathLayout& layout, const PathLayout& held_layout);
  bool evict_tunnel(TunnelIndex index, const PathFilter& is_blocking);
  void add_growth(const PathLayout& old_layout, const PathLayout& layout, int sign);
  void set_layout(TunnelIndex index, const PathLayout& layout);
  void add_step(TunnelIndex index, PathLayout layout, bool is_release);

  const NetworkModel& model_;
  std::span<const GoalTunnel> tunnels_;
  bool allows_swaps_;
  std::vector<PathLayout> layouts_;
  std::vector<Mbps> free_mbps_;  // By edge. Negative while a move makes room.
  std::vector<Step> steps_;
  std::set<TunnelIndex> moving_tunnels_;  // Those on the call stack.
  // A move that has failed is not tried again, which bounds the search. A later plan starts afresh.
  std::map<TunnelIndex, std::vector<PathLayout>> failed_moves_;
  std::map<EdgeIndex, std::vector<TunnelIndex>> occupants_;  // In the order of eviction.
};

}  // namespace pomona

#include "cli/tunnel/path_rearranger.h"

#include <ranges>

#include "core/paths/diverse_pair.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxMoveChainLength = 500;  // It bounds the call stack.

}  // namespace

std::vector<EdgeIndex> PathLayout::list_edges() const {
  std::vector<EdgeIndex> all_edges = edges;
  all_edges.insert(all_edges.end(), standby_edges.begin(), standby_edges.end());
  return all_edges;
}

Mbps PathLayout::get_held_mbps(EdgeIndex edge) const {
  return std::ranges::count(edges, edge) + std::ranges::count(standby_edges, edge) > 0 ? bandwidth_mbps : 0;
}

PathRearranger::PathRearranger(const NetworkModel& model, std::span<const GoalTunnel> tunnels,
                               bool allows_swaps)
    : model_(model), tunnels_(tunnels), allows_swaps_(allows_swaps) {
  for (const ModelTunnel& tunnel : model.get_tunnels()) {
    const RestoreGoal* goal = tunnels[layouts_.size()].goal;
    layouts_.push_back({tunnel.edges, tunnel.standby_edges, tunnel.view->spec.bandwidth_mbps,
                        goal != nullptr && tunnel.is_saved && tunnel.view->spec == goal->request->spec});
  }
  for (const Edge& edge : model.get_graph().get_edges()) {
    free_mbps_.push_back(edge.free_mbps);
  }
}

bool PathRearranger::return_tunnel(TunnelIndex index, const LayoutFilter& is_acceptable) {
  if (!tunnels_[index].is_up_in_backup() || !tunnels_[index].goal->may_move ||
      moving_tunnels_.contains(index) || moving_tunnels_.size() >= kMaxMoveChainLength) {
    return false;
  }
  for (const PathLayout& layout : list_layouts(index)) {
    if (!is_acceptable(layout) || std::ranges::count(failed_moves_[index], layout) > 0) {
      continue;
    }
    if (move_tunnel(index, layout)) {
      return true;
    }
    failed_moves_[index].push_back(layout);
  }
  return false;
}

// The best one is first. No layout costs a standby that the tunnel has now and had in the backup.
std::vector<PathLayout> PathRearranger::list_layouts(TunnelIndex index) const {
  const GoalTunnel& tunnel = tunnels_[index];
  const PathLayout& present = layouts_[index];
  std::vector<PathLayout> layouts;
  const auto add_layout = [&](const std::vector<EdgeIndex>& edges,
                              const std::vector<EdgeIndex>& standby_edges) {
    const PathLayout layout{edges, standby_edges, tunnel.backup.bandwidth_mbps, true};
    const bool is_valid =
        standby_edges.empty()
            ? present.standby_edges.empty() || !tunnel.has_standby_in_backup()
            : assess_diversity(model_.get_graph(), edges, standby_edges) == Diversity::kNode;
    if (!edges.empty() && is_valid && layout != present && std::ranges::count(layouts, layout) == 0) {
      layouts.push_back(layout);
    }
  };
  if (!tunnel.backup.standby_edges.empty()) {
    add_layout(tunnel.backup.edges, tunnel.backup.standby_edges);
  }
  if (present.has_row_values) {
    add_layout(tunnel.backup.edges, present.standby_edges);
    if (present.standby_edges == tunnel.backup.edges) {
      add_layout(tunnel.backup.edges, present.edges);
    }
    if (!tunnel.backup.standby_edges.empty()) {
      add_layout(present.edges, tunnel.backup.standby_edges);
    }
  }
  add_layout(tunnel.backup.edges, {});
  return layouts;
}

bool PathRearranger::move_tunnel(TunnelIndex index, const PathLayout& layout) {
  // A swap releases the standby path, and no new one may enter a drained element.
  const ModelTunnel& tunnel = model_.get_tunnels()[index];
  const bool is_swap =
      allows_swaps_ && tunnels_[index].goal->may_swap &&
      (tunnel.standby_edges.empty() || model_.list_drained_edges(tunnel.list_held_edges()).empty());
  if (allows_swaps_ && !is_swap && !moving_tunnels_.empty()) {
    return false;
  }
  const std::size_t step_count = steps_.size();
  const PathLayout old_layout = layouts_[index];
  moving_tunnels_.insert(index);
  bool has_room = false;
  if (is_swap) {
    add_step(index, layout, /*is_release=*/false);
    has_room = make_room(index, layout, old_layout);
  } else {
    add_growth(old_layout, layout, -1);
    has_room = make_room(index, layout, old_layout);
    add_growth(old_layout, layout, 1);
    // It moves only after the swap, so no swapping tunnel may count on its present paths.
    if (!allows_swaps_ || old_layout.edges.empty()) {
      add_step(index, layout, /*is_release=*/false);
    }
  }
  moving_tunnels_.erase(index);
  for (; !has_room && steps_.size() > step_count; steps_.pop_back()) {
    set_layout(steps_.back().index, steps_.back().old_layout);
  }
  return has_room;
}

// `free_mbps_` already counts `layout`.
bool PathRearranger::make_room(TunnelIndex index, const PathLayout& layout, const PathLayout& held_layout) {
  for (const TunnelIndex partner : tunnels_[index].request.partners) {
    const PathFilter shares_risk = make_risk_filter(index, layout, partner);
    if ((shares_risk(layouts_[partner].edges) || shares_risk(layouts_[partner].standby_edges)) &&
        !evict_tunnel(partner, shares_risk)) {
      return false;
    }
  }
  return std::ranges::all_of(layout.list_edges(), [&](EdgeIndex edge) {
    if (free_mbps_[edge] >= 0 || held_layout.get_held_mbps(edge) >= layout.bandwidth_mbps) {
      return true;
    }
    const auto has_edge = [edge](std::span<const EdgeIndex> path) {
      return std::ranges::count(path, edge) > 0;
    };
    return std::ranges::any_of(get_occupants(edge), [&](TunnelIndex occupant) {
      if (layouts_[occupant].get_held_mbps(edge) > 0) {
        evict_tunnel(occupant, has_edge);
      }
      return free_mbps_[edge] >= 0;
    });
  });
}

// Requires that a path of the tunnel `is_blocking`.
bool PathRearranger::evict_tunnel(TunnelIndex index, const PathFilter& is_blocking) {
  const GoalTunnel& tunnel = tunnels_[index];
  if (tunnel.goal == nullptr || moving_tunnels_.contains(index)) {
    return false;
  }
  PathLayout layout = layouts_[index];
  if (!is_blocking(layout.edges) && !tunnel.has_standby_in_backup()) {
    layout.standby_edges.clear();
  } else if (tunnel.is_up_in_backup()) {
    return return_tunnel(index, [&](const PathLayout& other) {
      return !is_blocking(other.edges) && !is_blocking(other.standby_edges);
    });
  } else if (tunnel.may_release) {
    layout.edges.clear();
    layout.standby_edges.clear();
  } else {
    return false;
  }
  add_step(index, std::move(layout), /*is_release=*/true);
  return true;
}

// A move harms less than the release of a tunnel, and that harms less the lower its priority is.
const std::vector<TunnelIndex>& PathRearranger::get_occupants(EdgeIndex edge) {
  const auto [entry, is_new] = occupants_.try_emplace(edge);
  if (is_new) {
    std::ranges::copy_if(
        model_.get_tunnels_on(edge), std::back_inserter(entry->second), [&](TunnelIndex index) {
          return tunnels_[index].goal != nullptr && tunnels_[index].backup.get_held_mbps(edge) == 0;
        });
    std::ranges::sort(entry->second, std::greater(), [&](TunnelIndex index) {
      const ModelTunnel& tunnel = model_.get_tunnels()[index];
      return std::tuple(tunnels_[index].is_up_in_backup(), std::ranges::count(tunnel.standby_edges, edge),
                        tunnel.view->spec.priority, tunnel.view->spec.bandwidth_mbps, tunnel.id);
    });
  }
  return entry->second;
}

// The result tells whether a path of `partner` is not diverse from `layout`.
PathRearranger::PathFilter PathRearranger::make_risk_filter(TunnelIndex index, const PathLayout& layout,
                                                            TunnelIndex partner) const {
  const Diversity diversity = model_.get_required_diversity(tunnels_[index].request, partner);
  return [this, &layout, diversity](std::span<const EdgeIndex> path) {
    return std::ranges::any_of(std::array{&layout.edges, &layout.standby_edges}, [&](const auto* edges) {
      return !path.empty() && !edges->empty() &&
             assess_diversity(model_.get_graph(), *edges, path) < diversity;
    });
  };
}

bool PathRearranger::has_conflicting_partner(TunnelIndex index, const PathLayout& layout) const {
  return std::ranges::any_of(tunnels_[index].request.partners, [&](TunnelIndex partner) {
    const PathFilter shares_risk = make_risk_filter(index, layout, partner);
    return shares_risk(layouts_[partner].edges) || shares_risk(layouts_[partner].standby_edges);
  });
}

bool PathRearranger::reserve_layout(TunnelIndex index, const PathLayout& layout) {
  add_growth(layouts_[index], layout, -1);
  return !has_conflicting_partner(index, layout) &&
         std::ranges::all_of(layout.list_edges(), [&](EdgeIndex edge) {
           return free_mbps_[edge] >= 0 || layouts_[index].get_held_mbps(edge) >= layout.bandwidth_mbps;
         });
}

std::set<TunnelIndex> PathRearranger::keep_cycles() {
  std::map<TunnelIndex, PathLayout> initial_layouts;
  for (const Step& step : steps_) {
    initial_layouts.emplace(step.index, step.old_layout);
  }
  const auto try_revert = [this](const auto& entry) {
    const auto& [index, layout] = entry;
    const bool has_room = reserve_layout(index, layout);
    add_growth(layouts_[index], layout, 1);
    if (has_room) {
      set_layout(index, layout);
    }
    return has_room;
  };
  while (std::erase_if(initial_layouts, try_revert) > 0) {
  }
  const auto indexes = std::views::keys(initial_layouts);
  return {indexes.begin(), indexes.end()};
}

// Adds what `layout` needs beyond `old_layout`, times `sign`, to the free bandwidth.
void PathRearranger::add_growth(const PathLayout& old_layout, const PathLayout& layout, int sign) {
  for (const EdgeIndex edge : layout.list_edges()) {
    free_mbps_[edge] += sign * std::max<Mbps>(0, layout.bandwidth_mbps - old_layout.get_held_mbps(edge));
  }
}

void PathRearranger::set_layout(TunnelIndex index, const PathLayout& layout) {
  add_growth({}, layouts_[index], 1);
  add_growth({}, layout, -1);
  layouts_[index] = layout;
}

void PathRearranger::add_step(TunnelIndex index, PathLayout layout, bool is_release) {
  steps_.push_back({index, layouts_[index], std::move(layout), is_release});
  set_layout(index, steps_.back().layout);
}

}  // namespace pomona

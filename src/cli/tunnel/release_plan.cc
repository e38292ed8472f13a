#include "cli/tunnel/release_plan.h"

#include "cli/tunnel/diversity_groups.h"
#include "cli/tunnel/present_paths.h"
#include "cli/tunnel/restore_rounds.h"
#include "core/paths/path_finder.h"

namespace pomona {
namespace {

using LinkPath = std::vector<const LinkView*>;

struct PlannedTunnel {
  const TunnelView* view = nullptr;
  LinkPath links;         // In the plan so far. Empty while the tunnel is down.
  LinkPath backup_links;  // Empty unless the tunnel is off its path in the backup, and may take it.
  bool is_down_in_backup = false;

  [[nodiscard]] bool can_release() const {
    return !links.empty() && (is_down_in_backup || (!backup_links.empty() && links != backup_links));
  }
};

// Returns `network` with only the tunnels that are off their paths in the backup, on those paths.
NetworkState assume_backup_paths(const NetworkState& network, const TunnelPaths& backup_paths) {
  NetworkState assumed{.links = network.links};
  for (const auto& [name, view] : network.tunnels) {
    if (const auto path = backup_paths.find(name);
        path != backup_paths.end() && path->second != view.path &&
        !resolve_live_path(network.links, name.head_end, path->second).empty()) {
      TunnelView& moved = assumed.tunnels[name] = view;
      moved.path = path->second;
      moved.is_up = true;
    }
  }
  return assumed;
}

class ReleasePlanner {
 public:
  ReleasePlanner(const NetworkState& network, const std::set<TunnelName>& restored,
                 const TunnelPaths& backup_paths)
      : network_(network), groups_(find_diversity_groups({}, network)) {
    const PresentPaths assumed_paths(assume_backup_paths(network, backup_paths));
    for (const auto& [name, view] : network.tunnels) {
      PlannedTunnel& tunnel = tunnels_[name];
      tunnel = {.view = &view,
                .links = resolve_live_path(network.links, name.head_end, view.path),
                .is_down_in_backup = restored.contains(name) && !backup_paths.contains(name)};
      if (restored.contains(name) && assumed_paths.meets_constraints({name.name, name.head_end, view.spec})) {
        tunnel.backup_links = resolve_live_path(network.links, name.head_end, backup_paths.at(name));
      }
      if (view.is_up && std::ranges::any_of(tunnel.backup_links, &LinkView::is_drained)) {
        tunnel.backup_links.clear();
      }
      for (const LinkView* link : tunnel.can_release() ? tunnel.links : LinkPath()) {
        occupants_[link].push_back(&tunnel);
      }
    }
    for (auto& [link, occupants] : occupants_) {
      std::ranges::stable_sort(occupants, std::greater(), [](const PlannedTunnel* tunnel) {
        return std::tuple(tunnel->is_down_in_backup, tunnel->view->spec.priority,
                          tunnel->view->spec.bandwidth_mbps);
      });
    }
  }

  // With `respects_priorities`, no tunnel that was down in the backup is released for one of a lower
  // priority.
  void place_down_tunnels(bool respects_priorities) {
    respects_priorities_ = respects_priorities;
    std::vector<PlannedTunnel*> down_tunnels;
    for (auto& [name, tunnel] : tunnels_) {
      if (tunnel.view->path.empty() && !tunnel.backup_links.empty()) {
        down_tunnels.push_back(&tunnel);
      }
    }
    std::ranges::stable_sort(down_tunnels, {},
                             [](const PlannedTunnel* tunnel) { return tunnel->view->spec.priority; });
    std::ranges::for_each(down_tunnels, std::bind_front(&ReleasePlanner::try_placement, this));
  }

  // Returns the tunnels that were down in the backup, are down in the plan, and have a path only by
  // preemption.
  [[nodiscard]] std::vector<TunnelName> list_preempting_tunnels() const {
    const ReportedNetwork planned = make_planned_network();
    const NetworkModel model(planned);
    const BandwidthView view(model.get_graph());
    PathFinder finder(model.get_graph(), RouterId{});
    std::vector<TunnelName> names;
    for (TunnelIndex index = 0; index < model.get_tunnels().size(); ++index) {
      const ModelTunnel& tunnel = model.get_tunnels()[index];
      if (!tunnel.edges.empty() || !tunnels_.at(tunnel.get_name()).is_down_in_backup ||
          tunnel.head_end == kNoNode || tunnel.tail_end == kNoNode) {
        continue;
      }
      ModelQuery query(model, index);
      const auto has_path = [&](AdmissionLevel level) {
        query.get().level = level;
        return finder.find_path(view, query.get()).has_value();
      };
      if (has_path(AdmissionLevel::kPreempt) && !has_path(AdmissionLevel::kUnreservedOnly)) {
        names.push_back(tunnel.get_name());
      }
    }
    return names;
  }

  // In the backup, their partners and the tunnels that they cannot preempt kept `names` down. This returns
  // those to their paths.
  void place_obstacles(std::span<const TunnelName> names) {
    Priority lowest_priority = 0;
    std::set<TunnelName> partners;
    for (const TunnelName& name : names) {
      lowest_priority = std::max(lowest_priority, tunnels_.at(name).view->spec.priority);
      partners.insert(groups_.partners.at(name).begin(), groups_.partners.at(name).end());
    }
    for (const auto& [name, tunnel] : tunnels_) {
      if (tunnel.view->spec.priority <= lowest_priority || partners.contains(name)) {
        place_up_tunnel(name);
      }
    }
  }

  void place_up_tunnel(const TunnelName& name) {
    if (PlannedTunnel& tunnel = tunnels_.at(name); !tunnel.is_down_in_backup && tunnel.can_release()) {
      undo_log_ = {{&tunnel, exchange_links(tunnel, {})}};
      try_placement(&tunnel);
    }
  }

  [[nodiscard]] ReleasePlan make_plan() const {
    ReleasePlan plan;
    for (const auto& [name, tunnel] : tunnels_) {
      if (!tunnel.backup_links.empty() && tunnel.links == tunnel.backup_links) {
        plan.placed.insert(name);
      }
      if (tunnel.view->is_up &&
          (plan.placed.contains(name) || (tunnel.is_down_in_backup && tunnel.links.empty()))) {
        plan.released.insert(name);
      }
    }
    return plan;
  }

 private:
  [[nodiscard]] ReportedNetwork make_planned_network() const {
    ReportedNetwork planned;
    for (const auto& [router, links] : network_.links) {
      for (const LinkView& link : links) {
        const auto delta = deltas_mbps_.find(&link);
        planned.links[router].emplace_back(link).reserved_mbps +=
            delta == deltas_mbps_.end() ? 0 : delta->second;
      }
    }
    for (const auto& [name, tunnel] : tunnels_) {
      TunnelView& view = planned.tunnels.emplace_back(*tunnel.view);
      view.path.resize(tunnel.links.size());
      std::ranges::transform(tunnel.links, view.path.begin(), &LinkView::name);
    }
    return planned;
  }

  // Places `tunnel` and each tunnel that it displaces from a path, or else reverts `undo_log_`.
  void try_placement(PlannedTunnel* tunnel) {
    bool has_room = true;
    for (unplaced_ = {tunnel}; has_room && !unplaced_.empty();) {
      PlannedTunnel& next = *unplaced_.back();
      unplaced_.pop_back();
      has_room = release_partners(next) && std::ranges::all_of(next.backup_links, [&](const LinkView* link) {
                   return release_occupants(link, next);
                 });
      undo_log_.emplace_back(&next, exchange_links(next, next.backup_links));
    }
    for (; !has_room && !undo_log_.empty(); undo_log_.pop_back()) {
      exchange_links(*undo_log_.back().first, std::move(undo_log_.back().second));
    }
    undo_log_.clear();
  }

  bool release_partners(const PlannedTunnel& blocked) {
    for (const TunnelName& name : groups_.partners.at({blocked.view->head_end, blocked.view->name})) {
      if (PlannedTunnel& partner = tunnels_.at(name); shares_risk(partner.links, blocked.backup_links)) {
        if (!partner.can_release()) {
          return false;
        }
        release_tunnel(partner);
      }
    }
    return true;
  }

  bool release_occupants(const LinkView* link, const PlannedTunnel& blocked) {
    const auto has_room = [&] {
      return link->reserved_mbps + deltas_mbps_[link] + blocked.view->spec.bandwidth_mbps <=
             link->reservable_mbps;
    };
    for (PlannedTunnel* occupant : occupants_[link]) {
      if (has_room()) {
        break;
      }
      if (occupant->can_release() && (!respects_priorities_ || !occupant->is_down_in_backup ||
                                      occupant->view->spec.priority >= blocked.view->spec.priority)) {
        release_tunnel(*occupant);
      }
    }
    return has_room();
  }

  void release_tunnel(PlannedTunnel& tunnel) {
    undo_log_.emplace_back(&tunnel, exchange_links(tunnel, {}));
    if (!tunnel.is_down_in_backup) {
      unplaced_.push_back(&tunnel);
    }
  }

  LinkPath exchange_links(PlannedTunnel& tunnel, LinkPath links) {
    for (const LinkView* link : tunnel.links) {
      deltas_mbps_[link] -= tunnel.view->spec.bandwidth_mbps;
    }
    for (const LinkView* link : links) {
      deltas_mbps_[link] += tunnel.view->spec.bandwidth_mbps;
    }
    return std::exchange(tunnel.links, std::move(links));
  }

  const NetworkState& network_;
  DiversityGroups groups_;
  bool respects_priorities_ = false;
  std::map<TunnelName, PlannedTunnel> tunnels_;
  std::map<const LinkView*, std::vector<PlannedTunnel*>> occupants_;  // In the order of release.
  std::map<const LinkView*, Mbps> deltas_mbps_;                       // Added to LinkView::reserved_mbps.
  // Of the running try_placement: the released tunnels that need a path, and each tunnel's former links.
  std::vector<PlannedTunnel*> unplaced_;
  std::vector<std::pair<PlannedTunnel*, LinkPath>> undo_log_;
};

}  // namespace

ReleasePlan plan_releases(const NetworkState& network, const std::set<TunnelName>& restored,
                          const TunnelPaths& backup_paths, std::span<const TunnelName> off_path_tunnels) {
  const auto place_tunnels = [off_path_tunnels](ReleasePlanner& planner, bool respects_priorities) {
    planner.place_down_tunnels(respects_priorities);
    for (const TunnelName& name : off_path_tunnels) {
      planner.place_up_tunnel(name);
    }
  };
  ReleasePlanner planner(network, restored, backup_paths);
  place_tunnels(planner, /*respects_priorities=*/false);
  const std::vector<TunnelName> preempting_tunnels = planner.list_preempting_tunnels();
  if (preempting_tunnels.empty()) {
    return planner.make_plan();
  }
  planner.place_obstacles(preempting_tunnels);
  if (planner.list_preempting_tunnels().empty()) {
    return planner.make_plan();
  }
  // The network has changed since the backup, and the priorities decide.
  ReleasePlanner cautious_planner(network, restored, backup_paths);
  place_tunnels(cautious_planner, /*respects_priorities=*/true);
  return cautious_planner.make_plan();
}

}  // namespace pomona

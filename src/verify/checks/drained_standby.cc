#include "verify/checks/drained_standby.h"

#include "verify/checks/path_search.h"

namespace pomona::verify {
namespace {

constexpr std::uint64_t kMinGainPercent = 1;  // Of a reoptimization.

struct PartnerPath {
  Path path;
  Diversity diversity;
};

// A tunnel that is up.
struct ResolvedTunnel {
  const TunnelView* view = nullptr;
  RouterIndex head_end = 0;
  RouterIndex tail_end = 0;
  Path path;
  Path standby_path;
  std::vector<PartnerPath> partner_paths;

  [[nodiscard]] bool holds_direction(DirectionIndex direction) const {
    return std::ranges::count(path, direction) + std::ranges::count(standby_path, direction) > 0;
  }
};

using FreeBandwidths = std::vector<Mbps>;  // By direction.

void add_routed_tunnels(const NetworkGraph& graph, RouterIndex head_end, std::span<const TunnelView> views,
                        std::vector<ResolvedTunnel>& tunnels) {
  std::map<std::string_view, std::size_t> indexes;
  for (const TunnelView& view : views) {
    const std::optional<RouterIndex> tail_end = graph.find_router(view.spec.tail_end);
    if (Path path = graph.resolve_path(head_end, view.path).value_or(Path()); tail_end && !path.empty()) {
      indexes.emplace(view.name, tunnels.size());
      tunnels.push_back({&view, head_end, *tail_end, std::move(path),
                         graph.resolve_path(head_end, view.standby_path).value_or(Path())});
    }
  }
  for (const auto& [name, index] : indexes) {
    const Constraints& constraints = tunnels[index].view->spec.constraints;
    if (const auto partner = indexes.find(constraints.diverse_from); partner != indexes.end()) {
      for (const auto& [own, other] :
           {std::pair(index, partner->second), std::pair(partner->second, index)}) {
        tunnels[own].partner_paths.push_back({tunnels[other].path, constraints.diversity});
        tunnels[own].partner_paths.push_back({tunnels[other].standby_path, constraints.diversity});
      }
    }
  }
}

class DrainAnalysis {
 public:
  DrainAnalysis(const NetworkGraph& graph, const NetworkSnapshot& snapshot, const ReportedLinks& links)
      : graph_(graph), snapshot_(snapshot), links_(links) {
    for (RouterIndex router = 0; router < snapshot.size(); ++router) {
      add_routed_tunnels(graph, router, snapshot[router].get_tunnels(), tunnels_);
    }
    for (DirectionIndex direction = 0; direction < graph.get_direction_count(); ++direction) {
      free_mbps_.push_back(links.get_free_bandwidth(direction));
    }
  }

  [[nodiscard]] std::set<TunnelName> list_blocked_standbys() const {
    std::set<TunnelName> names;
    std::optional<FreeBandwidths> undrained_mbps;
    for (const ResolvedTunnel& tunnel : tunnels_) {
      if (!tunnel.view->is_up || !tunnel.view->standby_reason ||
          has_standby(tunnel, free_mbps_, /*uses_drained=*/false)) {
        continue;
      }
      if (has_standby(tunnel, free_mbps_, /*uses_drained=*/true) ||
          has_standby(tunnel, undrained_mbps ? *undrained_mbps : undrained_mbps.emplace(predict_undrain()),
                      /*uses_drained=*/true)) {
        names.insert({graph_.get_router_name(tunnel.head_end), tunnel.view->name});
      }
    }
    return names;
  }

 private:
  [[nodiscard]] bool has_room(const ResolvedTunnel& tunnel, const FreeBandwidths& free_mbps,
                              DirectionIndex direction) const {
    const RouterIndex router = graph_.get_direction(direction).to;
    const auto shares_partner_risk = [&](const PartnerPath& partner) {
      return shares_risk(graph_, direction, partner.path) ||
             (partner.diversity == Diversity::kNode && router != tunnel.tail_end &&
              is_transit_router(graph_, router, partner.path));
    };
    return links_.is_up_at_both_ends(direction) &&
           std::ranges::none_of(tunnel.partner_paths, shares_partner_risk) &&
           (free_mbps[direction] >= tunnel.view->spec.bandwidth_mbps || tunnel.holds_direction(direction));
  }

  // These two require that `direction` is up at both ends.
  [[nodiscard]] bool admits_optional_move(const ResolvedTunnel& tunnel, const FreeBandwidths& free_mbps,
                                          DirectionIndex direction) const {
    const LinkView& link = *links_.find_view(direction);
    const Mbps reserved_mbps = link.reservable_mbps - free_mbps[direction] + tunnel.view->spec.bandwidth_mbps;
    return !link.is_unstable && !links_.find_view(get_reverse_direction(direction))->is_unstable &&
           graph_.compute_excess(direction, link.load_mbps + reserved_mbps) == 0;
  }

  [[nodiscard]] bool is_drained(const ResolvedTunnel& tunnel, DirectionIndex direction) const {
    const RouterIndex router = graph_.get_direction(direction).to;
    const auto& status = snapshot_[router].status;
    return links_.find_view(direction)->is_drained ||
           links_.find_view(get_reverse_direction(direction))->is_drained ||
           (router != tunnel.tail_end && status &&
            std::ranges::count(status->drains, Drain{DrainKind::kRouter, graph_.get_router_name(router)}) >
                0);
  }

  [[nodiscard]] bool has_standby(const ResolvedTunnel& tunnel, const FreeBandwidths& free_mbps,
                                 bool uses_drained) const {
    const auto is_usable = [&](DirectionIndex direction) {
      return has_room(tunnel, free_mbps, direction) && (uses_drained || !is_drained(tunnel, direction));
    };
    const Constraints& constraints = tunnel.view->spec.constraints;
    return find_standby_path(graph_, tunnel.path, constraints, is_usable) ||
           has_protected_pair(graph_, tunnel.head_end, tunnel.tail_end, constraints, is_usable);
  }

  // Returns the active path, followed by any standby path, to which an undrain would move `tunnel`. The
  // result is empty unless they are shorter than its present ones, and use a drained element.
  [[nodiscard]] Path find_return_paths(const ResolvedTunnel& tunnel, const FreeBandwidths& free_mbps) const {
    const auto is_usable = [&](DirectionIndex direction) {
      return has_room(tunnel, free_mbps, direction) &&
             (tunnel.holds_direction(direction) || admits_optional_move(tunnel, free_mbps, direction));
    };
    const auto is_shorter = [&](const Path& path, const Path& present_path) {
      return graph_.compute_metric(path) * 100 <
             graph_.compute_metric(present_path) * (100 - kMinGainPercent);
    };
    const Constraints& constraints = tunnel.view->spec.constraints;
    Path paths = find_path(graph_, tunnel.head_end, tunnel.tail_end, constraints, is_usable).value_or(Path());
    const bool has_shorter_active_path = !paths.empty() && is_shorter(paths, tunnel.path);
    if (!tunnel.standby_path.empty()) {
      paths = has_shorter_active_path ? paths : tunnel.path;
      const std::optional<Path> standby_path = find_standby_path(graph_, paths, constraints, is_usable);
      if (!standby_path || (!has_shorter_active_path && !is_shorter(*standby_path, tunnel.standby_path))) {
        return {};
      }
      paths.insert(paths.end(), standby_path->begin(), standby_path->end());
    } else if (!has_shorter_active_path) {
      return {};
    }
    return std::ranges::any_of(paths,
                               [&](DirectionIndex direction) {
                                 return links_.is_up_at_both_ends(direction) && is_drained(tunnel, direction);
                               })
               ? paths
               : Path();
  }

  // Returns what is free once the tunnels that drains keep off their shortest paths have moved there.
  [[nodiscard]] FreeBandwidths predict_undrain() const {
    FreeBandwidths free_mbps = free_mbps_;
    if (std::ranges::all_of(snapshot_, [](const RouterSnapshot& router) {
          return !router.status || router.status->drains.empty();
        })) {
      return free_mbps;
    }
    std::map<RouterIndex, std::vector<std::int64_t>> distances;  // By head-end. They spare most searches.
    for (const ResolvedTunnel& tunnel : tunnels_) {
      if (!distances.contains(tunnel.head_end)) {
        distances[tunnel.head_end] =
            compute_distances(graph_, std::span(&tunnel.head_end, 1), Weight::kMetric,
                              [](DirectionIndex /*direction*/) { return true; });
      }
      if (tunnel.view->standby_reason ||
          (tunnel.standby_path.empty() &&
           std::cmp_equal(graph_.compute_metric(tunnel.path), distances[tunnel.head_end][tunnel.tail_end]))) {
        continue;
      }
      const auto add_bandwidth = [&](const Path& path, Mbps sign) {
        for (const DirectionIndex direction : path) {
          free_mbps[direction] += sign * tunnel.view->spec.bandwidth_mbps;
        }
      };
      if (const Path paths = find_return_paths(tunnel, free_mbps); !paths.empty()) {
        add_bandwidth(tunnel.path, 1);
        add_bandwidth(tunnel.standby_path, 1);
        add_bandwidth(paths, -1);
      }
    }
    return free_mbps;
  }

  const NetworkGraph& graph_;
  const NetworkSnapshot& snapshot_;
  const ReportedLinks& links_;
  std::vector<ResolvedTunnel> tunnels_;
  FreeBandwidths free_mbps_;
};

}  // namespace

std::set<TunnelName> list_drain_blocked_standbys(const NetworkGraph& graph, const NetworkSnapshot& snapshot,
                                                 const ReportedLinks& links) {
  const auto lacks_standby = [](const RouterSnapshot& router) {
    return std::ranges::any_of(router.get_tunnels(),
                               [](const TunnelView& view) { return view.standby_reason.has_value(); });
  };
  return std::ranges::any_of(snapshot, lacks_standby)
             ? DrainAnalysis(graph, snapshot, links).list_blocked_standbys()
             : std::set<TunnelName>();
}

}  // namespace pomona::verify

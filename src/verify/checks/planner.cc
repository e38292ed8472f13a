#include "verify/checks/planner.h"

#include <map>

namespace pomona::verify {
namespace {

Mbps compute_excess(const NetworkGraph& graph, const LinkUsage& usage, DirectionIndex direction,
                    Mbps added_mbps = 0) {
  return graph.compute_excess(direction,
                              usage.reserved_mbps[direction] + usage.load_mbps[direction] + added_mbps);
}

class CongestionPlanner {
 public:
  CongestionPlanner(const NetworkGraph& graph, std::span<const RoutedTunnel> tunnels, LinkUsage& usage)
      : graph_(graph), tunnels_(tunnels), usage_(usage), set_(graph, tunnels), is_moved_(tunnels.size()) {}

  void relieve_direction(DirectionIndex direction, std::vector<std::size_t> candidates) {
    std::erase_if(candidates, [&](std::size_t index) { return is_moved_[index]; });
    while (!candidates.empty()) {
      const Mbps excess_mbps = compute_excess(graph_, usage_, direction);
      if (excess_mbps == 0) {
        return;
      }
      // Within the lowest priority: the smallest tunnel that covers the excess, or else the largest.
      const auto best = std::ranges::min_element(candidates, {}, [&](std::size_t index) {
        const RoutedTunnel& tunnel = tunnels_[index];
        return std::tuple(kLowestPriority - tunnel.priority, tunnel.bandwidth_mbps < excess_mbps,
                          std::abs(tunnel.bandwidth_mbps - excess_mbps));
      });
      move_tunnel(*best, direction);
      candidates.erase(best);
    }
  }

  std::vector<Reroute> take_moves() { return std::move(moves_); }

 private:
  void move_tunnel(std::size_t index, DirectionIndex congested) {
    const RoutedTunnel& tunnel = tunnels_[index];
    usage_.add_reservation(tunnel.path, -tunnel.bandwidth_mbps);
    const auto stays_uncongested = [&](DirectionIndex direction) {
      return usage_.has_capacity(graph_, direction, tunnel.bandwidth_mbps) &&
             compute_excess(graph_, usage_, direction, tunnel.bandwidth_mbps) == 0;
    };
    auto path = set_.find_path(index, stays_uncongested);
    if (!path) {
      // Remaining on another congested direction adds no excess.
      path = set_.find_path(index, [&](DirectionIndex direction) {
        return stays_uncongested(direction) ||
               (direction != congested && std::ranges::count(tunnel.path, direction) > 0);
      });
    }
    usage_.add_reservation(path.value_or(tunnel.path), tunnel.bandwidth_mbps);
    if (path) {
      is_moved_[index] = true;
      set_.set_path(index, *path);
      moves_.push_back({index, std::move(path)});
    }
  }

  const NetworkGraph& graph_;
  std::span<const RoutedTunnel> tunnels_;
  LinkUsage& usage_;
  TunnelSet set_;
  std::vector<bool> is_moved_;
  std::vector<Reroute> moves_;
};

}  // namespace

void LinkUsage::add_reservation(const Path& path, Mbps bandwidth_mbps) {
  for (const DirectionIndex direction : path) {
    reserved_mbps[direction] += bandwidth_mbps;
  }
}

bool LinkUsage::has_capacity(const NetworkGraph& graph, DirectionIndex direction, Mbps bandwidth_mbps) const {
  return is_live[get_link_index(direction)] &&
         reserved_mbps[direction] + bandwidth_mbps <= graph.get_direction(direction).reservable_mbps;
}

std::vector<std::optional<Duration>> compute_floors(const NetworkGraph& graph,
                                                    std::span<const RoutedTunnel> tunnels,
                                                    const std::vector<bool>& is_live,
                                                    std::span<const LinkIndex> failed_links) {
  const auto compute_delays = [&](std::span<const RouterIndex> sources) {
    return compute_distances(graph, sources, Weight::kDelayUs,
                             [&](DirectionIndex direction) { return is_live[get_link_index(direction)]; });
  };
  std::vector<RouterIndex> link_ends;
  for (const LinkIndex link : failed_links) {
    link_ends.push_back(graph.get_direction(2 * link).from);
    link_ends.push_back(graph.get_direction(2 * link).to);
  }
  const std::vector<std::int64_t> notice_us = compute_delays(link_ends);

  std::map<RouterIndex, std::vector<std::size_t>> by_head_end;
  for (std::size_t index = 0; index < tunnels.size(); ++index) {
    by_head_end[tunnels[index].head_end].push_back(index);
  }
  std::vector<std::optional<Duration>> floors(tunnels.size());
  for (const auto& [head_end, indices] : by_head_end) {
    const std::vector<std::int64_t> delays_us = compute_delays({&head_end, 1});
    for (const std::size_t index : indices) {
      const std::int64_t one_way_us = delays_us[tunnels[index].tail_end];
      if (one_way_us != kUnreachable && notice_us[head_end] != kUnreachable) {
        floors[index] = Duration(notice_us[head_end] + (2 * one_way_us));
      }
    }
  }
  return floors;
}

std::vector<Reroute> plan_congestion_relief(const NetworkGraph& graph, std::span<const RoutedTunnel> tunnels,
                                            LinkUsage& usage) {
  // Ordered by descending excess.
  std::map<std::pair<Mbps, DirectionIndex>, std::vector<std::size_t>, std::greater<>> candidates;
  for (std::size_t index = 0; index < tunnels.size(); ++index) {
    for (const DirectionIndex direction : tunnels[index].path) {
      if (const Mbps excess_mbps = compute_excess(graph, usage, direction); excess_mbps > 0) {
        candidates[{excess_mbps, direction}].push_back(index);
      }
    }
  }
  CongestionPlanner planner(graph, tunnels, usage);
  for (auto& [key, indices] : candidates) {
    planner.relieve_direction(key.second, std::move(indices));
  }
  return planner.take_moves();
}

Mbps compute_total_excess(const NetworkGraph& graph, const LinkUsage& usage) {
  Mbps total_mbps = 0;
  for (DirectionIndex direction = 0; direction < graph.get_direction_count(); ++direction) {
    total_mbps += compute_excess(graph, usage, direction);
  }
  return total_mbps;
}

}  // namespace pomona::verify

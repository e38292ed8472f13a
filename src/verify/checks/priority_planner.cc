#include "verify/checks/priority_planner.h"

#include <set>

namespace pomona::verify {
namespace {

class PriorityPlanner {
 public:
  PriorityPlanner(const NetworkGraph& graph, std::span<const RoutedTunnel> tunnels, LinkUsage usage)
      : graph_(graph),
        tunnels_(tunnels),
        usage_(std::move(usage)),
        set_(graph, tunnels),
        holders_(graph.get_direction_count()),
        held_mbps_(graph.get_direction_count()),
        partition_ids_(graph.get_router_count()) {
    const auto is_live = [this](DirectionIndex direction) -> bool {
      return usage_.is_live[get_link_index(direction)];
    };
    for (const std::vector<RouterIndex>& partition : find_partitions(graph, is_live)) {
      for (const RouterIndex router : partition) {
        partition_ids_[router] = partition.front();
      }
    }
  }

  RestorationPlan compute_plan(bool may_preempt) {
    for (std::size_t index = 0; index < tunnels_.size(); ++index) {
      add_holder(index, 1);
    }
    for (std::size_t index = 0; index < tunnels_.size(); ++index) {
      if (!std::ranges::all_of(tunnels_[index].path, [&](DirectionIndex direction) -> bool {
            return usage_.is_live[get_link_index(direction)];
          })) {
        release_tunnel(index);
        plan_.net_mbps += tunnels_[index].bandwidth_mbps;
      }
    }
    // A victim has a lower priority than every tunnel placed so far, so none is placed twice.
    while (!queue_.empty()) {
      place_tunnel(std::get<std::size_t>(queue_.extract(queue_.begin()).value()), may_preempt);
    }
    return std::move(plan_);
  }

 private:
  void add_holder(std::size_t index, Mbps sign) {
    for (const DirectionIndex direction : set_.get_path(index)) {
      held_mbps_[direction].at(tunnels_[index].priority) += sign * tunnels_[index].bandwidth_mbps;
      if (sign > 0) {
        holders_[direction].push_back(index);
      } else {
        std::erase(holders_[direction], index);
      }
    }
  }

  void release_tunnel(std::size_t index) {
    add_holder(index, -1);
    usage_.add_reservation(set_.get_path(index), -tunnels_[index].bandwidth_mbps);
    set_.set_path(index, {});
    queue_.emplace(tunnels_[index].priority, -tunnels_[index].bandwidth_mbps, index);
  }

  [[nodiscard]] std::optional<Path> find_tunnel_path(std::size_t index, bool may_preempt) const {
    const RoutedTunnel& tunnel = tunnels_[index];
    // After the loss of a machine, tens of thousands of searches would each visit the whole graph.
    if (partition_ids_[tunnel.head_end] != partition_ids_[tunnel.tail_end]) {
      return std::nullopt;
    }
    auto path = set_.find_path(index, [&](DirectionIndex direction) {
      return usage_.has_capacity(graph_, direction, tunnel.bandwidth_mbps);
    });
    if (path || !may_preempt || tunnel.priority == kLowestPriority) {
      return path;
    }
    return set_.find_path(index, [&](DirectionIndex direction) {
      Mbps needed_mbps = tunnel.bandwidth_mbps;
      for (const Mbps held_mbps : std::span(held_mbps_[direction]).subspan(tunnel.priority + 1)) {
        needed_mbps -= held_mbps;
      }
      return usage_.has_capacity(graph_, direction, needed_mbps);
    });
  }

  void place_tunnel(std::size_t index, bool may_preempt) {
    const RoutedTunnel& tunnel = tunnels_[index];
    std::optional<Path> path = find_tunnel_path(index, may_preempt);
    if (path) {
      for (const DirectionIndex direction : *path) {
        preempt_victims(direction, tunnel.bandwidth_mbps);
      }
      usage_.add_reservation(*path, tunnel.bandwidth_mbps);
      set_.set_path(index, *path);
    } else {
      plan_.net_mbps -= tunnel.bandwidth_mbps;
    }
    plan_.reroutes.push_back({index, std::move(path)});
  }

  // Within the lowest priority: the smallest tunnel that frees enough, or else the largest.
  void preempt_victims(DirectionIndex direction, Mbps bandwidth_mbps) {
    while (!usage_.has_capacity(graph_, direction, bandwidth_mbps)) {
      const Mbps missing_mbps =
          usage_.reserved_mbps[direction] + bandwidth_mbps - graph_.get_direction(direction).reservable_mbps;
      release_tunnel(std::ranges::min(holders_[direction], {}, [&](std::size_t index) {
        const RoutedTunnel& victim = tunnels_[index];
        return std::tuple(kLowestPriority - victim.priority, victim.bandwidth_mbps < missing_mbps,
                          std::abs(victim.bandwidth_mbps - missing_mbps));
      }));
    }
  }

  const NetworkGraph& graph_;
  std::span<const RoutedTunnel> tunnels_;
  LinkUsage usage_;
  TunnelSet set_;
  // By direction: the tunnels that are still on their first path, and their bandwidth by priority.
  std::vector<std::vector<std::size_t>> holders_;
  std::vector<std::array<Mbps, kPriorityCount>> held_mbps_;
  std::vector<RouterIndex> partition_ids_;  // By router.
  std::set<std::tuple<Priority, Mbps, std::size_t>> queue_;
  RestorationPlan plan_;
};

}  // namespace

RestorationPlan plan_by_priority(const NetworkGraph& graph, std::span<const RoutedTunnel> tunnels,
                                 LinkUsage usage, bool may_preempt) {
  return PriorityPlanner(graph, tunnels, std::move(usage)).compute_plan(may_preempt);
}

}  // namespace pomona::verify

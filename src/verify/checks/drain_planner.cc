#include "verify/checks/drain_planner.h"

#include <fmt/core.h>

namespace pomona::verify {
namespace {

// Returns the constraints one step at a time: each step adds one to the previous step's, and names it.
std::vector<std::pair<Constraints, Reason>> list_constraint_steps(const Constraints& all) {
  std::vector<std::pair<Constraints, Reason>> steps{{{}, {ReasonCode::kDrained, "exists"}}};
  const auto add_step = [&](auto field, ReasonCode code, std::string requirement) {
    if (Constraints constraints = steps.back().first; constraints.*field != all.*field) {
      constraints.*field = all.*field;
      steps.emplace_back(std::move(constraints), Reason{code, std::move(requirement)});
    }
  };
  add_step(&Constraints::include_admin_groups, ReasonCode::kAdminGroup, "meets include_admin_groups");
  add_step(&Constraints::exclude_admin_groups, ReasonCode::kAdminGroup, "meets exclude_admin_groups");
  add_step(&Constraints::exclude_srlgs, ReasonCode::kExcludedSrlg, "meets exclude_srlgs");
  add_step(&Constraints::explicit_hops, ReasonCode::kExplicitHop, "visits explicit_hops");
  add_step(&Constraints::max_hops, ReasonCode::kMaxHops,
           fmt::format("meets max_hops {}", all.max_hops.value_or(0)));
  add_step(&Constraints::max_delay, ReasonCode::kMaxDelay,
           fmt::format("meets max_delay_us {}", all.max_delay.value_or(Duration()).count()));
  return steps;
}

class DrainPlanner {
 public:
  DrainPlanner(const NetworkGraph& graph, std::span<const RoutedTunnel> tunnels, LinkUsage usage,
               const std::set<RouterIndex>& drained_routers)
      : graph_(graph),
        tunnels_(tunnels),
        usage_(std::move(usage)),
        drained_routers_(drained_routers),
        set_(graph, tunnels) {}

  // Returns whether the tunnel found a path.
  bool move_tunnel(std::size_t index) {
    const RoutedTunnel& tunnel = tunnels_[index];
    usage_.add_reservation(tunnel.path, -tunnel.bandwidth_mbps);
    const auto path = set_.find_path(index, [&](DirectionIndex direction) {
      return is_undrained(tunnel, direction) && usage_.has_capacity(graph_, direction, tunnel.bandwidth_mbps);
    });
    set_.set_path(index, path.value_or(tunnel.path));
    usage_.add_reservation(set_.get_path(index), tunnel.bandwidth_mbps);
    return path.has_value();
  }

  // Names the first requirement that no path meets together with the earlier ones. Bandwidth is the last, so
  // it is the reason only if freeing some would help.
  [[nodiscard]] Reason explain_blocked_tunnel(std::size_t index) const {
    const RoutedTunnel& tunnel = tunnels_[index];
    const auto is_usable = [&](DirectionIndex direction) { return is_undrained(tunnel, direction); };
    const auto make_reason = [&](ReasonCode code, std::string_view requirement) {
      return Reason{code, fmt::format("no undrained path to {} {}", graph_.get_router_name(tunnel.tail_end),
                                      requirement)};
    };
    for (const auto& [constraints, reason] : list_constraint_steps(tunnel.constraints)) {
      if (!find_path(graph_, tunnel.head_end, tunnel.tail_end, constraints, is_usable)) {
        return make_reason(reason.code, reason.message);
      }
    }
    if (!set_.find_path(index, is_usable)) {
      return make_reason(ReasonCode::kDiversity,
                         "is diverse from " + tunnels_[set_.get_partners(index).front()].name);
    }
    return make_reason(ReasonCode::kInsufficientBandwidth,
                       fmt::format("has {} Mbit/s free", tunnel.bandwidth_mbps));
  }

 private:
  [[nodiscard]] bool is_undrained(const RoutedTunnel& tunnel, DirectionIndex direction) const {
    const RouterIndex next_router = graph_.get_direction(direction).to;
    return usage_.is_live[get_link_index(direction)] &&
           (next_router == tunnel.tail_end || !drained_routers_.contains(next_router));
  }

  const NetworkGraph& graph_;
  std::span<const RoutedTunnel> tunnels_;
  LinkUsage usage_;
  const std::set<RouterIndex>& drained_routers_;
  TunnelSet set_;
};

}  // namespace

std::map<std::size_t, Reason> plan_drain(const NetworkGraph& graph, std::span<const RoutedTunnel> tunnels,
                                         std::vector<std::size_t> indices, LinkUsage usage,
                                         const std::set<RouterIndex>& drained_routers) {
  DrainPlanner planner(graph, tunnels, std::move(usage), drained_routers);
  std::ranges::stable_sort(indices, {}, [&](std::size_t index) {
    return std::pair(tunnels[index].priority, -tunnels[index].bandwidth_mbps);
  });
  // A move frees bandwidth and risks that an earlier tunnel may have needed.
  while (std::erase_if(indices, [&](std::size_t index) { return planner.move_tunnel(index); }) > 0) {
  }
  std::map<std::size_t, Reason> reasons;
  for (const std::size_t index : indices) {
    reasons[index] = planner.explain_blocked_tunnel(index);
  }
  return reasons;
}

}  // namespace pomona::verify

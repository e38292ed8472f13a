#include "prediction/failure_runs.h"

#include <algorithm>

#include "prediction/random_schedule.h"

namespace pomona {

FailureRuns::FailureRuns(const NetworkModel& initial, HeadEndModel& head_ends, const Failure& failure)
    : initial_(initial), head_ends_(head_ends), failure_{list_failed_edges(initial.get_graph(), failure)} {
  std::set<TunnelIndex> indexes;
  for (const EdgeIndex edge : failure_.edges) {
    indexes.insert(initial.get_tunnels_on(edge).begin(), initial.get_tunnels_on(edge).end());
  }
  for (const TunnelIndex index : indexes) {
    const TunnelView& view = *initial.get_tunnels()[index].view;
    const bool is_terminated =
        failure.routers.contains(view.head_end) || failure.routers.contains(view.spec.tail_end);
    (is_terminated ? terminated_ : affected_).push_back(index);
  }
  head_ends.restart(failure_.edges);
}

std::vector<TunnelIndex> FailureRuns::list_lost_tunnels() const {
  std::vector<TunnelIndex> indexes = head_ends_.list_down_tunnels();
  // A terminated tunnel may be preempted before its release.
  std::erase_if(indexes, [this](TunnelIndex index) {
    return initial_.get_tunnels()[index].edges.empty() || std::ranges::binary_search(terminated_, index);
  });
  return indexes;
}

// The repairs come before any release. Each other tunnel then tries its planned route without preemption.
void FailureRuns::run_nominally() {
  absl::flat_hash_map<TunnelIndex, EdgeList> planned_routes;
  std::set<TunnelIndex> postponed;  // The plan has no capacity for them, so they search after all others.
  const std::vector<PlannedTunnel> plan = compute_plan();
  for (std::size_t position = 0; position < plan.size(); ++position) {
    const PlannedTunnel& entry = plan[position];
    const TunnelIndex index = affected_[position];
    if (entry.choice.outcome == PlanOutcome::kBypass) {
      head_ends_.signal_path({index}, entry.make_planned_path());
    } else if (entry.choice.outcome == PlanOutcome::kNoCapacity) {
      postponed.insert(index);
    } else if (entry.choice.outcome == PlanOutcome::kNewPath) {
      planned_routes[index] = entry.make_planned_path();
    }
  }
  release_cut_tunnels();
  const auto restore_tunnel = [&](TunnelIndex index) {
    if (postponed.contains(index)) {
      return false;
    }
    const auto route = planned_routes.extract(index);
    return (route && head_ends_.signal_path({index}, route.mapped())) || head_ends_.restore_tunnel(index);
  };
  // This ends, because a tunnel preempts only lower priorities.
  while (std::ranges::count_if(head_ends_.list_down_tunnels(), restore_tunnel) > 0 ||
         !std::exchange(postponed, {}).empty()) {
  }
  for (const TunnelIndex index : list_switched_tunnels()) {
    head_ends_.build_standby(index);
  }
}

void FailureRuns::run_at_random() {
  RandomSchedule schedule(head_ends_);
  for (const auto* indexes : {&affected_, &terminated_}) {
    for (const TunnelIndex index : *indexes) {
      schedule.schedule_review(index);
    }
  }
  const double repair_probability = 2 * head_ends_.draw_fraction();
  schedule.run_until_stable([&](TunnelIndex index) {
    const ModelTunnel& tunnel = model_.get_tunnels()[index];
    if (std::ranges::binary_search(terminated_, index)) {
      release_terminated_tunnel(index);
    } else if ((is_cut(tunnel.edges) || is_cut(tunnel.standby_edges)) &&
               (!is_repairable(index) || head_ends_.draw_fraction() > repair_probability ||
                !head_ends_.repair_tunnel(index))) {
      release_cut_paths(index);
    }
    return true;
  });
}

void FailureRuns::run_in_order(std::span<const TunnelIndex> order, Mbps waste_percent,
                               const std::function<void()>& inspect_outcome) {
  head_ends_.start_ordered_run();
  std::vector<std::pair<EdgeIndex, Mbps>> waste;
  const auto add_waste = [&](TunnelIndex index) {
    const ModelTunnel& tunnel = model_.get_tunnels()[index];
    for (const EdgeIndex edge : tunnel.list_held_edges()) {
      const Mbps waste_mbps = std::min<Mbps>(tunnel.view->spec.bandwidth_mbps * waste_percent / 100,
                                             model_.get_graph().get_edge(edge).free_mbps);
      if (waste_mbps > 0 && !initial_.get_tunnels()[index].holds(edge)) {
        model_.add_reservation(edge, 0, waste_mbps);
        waste.emplace_back(edge, waste_mbps);
      }
    }
    return true;
  };
  const auto restore_tunnel = [&](TunnelIndex index) {
    return model_.get_tunnels()[index].edges.empty() && head_ends_.restore_tunnel(index) && add_waste(index);
  };
  for (const TunnelIndex index : order) {
    if (is_repairable(index) && head_ends_.repair_tunnel(index)) {
      add_waste(index);
    }
  }
  release_cut_tunnels();
  for (const TunnelIndex index : list_switched_tunnels()) {
    if (head_ends_.build_standby(index)) {
      add_waste(index);
    }
  }
  std::ranges::for_each(order, restore_tunnel);
  while (std::ranges::count_if(head_ends_.list_down_tunnels(), restore_tunnel) > 0) {
  }
  inspect_outcome();
  for (const auto& [edge, waste_mbps] : waste) {
    model_.add_reservation(edge, 0, -waste_mbps);
  }
}

bool FailureRuns::is_cut(std::span<const EdgeIndex> edges) const {
  return find_lost_range(head_ends_.get_view(), {}, edges).end > 0;
}

std::vector<TunnelIndex> FailureRuns::list_switched_tunnels() const {
  std::vector<TunnelIndex> indexes;
  std::ranges::copy_if(head_ends_.get_changed_tunnels(), std::back_inserter(indexes),
                       [this](TunnelIndex index) { return model_.get_tunnels()[index].lacks_standby(); });
  model_.sort_for_setup(indexes);
  return indexes;
}

// A tunnel that another one names as its partner may have an LSP from before that.
bool FailureRuns::is_repairable(TunnelIndex index) const {
  const Constraints& constraints = model_.get_tunnels()[index].view->spec.constraints;
  return constraints.diverse_from.empty() && constraints.explicit_hops.empty() &&
         !model_.get_tunnels()[index].is_protected();
}

// Returns an entry for each of `affected_`.
std::vector<PlannedTunnel> FailureRuns::compute_plan() {
  std::vector<PlannedTunnel> tunnels;
  for (const auto* indexes : {&affected_, &terminated_}) {
    for (const TunnelIndex index : *indexes) {
      const ModelTunnel& tunnel = model_.get_tunnels()[index];
      const std::vector<EdgeIndex>& edges = is_cut(tunnel.edges) ? tunnel.edges : tunnel.standby_edges;
      tunnels.push_back({.id = tunnel.id,
                         .bandwidth_mbps = tunnel.view->spec.bandwidth_mbps,
                         .priority = tunnel.view->spec.priority,
                         .is_head_end_routed = tunnel.is_head_end_routed() || indexes == &terminated_,
                         .constraints = tunnel.constraints,
                         .current_edges = {edges.begin(), edges.end()}});
    }
  }
  Placement placement(model_.get_graph(), head_ends_.get_finder(), failure_, list_addresses(tunnels));
  for (WorkBudget budget; !placement.run_step(budget); budget.begin_slice()) {
  }
  tunnels.resize(affected_.size());
  return tunnels;
}

// As an unsaved tunnel, it searches for no path.
void FailureRuns::release_terminated_tunnel(TunnelIndex index) {
  head_ends_.replace_request(index, *model_.get_tunnels()[index].view, /*is_saved=*/false);
}

void FailureRuns::release_cut_tunnels() {
  std::ranges::for_each(terminated_, std::bind_front(&FailureRuns::release_terminated_tunnel, this));
  std::ranges::for_each(affected_, std::bind_front(&FailureRuns::release_cut_paths, this));
}

void FailureRuns::release_cut_paths(TunnelIndex index) {
  head_ends_.release_lost_paths(index, [this](EdgeIndex edge) { return is_cut({&edge, 1}); });
}

}  // namespace pomona

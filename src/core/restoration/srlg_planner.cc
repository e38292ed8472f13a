#include "core/restoration/srlg_planner.h"

#include <algorithm>

#include "core/restoration/planner_election.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;

// Lets the other inventories and the bandwidth records of the same changes arrive.
constexpr Duration kGatherTime = milliseconds(200);
constexpr Duration kGatherJitter = milliseconds(100);
constexpr Duration kDriftCheckInterval = milliseconds(500);
constexpr int kMaxPostponementCount = 20;
constexpr std::size_t kPlansPerWorkUnit = 16;
// An expansion takes about 0.25 us, so beyond a burst of 0.8 s, planning takes a quarter of a core.
constexpr std::int64_t kExpansionBurstCount = 3'200'000;
constexpr Duration kExpansionRefillInterval = std::chrono::microseconds(1);
// A computation that paused for tokens would be out of date when it ended, so none starts with fewer.
constexpr std::int64_t kMinStartExpansionCount = kExpansionBurstCount / 2;
constexpr Mbps kDriftTolerancePercent = 2;
// A link that can no longer hold its share makes planned setups fail, which is worse than an unplanned
// tunnel.
constexpr Mbps kShortfallWeight = 4;

Mbps get_drift_tolerance(const PlanResult& result) {
  return std::max(result.total_mbps * kDriftTolerancePercent / 100, result.largest_mbps);
}

}  // namespace

SrlgPlanner::SrlgPlanner(Context& context, TeDatabase& ted)
    : context_(context), ted_(ted), expansion_budget_(kExpansionBurstCount, kExpansionRefillInterval) {}

void SrlgPlanner::handle_inventory(GroupId srlg, const wire::LinkInventory& inventory, std::string payload) {
  const std::pair key{RouterId{inventory.owner()}, LinkId{inventory.link()}};
  const EdgeList edges = ted_.resolve_route(key.first, {key.second});
  if (edges.empty() || std::ranges::count(ted_.get_srlg_index().list_srlgs(edges.front()), srlg) == 0) {
    return;
  }
  Plan& plan = plans_[srlg];
  std::size_t hop_count = 0;
  for (const wire::LinkInventory::Tunnel& tunnel : inventory.tunnels()) {
    hop_count += static_cast<std::size_t>(tunnel.route_size());
  }
  plan.has_new_link |=
      plan.inventories
          .insert_or_assign(key,
                            EncodedInventory{std::make_shared<std::string>(std::move(payload)), hop_count})
          .second;
  plan.changed_mbps += static_cast<Mbps>(std::min<std::uint64_t>(inventory.changed_mbps(), kMaxMbps));
  schedule_if_drifted(plan);
}

void SrlgPlanner::run_due_work() {
  const TimePoint now = context_.now.monotonic;
  // Keepalives start slices often enough, so this check has no deadline of its own.
  if (!computation_ && next_drift_check_ <= now) {
    next_drift_check_ = now + kDriftCheckInterval;
    check_plans();
  }
  // Finding the next due plan reads all plans.
  for (WorkShare share(context_.budget, plans_.size() / kPlansPerWorkUnit);
       !computation_ && get_next_deadline() <= now && share.take_step();) {
    auto& [srlg, plan] =
        *std::ranges::min_element(plans_, {}, [](const auto& entry) { return entry.second.due_time; });
    handle_due_plan(srlg, plan);
  }
  if (computation_ && get_next_deadline() <= now) {
    continue_computation();
  }
}

void SrlgPlanner::continue_computation() {
  Plan& plan = plans_.at(computation_->get_srlg());
  if (plan.structure_version != ted_.get_graph().get_structure_version()) {
    computation_.reset();  // The next drift check starts it again.
    return;
  }
  const std::uint64_t first_expansion = ted_.get_finder().get_expansion_count();
  const bool is_complete = computation_->run_step(context_.budget);
  const std::uint64_t expansion_count = ted_.get_finder().get_expansion_count() - first_expansion;
  expansion_budget_.take_tokens(context_.now.monotonic, static_cast<std::int64_t>(expansion_count));
  if (is_complete) {
    ++plan_count_;
    plan.result = computation_->take_result();
    computation_.reset();
  }
}

TimePoint SrlgPlanner::get_next_deadline() const {
  if (computation_) {
    return std::max(context_.now.monotonic, expansion_budget_.get_refill_time(0));
  }
  TimePoint deadline = kNever;
  for (const auto& [srlg, plan] : plans_) {
    deadline = std::min(deadline, plan.due_time);
  }
  return std::max(deadline, expansion_budget_.get_refill_time(kMinStartExpansionCount));
}

void SrlgPlanner::check_plans() {
  const RouterId own_id = ted_.get_graph().get_node(ted_.get_own_node()).id;
  std::erase_if(plans_, [&](const auto& entry) { return elect_planner(ted_, entry.first) != own_id; });
  for (auto& [srlg, plan] : plans_) {
    schedule_if_drifted(plan);
  }
}

void SrlgPlanner::schedule_if_drifted(Plan& plan) {
  if (plan.due_time != kNever) {
    return;
  }
  const Mbps drift_mbps = measure_drift(plan);
  if (drift_mbps > get_drift_tolerance(plan.result) || plan.has_new_link ||
      plan.structure_version != ted_.get_graph().get_structure_version()) {
    plan.postponement_count = 0;
    schedule_computation(plan, drift_mbps);
  }
}

void SrlgPlanner::schedule_computation(Plan& plan, Mbps drift_mbps) {
  plan.scheduled_drift_mbps = drift_mbps;
  const TimePoint budget_time = plan.computation_budget.get_refill_time(1);
  plan.due_time =
      std::max(context_.now.monotonic + kGatherTime, budget_time) + context_.draw_jitter(kGatherJitter);
}

Mbps SrlgPlanner::measure_drift(const Plan& plan) const {
  const Graph& graph = ted_.get_graph();
  Mbps drift_mbps = plan.changed_mbps;
  if (plan.structure_version != graph.get_structure_version()) {
    return drift_mbps;
  }
  for (const EdgeAssumption& assumption : plan.result.assumptions) {
    const Edge& edge = graph.get_edge(assumption.edge);
    const Mbps free_mbps = edge.is_usable ? edge.free_mbps : 0;
    const Mbps expected_mbps = std::min(assumption.added_mbps, assumption.free_mbps);
    const Mbps expected_preferred_mbps = std::min(assumption.added_mbps, assumption.preferred_mbps);
    drift_mbps +=
        kShortfallWeight * std::max<Mbps>({0, expected_mbps - free_mbps,
                                           expected_preferred_mbps - get_preferred_mbps(graph, edge)});
    // New bandwidth matters only where the plan left tunnels out, on a link that it filled.
    if (plan.result.has_unplaced_tunnels &&
        Mbps{assumption.added_mbps} * 10 > Mbps{assumption.free_mbps} * 9) {
      drift_mbps += std::max<Mbps>(0, free_mbps - assumption.free_mbps);
    }
  }
  const bool has_relief = std::ranges::any_of(plan.result.relief_thresholds_mbps, [&](const auto& threshold) {
    return get_preferred_mbps(graph, graph.get_edge(threshold.first)) >= threshold.second;
  });
  return drift_mbps + (has_relief ? get_drift_tolerance(plan.result) + 1 : 0);
}

// While tunnels are still moving, a plan would be out of date before it arrived.
void SrlgPlanner::handle_due_plan(GroupId srlg, Plan& plan) {
  const Mbps drift_mbps = measure_drift(plan);
  const Mbps recent_drift_mbps = std::abs(drift_mbps - plan.scheduled_drift_mbps);
  if (recent_drift_mbps > std::max(get_drift_tolerance(plan.result), drift_mbps / 10) &&
      ++plan.postponement_count <= kMaxPostponementCount) {
    schedule_computation(plan, drift_mbps);
  } else {
    start_computation(srlg, plan);
  }
}

void SrlgPlanner::start_computation(GroupId srlg, Plan& plan) {
  const Graph& graph = ted_.get_graph();
  std::erase_if(plan.inventories, [&](const auto& entry) {
    const EdgeList edges = ted_.resolve_route(entry.first.first, {entry.first.second});
    return edges.empty() || !graph.get_edge(edges.front()).is_usable;
  });
  plan.due_time = kNever;
  plan.computation_budget.take_tokens(context_.now.monotonic, 1);
  if (std::exchange(plan.structure_version, graph.get_structure_version()) != graph.get_structure_version()) {
    plan.result = {};
  }
  plan.changed_mbps = 0;
  plan.has_new_link = false;
  computation_.emplace(ted_, srlg, plan.inventories, std::exchange(plan.result, {}));
}

}  // namespace pomona

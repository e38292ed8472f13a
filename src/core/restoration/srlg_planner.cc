#include "core/restoration/srlg_planner.h"

#include <algorithm>

#include "core/restoration/planner_election.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;

// Lets the other inventories of the same changes arrive.
constexpr Duration kGatherTime = milliseconds(100);
constexpr Duration kGatherJitter = milliseconds(50);
constexpr Duration kCheckInterval = milliseconds(500);
constexpr std::size_t kPlansPerWorkUnit = 16;
// An expansion takes about 0.25 us, so beyond a burst of 0.8 s, planning takes a quarter of a core.
constexpr std::int64_t kExpansionBurstCount = 3'200'000;
constexpr Duration kExpansionRefillInterval = std::chrono::microseconds(1);
// A computation that paused for tokens would be out of date when it ended, so none starts with fewer.
constexpr std::int64_t kMinStartExpansionCount = kExpansionBurstCount / 2;
// Bandwidth is freed all the time, so the retries of one plan get 0.25% of a core.
constexpr Duration kRetryDelayPerWorkUnit = std::chrono::microseconds(100);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(8);
constexpr Mbps kChangeThresholdPercent = 1;
constexpr std::size_t kMaxQueuedBytesPerLink = 4 * kMaxDatagramPayloadBytes;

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
  LinkInventory& link = plan.links[key];
  link.adjacency_id = ted_.get_graph().get_details(edges.front()).adjacency_id;
  const bool is_queued = link.queued_byte_count < kMaxQueuedBytesPerLink;
  const bool is_in_sequence =
      is_queued && (inventory.is_complete() || link.sequence == inventory.sequence() - 1);
  link.sequence = is_in_sequence ? std::optional(inventory.sequence()) : std::nullopt;
  link.needs_resending = !is_in_sequence;
  if (is_queued) {
    link.queued_byte_count += payload.size();
    link.queued_payloads.push_back(std::move(payload));
  }
  plan.changed_count += static_cast<std::size_t>(inventory.tunnels_size() + inventory.removed_tunnels_size());
  for (const wire::LinkInventory::Tunnel& tunnel : inventory.tunnels()) {
    plan.changed_mbps = std::min(plan.changed_mbps + tunnel.bandwidth_mbps(), plan.total_mbps);
  }
  if (inventory.is_complete() || link.needs_resending ||
      plan.changed_count * 100 > plan.tunnel_count * kChangeThresholdPercent ||
      plan.changed_mbps * 100 > plan.total_mbps * kChangeThresholdPercent) {
    schedule_computation(plan);
  }
}

void SrlgPlanner::run_due_work() {
  const TimePoint now = context_.now.monotonic;
  // Keepalives start slices often enough, so this check has no deadline of its own.
  if (!computation_ && next_check_ <= now) {
    next_check_ = now + kCheckInterval;
    check_plans();
  }
  // Finding the next due plan reads all plans.
  if (!computation_ && get_next_deadline() <= now) {
    context_.budget.charge(plans_.size() / kPlansPerWorkUnit);
    auto& [srlg, plan] =
        *std::ranges::min_element(plans_, {}, [](const auto& entry) { return entry.second.due_time; });
    start_computation(srlg, plan);
  }
  if (computation_ && get_next_deadline() <= now) {
    continue_computation();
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
  const Graph& graph = ted_.get_graph();
  const RouterId own_id = graph.get_node(ted_.get_own_node()).id;
  std::erase_if(plans_, [&](const auto& entry) { return elect_planner(ted_, entry.first) != own_id; });
  for (auto& [srlg, plan] : plans_) {
    if (plan.structure_version != graph.get_structure_version()) {
      schedule_computation(plan);
      continue;
    }
    // A link that can no longer hold its share blocks repairs, so a quarter of one tunnel is too much
    // already.
    const Mbps tolerance_mbps =
        std::max(plan.total_mbps * kChangeThresholdPercent / 200, plan.largest_mbps / 4);
    const Mbps shortfall_mbps = measure_shortfall(plan);
    // While a burst of reservations lasts, an update would be out of date before it arrived.
    const bool is_settled =
        shortfall_mbps - std::exchange(plan.shortfall_mbps, shortfall_mbps) <= tolerance_mbps;
    const bool may_improve =
        plan.link_gain_time != ted_.get_last_link_gain_time() ||
        (plan.improvement_count != improvement_count_ && plan.retry_time <= context_.now.monotonic);
    if (is_settled && (shortfall_mbps > tolerance_mbps || (plan.has_restricted_tunnels && may_improve))) {
      schedule_computation(plan);
    }
  }
}

Mbps SrlgPlanner::measure_shortfall(const Plan& plan) const {
  const Graph& graph = ted_.get_graph();
  Mbps shortfall_mbps = 0;
  for (const EdgeAssumption& assumption : plan.assumptions) {
    const Edge& edge = graph.get_edge(assumption.edge);
    shortfall_mbps += std::max(
        {0, std::min(assumption.added_mbps, assumption.free_mbps) - (edge.is_usable ? edge.free_mbps : 0),
         std::min(assumption.added_mbps, assumption.preferred_mbps) - get_preferred_mbps(graph, edge)});
  }
  return shortfall_mbps;
}

void SrlgPlanner::schedule_computation(Plan& plan) {
  if (plan.due_time == kNever) {
    plan.due_time = context_.now.monotonic + kGatherTime + context_.draw_jitter(kGatherJitter);
  }
}

void SrlgPlanner::start_computation(GroupId srlg, Plan& plan) {
  const Graph& graph = ted_.get_graph();
  if (std::exchange(counted_versions_, graph.get_versions()) != graph.get_versions()) {
    usable_edge_count_ =
        static_cast<std::uint32_t>(std::ranges::count_if(graph.get_edges(), &Edge::is_usable));
  }
  plan.due_time = kNever;
  plan.changed_count = 0;
  plan.changed_mbps = plan.shortfall_mbps = 0;
  plan.improvement_count = improvement_count_;
  computed_structure_version_ = graph.get_structure_version();
  computation_units_ = 0;
  computation_.emplace(ted_, srlg, plan, usable_edge_count_);
}

void SrlgPlanner::continue_computation() {
  Plan& plan = plans_.at(computation_->get_srlg());
  if (computed_structure_version_ != ted_.get_graph().get_structure_version()) {
    computation_.reset();
    schedule_computation(plan);
    return;
  }
  const std::uint64_t first_expansion = ted_.get_finder().get_expansion_count();
  const WorkUnits first_units = context_.budget.get_spent_units();
  const bool is_complete = computation_->run_step(context_.budget);
  const std::uint64_t expansion_count = ted_.get_finder().get_expansion_count() - first_expansion;
  expansion_budget_.take_tokens(context_.now.monotonic, static_cast<std::int64_t>(expansion_count));
  computation_units_ += context_.budget.get_spent_units() - first_units;
  if (is_complete) {
    ++plan_count_;
    computation_.reset();
    plan.retry_time =
        context_.now.monotonic +
        std::min(static_cast<Duration::rep>(computation_units_) * kRetryDelayPerWorkUnit, kMaxRetryDelay);
  }
}

}  // namespace pomona

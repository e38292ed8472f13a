#include "core/restoration/srlg_planner.h"

#include <algorithm>

#include "core/restoration/compact_route.h"
#include "core/restoration/plan_table.h"
#include "core/restoration/planner_election.h"
#include "core/signaling/message_codec.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;

// Lets the other inventories and the bandwidth records of the same changes arrive.
constexpr Duration kGatherTime = milliseconds(600);
constexpr Duration kGatherJitter = milliseconds(200);
constexpr Duration kDriftCheckInterval = milliseconds(500);
constexpr int kMaxPostponementCount = 8;
// An expansion takes about 0.25 us, so beyond a burst of 0.8 s, planning takes a quarter of a core.
constexpr std::int64_t kExpansionBurstCount = 3'200'000;
constexpr Duration kExpansionRefillInterval = std::chrono::microseconds(1);
// A computation that paused for tokens would be out of date when it ended, so none starts with fewer.
constexpr std::int64_t kMinStartExpansionCount = kExpansionBurstCount / 2;
// Searches and plan traffic both grow with the length of the paths. Beyond this many hops in all, a plan
// costs more than it gains: see the ring in journal/restoration.md.
constexpr std::size_t kMaxPlanHopCount = 350'000;
constexpr Mbps kDriftTolerancePercent = 2;
// A link that can no longer hold its share makes planned setups fail, which is worse than an unplanned
// tunnel.
constexpr Mbps kShortfallWeight = 4;

FailureScenario describe_cut(TeDatabase& network, GroupId srlg) {
  const std::span<const EdgeIndex> edges = network.get_srlg_index().find_edges(srlg);
  FailureScenario failure{.edges = {edges.begin(), edges.end()}};
  for (NodeIndex node = 0; node < network.get_graph().get_nodes().size(); ++node) {
    if (network.get_srlg_index().encloses(srlg, node)) {
      failure.enclosed_nodes.push_back(node);
    }
  }
  return failure;
}

void encode_entry(const TeDatabase& network, const PlannedTunnel& tunnel, wire::LinkPlan::Entry& entry) {
  const Graph& graph = network.get_graph();
  const EdgeList& edges = tunnel.bypass ? tunnel.bypass->edges : tunnel.planned_edges;
  entry.set_tunnel(to_integer(tunnel.id));
  entry.set_route_hash(compute_route_hash(network.make_route(tunnel.current_edges)));
  encode_compact_route(graph, edges, *entry.mutable_route());
  if (!edges.empty()) {
    entry.set_first_router(to_integer(graph.get_node(graph.get_edge(edges.front()).from).id));
  }
  if (tunnel.bypass) {
    const RepairDelays delays = measure_repair(network, tunnel.current_edges, *tunnel.bypass);
    entry.set_branch_index(tunnel.bypass->branch_index);
    entry.set_merge_index(tunnel.bypass->merge_index);
    entry.set_delay_us(static_cast<std::uint32_t>(delays.total.count()));
    entry.set_suffix_delay_us(static_cast<std::uint32_t>(delays.suffix.count()));
  }
}

}  // namespace

SrlgPlanner::SrlgPlanner(Context& context, TeDatabase& network, PlanForwarder& forwarder)
    : context_(context),
      network_(network),
      forwarder_(forwarder),
      expansion_budget_(kExpansionBurstCount, kExpansionRefillInterval) {}

void SrlgPlanner::handle_inventory(GroupId srlg, const wire::LinkInventory& inventory, std::string payload) {
  const std::pair key{RouterId{inventory.owner()}, LinkId{inventory.link()}};
  const EdgeList edges = network_.resolve_route(key.first, {key.second});
  if (edges.empty() || std::ranges::count(network_.get_srlg_index().list_srlgs(edges.front()), srlg) == 0) {
    return;
  }
  Plan& plan = plans_[srlg];
  std::size_t hop_count = 0;
  for (const wire::LinkInventory::Tunnel& tunnel : inventory.tunnels()) {
    hop_count += static_cast<std::size_t>(tunnel.route_size());
  }
  if (plan.inventories.insert_or_assign(key, Inventory{std::move(payload), hop_count}).second) {
    plan.structure_version.reset();
  }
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
  while (!computation_ && get_next_deadline() <= now) {
    auto& [srlg, plan] =
        *std::ranges::min_element(plans_, {}, [](const auto& entry) { return entry.second.due_time; });
    handle_due_plan(srlg, plan);
  }
  if (computation_ && get_next_deadline() <= now) {
    continue_computation();
  }
}

void SrlgPlanner::continue_computation() {
  Plan& plan = plans_.at(computation_srlg_);
  if (plan.structure_version != network_.get_graph().get_structure_version()) {
    computation_.reset();  // The next drift check starts it again.
    return;
  }
  const std::uint64_t first_expansion = network_.get_finder().get_expansion_count();
  const bool is_complete = computation_->run_step(context_.budget);
  const std::uint64_t expansion_count = network_.get_finder().get_expansion_count() - first_expansion;
  expansion_budget_.take_tokens(context_.now.monotonic, static_cast<std::int64_t>(expansion_count));
  if (is_complete) {
    finish_computation(plan);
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
  const RouterId own_id = network_.get_graph().get_node(network_.get_own_node()).id;
  std::erase_if(plans_, [&](const auto& entry) { return elect_planner(network_, entry.first) != own_id; });
  for (auto& [srlg, plan] : plans_) {
    schedule_if_drifted(plan);
  }
}

void SrlgPlanner::schedule_if_drifted(Plan& plan) {
  if (plan.due_time != kNever) {
    return;
  }
  const Mbps drift_mbps = measure_drift(plan);
  if (drift_mbps > plan.drift_tolerance_mbps ||
      plan.structure_version != network_.get_graph().get_structure_version()) {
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
  const Graph& graph = network_.get_graph();
  Mbps drift_mbps = plan.changed_mbps;
  for (const EdgeAssumption& assumption : plan.assumptions) {
    const Edge& edge = graph.get_edge(assumption.edge);
    const Mbps free_mbps = edge.is_usable ? edge.free_mbps : 0;
    const Mbps expected_mbps = std::min(assumption.added_mbps, assumption.free_mbps);
    drift_mbps += kShortfallWeight * std::max<Mbps>(0, expected_mbps - free_mbps);
    // New room matters only where the plan left tunnels out, on a link that it filled.
    if (plan.has_unplaced_tunnels && Mbps{assumption.added_mbps} * 10 > Mbps{assumption.free_mbps} * 9) {
      drift_mbps += std::max<Mbps>(0, free_mbps - assumption.free_mbps);
    }
  }
  return drift_mbps;
}

// While tunnels are still moving, a plan would be out of date before it arrived.
void SrlgPlanner::handle_due_plan(GroupId srlg, Plan& plan) {
  const Mbps drift_mbps = measure_drift(plan);
  const Mbps recent_drift_mbps = std::abs(drift_mbps - plan.scheduled_drift_mbps);
  if (recent_drift_mbps > std::max(plan.drift_tolerance_mbps, drift_mbps / 10) &&
      ++plan.postponement_count <= kMaxPostponementCount) {
    schedule_computation(plan, drift_mbps);
  } else {
    start_computation(srlg, plan);
  }
}

void SrlgPlanner::start_computation(GroupId srlg, Plan& plan) {
  const Graph& graph = network_.get_graph();
  std::erase_if(plan.inventories, [&](const auto& entry) {
    const EdgeList edges = network_.resolve_route(entry.first.first, {entry.first.second});
    return edges.empty() || !graph.get_edge(edges.front()).is_usable;
  });
  std::size_t hop_count = 0;
  for (const auto& [key, inventory] : plan.inventories) {
    hop_count += inventory.hop_count;
  }
  std::vector<PlannedTunnel> tunnels;  // An empty plan withdraws the old one.
  if (hop_count <= kMaxPlanHopCount) {
    for (const auto& [key, inventory] : plan.inventories) {
      append_tunnels(inventory.payload, tunnels);
    }
  }
  plan.due_time = kNever;
  plan.computation_budget.take_tokens(context_.now.monotonic, 1);
  plan.structure_version = graph.get_structure_version();
  plan.changed_mbps = 0;
  plan.assumptions.clear();
  computation_srlg_ = srlg;
  computation_.emplace(graph, network_.get_finder(), describe_cut(network_, srlg), std::move(tunnels));
}

void SrlgPlanner::append_tunnels(const std::string& payload, std::vector<PlannedTunnel>& tunnels) const {
  const Graph& graph = network_.get_graph();
  wire::PlanPayload decoded;
  decoded.ParseFromString(payload);
  for (const wire::LinkInventory::Tunnel& tunnel : decoded.inventory().tunnels()) {
    const RouterId head_end{tunnel.head_end()};
    EdgeList edges = decode_compact_route(graph, graph.find_node(head_end), tunnel.route());
    if (!edges.empty() && tunnel.bandwidth_mbps() <= kMaxMbps && tunnel.priority() <= kLowestPriority) {
      tunnels.push_back(
          {.id = TunnelId{tunnel.tunnel()},
           .head_end = head_end,
           .bandwidth_mbps = tunnel.bandwidth_mbps(),
           .priority = tunnel.priority(),
           .is_head_end_routed = tunnel.is_head_end_routed(),
           .constraints = tunnel.has_constraints() ? decode_constraints(tunnel.constraints()) : nullptr,
           .current_edges = std::move(edges)});
    }
  }
}

void SrlgPlanner::finish_computation(Plan& plan) {
  ++plan_count_;
  plan.assumptions = computation_->list_assumptions();
  plan.has_unplaced_tunnels = std::ranges::any_of(computation_->get_tunnels(), &PlannedTunnel::is_unplaced);
  Mbps total_mbps = 0;
  Mbps largest_mbps = 0;
  for (const PlannedTunnel& tunnel : computation_->get_tunnels()) {
    total_mbps += tunnel.bandwidth_mbps;
    largest_mbps = std::max(largest_mbps, tunnel.bandwidth_mbps);
  }
  Mbps least_residual_mbps = total_mbps + largest_mbps;
  for (const EdgeAssumption& assumption : plan.assumptions) {
    const Mbps residual_mbps = assumption.free_mbps - assumption.added_mbps;
    least_residual_mbps = std::min(least_residual_mbps, residual_mbps);
  }
  plan.drift_tolerance_mbps =
      std::max({total_mbps * kDriftTolerancePercent / 100, largest_mbps, least_residual_mbps});
  send_link_plans(plan);
}

void SrlgPlanner::send_link_plans(const Plan& plan) {
  const Graph& graph = network_.get_graph();
  wire::PlanPayload common;
  common.set_srlg(to_integer(computation_srlg_));
  for (const EdgeAssumption& assumption : plan.assumptions) {
    if (2 * Mbps{assumption.added_mbps} > assumption.free_mbps) {
      wire::LinkPlan::Residual& residual = *common.mutable_plan()->add_residuals();
      residual.set_owner(to_integer(graph.get_node(graph.get_edge(assumption.edge).from).id));
      residual.set_link(to_integer(graph.get_details(assumption.edge).link));
      residual.set_free_mbps(std::max(0, assumption.free_mbps - assumption.added_mbps));
    }
  }
  std::map<EdgeIndex, wire::PlanPayload> payloads;  // By the direction on which the LSPs arrive.
  for (const auto& [key, inventory] : plan.inventories) {
    const EdgeIndex edge = graph.find_edge(graph.find_node(key.first), key.second);
    if (edge != kNoEdge && graph.get_edge(edge).reverse != kNoEdge) {
      (payloads[graph.get_edge(edge).reverse] = common).mutable_plan()->set_link(to_integer(key.second));
    }
  }
  for (const PlannedTunnel& tunnel : computation_->get_tunnels()) {
    for (const EdgeIndex edge : tunnel.current_edges) {
      if (const auto payload = payloads.find(edge); payload != payloads.end() && !tunnel.is_head_end_routed) {
        encode_entry(network_, tunnel, *payload->second.mutable_plan()->add_entries());
      }
    }
  }
  for (const auto& [edge, payload] : payloads) {
    forwarder_.send_payload(graph.get_node(graph.get_edge(edge).to).id, payload);
  }
}

}  // namespace pomona

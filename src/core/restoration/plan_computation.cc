#include "core/restoration/plan_computation.h"

#include <algorithm>
#include <set>

#include "core/restoration/compact_route.h"
#include "core/restoration/plan_table.h"
#include "core/signaling/message_codec.h"

namespace pomona {
namespace {

// Searches and plan traffic both grow with the length of the paths. Beyond this many hops in all, a plan
// costs more than it gains: see the ring in journal/restoration.md.
constexpr std::size_t kMaxPlanHopCount = 350'000;
constexpr WorkUnits kTunnelCodingUnits = 3;

FailureScenario describe_cut(TeDatabase& ted, GroupId srlg) {
  const std::span<const EdgeIndex> edges = ted.get_srlg_index().find_edges(srlg);
  FailureScenario failure{.edges = {edges.begin(), edges.end()}};
  for (NodeIndex node = 0; node < ted.get_graph().get_nodes().size(); ++node) {
    if (ted.get_srlg_index().encloses(srlg, node)) {
      failure.enclosed_nodes.push_back(node);
    }
  }
  return failure;
}

// Half of what the drain or the load takes, so that the noise of a load starts no computation.
std::vector<std::pair<EdgeIndex, Mbps>> list_relief_thresholds(const Graph& graph) {
  std::vector<std::pair<EdgeIndex, Mbps>> thresholds_mbps;
  for (EdgeIndex index = 0; index < graph.get_edges().size(); ++index) {
    const Edge& edge = graph.get_edge(index);
    if (const Mbps withheld_mbps = edge.free_mbps - get_preferred_mbps(graph, edge);
        edge.is_usable && withheld_mbps > 0) {
      thresholds_mbps.emplace_back(index, edge.free_mbps - withheld_mbps / 2);
    }
  }
  return thresholds_mbps;
}

// For each edge, the preferred bandwidth with which one more tunnel that has a last resort would fit on it.
void append_release_thresholds(const Graph& graph, const std::set<Mbps>& last_resort_sizes_mbps,
                               PlanResult& result) {
  std::vector<Mbps> added_mbps(graph.get_edges().size());
  for (const EdgeAssumption& assumption : result.assumptions) {
    added_mbps[assumption.edge] = assumption.added_mbps;
  }
  for (EdgeIndex index = 0; index < added_mbps.size(); ++index) {
    const Edge& edge = graph.get_edge(index);
    const auto size_mbps =
        last_resort_sizes_mbps.upper_bound(get_preferred_mbps(graph, edge) - added_mbps[index]);
    if (edge.is_usable && size_mbps != last_resort_sizes_mbps.end()) {
      result.relief_thresholds_mbps.emplace_back(index, added_mbps[index] + *size_mbps);
    }
  }
}

void encode_entry(const TeDatabase& ted, const PlannedTunnel& tunnel, std::uint32_t route_hash,
                  wire::LinkPlan::Entry& entry) {
  const Graph& graph = ted.get_graph();
  const EdgeList& edges = tunnel.bypass ? tunnel.bypass->edges : tunnel.planned_edges;
  entry.set_tunnel(to_integer(tunnel.id));
  entry.set_route_hash(route_hash);
  entry.set_is_drained(tunnel.penalties.is_drained);
  entry.set_is_congested(tunnel.penalties.is_congested);
  encode_compact_route(graph, edges, *entry.mutable_route());
  if (!edges.empty()) {
    entry.set_first_router(to_integer(graph.get_node(graph.get_edge(edges.front()).from).id));
  }
  if (tunnel.bypass) {
    const RepairDelays delays = measure_repair(ted, tunnel.current_edges, *tunnel.bypass);
    entry.set_branch_index(tunnel.bypass->branch_index);
    entry.set_merge_index(tunnel.bypass->merge_index);
    entry.set_delay_us(static_cast<std::uint32_t>(delays.total.count()));
    entry.set_suffix_delay_us(static_cast<std::uint32_t>(delays.suffix.count()));
  }
}

}  // namespace

PlanComputation::PlanComputation(TeDatabase& ted, GroupId srlg, const Inventories& inventories,
                                 PlanResult previous)
    : ted_(ted),
      srlg_(srlg),
      usable_edge_count_(std::ranges::count_if(ted.get_graph().get_edges(),
                                               [](const Edge& edge) { return edge.is_usable; })),
      previous_(std::move(previous)) {
  std::size_t hop_count = 0;
  for (const auto& [key, inventory] : inventories) {
    hop_count += inventory.hop_count;
    undecoded_payloads_.push_back(inventory.payload);
    unsent_edges_.push_back(
        ted.get_graph().get_edge(ted.resolve_route(key.first, {key.second}).front()).reverse);
  }
  if (hop_count > kMaxPlanHopCount) {
    undecoded_payloads_.clear();  // An empty plan withdraws the old one.
  }
}

bool PlanComputation::run_step(WorkBudget& budget) {
  for (WorkShare share(budget); !unsent_edges_.empty() && share.take_step();) {
    if (!undecoded_payloads_.empty()) {
      append_tunnels(*undecoded_payloads_.back(), budget);
      undecoded_payloads_.pop_back();
    } else if (!placement_) {
      budget.charge(tunnels_.size());
      placement_.emplace(ted_.get_graph(), ted_.get_finder(), describe_cut(ted_, srlg_),
                         std::exchange(tunnels_, {}));
    } else if (is_placed_) {
      send_link_plan(unsent_edges_.back(), budget);
      unsent_edges_.pop_back();
    } else if (placement_->run_step(budget)) {
      summarize_placement();
    }
  }
  return unsent_edges_.empty();
}

void PlanComputation::append_tunnels(const std::string& payload, WorkBudget& budget) {
  const Graph& graph = ted_.get_graph();
  google::protobuf::Arena arena;
  auto& decoded = *google::protobuf::Arena::CreateMessage<wire::DatagramPayload>(&arena);
  decoded.ParseFromString(payload);
  for (const wire::LinkInventory::Tunnel& tunnel : decoded.inventory().tunnels()) {
    budget.charge(kTunnelCodingUnits);
    const RouterId head_end{tunnel.head_end()};
    EdgeList edges = decode_compact_route(graph, graph.find_node(head_end), tunnel.route());
    if (edges.empty() || tunnel.bandwidth_mbps() > kMaxMbps || tunnel.priority() > kLowestPriority) {
      continue;
    }
    tunnels_.push_back(
        {.id = TunnelId{tunnel.tunnel()},
         .head_end = head_end,
         .bandwidth_mbps = tunnel.bandwidth_mbps(),
         .priority = tunnel.priority(),
         .is_head_end_routed = tunnel.is_head_end_routed(),
         .constraints = tunnel.has_constraints() ? decode_constraints(tunnel.constraints()) : nullptr,
         .current_edges = std::move(edges)});
    if (const PlanResult::Entry* entry = find_previous_entry(tunnels_.back())) {
      tunnels_.back().previous_choice = &entry->choice;
    }
  }
}

const PlanResult::Entry* PlanComputation::find_previous_entry(const PlannedTunnel& tunnel) const {
  const auto entry = previous_.entries.find(tunnel.id);
  return entry != previous_.entries.end() && entry->second.usable_edge_count >= usable_edge_count_ &&
                 entry->second.route_hash == compute_route_hash(ted_.make_route(tunnel.current_edges))
             ? &entry->second
             : nullptr;
}

void PlanComputation::summarize_placement() {
  is_placed_ = true;
  result_.assumptions = placement_->list_assumptions();
  result_.entries.reserve(placement_->get_tunnels().size());
  std::set<Mbps> last_resort_sizes_mbps;
  for (const PlannedTunnel& tunnel : placement_->get_tunnels()) {
    result_.total_mbps += tunnel.bandwidth_mbps;
    result_.largest_mbps = std::max(result_.largest_mbps, tunnel.bandwidth_mbps);
    result_.has_unplaced_tunnels |= tunnel.is_unplaced();
    if (tunnel.penalties.is_drained || tunnel.penalties.is_congested) {
      last_resort_sizes_mbps.insert(tunnel.bandwidth_mbps);
    }
  }
  if (!last_resort_sizes_mbps.empty()) {
    result_.relief_thresholds_mbps = list_relief_thresholds(ted_.get_graph());
    append_release_thresholds(ted_.get_graph(), last_resort_sizes_mbps, result_);
  }
}

void PlanComputation::send_link_plan(EdgeIndex edge, WorkBudget& budget) {
  const Graph& graph = ted_.get_graph();
  google::protobuf::Arena arena;
  auto& payload = *google::protobuf::Arena::CreateMessage<wire::DatagramPayload>(&arena);
  payload.set_srlg(to_integer(srlg_));
  wire::LinkPlan& plan = *payload.mutable_plan();
  plan.set_link(to_integer(graph.get_details(edge).link));
  for (const EdgeAssumption& assumption : result_.assumptions) {
    if (2 * Mbps{assumption.added_mbps} > assumption.free_mbps) {
      wire::LinkPlan::Residual& residual = *plan.add_residuals();
      residual.set_owner(to_integer(graph.get_node(graph.get_edge(assumption.edge).from).id));
      residual.set_link(to_integer(graph.get_details(assumption.edge).link));
      residual.set_free_mbps(std::max(0, assumption.free_mbps - assumption.added_mbps));
    }
  }
  for (const PlannedTunnel& tunnel : placement_->get_tunnels()) {
    if (tunnel.is_head_end_routed || std::ranges::count(tunnel.current_edges, edge) == 0) {
      continue;
    }
    budget.charge(kTunnelCodingUnits);
    const std::uint32_t route_hash = compute_route_hash(ted_.make_route(tunnel.current_edges));
    encode_entry(ted_, tunnel, route_hash, *plan.add_entries());
    if (tunnel.bypass) {
      const bool is_kept =
          tunnel.previous_choice != nullptr && tunnel.previous_choice->bypass.edges == tunnel.bypass->edges;
      result_.entries[tunnel.id] = {
          route_hash,
          is_kept ? previous_.entries.at(tunnel.id).usable_edge_count : usable_edge_count_,
          {*tunnel.bypass, tunnel.best_metric}};
    }
  }
  ted_.send_datagram(graph.get_node(graph.get_edge(edge).to).id, payload);
}

}  // namespace pomona

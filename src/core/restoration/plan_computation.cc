#include "core/restoration/plan_computation.h"

#include <algorithm>

#include "core/restoration/compact_route.h"
#include "core/restoration/plan_table.h"
#include "core/signaling/message_codec.h"

namespace pomona {
namespace {

constexpr WorkUnits kTunnelCodingUnits = 3;

FailureScenario describe_cut(TeDatabase& ted, GroupId srlg) {
  const std::span<const EdgeIndex> edges = ted.get_srlg_index().find_edges(srlg);
  return {{edges.begin(), edges.end()}, ted.get_srlg_index().list_site_members(srlg)};
}

std::optional<InventoryTunnel> decode_tunnel(const TeDatabase& ted,
                                             const wire::LinkInventory::Tunnel& tunnel) {
  const Graph& graph = ted.get_graph();
  EdgeList edges = decode_compact_route(graph, graph.find_node(RouterId{tunnel.head_end()}), tunnel.route());
  if (edges.empty() || tunnel.bandwidth_mbps() > kMaxMbps || tunnel.priority() > kLowestPriority) {
    return std::nullopt;
  }
  const std::uint32_t route_hash = compute_route_hash(ted.make_route(edges));
  return InventoryTunnel{
      {.id = TunnelId{tunnel.tunnel()},
       .bandwidth_mbps = tunnel.bandwidth_mbps(),
       .priority = tunnel.priority(),
       .is_head_end_routed = tunnel.is_head_end_routed(),
       .constraints = tunnel.has_constraints() ? decode_constraints(tunnel.constraints()) : nullptr,
       .current_edges = std::move(edges)},
      route_hash};
}

// The placement checks the bandwidth of a choice, so a resized tunnel keeps its own.
void replace_tunnel(InventoryTunnel& tunnel, InventoryTunnel update) {
  const bool has_equal_constraints = tunnel.constraints && update.constraints
                                         ? *tunnel.constraints == *update.constraints
                                         : tunnel.constraints == update.constraints;
  if (tunnel.route_hash == update.route_hash && tunnel.current_edges == update.current_edges &&
      tunnel.is_head_end_routed == update.is_head_end_routed && has_equal_constraints) {
    tunnel.bandwidth_mbps = update.bandwidth_mbps;
    tunnel.priority = update.priority;
  } else {
    tunnel = std::move(update);
  }
}

bool is_restricted(const PlanChoice& choice) {
  return choice.outcome > PlanOutcome::kBypass || is_last_resort(choice.penalties);
}

void encode_entry(const TeDatabase& ted, const InventoryTunnel& tunnel, wire::LinkPlan::Entry& entry) {
  const Graph& graph = ted.get_graph();
  const Bypass& route = tunnel.choice.route;
  entry.set_tunnel(to_integer(tunnel.id));
  entry.set_route_hash(tunnel.route_hash);
  entry.set_is_drained(tunnel.choice.penalties.is_drained);
  entry.set_is_congested(tunnel.choice.penalties.is_congested);
  encode_compact_route(graph, route.edges, *entry.mutable_route());
  if (!route.edges.empty()) {
    entry.set_first_router(to_integer(graph.get_node(graph.get_edge(route.edges.front()).from).id));
  }
  if (tunnel.choice.outcome == PlanOutcome::kBypass) {
    const RepairDelays delays = measure_repair(ted, tunnel.current_edges, route);
    entry.set_branch_index(route.branch_index);
    entry.set_merge_index(route.merge_index);
    entry.set_delay_us(static_cast<std::uint32_t>(delays.total.count()));
    entry.set_suffix_delay_us(static_cast<std::uint32_t>(delays.suffix.count()));
  }
}

}  // namespace

PlanComputation::PlanComputation(TeDatabase& ted, GroupId srlg, SrlgPlan& plan,
                                 std::uint32_t usable_edge_count)
    : ted_(ted), srlg_(srlg), plan_(plan), usable_edge_count_(usable_edge_count) {
  const Graph& graph = ted.get_graph();
  const std::span<const EdgeIndex> srlg_edges = ted.get_srlg_index().find_edges(srlg);
  for (auto link = plan.links.begin(); link != plan.links.end();) {
    const EdgeList edges = ted.resolve_route(link->first.first, {link->first.second});
    if (edges.empty() || !graph.get_edge(edges.front()).is_usable ||
        graph.get_details(edges.front()).adjacency_id != link->second.adjacency_id ||
        !std::ranges::binary_search(srlg_edges, edges.front())) {
      link = plan.links.erase(link);
      continue;
    }
    LinkInventory& inventory = link++->second;
    unsent_links_.push_back({graph.get_edge(edges.front()).reverse, &inventory});
    if (!inventory.queued_payloads.empty()) {
      outdated_links_.push_back(&inventory);
    }
  }
}

bool PlanComputation::run_step(WorkBudget& budget) {
  for (WorkShare share(budget); share.take_step();) {
    if (!outdated_links_.empty()) {
      apply_next_payload(*outdated_links_.back(), budget);
      if (outdated_links_.back()->queued_payloads.empty()) {
        outdated_links_.pop_back();
      }
    } else if (!placement_) {
      start_placement(budget);
    } else if (!is_placed_) {
      is_placed_ = placement_->run_step(budget);
      if (is_placed_) {
        summarize_placement();
      }
    } else if (!unsent_links_.empty()) {
      send_link_plan(unsent_links_.back(), budget);
      unsent_links_.pop_back();
    } else {
      return true;
    }
  }
  return false;
}

void PlanComputation::apply_next_payload(LinkInventory& link, WorkBudget& budget) {
  google::protobuf::Arena arena;
  auto& payload = *google::protobuf::Arena::CreateMessage<wire::DatagramPayload>(&arena);
  payload.ParseFromString(link.queued_payloads.front());
  link.queued_byte_count -= link.queued_payloads.front().size();
  link.queued_payloads.pop_front();
  const wire::LinkInventory& inventory = payload.inventory();

  std::map<TunnelId, InventoryTunnel> old_tunnels;
  if (inventory.is_complete()) {
    old_tunnels.swap(link.tunnels);
    link.needs_complete_plan = true;
  }
  for (const std::uint64_t id : inventory.removed_tunnels()) {
    if (link.tunnels.erase(TunnelId{id}) > 0) {
      link.removed_tunnels.push_back(TunnelId{id});
    }
  }
  for (const wire::LinkInventory::Tunnel& message : inventory.tunnels()) {
    budget.charge(kTunnelCodingUnits);
    std::optional<InventoryTunnel> update = decode_tunnel(ted_, message);
    if (!update || (link.tunnels.size() == kMaxInventoryTunnelCount && !link.tunnels.contains(update->id))) {
      // The next change asks for the inventory again, when the databases probably agree.
      link.sequence.reset();
      continue;
    }
    link.tunnels.insert(old_tunnels.extract(update->id));
    InventoryTunnel& tunnel = link.tunnels[update->id];
    replace_tunnel(tunnel, std::move(*update));
  }
}

void PlanComputation::start_placement(WorkBudget& budget) {
  std::vector<PlannedTunnel*> tunnels;
  std::size_t hop_count = 0;
  for (const PlannedLink& link : unsent_links_) {
    LinkInventory& inventory = *link.inventory;
    for (auto entry = inventory.tunnels.begin(); entry != inventory.tunnels.end();) {
      if (validate_tunnel(entry->second)) {
        hop_count += entry->second.current_edges.size();
        tunnels.push_back(&entry++->second);
      } else {
        inventory.removed_tunnels.push_back(entry->first);
        entry = inventory.tunnels.erase(entry);
      }
    }
  }
  budget.charge(tunnels.size());
  plan_.structure_version = ted_.get_graph().get_structure_version();
  plan_.link_gain_time = ted_.get_last_link_gain_time();
  plan_.tunnel_count = tunnels.size();
  if (hop_count > kMaxPlanHopCount) {
    bool has_choices = false;
    for (PlannedTunnel* tunnel : std::exchange(tunnels, {})) {
      has_choices |= std::exchange(tunnel->choice, {}).outcome != PlanOutcome::kUnplanned;
    }
    for (const PlannedLink& link : unsent_links_) {
      link.inventory->needs_complete_plan |= has_choices;  // An empty plan withdraws the old one.
    }
  }
  placement_.emplace(ted_.get_graph(), ted_.get_finder(), describe_cut(ted_, srlg_), std::move(tunnels));
}

// See PlanTable::find_entry for the entries that their holder no longer uses, and that must be sent again.
bool PlanComputation::validate_tunnel(InventoryTunnel& tunnel) const {
  const Graph& graph = ted_.get_graph();
  const bool is_structure_changed = plan_.structure_version != graph.get_structure_version();
  if (is_structure_changed && !graph.is_unchanged_since(tunnel.current_edges, plan_.structure_version)) {
    tunnel.choice = {};
    const EdgeIndex first_edge = tunnel.current_edges.front();
    const Route route = ted_.make_route(tunnel.current_edges);
    // Another link may have taken the index of a removed one.
    return graph.get_details(first_edge).generation != 0 && compute_route_hash(route) == tunnel.route_hash &&
           ted_.resolve_route(graph.get_node(graph.get_edge(first_edge).from).id, route) ==
               tunnel.current_edges;
  }
  if ((is_structure_changed &&
       !graph.is_unchanged_since(tunnel.choice.route.edges, plan_.structure_version)) ||
      (!is_restricted(tunnel.choice) && tunnel.usable_edge_count < usable_edge_count_)) {
    tunnel.choice = {};
  } else if (is_restricted(tunnel.choice)) {
    tunnel.is_choice_new |= is_structure_changed || plan_.link_gain_time != ted_.get_last_link_gain_time();
  }
  return true;
}

void PlanComputation::summarize_placement() {
  const Graph& graph = ted_.get_graph();
  plan_.assumptions = placement_->list_assumptions();
  for (const EdgeAssumption& assumption : plan_.assumptions) {
    if (2 * Mbps{assumption.added_mbps} > assumption.free_mbps) {
      residuals_.add_owners(to_integer(graph.get_node(graph.get_edge(assumption.edge).from).id));
      residuals_.add_links(to_integer(graph.get_details(assumption.edge).link));
      residuals_.add_free_mbps(std::max(0, assumption.free_mbps - assumption.added_mbps));
    }
  }
  plan_.total_mbps = plan_.largest_mbps = 0;
  plan_.has_restricted_tunnels = false;
}

void PlanComputation::send_link_plan(const PlannedLink& link, WorkBudget& budget) {
  const Graph& graph = ted_.get_graph();
  LinkInventory& inventory = *link.inventory;
  google::protobuf::Arena arena;
  auto& payload = *google::protobuf::Arena::CreateMessage<wire::DatagramPayload>(&arena);
  payload.set_srlg(to_integer(srlg_));
  wire::LinkPlan& plan = *payload.mutable_plan();
  plan.set_link(to_integer(graph.get_details(link.edge).link));
  plan.set_is_complete(std::exchange(inventory.needs_complete_plan, false));
  plan.set_needs_inventory(std::exchange(inventory.needs_resending, false));
  for (const TunnelId id : std::exchange(inventory.removed_tunnels, {})) {
    if (!plan.is_complete()) {
      plan.add_removed_tunnels(to_integer(id));
    }
  }
  std::size_t byte_count = plan.ByteSizeLong() + residuals_.ByteSizeLong();
  for (auto& [id, tunnel] : inventory.tunnels) {
    plan_.total_mbps += tunnel.bandwidth_mbps;
    plan_.largest_mbps = std::max(plan_.largest_mbps, tunnel.bandwidth_mbps);
    plan_.has_restricted_tunnels |= is_restricted(tunnel.choice);
    tunnel.usable_edge_count = tunnel.is_choice_new ? usable_edge_count_ : tunnel.usable_edge_count;
    tunnel.is_choice_new |= plan.is_complete();
    // The entries that do not fit leave with the next message.
    if (tunnel.is_choice_new && tunnel.choice.outcome != PlanOutcome::kUnplanned &&
        byte_count < kMaxDatagramPayloadBytes) {
      budget.charge(kTunnelCodingUnits);
      tunnel.is_choice_new = false;
      wire::LinkPlan::Entry& entry = *plan.add_entries();
      encode_entry(ted_, tunnel, entry);
      byte_count += entry.ByteSizeLong() + 2;
    }
  }
  // A link whose tunnels the failure only releases never has an entry.
  if (plan.entries().empty() && !plan.needs_inventory() &&
      (inventory.plan_sequence == 0 || (!plan.is_complete() && plan.removed_tunnels().empty()))) {
    inventory.needs_complete_plan = inventory.plan_sequence == 0;
    return;
  }
  *plan.mutable_residuals() = residuals_;
  plan.set_sequence(++inventory.plan_sequence);
  ted_.send_datagram(graph.get_node(graph.get_edge(link.edge).to).id, payload);
}

}  // namespace pomona

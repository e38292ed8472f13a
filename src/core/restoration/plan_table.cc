#include "core/restoration/plan_table.h"

#include <algorithm>
#include <bit>

#include "core/restoration/compact_route.h"

namespace pomona {

// Link IDs are hashes already.
std::uint32_t compute_route_hash(std::span<const LinkId> route) {
  std::uint32_t hash = 0;
  for (const LinkId link : route) {
    hash = std::rotl(hash, 1) ^ static_cast<std::uint32_t>(to_integer(link));
  }
  return hash;
}

RepairDelays measure_repair(const TeDatabase& ted, std::span<const EdgeIndex> path, const Bypass& bypass) {
  return {ted.measure_path(bypass.apply(path)).delay,
          ted.measure_path(path.subspan(bypass.merge_index)).delay};
}

bool PlanTable::is_own_srlg(LinkId link, GroupId srlg) const {
  const EdgeIndex edge = ted_.get_graph().find_edge(ted_.get_own_node(), link);
  return edge != kNoEdge && std::ranges::count(ted_.get_srlg_index().list_srlgs(edge), srlg) > 0;
}

bool PlanTable::update_plan(GroupId srlg, const wire::LinkPlan& plan) {
  const Graph& graph = ted_.get_graph();
  if (std::exchange(structure_version_, graph.get_structure_version()) != graph.get_structure_version()) {
    std::erase_if(plans_,
                  [&](const auto& entry) { return !is_own_srlg(entry.first.first, entry.first.second); });
  }
  if (!is_own_srlg(LinkId{plan.link()}, srlg)) {
    return true;
  }
  LinkPlan& stored = plans_[{LinkId{plan.link()}, srlg}];
  const bool is_in_sequence = plan.is_complete() || plan.sequence() == stored.sequence + 1;
  if (plan.is_complete()) {
    stored = {};
    stored.entries.reserve(static_cast<std::size_t>(plan.entries_size()));
  }
  // After a gap, each further message repeats the request for the complete plan.
  stored.sequence = is_in_sequence ? plan.sequence() : 0;
  for (const std::uint64_t id : plan.removed_tunnels()) {
    stored.entries.erase(TunnelId{id});
  }
  for (const wire::LinkPlan::Entry& entry : plan.entries()) {
    stored.entries.erase(TunnelId{entry.tunnel()});
    EdgeList edges =
        decode_compact_route(graph, graph.find_node(RouterId{entry.first_router()}), entry.route());
    const bool is_valid_bypass = !edges.empty() && entry.branch_index() < entry.merge_index();
    if (std::ssize(edges) == entry.route_size() && (entry.merge_index() == 0 || is_valid_bypass) &&
        stored.entries.size() < kMaxInventoryTunnelCount) {
      stored.entries[TunnelId{entry.tunnel()}] = {
          entry.route_hash(),
          {entry.branch_index(), entry.merge_index(), std::move(edges)},
          {Duration(entry.delay_us()), Duration(entry.suffix_delay_us())},
          {entry.is_drained(), entry.is_congested()},
          graph.get_structure_version(),
          ted_.get_last_link_gain_time()};
    }
  }
  const wire::LinkPlan::Residuals& residuals = plan.residuals();
  stored.residuals.clear();
  for (int index = 0;
       index < std::min({residuals.owners_size(), residuals.links_size(), residuals.free_mbps_size()});
       ++index) {
    stored.residuals.push_back(
        {RouterId{residuals.owners(index)}, LinkId{residuals.links(index)}, residuals.free_mbps(index)});
  }
  return is_in_sequence;
}

const LinkPlan* PlanTable::find_plan(LinkId link, GroupId srlg) const {
  const auto plan = plans_.find({link, srlg});
  return plan == plans_.end() ? nullptr : &plan->second;
}

const PlanEntry* PlanTable::find_entry(const LinkPlan& plan, const PathMessage& path) const {
  const auto match = plan.entries.find(path.lsp.tunnel);
  if (match == plan.entries.end() || match->second.route_hash != compute_route_hash(path.explicit_route)) {
    return nullptr;
  }
  const PlanEntry& entry = match->second;
  const Graph& graph = ted_.get_graph();
  const bool is_same_structure = entry.structure_version == graph.get_structure_version();
  // An entry without a route, or with a last resort, states that the whole graph has nothing better.
  if (entry.bypass.edges.empty() || entry.penalties.is_drained || entry.penalties.is_congested) {
    return is_same_structure && entry.link_gain_time == ted_.get_last_link_gain_time() ? &entry : nullptr;
  }
  if (is_same_structure) {
    return &entry;
  }
  // The delays of the entry include the links that the LSP keeps.
  const EdgeList edges = ted_.resolve_route(path.head_end, path.explicit_route);
  return edges.size() == path.explicit_route.size() &&
                 graph.is_unchanged_since(edges, entry.structure_version) &&
                 graph.is_unchanged_since(entry.bypass.edges, entry.structure_version)
             ? &entry
             : nullptr;
}

}  // namespace pomona

#include "core/restoration/inventory_reporter.h"

#include <algorithm>
#include <ranges>

#include "core/restoration/compact_route.h"
#include "core/restoration/plan_table.h"
#include "core/restoration/planner_election.h"
#include "core/signaling/message_codec.h"

namespace pomona {
namespace {

// A report waits for the end of a burst of changes, but not for the end of steady churn.
constexpr Duration kReportDelay = std::chrono::milliseconds(250);
constexpr Duration kMaxReportDelay = std::chrono::milliseconds(1500);
constexpr Mbps kReportThresholdPercent = 1;
constexpr std::size_t kEdgesPerWorkUnit = 32;
constexpr std::size_t kHopsPerWorkUnit = 4;
constexpr WorkUnits kTunnelEncodingUnits = 3;

wire::LinkInventory::Tunnel encode_tunnel(const Graph& graph, const PathMessage& path,
                                          const EdgeList& edges) {
  wire::LinkInventory::Tunnel tunnel;
  tunnel.set_tunnel(to_integer(path.lsp.tunnel));
  tunnel.set_head_end(to_integer(path.head_end));
  tunnel.set_bandwidth_mbps(static_cast<std::uint32_t>(path.bandwidth_mbps));
  tunnel.set_priority(path.priority);
  tunnel.set_is_head_end_routed(path.is_head_end_routed);
  encode_compact_route(graph, edges, *tunnel.mutable_route());
  if (path.constraints) {
    encode_constraints(*path.constraints, *tunnel.mutable_constraints());
  }
  return tunnel;
}

}  // namespace

InventoryReporter::InventoryReporter(Context& context, TeDatabase& ted, const HopTable& hops)
    : context_(context), ted_(ted), hops_(hops) {}

void InventoryReporter::schedule_check() {
  last_change_ = context_.now.monotonic;
  first_change_ = std::min(first_change_, last_change_);
}

void InventoryReporter::handle_topology_change() {
  needs_full_check_ = true;
  schedule_check();
}

void InventoryReporter::resend_inventory(LinkId link, GroupId srlg) {
  if (const auto report = reports_.find(link);
      report != reports_.end() && report->second.streams.contains(srlg)) {
    report->second.streams.at(srlg).needs_complete_inventory = true;
    handle_topology_change();
  }
}

TimePoint InventoryReporter::get_next_deadline() const {
  if (is_checking()) {
    return context_.now.monotonic;
  }
  return first_change_ == kNever ? kNever
                                 : std::min(last_change_ + kReportDelay, first_change_ + kMaxReportDelay);
}

void InventoryReporter::run_due_work() {
  if (!is_checking() && get_next_deadline() <= context_.now.monotonic) {
    start_check();
  }
  for (WorkShare share(context_.budget); is_checking() && share.take_step();) {
    unsent_.srlgs.empty() ? check_next_link() : send_next_inventory();
  }
}

void InventoryReporter::start_check() {
  first_change_ = kNever;
  const bool is_full_check = std::exchange(needs_full_check_, false);
  const Graph& graph = ted_.get_graph();
  const NodeIndex own_node = ted_.get_own_node();
  if (is_full_check) {
    std::erase_if(reports_,
                  [&](const auto& entry) { return graph.find_edge(own_node, entry.first) == kNoEdge; });
  }
  for (const EdgeIndex edge : graph.get_node(own_node).out_edges) {
    const LinkId link = graph.get_details(edge).link;
    if (reports_[link].change_count != hops_.get_change_count(link) || is_full_check) {
      unchecked_links_.insert(link);
    }
  }
}

// Whatever has changed since start_check has scheduled another check.
void InventoryReporter::check_next_link() {
  const LinkId link = unchecked_links_.extract(unchecked_links_.begin()).value();
  const EdgeIndex edge = ted_.get_graph().find_edge(ted_.get_own_node(), link);
  if (edge == kNoEdge || !ted_.get_graph().get_edge(edge).is_usable) {
    return;
  }
  LinkReport& report = reports_.at(link);
  update_streams(edge, report);
  const bool needs_all_tunnels = std::ranges::any_of(
      report.streams, [](const auto& entry) { return entry.second.needs_complete_inventory; });
  const std::uint64_t change_count = hops_.get_change_count(link);
  if ((std::exchange(report.change_count, change_count) != change_count || needs_all_tunnels) &&
      !report.streams.empty()) {
    compare_tunnels(link, report, needs_all_tunnels);
  }
}

void InventoryReporter::update_streams(EdgeIndex edge, LinkReport& report) {
  const SrlgList srlgs = ted_.get_srlg_index().list_srlgs(edge);
  std::erase_if(report.streams,
                [&](const auto& entry) { return std::ranges::count(srlgs, entry.first) == 0; });
  for (const GroupId srlg : srlgs) {
    Stream& stream = report.streams[srlg];
    const std::uint64_t identity = compute_identity(edge, srlg);
    stream.needs_complete_inventory |= std::exchange(stream.identity, identity) != identity;
    context_.budget.charge(ted_.get_srlg_index().find_edges(srlg).size() / kEdgesPerWorkUnit);
  }
}

// Changes when the planner may have lost the inventory of `edge`, or when the links of `srlg` change.
std::uint64_t InventoryReporter::compute_identity(EdgeIndex edge, GroupId srlg) const {
  const Graph& graph = ted_.get_graph();
  const RouterId planner = *elect_planner(ted_, srlg);
  const NodeIndex node = graph.find_node(planner);
  std::uint64_t identity =
      to_integer(planner) + graph.get_node(node).restart_count + graph.get_details(edge).adjacency_id;
  for (const EdgeIndex member : ted_.get_srlg_index().find_edges(srlg)) {
    const EdgeDetails& details = graph.get_details(member);
    identity += to_integer(details.link) + (graph.get_edge(member).from == node ? details.adjacency_id : 0);
  }
  return identity;
}

// Returns one established LSP of each tunnel, by tunnel ID.
std::vector<const PathMessage*> InventoryReporter::list_paths(LinkId link) const {
  std::vector<std::pair<TunnelId, const PathMessage*>> entries;
  std::size_t hop_count = 0;
  for (const Hop* hop : hops_.list_incoming_hops(link)) {
    if (hop->is_established()) {
      entries.emplace_back(hop->path.lsp.tunnel, &hop->path);
      hop_count += hop->path.explicit_route.size();
    }
  }
  context_.budget.charge(entries.size() / kHopsPerWorkUnit);
  // With as many in the other direction, the planner would decode the inventory in vain.
  if (2 * hop_count > kMaxPlanHopCount) {
    return {};
  }
  if (entries.size() > kMaxInventoryTunnelCount) {
    std::ranges::stable_sort(entries, std::greater{},
                             [](const auto& entry) { return entry.second->bandwidth_mbps; });
    entries.resize(kMaxInventoryTunnelCount);
  }
  const auto get_id = [](const auto& entry) { return entry.first; };
  std::ranges::stable_sort(entries, {}, get_id);
  entries.erase(std::ranges::unique(entries, {}, get_id).begin(), entries.end());
  const auto paths = std::views::values(entries);
  return {paths.begin(), paths.end()};
}

void InventoryReporter::compare_tunnels(LinkId link, LinkReport& report, bool needs_all_tunnels) {
  const std::vector<const PathMessage*> paths = list_paths(link);
  std::vector<TunnelVersion> tunnels;
  std::vector<Change> changes;
  UnsentReport unsent{.link = link, .is_complete = needs_all_tunnels};
  Mbps total_mbps = 0;
  Mbps changed_mbps = 0;
  auto reported = report.tunnels.begin();
  const auto remove_until = [&](std::optional<TunnelId> id) {
    for (; reported != report.tunnels.end() && (!id || reported->id < *id); ++reported) {
      unsent.removed_tunnels.push_back(reported->id);
      changed_mbps += reported->bandwidth_mbps;
    }
  };
  for (const PathMessage* path : paths) {
    const TunnelVersion& tunnel = tunnels.emplace_back(
        TunnelVersion{path->lsp.tunnel,
                      static_cast<std::uint32_t>(path->lsp.lsp_id) ^ compute_route_hash(path->explicit_route),
                      static_cast<std::int32_t>(path->bandwidth_mbps)});
    remove_until(tunnel.id);
    if (reported == report.tunnels.end() || reported->id != tunnel.id) {
      changes.push_back(Change::kAdded);
    } else {
      changes.push_back(reported++->digest == tunnel.digest ? Change::kNone : Change::kModified);
    }
    total_mbps += tunnel.bandwidth_mbps;
    changed_mbps += changes.back() == Change::kNone ? 0 : tunnel.bandwidth_mbps;
  }
  remove_until(std::nullopt);

  // Restoration time is a percentile of the tunnels, so a change of many small ones counts by their number.
  const auto changed_count =
      std::ssize(unsent.removed_tunnels) + std::ssize(changes) - std::ranges::count(changes, Change::kNone);
  if (!needs_all_tunnels && changed_mbps * 100 <= total_mbps * kReportThresholdPercent &&
      changed_count * 100 <= std::ssize(tunnels) * kReportThresholdPercent) {
    return;
  }
  report.tunnels.clear();
  for (std::size_t index = 0; index < paths.size(); ++index) {
    const PathMessage& path = *paths[index];
    if (needs_all_tunnels || changes[index] != Change::kNone) {
      context_.budget.charge(kTunnelEncodingUnits);
      const EdgeList edges = ted_.resolve_route(path.head_end, path.explicit_route);
      if (edges.size() != path.explicit_route.size()) {
        // The record that the route needs starts another check.
        report.change_count = 0;
        unsent.removed_tunnels.push_back(path.lsp.tunnel);
        continue;
      }
      unsent.tunnels.push_back({changes[index],
                                encode_tunnel(ted_.get_graph(), path, edges),
                                {edges.begin() + path.hop_index, edges.end()}});
    }
    report.tunnels.push_back(tunnels[index]);
  }
  std::ranges::copy(std::views::keys(report.streams), std::back_inserter(unsent.srlgs));
  unsent_ = std::move(unsent);
}

void InventoryReporter::send_next_inventory() {
  const GroupId srlg = unsent_.srlgs.back();
  unsent_.srlgs.pop_back();
  Stream& stream = reports_.at(unsent_.link).streams.at(srlg);
  google::protobuf::Arena arena;
  auto& payload = *google::protobuf::Arena::CreateMessage<wire::DatagramPayload>(&arena);
  payload.set_srlg(to_integer(srlg));
  wire::LinkInventory& inventory = *payload.mutable_inventory();
  inventory.set_owner(to_integer(ted_.get_graph().get_node(ted_.get_own_node()).id));
  inventory.set_link(to_integer(unsent_.link));
  inventory.set_is_complete(unsent_.is_complete && std::exchange(stream.needs_complete_inventory, false));
  for (const TunnelId id : inventory.is_complete() ? std::span<const TunnelId>() : unsent_.removed_tunnels) {
    inventory.add_removed_tunnels(to_integer(id));
  }
  const std::span<const EdgeIndex> srlg_edges = ted_.get_srlg_index().find_edges(srlg);
  std::size_t byte_count = sizeof(TunnelId) * unsent_.removed_tunnels.size();
  for (const ListedTunnel& tunnel : unsent_.tunnels) {
    // An LSP that crosses the SRLG twice is repaired after its last crossing.
    const bool is_listed = std::ranges::none_of(
        tunnel.later_edges, [&](EdgeIndex edge) { return std::ranges::binary_search(srlg_edges, edge); });
    if (is_listed && (inventory.is_complete() || tunnel.change != Change::kNone)) {
      byte_count += tunnel.message.ByteSizeLong();
      *inventory.add_tunnels() = tunnel.message;
    } else if (!inventory.is_complete() && tunnel.change == Change::kModified) {
      byte_count += sizeof(TunnelId);
      inventory.add_removed_tunnels(tunnel.message.tunnel());
    }
    if (byte_count > kMaxDatagramPayloadBytes) {
      break;
    }
  }
  context_.budget.charge(unsent_.tunnels.size());
  const bool has_content = !inventory.tunnels().empty() || !inventory.removed_tunnels().empty() ||
                           (inventory.is_complete() && stream.sequence > 0);
  if (const std::optional<RouterId> planner = elect_planner(ted_, srlg); planner && has_content) {
    // The first message follows an empty inventory, whether or not that was sent.
    inventory.set_is_complete(inventory.is_complete() || stream.sequence == 0);
    inventory.set_sequence(++stream.sequence);
    ted_.send_datagram(*planner, payload);
  }
  if (unsent_.srlgs.empty()) {
    unsent_ = {};
  }
}

}  // namespace pomona

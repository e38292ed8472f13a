#include "core/restoration/inventory_reporter.h"

#include <algorithm>
#include <numeric>

#include "core/restoration/compact_route.h"
#include "core/restoration/plan_table.h"
#include "core/restoration/planner_election.h"
#include "core/signaling/message_codec.h"

namespace pomona {
namespace {

// A report waits for the end of a burst of changes, but not for the end of steady churn.
constexpr Duration kQuietTime = std::chrono::milliseconds(250);
constexpr Duration kMaxReportDelay = std::chrono::milliseconds(1500);
constexpr Mbps kReportThresholdPercent = 1;

void encode_tunnels(const TeDatabase& network, std::vector<const PathMessage*> paths,
                    wire::LinkInventory& inventory) {
  std::ranges::stable_sort(paths, std::greater{}, &PathMessage::bandwidth_mbps);
  std::size_t byte_count = 0;
  for (const PathMessage* path : paths) {
    const EdgeList edges = network.resolve_route(path->head_end, path->explicit_route);
    if (edges.size() != path->explicit_route.size()) {
      continue;
    }
    wire::LinkInventory::Tunnel& tunnel = *inventory.add_tunnels();
    tunnel.set_tunnel(to_integer(path->lsp.tunnel));
    tunnel.set_head_end(to_integer(path->head_end));
    tunnel.set_bandwidth_mbps(static_cast<std::uint32_t>(path->bandwidth_mbps));
    tunnel.set_priority(path->priority);
    tunnel.set_is_head_end_routed(path->is_head_end_routed);
    encode_compact_route(network.get_graph(), edges, *tunnel.mutable_route());
    if (path->constraints) {
      encode_constraints(*path->constraints, *tunnel.mutable_constraints());
    }
    if (byte_count += tunnel.ByteSizeLong(); byte_count > kMaxPlanPayloadBytes) {
      return;
    }
  }
}

}  // namespace

InventoryReporter::InventoryReporter(Context& context, TeDatabase& network, const HopTable& hops,
                                     PlanForwarder& forwarder)
    : context_(context), network_(network), hops_(hops), forwarder_(forwarder) {}

void InventoryReporter::schedule_check() {
  last_change_ = context_.now.monotonic;
  first_change_ = std::min(first_change_, last_change_);
}

TimePoint InventoryReporter::get_next_deadline() const {
  return first_change_ == kNever ? kNever
                                 : std::min(last_change_ + kQuietTime, first_change_ + kMaxReportDelay);
}

void InventoryReporter::run_due_work() {
  if (get_next_deadline() > context_.now.monotonic) {
    return;
  }
  first_change_ = kNever;
  std::map<LinkId, std::vector<const PathMessage*>> paths_by_link;
  for (const Hop& hop : hops_.get_slots()) {
    if (hop.phase == HopPhase::kEstablished) {
      paths_by_link[hop.in_link].push_back(&hop.path);
    }
  }
  const Graph& graph = network_.get_graph();
  std::map<LinkId, LinkReport> old_reports = std::exchange(reports_, {});
  for (const EdgeIndex edge : graph.get_node(network_.get_own_node()).out_edges) {
    if (graph.get_edge(edge).is_usable && !network_.get_srlg_index().list_srlgs(edge).empty()) {
      const LinkId link = graph.get_details(edge).link;
      check_link(edge, std::move(paths_by_link[link]), reports_[link] = std::move(old_reports[link]));
    }
  }
}

void InventoryReporter::check_link(EdgeIndex edge, std::vector<const PathMessage*> paths,
                                   LinkReport& report) {
  std::vector<ReportedLsp> lsps;
  lsps.reserve(paths.size());
  for (const PathMessage* path : paths) {
    lsps.push_back({path->lsp.lsp_id ^ compute_route_hash(path->explicit_route), path->bandwidth_mbps});
  }
  std::ranges::sort(lsps);
  std::vector<ReportedLsp> changes;
  std::ranges::set_symmetric_difference(lsps, report.lsps, std::back_inserter(changes));
  const auto sum_bandwidth = [](const std::vector<ReportedLsp>& list) {
    return std::transform_reduce(list.begin(), list.end(), Mbps{0}, std::plus{},
                                 std::mem_fn(&ReportedLsp::bandwidth_mbps));
  };
  // Restoration time is a percentile of the tunnels, so a change of many small ones counts by their number.
  const Mbps total_mbps = sum_bandwidth(lsps);
  const Mbps mean_mbps = total_mbps / std::max<Mbps>(std::ssize(lsps), 1);
  const Mbps changed_mbps = std::max(sum_bandwidth(changes), std::ssize(changes) * mean_mbps);

  const Graph& graph = network_.get_graph();
  const SrlgList srlgs = network_.get_srlg_index().list_srlgs(edge);
  std::map<GroupId, std::uint64_t> planner_identities;
  for (const GroupId srlg : srlgs) {
    planner_identities[srlg] = get_identity(*elect_planner(network_, srlg), srlg);
  }
  if (changed_mbps * 100 <= total_mbps * kReportThresholdPercent &&
      (lsps.empty() || planner_identities == report.planner_identities)) {
    return;
  }
  report = {std::move(lsps), std::move(planner_identities)};

  wire::PlanPayload payload;
  wire::LinkInventory& inventory = *payload.mutable_inventory();
  inventory.set_owner(to_integer(graph.get_node(network_.get_own_node()).id));
  inventory.set_link(to_integer(graph.get_details(edge).link));
  inventory.set_changed_mbps(static_cast<std::uint64_t>(changed_mbps));
  encode_tunnels(network_, std::move(paths), inventory);
  for (const GroupId srlg : srlgs) {
    payload.set_srlg(to_integer(srlg));
    forwarder_.send_payload(*elect_planner(network_, srlg), payload);
  }
}

// A restart renews a planner's adjacencies, so their IDs tell when it has lost the inventories.
std::uint64_t InventoryReporter::get_identity(RouterId planner, GroupId srlg) const {
  const Graph& graph = network_.get_graph();
  std::uint64_t identity = to_integer(planner);
  for (const EdgeIndex edge : graph.get_node(graph.find_node(planner)).out_edges) {
    if (std::ranges::count(network_.get_srlg_index().list_srlgs(edge), srlg) > 0) {
      identity += graph.get_details(edge).adjacency_id;
    }
  }
  return identity;
}

}  // namespace pomona

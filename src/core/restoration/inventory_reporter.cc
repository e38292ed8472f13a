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
constexpr Duration kReportDelay = std::chrono::milliseconds(250);
constexpr Duration kMaxReportDelay = std::chrono::milliseconds(1500);
constexpr Mbps kReportThresholdPercent = 1;
constexpr std::size_t kEdgesPerWorkUnit = 32;

void encode_tunnels(const TeDatabase& ted, std::vector<const PathMessage*> paths,
                    wire::LinkInventory& inventory) {
  std::ranges::stable_sort(paths, std::greater{}, &PathMessage::bandwidth_mbps);
  std::size_t byte_count = 0;
  for (const PathMessage* path : paths) {
    const EdgeList edges = ted.resolve_route(path->head_end, path->explicit_route);
    if (edges.size() != path->explicit_route.size()) {
      continue;
    }
    wire::LinkInventory::Tunnel& tunnel = *inventory.add_tunnels();
    tunnel.set_tunnel(to_integer(path->lsp.tunnel));
    tunnel.set_head_end(to_integer(path->head_end));
    tunnel.set_bandwidth_mbps(static_cast<std::uint32_t>(path->bandwidth_mbps));
    tunnel.set_priority(path->priority);
    tunnel.set_is_head_end_routed(path->is_head_end_routed);
    encode_compact_route(ted.get_graph(), edges, *tunnel.mutable_route());
    if (path->constraints) {
      encode_constraints(*path->constraints, *tunnel.mutable_constraints());
    }
    if (byte_count += tunnel.ByteSizeLong(); byte_count > kMaxDatagramPayloadBytes) {
      return;
    }
  }
}

}  // namespace

InventoryReporter::InventoryReporter(Context& context, TeDatabase& ted, const HopTable& hops)
    : context_(context), ted_(ted), hops_(hops) {}

void InventoryReporter::schedule_check() {
  last_change_ = context_.now.monotonic;
  first_change_ = std::min(first_change_, last_change_);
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
    if (unsent_srlgs_.empty()) {
      check_next_link();
    } else {
      send_next_inventory();
    }
  }
}

bool InventoryReporter::is_reported(EdgeIndex edge) const {
  return edge != kNoEdge && ted_.get_graph().get_edge(edge).is_usable &&
         !ted_.get_srlg_index().list_srlgs(edge).empty();
}

void InventoryReporter::start_check() {
  first_change_ = kNever;
  const Graph& graph = ted_.get_graph();
  for (const EdgeIndex edge : graph.get_node(ted_.get_own_node()).out_edges) {
    if (is_reported(edge)) {
      unchecked_links_.insert(graph.get_details(edge).link);
    }
  }
  std::erase_if(reports_, [this](const auto& entry) { return !unchecked_links_.contains(entry.first); });
}

// Whatever has changed since start_check has scheduled another check.
void InventoryReporter::check_next_link() {
  const LinkId link = unchecked_links_.extract(unchecked_links_.begin()).value();
  const EdgeIndex edge = ted_.get_graph().find_edge(ted_.get_own_node(), link);
  if (!is_reported(edge)) {
    reports_.erase(link);
    return;
  }
  std::vector<const PathMessage*> paths;
  for (const Hop* hop : hops_.list_incoming_hops(link)) {
    if (hop->is_established()) {
      paths.push_back(&hop->path);
    }
  }
  check_link(edge, std::move(paths), reports_[link]);
}

void InventoryReporter::send_next_inventory() {
  const GroupId srlg = unsent_srlgs_.back();
  unsent_srlgs_.pop_back();
  if (const std::optional<RouterId> planner = elect_planner(ted_, srlg)) {
    unsent_payload_.set_srlg(to_integer(srlg));
    ted_.send_datagram(*planner, unsent_payload_);
    context_.budget.charge(unsent_payload_.inventory().tunnels_size());
  }
  if (unsent_srlgs_.empty()) {
    unsent_payload_.clear_inventory();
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

  const Graph& graph = ted_.get_graph();
  const SrlgList srlgs = ted_.get_srlg_index().list_srlgs(edge);
  std::map<GroupId, std::uint64_t> planner_identities;
  for (const GroupId srlg : srlgs) {
    planner_identities[srlg] = get_identity(*elect_planner(ted_, srlg), srlg);
    context_.budget.charge(ted_.get_srlg_index().find_edges(srlg).size() / kEdgesPerWorkUnit);
  }
  if (changed_mbps * 100 <= total_mbps * kReportThresholdPercent &&
      (lsps.empty() || planner_identities == report.planner_identities)) {
    return;
  }
  report = {std::move(lsps), std::move(planner_identities)};

  wire::LinkInventory& inventory = *unsent_payload_.mutable_inventory();
  inventory.set_owner(to_integer(graph.get_node(ted_.get_own_node()).id));
  inventory.set_link(to_integer(graph.get_details(edge).link));
  inventory.set_changed_mbps(static_cast<std::uint64_t>(changed_mbps));
  encode_tunnels(ted_, std::move(paths), inventory);
  unsent_srlgs_ = srlgs;
}

// A planner loses its inventories when it restarts, and when its own links of `srlg` fail.
std::uint64_t InventoryReporter::get_identity(RouterId planner, GroupId srlg) const {
  const Graph& graph = ted_.get_graph();
  std::uint64_t identity = to_integer(planner) + graph.get_node(graph.find_node(planner)).restart_count;
  for (const EdgeIndex edge : ted_.get_srlg_index().find_edges(srlg)) {
    if (graph.get_node(graph.get_edge(edge).from).id == planner) {
      identity += graph.get_details(edge).adjacency_id;
    }
  }
  return identity;
}

}  // namespace pomona

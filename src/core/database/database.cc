#include "core/database/database.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <ranges>
#include <utility>

#include "core/database/index_allocation.h"
#include "core/model/link_state_timing.h"
#include "core/model/prefetch.h"

namespace pomona {
namespace {

// For each call of age_records. A partition can age out thousands of routers at once.
constexpr std::size_t kMaxRemovalCount = 64;

// Returns 0 for an absent record.
std::uint64_t compute_record_digest(const Origin& origin, RecordKind kind) {
  if (!origin.records[kind].is_present()) {
    return 0;
  }
  const RecordVersion& version = origin.records[kind].version;
  const std::array fields{to_integer(origin.router), version.incarnation, version.sequence,
                          version.content_hash};
  return XXH3_64bits_withSeed(fields.data(), sizeof(fields), static_cast<std::uint64_t>(kind));
}

void subtract_digests(const Origin& origin, PerKind<std::uint64_t>& digests) {
  for (const RecordKind kind : kRecordKinds) {
    digests[kind] -= compute_record_digest(origin, kind);
  }
}

// Plain assignment would double the capacity whenever a record grows by one byte.
void assign_body(std::string& target, std::string_view body) {
  if (body.size() <= target.capacity()) {
    target = body;
  } else {
    std::string(body).swap(target);
  }
}

}  // namespace

tl::expected<InstalledRecord, std::string> Database::install_record(RecordKind kind, RouterId router,
                                                                    RecordVersion version,
                                                                    std::string_view body, UnixTime now) {
  const std::uint64_t routing_version = graph_.get_routing_version();
  const std::size_t lost_edge_count = graph_.get_changes().lost_edges.size();
  const auto origin = kind == RecordKind::kTopology ? apply_topology(router, version.incarnation, body)
                                                    : apply_bandwidth(router, body);
  if (!origin) {
    return tl::unexpected(fmt::format("{} record of origin {}: {}", get_enum_name(kind),
                                      format_hex(to_integer(router)), origin.error()));
  }
  Origin& entry = origins_[*origin];
  total_digests_[kind] -= compute_record_digest(entry, kind);
  entry.records[kind].version = version;
  entry.records[kind].unreachable_since = kNever;
  assign_body(entry.records[kind].body, body);
  total_digests_[kind] += compute_record_digest(entry, kind);
  changed_at_ = now;
  if (graph_.get_routing_version() != routing_version) {
    routing_changed_at_ = now;
  }
  return InstalledRecord{.origin = *origin,
                         .is_withdrawal = graph_.get_changes().lost_edges.size() > lost_edge_count};
}

void Database::prefetch_origins(RecordKind kind, std::span<const std::uint64_t> routers) const {
  for (const std::uint64_t router : routers) {
    origin_indexes_.prefetch(RouterId{router});
  }
  boost::container::static_vector<const Origin*, kMaxPrefetchCount> origins;
  for (const std::uint64_t router : routers) {
    if (const OriginIndex index = find_origin(RouterId{router}); index != kNoOrigin) {
      prefetch_value(*origins.emplace_back(&origins_[index]));
    }
  }
  boost::container::static_vector<NodeIndex, kMaxPrefetchCount> nodes;
  for (const Origin* origin : origins) {
    prefetch_values<char>(origin->records[kind].body);
    if (origin->node != kNoNode) {
      nodes.push_back(origin->node);
    }
  }
  graph_.prefetch_edges({nodes.data(), nodes.size()});
}

std::vector<RecordKey> Database::age_records(TimePoint now, Duration max_age) {
  // Reachability changes without a record of a neighbor.
  std::vector<NodeIndex> deferred_nodes;
  std::ranges::copy(deferred_topologies_ | std::views::keys, std::back_inserter(deferred_nodes));
  std::ranges::sort(deferred_nodes);
  apply_deferred_topologies(std::move(deferred_nodes));

  std::vector<RecordKey> returned_records;
  std::vector<OriginIndex> returned_origins;
  std::ranges::set_difference(aging_origins_, get_unreachable_origins(),
                              std::back_inserter(returned_origins));
  aging_origins_ = unreachable_origins_;
  for (const OriginIndex index : returned_origins) {
    for (const RecordKind kind : kRecordKinds) {
      Record& record = origins_[index].records[kind];
      if (std::exchange(record.unreachable_since, kNever) <= now - get_max_announced_age(kMinRecordMaxAge)) {
        returned_records.push_back({kind, index});
      }
    }
  }
  std::size_t removal_count = 0;
  for (const OriginIndex index : unreachable_origins_) {
    TimePoint youngest_since = TimePoint::min();
    for (const RecordKind kind : kRecordKinds) {
      if (Record& record = origins_[index].records[kind]; record.is_present()) {
        record.unreachable_since = std::min(record.unreachable_since, now);
        youngest_since = std::max(youngest_since, record.unreachable_since);
      }
    }
    if (youngest_since <= now - max_age && ++removal_count <= kMaxRemovalCount) {
      remove_origin(index);
    }
  }
  return returned_records;
}

OriginIndex Database::find_origin(RouterId router) const {
  const auto entry = origin_indexes_.find(router);
  return entry == origin_indexes_.end() ? kNoOrigin : entry->second;
}

const Record& Database::get_record(RecordKind kind, OriginIndex origin) const {
  static const Record absent_record;
  return origin == kNoOrigin ? absent_record : origins_[origin].records[kind];
}

bool Database::has_own_adjacency() const {
  return std::ranges::any_of(graph_.get_node(graph_.find_node(own_router_)).out_edges,
                             [this](EdgeIndex edge) { return graph_.get_details(edge).adjacency_id != 0; });
}

std::vector<RouterId> Database::list_drain_advertisers(DrainId drain) {
  std::vector<RouterId> routers;
  for (const auto& [node, drains] : advertised_drains_) {
    if (const RouterId router = graph_.get_node(node).id;
        std::ranges::binary_search(drains, drain) && router != own_router_ && is_reachable(node)) {
      routers.push_back(router);
    }
  }
  return routers;
}

bool Database::take_drain_change() {
  const std::uint64_t version = advertised_drains_.empty() ? 0 : graph_.get_routing_version();
  return std::exchange(drains_routing_version_, version) != version;
}

void Database::set_advertised_drains(NodeIndex node, const std::vector<DrainId>& drains) {
  if (!drains.empty()) {
    std::ranges::sort(advertised_drains_[node] = drains);
  } else if (advertised_drains_.erase(node) == 0) {
    return;
  }
  drains_routing_version_.reset();
}

Mbps Database::get_needed_mbps() {
  Mbps max_mbps = 0;
  for (const auto& [origin, needed_mbps] : needed_bandwidths_) {
    max_mbps = needed_mbps > max_mbps && is_reachable(origins_[origin].node) ? needed_mbps : max_mbps;
  }
  return max_mbps;
}

PerKind<std::uint64_t> Database::get_digests() {
  PerKind<std::uint64_t> digests = total_digests_;
  for (const OriginIndex index : get_unreachable_origins()) {
    subtract_digests(origins_[index], digests);
  }
  return digests;
}

std::uint64_t Database::get_combined_digest() {
  const PerKind<std::uint64_t> digests = get_digests();
  return digests.topology + digests.bandwidth;
}

DatabaseView Database::make_view() {
  std::vector<const Origin*> reachable_origins;
  for (const Origin& origin : origins_) {
    if (is_reachable(origin.node)) {
      reachable_origins.push_back(&origin);
    }
  }
  std::ranges::sort(reachable_origins, {},
                    [this](const Origin* origin) { return graph_.get_router_name(origin->node); });

  DatabaseView view{.digest = get_combined_digest()};
  view.links.reserve(std::ranges::count_if(graph_.get_edges(), &Edge::is_usable));
  for (const Origin* origin : reachable_origins) {
    for (const RecordKind kind : kRecordKinds) {
      if (const Record& record = origin->records[kind]; record.is_present()) {
        view.records.push_back({.origin = std::string(graph_.get_router_name(origin->node)),
                                .kind = kind,
                                .incarnation = record.version.incarnation,
                                .sequence = record.version.sequence,
                                .content_hash = record.version.content_hash});
      }
    }
    add_link_views(*origin, view.links);
  }
  return view;
}

// After a restart with an empty disk and a wrong clock, an earlier boot can have the higher incarnation. Only
// the neighbors can tell which boot is running.
tl::expected<OriginIndex, std::string> Database::apply_topology(RouterId router, std::uint64_t incarnation,
                                                                std::string_view body) {
  const auto decoded = decoder_.decode_topology(body);
  if (!decoded) {
    return tl::unexpected(decoded.error());
  }
  const TopologyContent& content = **decoded;
  if (make_router_id(content.router) != router) {
    return tl::unexpected(fmt::format("the body belongs to router {}", content.router));
  }
  const OriginIndex index = find_or_add_origin(router);
  Origin& origin = origins_[index];
  if (!content.replica_set_notice.empty()) {
    replica_set_notices_[content.router] = content.replica_set_notice;
  }
  const Record& old_record = origin.records.topology;
  const bool is_other_boot =
      old_record.version.incarnation != incarnation || deferred_topologies_.contains(origin.node);
  if (is_other_boot && origin.node != kNoNode) {
    graph_.record_restart(origin.node);
  }
  if (is_other_boot && origin.node != kNoNode && router != own_router_ &&
      is_contradicted(origin.node, content)) {
    deferred_topologies_.insert_or_assign(origin.node, DeferredTopology{content, get_applied_body(origin)});
    return index;
  }
  std::vector<NodeIndex> neighbors;
  add_deferred_neighbors(origin.node, neighbors);
  set_topology(origin, content);
  deferred_topologies_.erase(origin.node);
  add_deferred_neighbors(origin.node, neighbors);
  apply_deferred_topologies(std::move(neighbors));
  return index;
}

bool Database::is_contradicted(NodeIndex node, const TopologyContent& content) {
  const auto is_usable = [this](EdgeIndex edge) { return graph_.get_edge(edge).is_usable; };
  if (std::ranges::none_of(graph_.get_node(node).out_edges, is_usable)) {
    return false;
  }
  return std::ranges::none_of(content.links, [&](const AdvertisedLink& link) {
    const NodeIndex neighbor = graph_.find_node(make_router_id(link.settings.neighbor));
    const EdgeIndex reverse = graph_.find_edge(neighbor, make_link_id(link.settings.name));
    // A dead neighbor's record confirms an old one for good. A usable link spares the search.
    return link.adjacency_id != 0 && reverse != kNoEdge &&
           graph_.get_details(reverse).adjacency_id == link.adjacency_id &&
           (is_usable(reverse) || is_reachable(neighbor) || !is_reachable(node));
  });
}

void Database::add_deferred_neighbors(NodeIndex node, std::vector<NodeIndex>& nodes) const {
  if (deferred_topologies_.empty() || node == kNoNode) {
    return;
  }
  for (const EdgeIndex edge : graph_.get_node(node).out_edges) {
    if (deferred_topologies_.contains(graph_.get_edge(edge).to)) {
      nodes.push_back(graph_.get_edge(edge).to);
    }
  }
}

void Database::apply_deferred_topologies(std::vector<NodeIndex> nodes) {
  while (!nodes.empty()) {
    const NodeIndex node = nodes.back();
    nodes.pop_back();
    if (const auto entry = deferred_topologies_.find(node);
        entry != deferred_topologies_.end() && !is_contradicted(node, entry->second.content)) {
      add_deferred_neighbors(node, nodes);
      set_topology(origins_[find_origin(graph_.get_node(node).id)], entry->second.content);
      deferred_topologies_.erase(entry);
      add_deferred_neighbors(node, nodes);
    }
  }
}

const std::string& Database::get_applied_body(const Origin& origin) const {
  const auto entry = deferred_topologies_.find(origin.node);
  return entry == deferred_topologies_.end() ? origin.records.topology.body : entry->second.applied_body;
}

void Database::set_topology(Origin& origin, const TopologyContent& content) {
  const GraphChanges& changes = graph_.get_changes();
  const std::size_t lost_edge_count = changes.lost_edges.size();
  const std::size_t gained_edge_count = changes.gained_edges.size();
  origin.node = graph_.set_router(content.router, content.links, content.is_drained);
  tree_.handle_changed_node(origin.node);
  tree_.handle_changed_edges(std::span(changes.lost_edges).subspan(lost_edge_count));
  tree_.handle_changed_edges(std::span(changes.gained_edges).subspan(gained_edge_count));
  const auto leads_here = [this](EdgeIndex edge) {
    return graph_.get_node(graph_.get_edge(edge).to).id == get_own_router();
  };
  if (content.generation > 0 || std::ranges::any_of(graph_.get_node(origin.node).out_edges, leads_here)) {
    generations_[content.router] = content.generation;
  }
  set_advertised_drains(origin.node, content.drains);
  switch_gaps_.erase(origin.router);
  if (content.switch_gap) {
    AdvertisedSwitchGap& advertised = switch_gaps_[origin.router] = {*content.switch_gap};
    for (const AdvertisedLink& link : content.links) {
      advertised.links.push_back(make_link_id(link.settings.name));
    }
  }
  // The graph must not depend on which of the two records arrived first.
  if (origin.records.bandwidth.is_present()) {
    set_usage(origin.node, *decoder_.decode_bandwidth(origin.records.bandwidth.body).value());
  }
}

tl::expected<OriginIndex, std::string> Database::apply_bandwidth(RouterId router, std::string_view body) {
  return decoder_.decode_bandwidth(body).map([&](const BandwidthContent* content) {
    const OriginIndex index = find_or_add_origin(router);
    if (content->needed_mbps != 0) {
      needed_bandwidths_[index] = content->needed_mbps;
    } else if (!needed_bandwidths_.empty()) {
      needed_bandwidths_.erase(index);
    }
    if (origins_[index].node != kNoNode) {
      set_usage(origins_[index].node, *content);
    }
    return index;
  });
}

// A bandwidth record for another list of links counts as absent, which means that nothing is reserved.
void Database::set_usage(NodeIndex node, const BandwidthContent& content) {
  const std::vector<EdgeIndex>& edges = graph_.get_node(node).out_edges;
  const bool is_applicable =
      content.links.size() == edges.size() && content.layout_hash == compute_layout_hash(graph_, node);
  for (std::size_t index = 0; index < edges.size(); ++index) {
    const Edge& edge = graph_.get_edge(edges[index]);
    const Mbps old_free_mbps = edge.free_mbps;
    graph_.set_bandwidth(edges[index],
                         make_link_bandwidth(graph_.get_details(edges[index]).reservable_mbps,
                                             is_applicable ? content.links[index] : LinkUsage{}));
    large_increase_count_ +=
        edge.free_mbps > old_free_mbps && !is_within_threshold(old_free_mbps, edge.free_mbps) ? 1 : 0;
  }
}

OriginIndex Database::find_or_add_origin(RouterId router) {
  const auto [entry, is_new] = origin_indexes_.try_emplace(router);
  if (is_new) {
    entry->second = take_index(free_origins_, origins_.size());
    reset_element(origins_, entry->second, {.router = router});
    unreachable_origins_version_.reset();
  }
  return entry->second;
}

void Database::remove_origin(OriginIndex index) {
  const Origin origin = std::exchange(origins_[index], {});
  if (origin.node != kNoNode) {
    set_advertised_drains(origin.node, {});
    deferred_topologies_.erase(origin.node);
    graph_.remove_router(origin.node);
  }
  origin_indexes_.erase(origin.router);
  switch_gaps_.erase(origin.router);
  needed_bandwidths_.erase(index);
  free_origins_.push_back(index);
  subtract_digests(origin, total_digests_);
  unreachable_origins_version_.reset();
}

const SpanningTree& Database::get_current_tree() {
  tree_.advance_update(std::numeric_limits<WorkUnits>::max());
  return tree_;
}

std::span<const OriginIndex> Database::get_unreachable_origins() {
  const SpanningTree& tree = get_current_tree();
  if (std::exchange(unreachable_origins_version_, tree.get_membership_version()) ==
      tree.get_membership_version()) {
    return unreachable_origins_;
  }
  unreachable_origins_.clear();
  // Each node of the tree has a record.
  for (OriginIndex index = 0; index < origins_.size() && tree.get_node_count() < origin_indexes_.size();
       ++index) {
    const Origin& origin = origins_[index];
    if (!tree.contains(origin.node) &&
        (origin.records.topology.is_present() || origin.records.bandwidth.is_present())) {
      unreachable_origins_.push_back(index);
    }
  }
  return unreachable_origins_;
}

// The graph holds only the IDs of groups, so their names come from the record.
void Database::add_link_views(const Origin& origin, std::vector<DatabaseLinkView>& views) {
  const TopologyContent& content = *decoder_.decode_topology(get_applied_body(origin)).value();
  for (std::size_t index = 0; index < content.links.size(); ++index) {
    const EdgeIndex edge = graph_.get_node(origin.node).out_edges[index];
    if (!graph_.get_edge(edge).is_usable) {
      continue;
    }
    const LinkSettings& settings = content.links[index].settings;
    views.push_back({.name = settings.name,
                     .from = content.router,
                     .to = settings.neighbor,
                     .metric = settings.metric,
                     .delay = content.links[index].get_delay(),
                     .capacity_mbps = settings.capacity_mbps,
                     .reservable_mbps = settings.reservable_mbps,
                     .load_mbps = graph_.get_details(edge).load_mbps,
                     .is_drained = graph_.get_edge(edge).is_drained,
                     .srlgs = settings.srlgs,
                     .admin_groups = settings.admin_groups});
    std::ranges::copy(graph_.get_details(edge).unreserved_mbps, views.back().unreserved_mbps.begin());
    if (graph_.has_far_end_srlgs(edge)) {
      add_far_end_srlgs(edge, views.back().srlgs);
    }
  }
}

void Database::add_far_end_srlgs(EdgeIndex edge, std::vector<std::string>& srlgs) const {
  const Node& far_end = graph_.get_node(graph_.get_edge(edge).to);
  const auto position =
      std::ranges::find(far_end.out_edges, graph_.get_edge(edge).reverse) - far_end.out_edges.begin();
  RecordDecoder decoder;
  const TopologyContent& content =
      *decoder.decode_topology(get_applied_body(origins_[find_origin(far_end.id)])).value();
  for (const std::string& srlg : content.links[position].settings.srlgs) {
    if (std::ranges::count(srlgs, srlg) == 0) {
      srlgs.push_back(srlg);
    }
  }
}

}  // namespace pomona

#include "core/database/graph.h"

#include <algorithm>
#include <utility>

#include "core/database/index_allocation.h"
#include "core/model/congestion_threshold.h"
#include "core/model/prefetch.h"

namespace pomona {
namespace {

constexpr std::size_t kTypicalLinkCount = 16;

// Every bandwidth in the graph is within kMaxMbps of 0.
std::int32_t narrow_mbps(Mbps value) {
  return static_cast<std::int32_t>(value);
}

std::int32_t compute_congestion_offset(const EdgeDetails& details) {
  return narrow_mbps(compute_congestion_threshold(details.capacity_mbps, details.reservable_mbps) -
                     details.load_mbps - details.reservable_mbps);
}

void move_indexes(std::vector<std::uint32_t>& source, std::vector<std::uint32_t>& target) {
  target.insert(target.end(), source.begin(), source.end());
  source.clear();
}

}  // namespace

NodeIndex Graph::find_node(RouterId router) const {
  const auto entry = node_indexes_.find(router);
  return entry == node_indexes_.end() ? kNoNode : entry->second;
}

EdgeIndex Graph::find_edge(NodeIndex from, LinkId link) const {
  if (from == kNoNode) {
    return kNoEdge;
  }
  const Node& node = nodes_[from];
  __builtin_prefetch(node.out_edges.data());
  const auto match = std::ranges::find(node.out_links, link);
  return match == node.out_links.end() ? kNoEdge : node.out_edges[match - node.out_links.begin()];
}

EdgeRef Graph::make_edge_ref(EdgeIndex edge) const {
  return edge == kNoEdge ? EdgeRef{} : EdgeRef{edge, details_[edge].generation};
}

EdgeIndex Graph::resolve_edge(EdgeRef edge) const {
  return edge.generation != 0 && details_[edge.index].generation == edge.generation ? edge.index : kNoEdge;
}

bool Graph::is_unchanged_since(std::span<const EdgeIndex> edges, std::uint64_t structure_version) const {
  return std::ranges::all_of(
      edges, [&](EdgeIndex edge) { return details_[edge].structure_version <= structure_version; });
}

std::string_view Graph::get_router_name(NodeIndex node) const {
  return std::string_view(node_labels_[node].names).substr(0, node_labels_[node].name_length);
}

std::string_view Graph::get_link_name(EdgeIndex edge) const {
  const EdgeLabels& labels = edge_labels_[edge];
  return std::string_view(node_labels_[edges_[edge].from].names)
      .substr(labels.name_offset, labels.name_length);
}

std::span<const GroupId> Graph::get_srlgs(EdgeIndex edge) const {
  return has_far_end_srlgs(edge) ? merged_srlgs_.at(edge) : get_own_srlgs(edge);
}

std::span<const EdgeIndex> Graph::find_srlg_edges(GroupId srlg) const {
  const auto entry = srlg_edges_.find(srlg);
  return entry == srlg_edges_.end() ? std::span<const EdgeIndex>() : entry->second;
}

std::span<const GroupId> Graph::get_own_srlgs(EdgeIndex edge) const {
  const EdgeLabels& labels = edge_labels_[edge];
  return std::span(node_labels_[edges_[edge].from].groups).subspan(labels.group_offset, labels.srlg_count);
}

std::span<const GroupId> Graph::get_admin_groups(EdgeIndex edge) const {
  const EdgeLabels& labels = edge_labels_[edge];
  return std::span(node_labels_[edges_[edge].from].groups)
      .subspan(labels.group_offset + labels.srlg_count, labels.admin_group_count);
}

void Graph::prefetch_edges(std::span<const NodeIndex> nodes) const {
  for (const NodeIndex node : nodes) {
    prefetch_value(nodes_[node]);
  }
  for (const NodeIndex node : nodes) {
    prefetch_values<EdgeIndex>(nodes_[node].out_edges);
    prefetch_values<LinkId>(nodes_[node].out_links);
  }
  for (const NodeIndex node : nodes) {
    for (const EdgeIndex edge : nodes_[node].out_edges) {
      prefetch_value(edges_[edge]);
      prefetch_value(details_[edge]);
    }
  }
}

// Each stage reads what the previous one requested a few expansions ago.
void Graph::prefetch_path(std::span<const EdgeIndex> edges) const {
  for (const EdgeIndex edge : edges) {
    prefetch_value(details_[edge]);
    prefetch_value(edge_labels_[edge]);
    prefetch_value(node_labels_[edges_[edge].from]);
  }
  for (const EdgeIndex edge : edges) {
    prefetch_values<char>(get_link_name(edge));
  }
}

void Graph::prefetch_queue(std::span<const NodeIndex> queue, std::size_t head) const {
  constexpr std::size_t kStageDistance = 4;
  if (head + 3 * kStageDistance >= queue.size()) {
    return;
  }
  prefetch_value(nodes_[queue[head + 3 * kStageDistance]]);
  prefetch_values<EdgeIndex>(nodes_[queue[head + 2 * kStageDistance]].out_edges);
  for (const EdgeIndex edge : nodes_[queue[head + kStageDistance]].out_edges) {
    prefetch_value(edges_[edge]);
  }
}

NodeIndex Graph::set_router(std::string_view name, std::span<const AdvertisedLink> links, bool is_drained) {
  const NodeIndex node = find_or_add_node(name);
  if (!node_labels_[node].has_record) {
    prefetch_neighbors(links);
  } else {
    prefetch_edges({&node, 1});
  }
  if (!std::exchange(node_labels_[node].has_record, true)) {
    ++node_labels_[node].reference_count;
  }
  set_drain_flag(nodes_[node].is_drained, is_drained);

  std::vector<EdgeIndex> edges;
  edges.reserve(links.size());
  std::vector<bool> needs_indexing(links.size());
  for (const AdvertisedLink& link : links) {
    const std::uint64_t old_version = structure_version_;
    edges.push_back(find_or_add_edge(node, link.settings));
    needs_indexing[edges.size() - 1] = structure_version_ != old_version;
  }
  if (edges != nodes_[node].out_edges) {
    nodes_[node].out_links.resize(edges.size());
    std::ranges::transform(edges, nodes_[node].out_links.begin(),
                           [this](EdgeIndex edge) { return details_[edge].link; });
    for (const EdgeIndex old_edge : std::exchange(nodes_[node].out_edges, edges)) {
      if (std::ranges::find(edges, old_edge) == edges.end()) {
        remove_edge(old_edge);
      }
    }
  }

  NodeLabels new_labels{.names = std::string(name)};
  for (std::size_t index = 0; index < links.size(); ++index) {
    if (update_labels(edges[index], links[index].settings, new_labels)) {
      needs_indexing[index] = true;
    }
    update_attributes(edges[index], links[index]);
    update_state(edges[index], links[index]);
  }
  // A copy reuses the old allocation, or makes one without spare capacity.
  node_labels_[node].names = new_labels.names;
  node_labels_[node].groups = new_labels.groups;
  for (std::size_t index = 0; index < links.size(); ++index) {
    if (!needs_indexing[index]) {
      continue;
    }
    add_to_srlg_index(edges[index]);
    if (const EdgeIndex reverse = edges_[edges[index]].reverse; reverse != kNoEdge) {
      // The ends nearly always list the same SRLGs.
      if (has_far_end_srlgs(reverse) ||
          !std::ranges::equal(get_own_srlgs(reverse), get_own_srlgs(edges[index]))) {
        remove_from_srlg_index(reverse);
        add_to_srlg_index(reverse);
      }
      record_structural_change(reverse);  // It inherits the SRLGs.
    }
  }
  return node;
}

void Graph::remove_router(NodeIndex node) {
  nodes_[node].out_links.clear();
  for (const EdgeIndex edge : std::exchange(nodes_[node].out_edges, {})) {
    remove_edge(edge);
  }
  nodes_[node].is_drained = false;
  if (std::exchange(node_labels_[node].has_record, false)) {
    release_node(node);
  }
}

void Graph::set_bandwidth(EdgeIndex edge, const LinkBandwidth& bandwidth) {
  EdgeDetails& details = details_[edge];
  if (bandwidth.load_mbps == details.load_mbps &&
      std::ranges::equal(bandwidth.unreserved_mbps, details.unreserved_mbps)) {
    return;
  }
  // More preemptible bandwidth is an increase too: a router that knows the free bandwidth from feedback, or
  // from its own ledger, learns only from this record that part of the rest is preemptible.
  const Mbps free_loss_mbps =
      std::max<Mbps>(details.unreserved_mbps.back() - bandwidth.unreserved_mbps.back(), 0);
  for (std::size_t priority = 0; priority < kPriorityCount; ++priority) {
    const std::int32_t unreserved_mbps = narrow_mbps(bandwidth.unreserved_mbps[priority]);
    changes_.has_bandwidth_increase |= unreserved_mbps + free_loss_mbps > details.unreserved_mbps[priority];
    details.unreserved_mbps[priority] = unreserved_mbps;
  }
  details.load_mbps = narrow_mbps(bandwidth.load_mbps);
  details.peak_load_mbps = std::max(details.peak_load_mbps, details.load_mbps);
  if (!is_within_noise(details.load_mbps, details.peak_load_mbps)) {
    details.peak_load_mbps = details.load_mbps;
    changes_.relieved_edges.push_back(edge);
  }
  edges_[edge].free_mbps = details.unreserved_mbps[kLowestPriority];
  edges_[edge].congestion_offset_mbps = compute_congestion_offset(details);
}

GraphChanges Graph::take_changes() {
  move_indexes(removed_nodes_, free_nodes_);
  move_indexes(removed_edges_, free_edges_);
  return std::exchange(changes_, {});
}

// Each stage reads what the previous one has requested.
void Graph::prefetch_neighbors(std::span<const AdvertisedLink> links) const {
  absl::InlinedVector<RouterId, kTypicalLinkCount> routers;
  for (const AdvertisedLink& link : links) {
    node_indexes_.prefetch(routers.emplace_back(make_router_id(link.settings.neighbor)));
    for (const std::string& srlg : link.settings.srlgs) {
      srlg_edges_.prefetch(make_group_id(srlg));
    }
  }
  absl::InlinedVector<NodeIndex, kTypicalLinkCount> neighbors;
  for (const RouterId router : routers) {
    if (const NodeIndex node = neighbors.emplace_back(find_node(router)); node != kNoNode) {
      prefetch_value(nodes_[node]);
      prefetch_value(node_labels_[node]);
    }
  }
  for (const NodeIndex node : neighbors) {
    if (node != kNoNode) {
      prefetch_values<EdgeIndex>(nodes_[node].out_edges);
      prefetch_values<LinkId>(nodes_[node].out_links);
      prefetch_values<GroupId>(node_labels_[node].groups);
    }
  }
  for (std::size_t index = 0; index < links.size(); ++index) {
    if (const EdgeIndex reverse = find_edge(neighbors[index], make_link_id(links[index].settings.name));
        reverse != kNoEdge) {
      prefetch_value(edges_[reverse]);
      prefetch_value(details_[reverse]);
      prefetch_value(edge_labels_[reverse]);
    }
  }
}

NodeIndex Graph::find_or_add_node(std::string_view name) {
  const RouterId router = make_router_id(name);
  const auto [entry, is_new] = node_indexes_.try_emplace(router);
  if (is_new) {
    entry->second = take_index(free_nodes_, nodes_.size());
    reset_element(nodes_, entry->second, {.id = router});
    reset_element(node_labels_, entry->second,
                  {.names = std::string(name), .name_length = static_cast<std::uint8_t>(name.size())});
    ++structure_version_;
  }
  return entry->second;
}

void Graph::release_node(NodeIndex node) {
  if (--node_labels_[node].reference_count == 0) {
    node_indexes_.erase(nodes_[node].id);
    removed_nodes_.push_back(node);
    ++structure_version_;
  }
}

EdgeIndex Graph::find_or_add_edge(NodeIndex from, const LinkSettings& settings) {
  const LinkId link = make_link_id(settings.name);
  const EdgeIndex existing = find_edge(from, link);
  if (existing != kNoEdge && nodes_[edges_[existing].to].id == make_router_id(settings.neighbor)) {
    return existing;
  }
  const NodeIndex to = find_or_add_node(settings.neighbor);
  ++node_labels_[to].reference_count;
  const EdgeIndex edge = take_index(free_edges_, edges_.size());
  reset_element(edges_, edge, {.from = from, .to = to});
  reset_element(details_, edge, {.link = link, .generation = ++last_edge_generation_});
  reset_element(edge_labels_, edge, {});
  if (const EdgeIndex reverse = find_edge(to, link); reverse != kNoEdge && edges_[reverse].to == from) {
    edges_[edge].reverse = reverse;
    edges_[reverse].reverse = edge;
  }
  record_structural_change(edge);
  return edge;
}

void Graph::remove_edge(EdgeIndex edge) {
  set_usable(edge, false);
  remove_from_srlg_index(edge);
  if (const EdgeIndex reverse = std::exchange(edges_[edge].reverse, kNoEdge); reverse != kNoEdge) {
    edges_[reverse].reverse = kNoEdge;
    update_link_flags(reverse);
    remove_from_srlg_index(reverse);
    add_to_srlg_index(reverse);
    record_structural_change(reverse);
  }
  details_[edge].adjacency_id = 0;
  details_[edge].generation = 0;
  edge_labels_[edge] = {};
  release_node(edges_[edge].to);
  removed_edges_.push_back(edge);
  record_structural_change(edge);
}

void Graph::update_attributes(EdgeIndex edge, const AdvertisedLink& link) {
  const LinkSettings& settings = link.settings;
  Edge& fields = edges_[edge];
  EdgeDetails& details = details_[edge];
  const auto delay_us = static_cast<std::uint32_t>(link.get_delay().count());
  const auto declared_delay_us = static_cast<std::uint32_t>(settings.delay.count());
  if (fields.metric != settings.metric || fields.delay_us != delay_us ||
      details.declared_delay_us != declared_delay_us) {
    changes_.has_attribute_change |= fields.is_usable;
    routing_version_ += fields.is_usable && fields.metric != settings.metric ? 1 : 0;
    record_structural_change(edge);
    fields.metric = settings.metric;
    fields.delay_us = delay_us;
    details.declared_delay_us = declared_delay_us;
  }
  if (details.capacity_mbps == settings.capacity_mbps &&
      details.reservable_mbps == settings.reservable_mbps) {
    return;
  }
  changes_.has_attribute_change |= fields.is_usable;
  if (details.reservable_mbps != settings.reservable_mbps) {
    changes_.has_bandwidth_increase |= settings.reservable_mbps > details.reservable_mbps;
    fields.free_mbps = details.reservable_mbps = narrow_mbps(settings.reservable_mbps);
    details.unreserved_mbps.fill(details.reservable_mbps);
  }
  details.capacity_mbps = narrow_mbps(settings.capacity_mbps);
  fields.congestion_offset_mbps = compute_congestion_offset(details);
}

bool Graph::update_labels(EdgeIndex edge, const LinkSettings& settings, NodeLabels& new_labels) {
  EdgeLabels labels{.name_offset = static_cast<std::uint32_t>(new_labels.names.size()),
                    .group_offset = static_cast<std::uint32_t>(new_labels.groups.size()),
                    .name_length = static_cast<std::uint8_t>(settings.name.size()),
                    .srlg_count = static_cast<std::uint8_t>(settings.srlgs.size()),
                    .admin_group_count = static_cast<std::uint8_t>(settings.admin_groups.size())};
  new_labels.names += settings.name;
  std::ranges::transform(settings.srlgs, std::back_inserter(new_labels.groups), make_group_id);
  std::ranges::transform(settings.admin_groups, std::back_inserter(new_labels.groups), make_group_id);

  const auto groups = std::span(new_labels.groups).subspan(labels.group_offset);
  const bool has_new_srlgs = !std::ranges::equal(get_own_srlgs(edge), groups.first(labels.srlg_count));
  if (has_new_srlgs || !std::ranges::equal(get_admin_groups(edge), groups.subspan(labels.srlg_count))) {
    record_structural_change(edge);
    changes_.has_attribute_change |= edges_[edge].is_usable;
  }
  if (has_new_srlgs) {
    remove_from_srlg_index(edge);
  }
  labels.has_far_end_srlgs = has_far_end_srlgs(edge);
  edge_labels_[edge] = labels;
  return has_new_srlgs;
}

void Graph::add_to_srlg_index(EdgeIndex edge) {
  if (const EdgeIndex reverse = edges_[edge].reverse; reverse != kNoEdge) {
    const std::span<const GroupId> own_srlgs = get_own_srlgs(edge);
    for (const GroupId srlg : get_own_srlgs(reverse)) {
      if (std::ranges::count(own_srlgs, srlg) == 0) {
        merged_srlgs_.try_emplace(edge, own_srlgs.begin(), own_srlgs.end()).first->second.push_back(srlg);
        edge_labels_[edge].has_far_end_srlgs = true;
      }
    }
  }
  for (const GroupId srlg : get_srlgs(edge)) {
    auto& members = srlg_edges_[srlg];
    members.insert(std::ranges::lower_bound(members, edge), edge);
  }
}

void Graph::remove_from_srlg_index(EdgeIndex edge) {
  for (const GroupId srlg : get_srlgs(edge)) {
    auto& members = srlg_edges_.at(srlg);
    members.erase(std::ranges::lower_bound(members, edge));
    if (members.empty()) {
      srlg_edges_.erase(srlg);
    }
  }
  if (std::exchange(edge_labels_[edge].has_far_end_srlgs, false)) {
    merged_srlgs_.erase(edge);
  }
}

// A flag that either end sets applies to both directions.
void Graph::update_link_flags(EdgeIndex edge) {
  const EdgeIndex reverse = edges_[edge].reverse == kNoEdge ? edge : edges_[edge].reverse;
  edges_[edge].is_drained = edges_[reverse].is_drained =
      details_[edge].is_drained_by_owner || details_[reverse].is_drained_by_owner;
  const bool is_unstable = details_[edge].is_unstable_at_owner || details_[reverse].is_unstable_at_owner;
  changes_.has_stabilized_link |= edges_[edge].is_usable && edges_[edge].is_unstable && !is_unstable;
  edges_[edge].is_unstable = edges_[reverse].is_unstable = is_unstable;
}

void Graph::update_state(EdgeIndex edge, const AdvertisedLink& link) {
  if (std::exchange(details_[edge].adjacency_id, link.adjacency_id) != link.adjacency_id) {
    set_usable(edge, false);
  }
  set_drain_flag(details_[edge].is_drained_by_owner, link.is_drained);
  details_[edge].is_unstable_at_owner = link.is_unstable;
  update_link_flags(edge);
  if (const EdgeIndex reverse = edges_[edge].reverse; reverse != kNoEdge) {
    set_usable(edge, link.adjacency_id != 0 && link.adjacency_id == details_[reverse].adjacency_id);
  }
}

// Both directions of a link are usable, or neither.
void Graph::set_usable(EdgeIndex edge, bool is_usable) {
  if (edges_[edge].is_usable == is_usable) {
    return;
  }
  for (const EdgeIndex direction : {edge, edges_[edge].reverse}) {
    edges_[direction].is_usable = is_usable;
    (is_usable ? changes_.gained_edges : changes_.lost_edges).push_back(direction);
  }
  ++routing_version_;
}

void Graph::set_drain_flag(bool& flag, bool is_drained) {
  if (std::exchange(flag, is_drained) != is_drained) {
    (is_drained ? changes_.has_set_drain : changes_.has_cleared_drain) = true;
  }
}

}  // namespace pomona

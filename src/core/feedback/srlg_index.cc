#include "core/feedback/srlg_index.h"

#include <algorithm>

namespace pomona {
namespace {

// 5 km of fiber.
constexpr std::uint32_t kMaxSiteDelayUs = 25;

}  // namespace

bool SrlgIndex::update_members() {
  if (structure_version_ == graph_.get_structure_version()) {
    return false;
  }
  structure_version_ = graph_.get_structure_version();
  std::vector<std::pair<GroupId, EdgeIndex>> members;
  for (const Node& node : graph_.get_nodes()) {
    for (const EdgeIndex edge : node.out_edges) {
      for (const GroupId srlg : list_srlgs(edge)) {
        members.emplace_back(srlg, edge);
      }
    }
  }
  std::ranges::sort(members);
  srlgs_.resize(members.size());
  edges_.resize(members.size());
  for (std::size_t index = 0; index < members.size(); ++index) {
    std::tie(srlgs_[index], edges_[index]) = members[index];
  }
  return true;
}

std::span<const EdgeIndex> SrlgIndex::find_edges(GroupId srlg) {
  update_members();
  const auto range = std::ranges::equal_range(srlgs_, srlg);
  return std::span(edges_).subspan(static_cast<std::size_t>(range.begin() - srlgs_.begin()), range.size());
}

SrlgList SrlgIndex::list_site_srlgs(EdgeIndex edge) {
  update_sites();
  SrlgList srlgs;
  if (const Edge& ends = graph_.get_edge(edge);
      ends.reverse != kNoEdge && sites_[ends.from] != sites_[ends.to]) {
    std::ranges::remove_copy(std::array{sites_[ends.from], sites_[ends.to]}, std::back_inserter(srlgs),
                             kNoSite);
  }
  return srlgs;
}

SrlgList SrlgIndex::list_srlgs(EdgeIndex edge) {
  SrlgList srlgs = list_site_srlgs(edge);
  std::ranges::copy(graph_.get_srlgs(edge), std::back_inserter(srlgs));
  return srlgs;
}

bool SrlgIndex::encloses(GroupId srlg, NodeIndex node) {
  update_sites();
  return sites_[node] == srlg;
}

// All routers must name a site alike, so its ID derives from its members and not from their indexes.
void SrlgIndex::update_sites() {
  if (sites_version_ == graph_.get_structure_version()) {
    return;
  }
  sites_version_ = graph_.get_structure_version();
  const auto is_internal = [this](const Edge& edge) {
    return edge.reverse != kNoEdge &&
           std::max(edge.delay_us, graph_.get_edge(edge.reverse).delay_us) <= kMaxSiteDelayUs;
  };
  sites_.assign(graph_.get_nodes().size(), kNoSite);
  std::vector<bool> is_visited(sites_.size());
  std::vector<NodeIndex> members;
  for (NodeIndex start = 0; start < sites_.size(); ++start) {
    if (is_visited[start]) {
      continue;
    }
    is_visited[start] = true;
    members.assign(1, start);
    std::uint64_t id = 0;
    for (std::size_t index = 0; index < members.size(); ++index) {
      id += to_integer(graph_.get_node(members[index]).id);
      for (const EdgeIndex out_edge : graph_.get_node(members[index]).out_edges) {
        if (const Edge& edge = graph_.get_edge(out_edge); is_internal(edge) && !is_visited[edge.to]) {
          is_visited[edge.to] = true;
          members.push_back(edge.to);
        }
      }
    }
    for (const NodeIndex member : members) {
      sites_[member] = members.size() > 1 ? GroupId{id} : kNoSite;
    }
  }
}

}  // namespace pomona

#include "core/feedback/srlg_index.h"

#include <algorithm>
#include <utility>

namespace pomona {
namespace {

// 5 km of fiber.
constexpr std::uint32_t kMaxSiteDelayUs = 25;

}  // namespace

const SrlgIndex::Site* SrlgIndex::find_site_of_srlg(GroupId srlg) {
  const NodeIndex first_member = graph_.find_node(RouterId{~to_integer(srlg)});
  return first_member != kNoNode && encloses(srlg, first_member) ? &sites_by_srlg_.at(srlg) : nullptr;
}

std::span<const EdgeIndex> SrlgIndex::find_edges(GroupId srlg) {
  const Site* site = find_site_of_srlg(srlg);
  return site != nullptr ? site->edges : graph_.find_srlg_edges(srlg);
}

std::vector<NodeIndex> SrlgIndex::list_site_members(GroupId srlg) {
  const Site* site = find_site_of_srlg(srlg);
  return site != nullptr ? site->members : std::vector<NodeIndex>();
}

SrlgList SrlgIndex::list_site_srlgs(EdgeIndex edge) {
  SrlgList srlgs;
  if (const Edge& ends = graph_.get_edge(edge); ends.reverse != kNoEdge) {
    if (const std::array sites{find_site(ends.from), find_site(ends.to)}; sites.front() != sites.back()) {
      std::ranges::remove_copy(sites, std::back_inserter(srlgs), kNoSite);
    }
  }
  return srlgs;
}

SrlgList SrlgIndex::list_srlgs(EdgeIndex edge) {
  SrlgList srlgs = list_site_srlgs(edge);
  std::ranges::copy(graph_.get_srlgs(edge), std::back_inserter(srlgs));
  return srlgs;
}

GroupId SrlgIndex::find_site(NodeIndex node) {
  if (std::exchange(structure_version_, graph_.get_structure_version()) != graph_.get_structure_version()) {
    is_visited_.assign(graph_.get_nodes().size(), false);
    sites_.resize(is_visited_.size());
    sites_by_srlg_.clear();
  }
  if (!is_visited_[node]) {
    add_site(node);
  }
  return sites_[node];
}

// All routers must name a site alike, so its ID is the complement of its members' smallest router ID.
void SrlgIndex::add_site(NodeIndex start) {
  const auto is_internal = [this](EdgeIndex edge) {
    const EdgeIndex reverse = graph_.get_edge(edge).reverse;
    return reverse != kNoEdge && graph_.get_details(edge).declared_delay_us <= kMaxSiteDelayUs &&
           graph_.get_details(reverse).declared_delay_us <= kMaxSiteDelayUs;
  };
  std::vector<NodeIndex> members{start};
  is_visited_[start] = true;
  RouterId first_router = graph_.get_node(start).id;
  std::vector<EdgeIndex> long_edges;
  for (std::size_t head = 0; head < members.size(); ++head) {
    graph_.prefetch_queue(members, head);
    const Node& member = graph_.get_node(members[head]);
    first_router = std::min(first_router, member.id);
    for (const EdgeIndex index : member.out_edges) {
      if (const Edge& edge = graph_.get_edge(index); !is_internal(index)) {
        long_edges.push_back(index);
      } else if (!is_visited_[edge.to]) {
        is_visited_[edge.to] = true;
        members.push_back(edge.to);
      }
    }
  }
  const GroupId site = members.size() > 1 ? GroupId{~to_integer(first_router)} : kNoSite;
  for (const NodeIndex member : members) {
    sites_[member] = site;
  }
  if (site == kNoSite) {
    return;
  }
  std::vector<EdgeIndex>& edges = (sites_by_srlg_[site] = {std::move(members)}).edges;
  for (const EdgeIndex index : long_edges) {
    const Edge& edge = graph_.get_edge(index);
    if (edge.reverse != kNoEdge && (!is_visited_[edge.to] || sites_[edge.to] != site)) {
      edges.insert(edges.end(), {index, edge.reverse});
    }
  }
  std::ranges::sort(edges);
}

}  // namespace pomona

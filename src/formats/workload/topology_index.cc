#include "formats/workload/topology_index.h"

namespace pomona {
namespace {

template <typename Map>
std::optional<std::size_t> find_index(const Map& indices, std::string_view name) {
  const auto match = indices.find(name);
  return match == indices.end() ? std::nullopt : std::optional(match->second);
}

template <typename Map>
std::span<const std::size_t> get_indices(const Map& lists, std::string_view name) {
  const auto match = lists.find(name);
  return match == lists.end() ? std::span<const std::size_t>() : std::span(match->second);
}

}  // namespace

TopologyIndex::TopologyIndex(const Topology& topology) {
  for (std::size_t index = 0; index < topology.routers.size(); ++index) {
    routers_.emplace(topology.routers[index].name, index);
  }
  for (std::size_t index = 0; index < topology.links.size(); ++index) {
    const TopologyLink& link = topology.links[index];
    links_.emplace(link.name, index);
    router_links_[link.a].push_back(index);
    router_links_[link.b].push_back(index);
    for (const std::string& srlg : link.srlgs) {
      srlg_links_[srlg].push_back(index);
    }
  }
}

std::optional<std::size_t> TopologyIndex::find_router(std::string_view name) const {
  return find_index(routers_, name);
}

std::optional<std::size_t> TopologyIndex::find_link(std::string_view name) const {
  return find_index(links_, name);
}

std::span<const std::size_t> TopologyIndex::get_router_links(std::string_view router) const {
  return get_indices(router_links_, router);
}

std::span<const std::size_t> TopologyIndex::get_srlg_links(std::string_view srlg) const {
  return get_indices(srlg_links_, srlg);
}

std::vector<std::size_t> TopologyIndex::get_target_links(const CutTarget& target) const {
  if (target.kind == CutTargetKind::kSrlg) {
    const std::span<const std::size_t> links = get_srlg_links(target.name);
    return {links.begin(), links.end()};
  }
  const std::optional<std::size_t> link = find_link(target.name);
  return link ? std::vector{*link} : std::vector<std::size_t>{};
}

NeighborLists list_neighbors(const Topology& topology) {
  const TopologyIndex index(topology);
  NeighborLists neighbors(topology.routers.size());
  for (const TopologyLink& link : topology.links) {
    const std::size_t a = index.find_router(link.a).value();
    const std::size_t b = index.find_router(link.b).value();
    neighbors[a].push_back(b);
    neighbors[b].push_back(a);
  }
  return neighbors;
}

}  // namespace pomona

#include "testbed/generator/busiest_elements.h"

#include <map>
#include <numeric>

#include "verify/checks/path_search.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxConduitCount = 10;

using ElementMap = std::map<CutTarget, NetworkElement>;

ElementMap group_links(const Topology& topology, bool is_by_srlg) {
  ElementMap groups;
  for (verify::LinkIndex index = 0; index < topology.links.size(); ++index) {
    const TopologyLink& link = topology.links[index];
    if (!is_by_srlg || link.srlgs.empty()) {
      groups[{CutTargetKind::kLink, link.name}].links = {index};
      continue;
    }
    for (const std::string& srlg : link.srlgs) {
      groups[{CutTargetKind::kSrlg, srlg}].links.insert(index);
    }
  }
  for (auto& [target, group] : groups) {
    group.cuts = {target};
  }
  return groups;
}

// Each group has the links that leave it.
ElementMap group_routers(const verify::NetworkGraph& graph, bool is_by_site) {
  const Topology& topology = graph.get_topology();
  const auto get_group_name = [&](verify::RouterIndex index) -> const std::string& {
    const TopologyRouter& router = topology.routers[index];
    return is_by_site && !router.site.empty() ? router.site : router.name;
  };
  ElementMap groups;
  for (verify::RouterIndex router = 0; router < graph.get_router_count(); ++router) {
    NetworkElement& group = groups[{.name = get_group_name(router)}];
    group.routers.insert(router);
    for (const verify::DirectionIndex direction : graph.get_outgoing(router)) {
      if (get_group_name(graph.get_direction(direction).to) != get_group_name(router)) {
        group.links.insert(verify::get_link_index(direction));
      }
    }
  }
  if (is_by_site) {
    for (auto& [key, group] : groups) {
      for (const verify::LinkIndex link : group.links) {
        group.cuts.push_back({CutTargetKind::kLink, topology.links[link].name});
      }
    }
  }
  return groups;
}

// Counts the partitions of the routers outside `failed`.
std::size_t count_partitions(const verify::NetworkGraph& graph, const NetworkElement& failed) {
  const auto is_usable = [&](verify::DirectionIndex direction) {
    return !failed.links.contains(verify::get_link_index(direction));
  };
  return std::ranges::count_if(verify::find_partitions(graph, is_usable), [&](const auto& partition) {
    return !failed.routers.contains(partition.front());
  });
}

// Returns 1 to `max_count` elements.
std::vector<NetworkElement> select_busiest(const verify::NetworkGraph& graph, ElementKind kind,
                                           std::span<const verify::Path> paths, std::size_t max_count = 1) {
  const std::vector<NetworkElement> ranking = rank_elements(graph, kind, paths);
  std::vector<NetworkElement> selected;
  for (const NetworkElement& element : ranking) {
    if (selected.size() == max_count || !has_transit_path(graph, {.links = element.links}, paths)) {
      break;
    }
    if (!splits_network(graph, element)) {
      selected.push_back(element);
    }
  }
  return selected.empty() ? std::vector{ranking.front()} : selected;
}

}  // namespace

std::vector<NetworkElement> rank_elements(const verify::NetworkGraph& graph, ElementKind kind,
                                          std::span<const verify::Path> paths) {
  std::vector<std::size_t> path_counts(graph.get_link_count());
  for (const verify::Path& path : paths) {
    for (const verify::DirectionIndex direction : path) {
      ++path_counts[verify::get_link_index(direction)];
    }
  }
  ElementMap elements = kind == ElementKind::kLink || kind == ElementKind::kConduit
                            ? group_links(graph.get_topology(), kind == ElementKind::kConduit)
                            : group_routers(graph, kind == ElementKind::kSite);
  std::multimap<std::size_t, NetworkElement, std::greater<>> by_path_count;
  for (auto& [key, element] : elements) {
    element.name = key.name;
    const std::size_t path_count =
        std::transform_reduce(element.links.begin(), element.links.end(), std::size_t{0}, std::plus(),
                              [&](verify::LinkIndex link) { return path_counts[link]; });
    by_path_count.emplace(path_count, std::move(element));
  }
  std::vector<NetworkElement> ranking;
  ranking.reserve(by_path_count.size());
  for (auto& [path_count, element] : by_path_count) {
    ranking.push_back(std::move(element));
  }
  return ranking;
}

bool has_transit_path(const verify::NetworkGraph& graph, const NetworkElement& element,
                      std::span<const verify::Path> paths) {
  return std::ranges::any_of(paths, [&](const verify::Path& path) {
    return uses_links(path, element.links) &&
           !element.routers.contains(graph.get_direction(path.front()).from) &&
           !element.routers.contains(graph.get_direction(path.back()).to);
  });
}

bool splits_network(const verify::NetworkGraph& graph, const NetworkElement& element) {
  return count_partitions(graph, element) > count_partitions(graph, {});
}

BusiestElements find_busiest_elements(const verify::NetworkGraph& graph,
                                      std::span<const verify::Path> paths) {
  BusiestElements busiest{.link = select_busiest(graph, ElementKind::kLink, paths).front().cuts.front(),
                          .router = select_busiest(graph, ElementKind::kRouter, paths).front().name,
                          .site_links = select_busiest(graph, ElementKind::kSite, paths).front().cuts};
  for (const NetworkElement& conduit :
       select_busiest(graph, ElementKind::kConduit, paths, kMaxConduitCount)) {
    busiest.conduits.push_back(conduit.cuts.front());
  }
  return busiest;
}

}  // namespace pomona

#include "testbed/generator/busiest_elements.h"

#include <map>
#include <numeric>
#include <set>

#include "verify/checks/path_search.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxConduitCount = 10;

// What fails together.
struct Element {
  std::set<verify::LinkIndex> links;
  std::set<verify::RouterIndex> routers;
};

class ElementRanking {
 public:
  ElementRanking(const verify::NetworkGraph& graph, std::span<const verify::Path> paths)
      : graph_(graph), tunnel_counts_(graph.get_link_count()), partition_count_(count_partitions({})) {
    for (const verify::Path& path : paths) {
      for (const verify::DirectionIndex direction : path) {
        ++tunnel_counts_[verify::get_link_index(direction)];
      }
    }
  }

  // Returns the keys of 1 to `max_count` of `elements`, which must not be empty.
  template <typename Key>
  [[nodiscard]] std::vector<Key> select_busiest(const std::map<Key, Element>& elements,
                                                std::size_t max_count = 1) const {
    std::multimap<std::size_t, Key, std::greater<>> ranking;
    for (const auto& [key, element] : elements) {
      ranking.emplace(count_tunnels(element), key);
    }
    std::vector<Key> keys;
    for (const auto& [tunnel_count, key] : ranking) {
      if (keys.size() < max_count && tunnel_count > 0 &&
          count_partitions(elements.at(key)) <= partition_count_) {
        keys.push_back(key);
      }
    }
    return keys.empty() ? std::vector{ranking.begin()->second} : keys;
  }

 private:
  [[nodiscard]] std::size_t count_tunnels(const Element& element) const {
    return std::transform_reduce(element.links.begin(), element.links.end(), std::size_t{0}, std::plus(),
                                 [&](verify::LinkIndex link) { return tunnel_counts_[link]; });
  }

  // Counts the partitions of the routers outside `failed`.
  [[nodiscard]] std::size_t count_partitions(const Element& failed) const {
    const auto is_usable = [&](verify::DirectionIndex direction) {
      return !failed.links.contains(verify::get_link_index(direction));
    };
    return std::ranges::count_if(verify::find_partitions(graph_, is_usable), [&](const auto& partition) {
      return !failed.routers.contains(partition.front());
    });
  }

  const verify::NetworkGraph& graph_;
  std::vector<std::size_t> tunnel_counts_;  // By link.
  std::size_t partition_count_;
};

// Groups the routers by `get_key`, each group with the links that leave it.
template <typename KeyFunction>
std::map<std::string, Element> group_routers(const verify::NetworkGraph& graph, const KeyFunction& get_key) {
  const std::vector<TopologyRouter>& routers = graph.get_topology().routers;
  std::map<std::string, Element> groups;
  for (verify::RouterIndex router = 0; router < routers.size(); ++router) {
    const std::string& key = get_key(routers[router]);
    Element& group = groups[key];
    group.routers.insert(router);
    for (const verify::DirectionIndex direction : graph.get_outgoing(router)) {
      if (get_key(routers[graph.get_direction(direction).to]) != key) {
        group.links.insert(verify::get_link_index(direction));
      }
    }
  }
  return groups;
}

}  // namespace

BusiestElements find_busiest_elements(const verify::NetworkGraph& graph,
                                      std::span<const verify::Path> paths) {
  const Topology& topology = graph.get_topology();
  std::map<CutTarget, Element> links;
  std::map<CutTarget, Element> conduits;
  for (verify::LinkIndex index = 0; index < topology.links.size(); ++index) {
    const TopologyLink& link = topology.links[index];
    links[{CutTargetKind::kLink, link.name}].links = {index};
    if (link.srlgs.empty()) {
      conduits[{CutTargetKind::kLink, link.name}].links = {index};
    }
    for (const std::string& srlg : link.srlgs) {
      conduits[{CutTargetKind::kSrlg, srlg}].links.insert(index);
    }
  }
  const auto routers = group_routers(graph, [](const TopologyRouter& router) { return router.name; });
  const auto sites = group_routers(
      graph, [](const TopologyRouter& router) { return router.site.empty() ? router.name : router.site; });

  const ElementRanking ranking(graph, paths);
  BusiestElements busiest{.conduits = ranking.select_busiest(conduits, kMaxConduitCount),
                          .link = ranking.select_busiest(links).front(),
                          .router = ranking.select_busiest(routers).front()};
  for (const verify::LinkIndex link : sites.at(ranking.select_busiest(sites).front()).links) {
    busiest.site_links.push_back({CutTargetKind::kLink, topology.links[link].name});
  }
  return busiest;
}

}  // namespace pomona

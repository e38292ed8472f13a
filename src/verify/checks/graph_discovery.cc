#include "verify/checks/graph_discovery.h"

#include <set>

#include "verify/access/fan_out.h"

namespace pomona::verify {
namespace {

// Returns the usable directions of all partitions, with one database query for each.
std::vector<DatabaseLinkView> collect_database_links(RouterAccess& access,
                                                     std::span<const std::string> routers) {
  std::vector<DatabaseLinkView> links;
  std::set<std::string> covered_routers;
  for (const std::string& router : routers) {
    if (covered_routers.contains(router)) {
      continue;
    }
    if (auto database =
            query_routers<DatabaseView>(access, &RouterAccess::fetch_database, {&router, 1}).front()) {
      for (DatabaseLinkView& link : database->links) {
        covered_routers.insert(link.from);
        links.push_back(std::move(link));
      }
    }
  }
  return links;
}

// `links` holds the answers of `routers`.
Topology build_topology(std::span<const std::string> routers,
                        std::span<const QueryResult<std::vector<LinkView>>> links,
                        std::span<const DatabaseLinkView> database_links) {
  std::map<std::string, TopologyLink> links_by_name;
  std::set<std::string> router_names(routers.begin(), routers.end());
  for (std::size_t index = 0; index < routers.size(); ++index) {
    for (const LinkView& link : links[index].value_or(std::vector<LinkView>())) {
      router_names.insert(link.neighbor);
      links_by_name.try_emplace(link.name, TopologyLink{.name = link.name,
                                                        .a = routers[index],
                                                        .b = link.neighbor,
                                                        .srlgs = link.srlgs,
                                                        .admin_groups = link.admin_groups});
    }
  }
  for (const DatabaseLinkView& view : database_links) {
    router_names.insert({view.from, view.to});
    TopologyLink& link = links_by_name.try_emplace(view.name, view.name, view.from, view.to).first->second;
    link.srlgs = view.srlgs;
    link.admin_groups = view.admin_groups;
  }
  Topology topology;
  for (const std::string& name : router_names) {
    topology.routers.push_back({.name = name});
  }
  for (auto& [name, link] : links_by_name) {
    topology.links.push_back(std::move(link));
  }
  return topology;
}

}  // namespace

NetworkGraph discover_graph(RouterAccess& access, std::span<const std::string> routers) {
  const auto links = query_routers<std::vector<LinkView>>(access, &RouterAccess::fetch_links, routers);
  std::vector<std::string> answering;
  for (std::size_t index = 0; index < routers.size(); ++index) {
    if (links[index]) {
      answering.push_back(routers[index]);
    }
  }
  const std::vector<DatabaseLinkView> database_links = collect_database_links(access, answering);
  NetworkGraph graph(build_topology(routers, links, database_links));

  // Each end of a link has its own configuration. An owner's own answer is newer than any database.
  const auto set_limits = [&](const std::string& from, const auto& view) -> Direction* {
    const auto index = graph.find_direction(graph.find_router(from).value(), view.name);
    Direction* direction = index ? &graph.get_mutable_direction(*index) : nullptr;
    if (direction != nullptr) {
      direction->capacity_mbps = view.capacity_mbps;
      direction->reservable_mbps = view.reservable_mbps;
      direction->admin_groups = view.admin_groups;
    }
    return direction;
  };
  for (const DatabaseLinkView& view : database_links) {
    if (Direction* direction = set_limits(view.from, view)) {
      direction->metric = view.metric;
      direction->delay = view.delay;
    }
  }
  for (std::size_t index = 0; index < routers.size(); ++index) {
    for (const LinkView& view : links[index].value_or(std::vector<LinkView>())) {
      set_limits(routers[index], view);
    }
  }
  return graph;
}

}  // namespace pomona::verify

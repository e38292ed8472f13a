#include "testbed/verify/snapshot.h"

#include <set>

#include "testbed/interface/fan_out.h"
#include "testbed/verify/path_search.h"

namespace pomona::verify {
namespace {

constexpr std::size_t kDatabasesPerPartition = 12;
constexpr std::size_t kMaxRouteCount = 500'000;  // Over all sampled routers.

// Returns at most `count` of `routers`, evenly spaced.
std::vector<RouterIndex> select_sample(const std::vector<RouterIndex>& routers, std::size_t count) {
  count = std::min(count, routers.size());
  std::vector<RouterIndex> sample(count);
  for (std::size_t index = 0; index < count; ++index) {
    sample[index] = routers[index * routers.size() / count];
  }
  return sample;
}

class SnapshotCollector {
 public:
  SnapshotCollector(RouterAccess& access, const NetworkGraph& graph, NetworkSnapshot& snapshot)
      : access_(access), graph_(graph), snapshot_(snapshot) {}

  // Stores the answers in `member`, and returns the routers that gave one.
  template <typename View>
  std::vector<RouterIndex> collect_views(const std::vector<RouterIndex>& routers, Query<View> query,
                                         std::optional<View> RouterSnapshot::* member) {
    auto results = query_routers<View>(access_, query, graph_.get_router_names(routers));
    std::vector<RouterIndex> answering;
    for (std::size_t index = 0; index < routers.size(); ++index) {
      if (results[index]) {
        snapshot_[routers[index]].*member = std::move(*results[index]);
        answering.push_back(routers[index]);
      }
    }
    return answering;
  }

 private:
  RouterAccess& access_;
  const NetworkGraph& graph_;
  NetworkSnapshot& snapshot_;
};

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

ReportedLinks::ReportedLinks(const NetworkGraph& graph, const NetworkSnapshot& snapshot)
    : graph_(graph), views_(graph.get_direction_count()) {
  for (RouterIndex router = 0; router < snapshot.size(); ++router) {
    if (!snapshot[router].links) {
      continue;
    }
    for (const LinkView& link : *snapshot[router].links) {
      if (const auto direction = graph.find_direction(router, link.name)) {
        views_[*direction] = &link;
      }
    }
  }
}

bool ReportedLinks::is_up(DirectionIndex direction) const {
  return views_[direction] != nullptr && views_[direction]->is_up;
}

bool ReportedLinks::is_up_at_both_ends(DirectionIndex direction) const {
  return is_up(direction) && is_up(get_reverse_direction(direction));
}

Mbps ReportedLinks::get_free_bandwidth(DirectionIndex direction) const {
  return is_up_at_both_ends(direction)
             ? graph_.get_direction(direction).reservable_mbps - views_[direction]->reserved_mbps
             : 0;
}

std::vector<std::vector<RouterIndex>> ReportedLinks::find_partitions() const {
  return verify::find_partitions(graph_,
                                 [&](DirectionIndex direction) { return is_up_at_both_ends(direction); });
}

bool ReportedLinks::has_unanswered_neighbor() const {
  for (DirectionIndex direction = 0; direction < views_.size(); ++direction) {
    if (is_up(direction) && views_[get_reverse_direction(direction)] == nullptr) {
      return true;
    }
  }
  return false;
}

NetworkSnapshot collect_snapshot(RouterAccess& access, const NetworkGraph& graph,
                                 const std::vector<bool>& is_queried) {
  NetworkSnapshot snapshot(graph.get_router_count());
  SnapshotCollector collector(access, graph, snapshot);
  std::vector<RouterIndex> routers;
  for (RouterIndex router = 0; router < graph.get_router_count(); ++router) {
    if (is_queried[router]) {
      routers.push_back(router);
    }
  }
  routers = collector.collect_views(routers, &RouterAccess::fetch_status, &RouterSnapshot::status);
  routers = collector.collect_views(routers, &RouterAccess::fetch_links, &RouterSnapshot::links);
  collector.collect_views(routers, &RouterAccess::fetch_tunnels, &RouterSnapshot::tunnels);

  std::vector<RouterIndex> database_sample;
  for (const auto& partition : ReportedLinks(graph, snapshot).find_partitions()) {
    if (snapshot[partition.front()].links) {
      std::ranges::copy(select_sample(partition, kDatabasesPerPartition),
                        std::back_inserter(database_sample));
    }
  }
  collector.collect_views(database_sample, &RouterAccess::fetch_database, &RouterSnapshot::database);
  collector.collect_views(select_sample(routers, kMaxRouteCount / std::max<std::size_t>(1, routers.size())),
                          &RouterAccess::fetch_routes, &RouterSnapshot::routes);
  return snapshot;
}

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

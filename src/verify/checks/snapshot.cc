#include "verify/checks/snapshot.h"

#include "verify/access/fan_out.h"
#include "verify/checks/path_search.h"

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

  template <typename View>
  void collect_sample(const std::vector<RouterIndex>& routers, Query<View> query,
                      std::optional<View> RouterSnapshot::* member) {
    collect_views(routers, query, member);
    for (const RouterIndex router : routers) {
      snapshot_[router].has_unanswered_sample |= !(snapshot_[router].*member);
    }
  }

 private:
  RouterAccess& access_;
  const NetworkGraph& graph_;
  NetworkSnapshot& snapshot_;
};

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
                                 const std::vector<bool>& is_queried,
                                 const std::set<std::string>& database_routers) {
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
  std::ranges::copy_if(routers, std::back_inserter(database_sample), [&](RouterIndex router) {
    return database_routers.contains(graph.get_router_name(router));
  });
  collector.collect_sample(database_sample, &RouterAccess::fetch_database, &RouterSnapshot::database);
  collector.collect_sample(select_sample(routers, kMaxRouteCount / std::max<std::size_t>(1, routers.size())),
                           &RouterAccess::fetch_routes, &RouterSnapshot::routes);
  return snapshot;
}

}  // namespace pomona::verify

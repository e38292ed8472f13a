#include "formats/placement/router_settings.h"

#include <gmock/gmock.h>

#include <set>

#include "tests/support/bundled_workload.h"

namespace pomona {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::Le;

std::vector<std::size_t> spread_routers(std::size_t router_count, std::size_t machine_count) {
  std::vector<std::size_t> machines(router_count);
  for (std::size_t router = 0; router < router_count; ++router) {
    machines[router] = router * machine_count / router_count;
  }
  return machines;
}

TEST(PlaceReplicas, UsesTheRoutersThatExistInASmallNetwork) {
  for (std::size_t router_count = 1; router_count <= 6; ++router_count) {
    const ReplicaSets replicas = place_replicas(spread_routers(router_count, 1));
    for (std::size_t owner = 0; owner < router_count; ++owner) {
      std::set<std::size_t> others(replicas[owner].begin(), replicas[owner].end());
      others.erase(owner);
      EXPECT_EQ(others.size(), std::min(kReplicaCount, router_count - 1));
      EXPECT_EQ(others.size(), replicas[owner].size());
    }
  }
}

TEST(PlaceReplicas, UsesDistinctMachinesAndTheOwnersLast) {
  for (const std::size_t machine_count : {2, 3, 4, 40}) {
    const std::vector<std::size_t> machines = spread_routers(120, machine_count);
    const ReplicaSets replicas = place_replicas(machines);
    for (std::size_t owner = 0; owner < machines.size(); ++owner) {
      std::multiset<std::size_t> used;
      std::ranges::for_each(replicas[owner], [&](std::size_t replica) { used.insert(machines[replica]); });
      EXPECT_EQ(std::set(used.begin(), used.end()).size(), std::min(kReplicaCount, machine_count));
      EXPECT_EQ(used.count(machines[owner]), machine_count > kReplicaCount ? 0 : 1);
    }
  }
}

TEST(PlaceReplicas, SpreadsTheCopiesEvenly) {
  for (const std::size_t machine_count : {1, 2, 3, 4, 40}) {
    std::vector<std::size_t> copy_counts(600);
    for (const auto& replicas : place_replicas(spread_routers(copy_counts.size(), machine_count))) {
      std::ranges::for_each(replicas, [&](std::size_t replica) { ++copy_counts[replica]; });
    }
    EXPECT_THAT(copy_counts, Each(AllOf(Ge(kReplicaCount - 1), Le(kReplicaCount + 1)))) << machine_count;
  }
}

TEST(PlaceReplicas, KeepsExistingReplicas) {
  const ReplicaSets replicas = place_replicas(spread_routers(8, 1), {{7, 6}, {5, 6, 7}});
  EXPECT_THAT(replicas[0], testing::ElementsAre(7, 6, testing::_));
  EXPECT_THAT(replicas[1], testing::ElementsAre(5, 6, 7));
}

TEST(MakeRouterSettings, GivesEachRouterItsLinksAndTheDefaults) {
  const Topology topology = read_bundled_workload().topology;
  std::size_t link_end_count = 0;
  for (const RouterSettings& settings :
       make_router_settings(topology, {.flooding = FloodingPolicy::kAllLinks})) {
    EXPECT_EQ(find_settings_error(settings), std::nullopt);
    EXPECT_EQ(settings.flooding, FloodingPolicy::kAllLinks);
    EXPECT_EQ(settings.replicas.size(), kReplicaCount);
    link_end_count += settings.links.size();
  }
  EXPECT_EQ(link_end_count, 2 * topology.links.size());
}

}  // namespace
}  // namespace pomona

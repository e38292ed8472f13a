#include "formats/placement/replica_placement.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

namespace pomona {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::Le;

// Sites and hosts are both runs of consecutive routers.
std::vector<FailureDomains> spread_routers(std::size_t router_count, std::size_t site_count,
                                           std::size_t host_count) {
  std::vector<FailureDomains> routers;
  routers.reserve(router_count);
  for (std::size_t router = 0; router < router_count; ++router) {
    routers.push_back({router * site_count / router_count, router * host_count / router_count});
  }
  return routers;
}

TEST(PlaceReplicas, UsesTheRoutersThatExistInASmallNetwork) {
  for (std::size_t router_count = 1; router_count <= 6; ++router_count) {
    const ReplicaSets replicas = place_replicas(spread_routers(router_count, 1, 1));
    for (std::size_t owner = 0; owner < router_count; ++owner) {
      std::set<std::size_t> others(replicas[owner].begin(), replicas[owner].end());
      others.erase(owner);
      EXPECT_EQ(others.size(), std::min(kReplicaCount, router_count - 1));
      EXPECT_EQ(others.size(), replicas[owner].size());
    }
  }
}

TEST(PlaceReplicas, UsesDistinctDomainsAndTheOwnersLast) {
  for (const std::size_t site_count : {2, 3, 4, 30}) {
    for (const std::size_t host_count : {site_count, std::size_t{120}}) {
      const auto routers = spread_routers(120, site_count, host_count);
      const ReplicaSets replicas = place_replicas(routers);
      for (std::size_t owner = 0; owner < routers.size(); ++owner) {
        for (const auto& [domain, count] :
             {std::pair(&FailureDomains::site, site_count), std::pair(&FailureDomains::host, host_count)}) {
          std::multiset<std::size_t> used;
          for (const std::size_t replica : replicas[owner]) {
            used.insert(routers[replica].*domain);
          }
          EXPECT_EQ(std::set(used.begin(), used.end()).size(), std::min(kReplicaCount, count));
          EXPECT_EQ(used.count(routers[owner].*domain), count > kReplicaCount ? 0 : 1);
        }
      }
    }
  }
}

TEST(PlaceReplicas, RevisesAChoiceThatBlocksTheOnlyRouterOfAHost) {
  // Router 1 comes first, but takes the site of router 4, which is alone on its host.
  const std::vector<FailureDomains> routers{{0, 0}, {1, 1}, {2, 2}, {3, 1}, {1, 3}};
  EXPECT_THAT(place_replicas(routers)[0], testing::UnorderedElementsAre(2, 3, 4));
}

TEST(PlaceReplicas, SpreadsTheCopiesEvenly) {
  for (const std::size_t host_count : {1, 2, 3, 4, 40}) {
    std::vector<std::size_t> copy_counts(600);
    for (const auto& replicas : place_replicas(spread_routers(copy_counts.size(), 150, host_count))) {
      std::ranges::for_each(replicas, [&](std::size_t replica) { ++copy_counts[replica]; });
    }
    EXPECT_THAT(copy_counts, Each(AllOf(Ge(kReplicaCount - 1), Le(kReplicaCount + 1)))) << host_count;
  }
}

TEST(PlaceReplicas, KeepsExistingReplicasThatAreSpread) {
  const ReplicaSets replicas = place_replicas(spread_routers(8, 8, 1), {{{7, 6}, 3}, {{5, 6, 7}, 3}});
  EXPECT_THAT(replicas[0], ElementsAre(7, 6, testing::_));
  EXPECT_THAT(replicas[1], ElementsAre(5, 6, 7));
}

TEST(PlaceReplicas, ReplacesNoMoreReplicasThanItMay) {
  const auto routers = spread_routers(16, 4, 1);
  for (std::size_t count = 0; count <= kReplicaCount; ++count) {
    const ReplicaSets replicas = place_replicas(routers, {{{1, 2, 3}, count}});
    EXPECT_EQ(std::ranges::count_if(replicas[0], [](std::size_t replica) { return replica > 3; }), count);
  }
}

TEST(PlaceReplicas, ReturnsToAnExcludedRouterOnlyIfNoOtherIsLeft) {
  const std::vector<FailureDomains> routers{{0, 0}, {0, 0}, {1, 0}, {2, 0}, {3, 0}};
  EXPECT_THAT(place_replicas(routers, {{{1, 2, 3}, 1, {4}}})[0], ElementsAre(1, 2, 3));
  EXPECT_THAT(place_replicas(routers, {{{2, 3}, 0, {1, 4}}})[0], ElementsAre(2, 3, 4));
}

}  // namespace
}  // namespace pomona

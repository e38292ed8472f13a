#include "core/database/reachability.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>

namespace pomona {
namespace {

constexpr std::size_t kRouterCount = 40;
constexpr std::size_t kLinkCount = 90;

std::string make_router_name(std::size_t index) {
  return fmt::format("r{}", index);
}

std::vector<std::vector<AdvertisedLink>> make_random_links(std::mt19937& random) {
  std::vector<std::vector<AdvertisedLink>> links(kRouterCount);
  for (std::size_t link = 0; link < kLinkCount; ++link) {
    const std::size_t first = link % kRouterCount;
    const std::size_t second = (first + 1 + (random() % 3)) % kRouterCount;
    for (const auto& [owner, neighbor] : {std::pair(first, second), std::pair(second, first)}) {
      links[owner].push_back(
          {.settings = {.name = fmt::format("l{}", link), .neighbor = make_router_name(neighbor)},
           .adjacency_id = 1});
    }
  }
  return links;
}

TEST(Reachability, EqualsAFullSearchAfterRandomCutsAndRepairs) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must be reproducible.
  auto links = make_random_links(random);
  Graph graph;
  for (std::size_t router = 0; router < kRouterCount; ++router) {
    graph.set_router(make_router_name(router), links[router]);
  }
  const RouterId source = make_router_id("r0");
  Reachability reachability(graph, source);
  std::size_t partitioned_count = 0;
  for (int round = 0; round < 2000; ++round) {
    for (std::size_t count = random() % 4; count > 0; --count) {
      const std::size_t router = random() % kRouterCount;
      links[router][random() % links[router].size()].adjacency_id = random() % 6 == 0 ? 0 : 1;
      graph.set_router(make_router_name(router), links[router]);
    }
    const GraphChanges changes = graph.take_changes();
    reachability.handle_changed_edges(changes.lost_edges);
    reachability.handle_changed_edges(changes.gained_edges);
    // In most rounds the update advances by a few nodes only, and so overlaps the next changes.
    WorkBudget budget;
    budget.charge(WorkBudget::kSliceUnits - (random() % kRouterCount));
    if (reachability.advance_update(budget) != UpdateProgress::kCurrent && round % 4 != 0) {
      continue;
    }

    Reachability expected(graph, source);
    ASSERT_EQ(reachability.get_reachable_count(), expected.get_reachable_count()) << "round " << round;
    for (NodeIndex node = 0; node < kRouterCount; ++node) {
      ASSERT_EQ(reachability.is_reachable(node), expected.is_reachable(node)) << "round " << round;
    }
    partitioned_count += expected.get_reachable_count() < kRouterCount ? 1 : 0;
  }
  EXPECT_GT(partitioned_count, 100);
  EXPECT_LT(partitioned_count, 1900);
}

}  // namespace
}  // namespace pomona

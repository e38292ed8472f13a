// Counts of frames and record copies. The default policy runs on 600 routers and 2,400 links.
#include <gtest/gtest.h>

#include "test_network.h"

namespace pomona {
namespace {

constexpr int kColumnCount = 20;

struct Cost {
  std::uint64_t frame_count = 0;
  std::uint64_t copy_count = 0;
};

// The copies of one record from every router, on a spanning tree.
std::uint64_t get_tree_copy_count(std::uint64_t router_count) {
  return router_count * (router_count - 1);
}

// Returns the cost of `change` and of the 2 s after it, within which the databases must agree.
Cost measure_cost(TestNetwork& network, const std::function<void()>& change) {
  const Cost before{network.sum_counter("flood_frames"), network.sum_counter("record_copies")};
  change();
  network.run_for(2s);
  EXPECT_TRUE(network.is_converged());
  return {network.sum_counter("flood_frames") - before.frame_count,
          network.sum_counter("record_copies") - before.copy_count};
}

// Each router changes a reservation ten times, within one pacing interval.
void run_burst(TestNetwork& network, int router_count) {
  network.run_for(1s - network.get_time().time_since_epoch() % 1s + 100ms);
  for (int step = 0; step < 10; ++step) {
    for (int router = 0; router < router_count; ++router) {
      network.set_free_bandwidth(router, make_link_id(network.get_router(router).settings.links[0].name),
                                 90'000 - step);
    }
    network.run_for(50ms);
  }
}

TEST(FloodingCostTest, TreeCarriesBurstInOneRoundAndCutInFewFrames) {
  constexpr int kRouterCount = 600;
  TestNetwork network(TestTopology::make_mesh(kColumnCount, kRouterCount / kColumnCount));
  network.run_for(2s);
  ASSERT_TRUE(network.is_converged());
  EXPECT_LT(network.sum_counter("record_copies"), 3 * get_tree_copy_count(kRouterCount));

  const Cost burst = measure_cost(network, [&] { run_burst(network, kRouterCount); });
  EXPECT_EQ(burst.copy_count, get_tree_copy_count(kRouterCount));
  EXPECT_LT(burst.frame_count, 5 * kRouterCount);

  const Cost cut = measure_cost(network, [&] {
    for (int link = 0; link < 8; ++link) {
      network.cut_link(get_test_link(link));
    }
  });
  EXPECT_LT(cut.frame_count, 8000);
  EXPECT_EQ(network.sum_counter("resynchronizations"), 0);
}

// Returns the record copies of a burst under `policy`, as a multiple of those on a tree.
double measure_copy_ratio(FloodingPolicy policy) {
  constexpr int kRouterCount = 140;
  TestTopology topology = TestTopology::make_mesh(kColumnCount, kRouterCount / kColumnCount);
  for (RouterSettings& settings : topology.routers) {
    settings.flooding = policy;
  }
  TestNetwork network(topology);
  network.run_for(2s);
  const Cost burst = measure_cost(network, [&] { run_burst(network, kRouterCount); });
  return static_cast<double>(burst.copy_count) / static_cast<double>(get_tree_copy_count(kRouterCount));
}

TEST(FloodingCostTest, BiconnectedTopologyCostsAtMostThreeTrees) {
  const double ratio = measure_copy_ratio(FloodingPolicy::kBiconnected);
  EXPECT_GT(ratio, 1);
  EXPECT_LE(ratio, 3);
}

TEST(FloodingCostTest, AllLinksCostMoreThanFourTrees) {
  EXPECT_GT(measure_copy_ratio(FloodingPolicy::kAllLinks), 4);
}

}  // namespace
}  // namespace pomona

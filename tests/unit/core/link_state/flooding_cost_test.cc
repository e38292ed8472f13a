// Counts of frames and record copies. The default policy runs on 600 routers and 2,400 links.
#include <gtest/gtest.h>

#include <ranges>

#include "core/database/database.h"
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

TEST(FloodingCostTest, MassChangeCrossesTheTreeAndThenAllLinksCarryRecordsAgain) {
  constexpr int kRouterCount = 300;
  TestNetwork network(TestTopology::make_mesh(kColumnCount, kRouterCount / kColumnCount));
  network.run_for(4s);
  ASSERT_TRUE(network.is_converged());
  const auto measure_copy_ratio = [&](Duration timeout, const std::function<void(LinkId)>& change_link) {
    const std::uint64_t old_record_count = network.sum_counter("records_originated");
    const Cost cost = measure_cost(network, [&] {
      for (int link = 0; link < 4 * kRouterCount; link += 12) {
        change_link(get_test_link(link));
        network.run_for(1ms);
      }
      EXPECT_TRUE(network.run_until_converged(timeout));
    });
    return static_cast<double>(cost.copy_count) / kRouterCount /
           static_cast<double>(network.sum_counter("records_originated") - old_record_count);
  };
  EXPECT_LT(measure_copy_ratio(200ms, [&](LinkId link) { network.cut_link(link); }), 2.0);
  EXPECT_LT(measure_copy_ratio(500ms, [&](LinkId link) { network.repair_link(link); }), 2.0);

  const std::uint64_t old_count = network.sum_counter("topology_copies");
  network.cut_link(get_test_link(1));
  network.run_for(200ms);
  EXPECT_GT(network.sum_counter("topology_copies") - old_count, 4 * kRouterCount);
  EXPECT_EQ(network.sum_counter("resynchronizations"), 0);
}

// 200 routers that count as a large network.
class LargeFloodingCostTest : public testing::Test {
 protected:
  static constexpr int kRouterCount = 200;

  void SetUp() override {
    network.run_for(4s);
    ASSERT_TRUE(network.is_converged());
  }

  void TearDown() override { EXPECT_EQ(network.sum_counter("resynchronizations"), 0); }

  static TestTopology make_topology() {
    TestTopology topology = TestTopology::make_mesh(kColumnCount, kRouterCount / kColumnCount);
    for (RouterSettings& settings : topology.routers) {
      settings.max_small_network_size = kRouterCount / 4;
    }
    return topology;
  }

  // All routers have as many links, so the root has the lowest ID.
  int find_root() {
    return std::ranges::min(std::views::iota(0, kRouterCount), {}, [this](int router) {
      return make_router_id(network.get_router(router).settings.name);
    });
  }

  // Returns the number of flood frames.
  std::uint64_t stop_router_and_converge(int router) {
    const std::uint64_t old_count =
        network.sum_counter("flood_frames") - network.get_status(router).counters.at("flood_frames");
    network.stop_router(router);
    EXPECT_TRUE(network.run_until_converged(420ms));  // 500 ms, less the delay of a withdrawal.
    network.run_for(2s);
    return network.sum_counter("flood_frames") - old_count;
  }

  TestNetwork network{make_topology()};
};

TEST_F(LargeFloodingCostTest, LossOfARouterCrossesTheTreeInFewFrames) {
  EXPECT_LT(stop_router_and_converge((find_root() + kRouterCount / 2) % kRouterCount), 3 * kRouterCount);
}

TEST_F(LargeFloodingCostTest, LossOfTheRootIsKnownInTime) {
  stop_router_and_converge(find_root());
}

TEST_F(LargeFloodingCostTest, RepairedLinkAnnouncesNoDatabase) {
  network.cut_link(get_test_link(0));
  network.run_for(2s);
  const std::uint64_t old_count = network.sum_counter("record_announcements");
  network.repair_link(get_test_link(0));
  ASSERT_TRUE(network.run_until_converged(2s));
  EXPECT_LT(network.sum_counter("record_announcements") - old_count, kRouterCount / 4);
}

TEST_F(LargeFloodingCostTest, ReturningRouterLoadsTheDatabaseFromOneNeighbor) {
  const int router = (find_root() + kRouterCount / 2) % kRouterCount;
  stop_router_and_converge(router);
  std::set<LinkId> loading_links;
  network.frame_hook = [&](int /*sender*/, LinkId link, wire::Frame& frame) {
    const wire::RecordBatch& batch = frame.flooding().topology();
    if (batch.body_sizes_size() + batch.content_hashes_size() > 16 &&
        !network.get_link_state(router).get_records().has_own_adjacency()) {
      loading_links.insert(link);
    }
  };
  const std::uint64_t old_count = network.sum_counter("record_announcements");
  network.start_router(router);
  ASSERT_TRUE(network.run_until_converged(2s));
  EXPECT_EQ(loading_links.size(), 1);
  // Both ends of its 8 links would announce 15 databases. Those that join the tree still do.
  EXPECT_LT(network.sum_counter("record_announcements") - old_count, 10 * kRouterCount);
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

#include "core/paths/blocking_cuts.h"

#include <gmock/gmock.h>

#include "random_queries.h"

namespace pomona {
namespace {

// A ring of 200 routers. Links 50 and 149 have 10 Mbit/s, and link 200 is a chord that is down.
class BlockingCutsTest : public testing::Test {
 protected:
  static std::vector<TestLink> make_links() {
    std::vector<TestLink> links(200);
    for (NodeIndex node = 0; node < 200; ++node) {
      links[node] = {.a = node, .b = (node + 1) % 200, .capacity_mbps = node == 50 || node == 149 ? 10 : 100};
    }
    links.push_back({.a = 0, .b = 100, .is_up = false});
    return links;
  }

  bool has_path(NodeIndex destination, Mbps bandwidth_mbps) {
    return network.find_path({.source = 0, .destination = destination, .bandwidth_mbps = bandwidth_mbps}) !=
           "none";
  }

  TestNetwork network{200, make_links()};
};

TEST_F(BlockingCutsTest, OneFailedSearchAnswersForAllDestinationsBeyondItsCut) {
  ASSERT_FALSE(has_path(100, 50));
  const std::uint64_t expansion_count = network.finder.get_expansion_count();

  for (NodeIndex destination = 51; destination <= 149; ++destination) {
    EXPECT_FALSE(has_path(destination, 11));
  }

  EXPECT_EQ(network.finder.get_expansion_count(), expansion_count);
  EXPECT_TRUE(has_path(50, 50));
  EXPECT_TRUE(has_path(51, 10));
}

TEST_F(BlockingCutsTest, LinkThatReturnsEndsTheCut) {
  ASSERT_FALSE(has_path(100, 50));

  network.links.back().is_up = true;
  network.update_graph();

  EXPECT_TRUE(has_path(100, 50));
}

TEST_F(BlockingCutsTest, LostLinkKeepsTheCut) {
  ASSERT_FALSE(has_path(100, 50));
  const std::uint64_t expansion_count = network.finder.get_expansion_count();

  network.links[199].is_up = false;
  network.update_graph();

  EXPECT_FALSE(has_path(100, 50));
  EXPECT_EQ(network.finder.get_expansion_count(), expansion_count);
}

TEST_F(BlockingCutsTest, FreedBandwidthOpensTheCut) {
  ASSERT_FALSE(has_path(60, 50));

  network.view.set_observed(network.get_edge(50), 50);

  EXPECT_TRUE(has_path(60, 50));
}

TEST(BlockingCutsProperty, BlockNoQueryThatHasAPath) {
  std::size_t blocked_count = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    RandomSource random(seed);
    const auto network = make_random_network(random, 3 + random.draw_below(6));
    BlockingCuts cuts;
    for (int index = 0; index < 100; ++index) {
      const RandomQuery generated(random, network->graph);
      const PathQuery& query = generated.query;
      if (cuts.find_cut(network->view, query) == nullptr) {
        cuts.record_cut(network->view, query);
        continue;
      }
      ++blocked_count;
      for (const EdgeList& edges : list_simple_paths(network->graph, query.source, query.destination)) {
        EXPECT_FALSE(score_path(network->view, query, edges)) << "seed " << seed;
      }
    }
  }
  EXPECT_GT(blocked_count, 100);
}

}  // namespace
}  // namespace pomona

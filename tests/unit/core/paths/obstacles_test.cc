#include "core/paths/obstacles.h"

#include <gmock/gmock.h>

#include "test_network.h"

namespace pomona {
namespace {

using testing::ElementsAre;

// A line of 200 routers. The query runs from one end to the other.
class SideEdgesTest : public testing::Test {
 protected:
  static std::vector<TestLink> make_line() {
    std::vector<TestLink> links(199);
    for (NodeIndex node = 0; node < 199; ++node) {
      links[node] = {.a = node, .b = node + 1, .delay_us = 1000};
    }
    return links;
  }

  std::vector<NodeIndex> list_side_routers(bool expects_complete) {
    const SideEdges side = list_side_edges(
        network.view, {.source = 0, .destination = 199, .bandwidth_mbps = 10, .constraints = &constraints});
    EXPECT_EQ(side.is_complete, expects_complete);
    std::vector<NodeIndex> routers;
    routers.reserve(side.edges.size());
    for (const EdgeIndex edge : side.edges) {
      routers.push_back(network.graph.get_edge(edge).from);
    }
    return routers;
  }

  TestNetwork network{200, make_line()};
  ResolvedConstraints constraints;
};

TEST_F(SideEdgesTest, AreThoseOfTheSmallerSide) {
  network.set_free(2, 0);
  EXPECT_THAT(list_side_routers(true), ElementsAre(0, 1, 2));

  network.set_free(197, 0);
  EXPECT_THAT(list_side_routers(true), ElementsAre(198, 199));
}

TEST_F(SideEdgesTest, UnderABoundAreThoseWithinHalfOfItFromEitherEnd) {
  constraints.max_delay = std::chrono::milliseconds(5);
  EXPECT_THAT(list_side_routers(true), ElementsAre(0, 1, 2, 197, 198, 199));

  constraints.max_hops = 4;
  EXPECT_THAT(list_side_routers(true), ElementsAre(0, 1, 198, 199));
}

TEST_F(SideEdgesTest, OmitADestinationThatNoQueryReaches) {
  network.links[2].is_up = network.links[198].is_up = false;
  network.update_graph();

  EXPECT_THAT(list_side_routers(true), ElementsAre(0, 1, 2));
}

TEST_F(SideEdgesTest, OfALargeSideAreTheDestinationAndTheEndsOfDownLinks) {
  network.links.push_back({.a = 150, .b = 160, .is_up = false});
  network.update_graph();
  network.set_free(110, 0);

  EXPECT_THAT(list_side_routers(false), ElementsAre(150, 160, 199));
}

}  // namespace
}  // namespace pomona

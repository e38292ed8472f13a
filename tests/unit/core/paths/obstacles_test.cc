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

  std::vector<NodeIndex> list_side_routers() {
    const std::vector<EdgeIndex> edges = list_side_edges(
        network.view, {.source = 0, .destination = 199, .bandwidth_mbps = 10, .constraints = &constraints});
    std::vector<NodeIndex> routers;
    routers.reserve(edges.size());
    for (const EdgeIndex edge : edges) {
      routers.push_back(network.graph.get_edge(edge).from);
    }
    return routers;
  }

  TestNetwork network{200, make_line()};
  ResolvedConstraints constraints;
};

TEST_F(SideEdgesTest, AreThoseOfTheSmallerSide) {
  network.set_free(2, 0);
  EXPECT_THAT(list_side_routers(), ElementsAre(0, 1, 2));

  network.set_free(197, 0);
  EXPECT_THAT(list_side_routers(), ElementsAre(198, 199));
}

TEST_F(SideEdgesTest, UnderABoundAreThoseWithinHalfOfItFromEitherEnd) {
  constraints.max_delay = std::chrono::milliseconds(5);
  EXPECT_THAT(list_side_routers(), ElementsAre(0, 1, 2, 197, 198, 199));

  constraints.max_hops = 4;
  EXPECT_THAT(list_side_routers(), ElementsAre(0, 1, 198, 199));
}

TEST_F(SideEdgesTest, OmitADestinationThatNoQueryReaches) {
  network.links[2].is_up = network.links[198].is_up = false;
  network.update_graph();

  EXPECT_THAT(list_side_routers(), ElementsAre(0, 1, 2));
}

TEST_F(SideEdgesTest, OfADestinationThatIsCutOffAreThoseWithinTheBound) {
  network.links[198].is_up = false;
  network.update_graph();
  constraints.max_hops = 3;

  EXPECT_THAT(list_side_routers(), ElementsAre(0, 1, 2));
}

TEST_F(SideEdgesTest, ObstacleBeyondMaxHopsIsOmitted) {
  const PathQuery query{.source = 0, .destination = 199, .bandwidth_mbps = 10, .constraints = &constraints};
  network.set_free(2, 0);
  constraints.max_hops = 3;
  EXPECT_THAT(list_obstacles(network.view, query), testing::SizeIs(1));

  constraints.max_hops = 2;
  EXPECT_THAT(list_obstacles(network.view, query), testing::IsEmpty());
}

TEST_F(SideEdgesTest, CoverAllOfALargeSide) {
  network.set_free(110, 0);

  EXPECT_THAT(list_side_routers(), testing::AllOf(testing::SizeIs(89), testing::Each(testing::Gt(110))));
}

}  // namespace
}  // namespace pomona

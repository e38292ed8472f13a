#include "head_end_fixture.h"

namespace pomona {
namespace {

using NetworkDiameterTest = HeadEndFixture;

TEST_F(NetworkDiameterTest, ChangesWithinTheHoldTimeShareOneSearch) {
  const auto set_delay = [this](Duration delay) {
    const AdvertisedLink to_c{{.name = "bc", .neighbor = "c", .delay = delay}, /*adjacency_id=*/1};
    const AdvertisedLink to_b{{.name = "bc", .neighbor = "b", .delay = delay}, /*adjacency_id=*/1};
    graph.set_router("b", std::array{AdvertisedLink{{"ab", "a"}, /*adjacency_id=*/1}, to_c});
    graph.set_router("c", std::array{to_b});
    diameter.handle_graph_changes(graph.take_changes());
  };
  set_delay(5ms);
  ASSERT_EQ(diameter.get_delay(), 5ms);
  const WorkUnits earlier_units = context.budget.get_spent_units();

  set_delay(7ms);
  EXPECT_EQ(diameter.get_delay(), 5ms);
  EXPECT_EQ(context.budget.get_spent_units(), earlier_units);

  advance_time(1ms);
  EXPECT_EQ(diameter.get_delay(), 7ms);
}

}  // namespace
}  // namespace pomona

#include "testbed/lab/topology_agreement.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

TEST(TopologyAgreement, IsRequiredUnlessTheRoutersMayBePartitioned) {
  const StatusView first{.name = "a", .topology_digest = 1, .reachable_router_count = 3};
  const std::array others{&first};

  EXPECT_EQ(find_disagreeing_router({.topology_digest = 2, .reachable_router_count = 3}, others, 5), "a");
  EXPECT_EQ(find_disagreeing_router({.topology_digest = 1, .reachable_router_count = 3}, others, 5),
            std::nullopt);
  EXPECT_EQ(find_disagreeing_router({.topology_digest = 2, .reachable_router_count = 2}, others, 5),
            std::nullopt);
}

}  // namespace
}  // namespace pomona

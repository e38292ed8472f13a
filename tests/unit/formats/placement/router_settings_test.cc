#include "formats/placement/router_settings.h"

#include <gmock/gmock.h>

#include "tests/support/bundled_workload.h"

namespace pomona {
namespace {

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

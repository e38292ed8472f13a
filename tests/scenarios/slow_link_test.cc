// Restoration over a link whose connection is far slower than its signaling.
#include "scenario.h"

namespace pomona {
namespace {

class SlowLink : public Scenario, public testing::WithParamInterface<std::int64_t> {};

TEST_P(SlowLink, BurstOfRestorationsKeepsTheAdjacency) {
  constexpr std::size_t kTunnelCount = 1000;
  start_network({{"ab"}, {"bc"}, {.name = "ac", .srlgs = {"duct"}}});
  cut_link("bc");
  get_simulator().set_link_conditions("bc", {.rate_kbps = GetParam()});
  repair_link("bc");
  run_for(2s);
  for (std::size_t index = 0; index < kTunnelCount; ++index) {
    add_tunnel("a/t" + std::to_string(index), {.tail_end = "c", .bandwidth_mbps = 1});
  }
  run_for(10s);
  const std::uint64_t loss_count = get_status("b").counters.at("adjacency_losses");

  cut_link("ac");
  run_for(30s);

  EXPECT_EQ(get_status("a").up_tunnel_count, kTunnelCount);
  EXPECT_EQ(get_status("b").counters.at("adjacency_losses"), loss_count);
  get_simulator().set_link_conditions("bc", {});
}

INSTANTIATE_TEST_SUITE_P(KbitPerSecond, SlowLink, testing::Values(64, 512));

}  // namespace
}  // namespace pomona

// A tunnel whose tail-end is unreachable costs no work until links return. See journal/machine-loss.md.
#include "scenario.h"

namespace pomona {
namespace {

class UnreachableTailEnd : public Scenario {
 protected:
  static constexpr int kTunnelCount = 20;

  void add_tunnels_to_c() {
    start_network({{"ab"}, {"bc"}});
    for (int index = 0; index < kTunnelCount; ++index) {
      add_tunnel("a/t" + std::to_string(index), {.tail_end = "c", .bandwidth_mbps = 10, .priority = 4});
    }
  }
};

TEST_F(UnreachableTailEnd, ChurnCausesNoWorkForItsTunnels) {
  add_tunnels_to_c();
  add_tunnel("a/churn", {.tail_end = "b", .bandwidth_mbps = 100});
  cut_link("bc");
  run_for(1s);
  ASSERT_EQ(get_tunnel("a/t0").reason->code, ReasonCode::kUnreachable);
  const std::uint64_t earlier_units = get_status("a").counters.at("work_units_restoration");

  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(get_outcome(resize_tunnel("a/churn", 200 - (index % 2 * 100))), "ok");
    run_for(300ms);
  }

  EXPECT_EQ(get_status("a").counters.at("work_units_restoration"), earlier_units);
  repair_link("bc");
  run_for(1s);
  EXPECT_EQ(get_status("a").down_tunnel_count, 0);
}

}  // namespace
}  // namespace pomona

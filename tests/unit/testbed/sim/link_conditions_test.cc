#include <gmock/gmock.h>

#include "formats/placement/router_settings.h"
#include "testbed/sim/simulator.h"
#include "tests/support/diamond_topology.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

// Returns the latency of a request for a tunnel over the link ab.
Duration measure_setup(const LinkConditions& conditions) {
  const Topology topology = make_diamond_topology();
  Simulator simulator(topology, make_router_settings(topology));
  run_for(simulator, 5s);
  simulator.set_link_conditions("ab", conditions);
  const UnixTime start = simulator.get_time();
  bool is_answered = false;
  simulator.submit_command("a", PutTunnel{"t", {.tail_end = "b", .bandwidth_mbps = 1}},
                           [&](const Reply& reply) {
                             EXPECT_TRUE(reply);
                             is_answered = true;
                           });
  run_until_done(simulator, [&] { return is_answered; });
  return simulator.get_time() - start;
}

TEST(LinkConditionsTest, QueueDelaysBothDirections) {
  EXPECT_THAT(measure_setup({.queueing_delay = 30ms}) - measure_setup({}),
              testing::AllOf(testing::Gt(59ms), testing::Lt(61ms)));
}

TEST(LinkConditionsTest, SlowLinkTakesTimeForEachByte) {
  // The headers of the Path and the Resv alone take 19.5 ms.
  EXPECT_GT(measure_setup({.rate_kbps = 64}) - measure_setup({}), 19ms);
}

}  // namespace
}  // namespace pomona

// The tunnels that fitted together before routers or links went missing all return.
#include <fmt/format.h>

#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;

class EarlierPath : public Scenario {
 protected:
  static TunnelSpec make_protected_spec(const std::string& tail_end, Mbps bandwidth_mbps,
                                        Priority priority = kLowestPriority) {
    return {.tail_end = tail_end,
            .bandwidth_mbps = bandwidth_mbps,
            .priority = priority,
            .protection = Protection::kStandby};
  }

  void kill_routers(std::string_view routers) {
    std::ranges::for_each(routers, [this](char router) { apply_action(KillRouterAction{{router}}); });
  }
  void start_routers(std::string_view routers) {
    std::ranges::for_each(routers, [this](char router) { apply_action(StartRouterAction{{router}}); });
  }

  // a/plain fills ac on its way to x, so a/bank has its standby over d.
  void start_with_standby_beside_a_full_link() {
    start_network({{"ab"}, {"bz"}, {"ac"}, {"cz", 1000, 20}, {"cx"}, {"ad", 1000, 50}, {"dz", 1000, 50}});
    add_tunnel("a/plain", {.tail_end = "x", .bandwidth_mbps = 1000, .constraints = {.max_hops = 2}});
    add_tunnel("a/bank", make_protected_spec("z", 500));
    wait_for_convergence();
    ASSERT_THAT(get_tunnel("a/bank").standby_path, ElementsAre("ad", "dz"));
  }
};

TEST_F(EarlierPath, TunnelLeavesThePathOfALateHeadEnd) {
  start_network({{"ab", 5000, 20}, {"bd", 5000, 20}, {"ac", 6000, 15}, {"bc", 6000, 15}, {"cd", 6000, 15}});
  add_tunnel("b/large", {.tail_end = "d", .bandwidth_mbps = 6000});
  add_tunnel("a/small", {.tail_end = "d", .bandwidth_mbps = 5000});
  wait_for_convergence();
  kill_routers("b");
  run_for(3s);
  ASSERT_THAT(get_path("a/small"), ElementsAre("ac", "cd"));
  const std::size_t down_count = get_down_count("a/small");
  start_routers("b");
  wait_for_convergence();
  EXPECT_TRUE(get_tunnel("b/large").is_up);
  EXPECT_EQ(get_down_count("a/small"), down_count);

  // The earlier path outlives a crash of the head-end that has left it.
  kill_routers("b");
  run_for(5s);
  restart_router("a");
  run_for(5s);
  start_routers("b");
  wait_for_convergence();
  EXPECT_TRUE(get_tunnel("b/large").is_up);
}

TEST_F(EarlierPath, NewStandbyWaitsForTheLinksThatAreReturning) {
  start_with_standby_beside_a_full_link();
  kill_routers("xz");
  run_for(3s);
  start_routers("z");
  run_for(600ms);
  start_routers("x");
  wait_for_convergence();
  EXPECT_TRUE(get_tunnel("a/plain").is_up);
  for (const TunnelEvent& event : get_events("a/bank")) {
    EXPECT_THAT(event.standby_path, testing::Not(testing::Contains("ac")));
  }
}

TEST_F(EarlierPath, NewStandbyIsReleasedForADownTunnel) {
  start_with_standby_beside_a_full_link();
  kill_routers("dx");
  wait_for_convergence();
  ASSERT_THAT(get_tunnel("a/bank").standby_path, ElementsAre("ac", "cz"));
  start_routers("x");
  wait_for_convergence();
  EXPECT_TRUE(get_tunnel("a/plain").is_up);
  EXPECT_EQ(get_down_count("a/bank"), 0);
}

TEST_F(EarlierPath, StandbyReturnsAheadOfReoptimizationsAfterACrash) {
  start_network({{"ab"}, {"bz"}, {"am", 1000, 20}, {"mz"}, {"hm"}, {"hz", 1000, 100}});
  add_tunnel("a/bank", make_protected_spec("z", 1000, 0));
  add_tunnel("h/low", {.tail_end = "z", .bandwidth_mbps = 500});
  wait_for_convergence();
  kill_routers("a");
  run_for(1s);
  start_routers("a");
  wait_for_convergence();
  EXPECT_THAT(get_tunnel("a/bank").standby_path, ElementsAre("am", "mz"));
  EXPECT_THAT(get_path("h/low"), ElementsAre("hz"));
}

TEST_F(EarlierPath, OfADownTunnelOutlivesACrash) {
  start_network({{"ab", 1000, 10}, {"ab2", 1000, 20}, {"ab3", 10, 30}});
  // A search by size would put the two largest tunnels on the first link, and leave one down.
  const std::array<Mbps, 6> bandwidths_mbps{450, 300, 250, 440, 290, 270};
  for (const Mbps bandwidth_mbps : bandwidths_mbps) {
    add_tunnel(fmt::format("a/t{}", bandwidth_mbps), {.tail_end = "b", .bandwidth_mbps = bandwidth_mbps});
  }
  cut_link("ab");
  cut_link("ab2");
  wait_for_convergence();
  restart_router("a");
  wait_for_convergence();
  repair_link("ab");
  repair_link("ab2");
  wait_for_convergence();
  EXPECT_EQ(get_status("a").down_tunnel_count, 0);
}

}  // namespace
}  // namespace pomona

// How the repairs of one failure share frames.
#include <fmt/core.h>

#include "scenario.h"

namespace pomona {
namespace {

class RepairBatches : public Scenario {
 protected:
  bool is_repaired(const std::string& tunnel) {
    return get_events(tunnel).back().cause == ChangeCause::kRestoration;
  }
};

// The ring a-b-...-x-a loses ax. One batch would take over 4 ms at each of 23 routers.
TEST_F(RepairBatches, RoutersOfALongBypassWorkInParallel) {
  constexpr int kTunnelCount = 800;
  std::vector<ScenarioLink> links{{.name = "ax", .delay = 100us, .srlgs = {"conduit"}}};
  for (char router = 'a'; router < 'x'; ++router) {
    links.push_back({.name = {router, static_cast<char>(router + 1)}, .delay = 100us});
  }
  start_network(links, {}, {.cpu_model = CpuModel{.core_count = 24}});
  for (int index = 0; index < kTunnelCount; ++index) {
    submit_put(fmt::format("a/t{}", index), {.tail_end = "x", .bandwidth_mbps = 1});
  }
  wait_for_convergence();
  cut_link("ax");
  run_for(50ms);

  for (int index = 0; index < kTunnelCount; ++index) {
    ASSERT_TRUE(is_repaired(fmt::format("a/t{}", index))) << index;
  }
}

// Both tunnels cross bd. The repair of a/t needs 17 ms, so that of n/t has slack.
TEST_F(RepairBatches, RepairWaitsForOthersOnlyAtARouterThatHasWaitedForACore) {
  for (const bool is_contended : {false, true}) {
    start_network({{.name = "ab", .delay = 15ms},
                   {"nb"},
                   {.name = "bd", .srlgs = {"conduit"}},
                   {"bc"},
                   {.name = "nc", .metric = 15},
                   {.name = "cd", .metric = 15}},
                  {}, {.cpu_model = CpuModel{.core_count = 5, .reports_arrival_times = true}});
    add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 1});
    add_tunnel("n/t", {.tail_end = "d", .bandwidth_mbps = 1});
    wait_for_convergence();
    cut_link("bd");
    if (is_contended) {
      apply_action(PauseRouterAction{"c"});
      run_for(2ms);
      apply_action(ResumeRouterAction{"c"});
    }
    run_for(8ms);
    EXPECT_EQ(is_repaired("n/t"), !is_contended);
    run_for(14ms);
    EXPECT_TRUE(is_repaired("n/t"));
    EXPECT_TRUE(is_repaired("a/t"));
    TearDown();
  }
}

}  // namespace
}  // namespace pomona

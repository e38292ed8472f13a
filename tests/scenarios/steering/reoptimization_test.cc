// Which tunnels look for a shorter path after a repair, and after a link has returned.
#include "scenario.h"

namespace pomona {
namespace {

using testing::Contains;
using testing::ElementsAre;

// The tunnel takes nine links from a to j, of metric 90. A repair of "ef" stays near that link, and adds 30.
class RepairedPath : public Scenario {
 protected:
  // The path over z gains 3%.
  void start_beside_a_path_of(std::uint32_t metric) {
    RouterSettings settings;
    settings.restoration.plans = false;
    start_network({{"ab"},
                   {"bc"},
                   {"cd"},
                   {"de"},
                   {"ef"},
                   {"fg"},
                   {"gh"},
                   {"hi"},
                   {"ij"},
                   {.name = "ex", .metric = 20},
                   {.name = "xf", .metric = 20},
                   {.name = "ay", .metric = metric - 10},
                   {"yj"},
                   {.name = "az", .metric = 106},
                   {"zj"}},
                  settings);
    add_tunnel("a/t", {.tail_end = "j", .bandwidth_mbps = 100});
  }

  void repair_tunnels() {
    wait_for_convergence();
    cut_link("ef");
    run_for(1s);
    ASSERT_THAT(get_path("a/t"), Contains("ex"));
    run_for(2s);
  }
};

TEST_F(RepairedPath, MovesToAPathThatIsMuchShorter) {
  start_beside_a_path_of(110);
  repair_tunnels();

  EXPECT_THAT(get_path("a/t"), ElementsAre("ay", "yj"));
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(RepairedPath, StaysForAGainOfAFewPercent) {
  start_beside_a_path_of(116);
  repair_tunnels();

  EXPECT_THAT(get_path("a/t"), Contains("ex"));
}

TEST_F(RepairedPath, StaysIfOnlyASlightlyShorterPathHasRoom) {
  start_beside_a_path_of(110);
  add_tunnel("y/full", {.tail_end = "j", .bandwidth_mbps = 950});
  repair_tunnels();

  EXPECT_THAT(get_path("a/t"), Contains("ex"));
}

TEST_F(RepairedPath, OfASmallTunnelNeedsALargerGain) {
  start_beside_a_path_of(110);
  add_tunnel("a/small", {.tail_end = "j", .bandwidth_mbps = 10});
  repair_tunnels();

  EXPECT_THAT(get_path("a/t"), ElementsAre("ay", "yj"));
  EXPECT_THAT(get_path("a/small"), Contains("ex"));
}

using ReturningLink = Scenario;

TEST_F(ReturningLink, CausesNoSearchForTunnelsThatHaveTheirLeastMetric) {
  RouterSettings settings;
  settings.restoration.plans = false;
  start_network(make_diamond(), settings);
  for (int index = 0; index < 50; ++index) {
    add_tunnel("a/t" + std::to_string(index), {.tail_end = "d", .bandwidth_mbps = 1});
  }
  cut_link("cd");
  wait_for_convergence();
  const auto search_count = get_status("a").counters.at("path_searches");

  repair_link("cd");
  wait_for_convergence();

  EXPECT_LT(get_status("a").counters.at("path_searches") - search_count, 10);
}

TEST_F(ReturningLink, CountsAReoptimizationAsFinishedOnlyAfterItsMove) {
  start_network({{"ab", 1000, 10, 50ms}, {"bd"}, {"ac", 1000, 20}, {"cd", 1000, 20}});
  set_drain({DrainKind::kLink, "bd"}, true);
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 1});
  wait_for_convergence();
  set_drain({DrainKind::kLink, "bd"}, false);
  run_for(500ms);
  const std::uint64_t visit_count = get_status("a").counters.at("reoptimizations_scheduled");
  for (int step = 0; step < 500 && get_status("a").counters.at("reoptimizations_finished") < visit_count;
       ++step) {
    run_for(10ms);
  }
  EXPECT_EQ(get_status("a").counters.at("reoptimizations_finished"), visit_count);
  EXPECT_THAT(get_path("a/t"), Contains("bd"));
}

}  // namespace
}  // namespace pomona

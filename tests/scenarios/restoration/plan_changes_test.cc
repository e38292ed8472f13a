// Drains, loads and links that change between a plan and its cut.
#include <fmt/core.h>

#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;

// The parameter is the time from the arrival of the change's record to the cut: shorter or longer than a new
// plan takes.
class PlanChanges : public Scenario, public testing::WithParamInterface<Duration> {
 protected:
  void start_planned_network(int tunnel_count) {
    start_network({{.name = "az", .srlgs = {"conduit"}},
                   {"ab"},
                   {"bz"},
                   {.name = "ac", .metric = 11},
                   {.name = "cz", .metric = 11}});
    for (int index = 0; index < tunnel_count; ++index) {
      add_tunnel(fmt::format("a/t{}", index), {.tail_end = "z", .bandwidth_mbps = 500 / tunnel_count});
    }
    wait_for_convergence();
  }

  // Returns once the merge point has the record.
  void advertise_load(const std::string& link, Mbps load_mbps) {
    const auto digest = get_status("z").database_digest;
    set_load(link, load_mbps);
    for (int count = 0; count < 200 && get_status("z").database_digest == digest; ++count) {
      run_for(10ms);
    }
  }

  // The final audit expects the metrics of start_network.
  void set_metric(const std::string& link, std::uint32_t metric) {
    ASSERT_EQ(get_outcome(reconfigure_link(link, [&](LinkSettings& settings) { settings.metric = metric; })),
              "ok");
  }

  // Returns the path with which a/t0 is first reported after the cut.
  LinkNames cut_conduit() {
    run_for(GetParam());
    const std::size_t event_count = get_events("a/t0").size();
    cut_link("az");
    run_for(20ms);
    return get_events("a/t0").at(event_count).path;
  }
};

INSTANTIATE_TEST_SUITE_P(, PlanChanges, testing::Values(10ms, 5s),
                         [](const auto& test) { return std::to_string(test.param / 1ms) + "ms"; });

TEST_P(PlanChanges, ALoadAfterThePlanIsAvoided) {
  start_planned_network(1);
  advertise_load("bz", 900);
  EXPECT_THAT(cut_conduit(), ElementsAre("ac", "cz"));
  EXPECT_EQ(get_events("a/t0").back().setup.used_plan, GetParam() > 1s);
}

TEST_P(PlanChanges, ADrainAfterThePlanIsAvoided) {
  start_planned_network(1);
  set_drain({DrainKind::kLink, "bz"}, true);
  EXPECT_THAT(cut_conduit(), ElementsAre("ac", "cz"));
  EXPECT_EQ(get_events("a/t0").back().setup.used_plan, GetParam() > 1s);
}

TEST_P(PlanChanges, AChangeOfAnotherLinkKeepsThePlan) {
  start_planned_network(1);
  set_metric("cz", 12);
  EXPECT_THAT(cut_conduit(), ElementsAre("ab", "bz"));
  EXPECT_TRUE(get_events("a/t0").back().setup.used_plan);
  set_metric("cz", 11);
}

TEST_P(PlanChanges, AChangeOfTheBypassEndsItsEntry) {
  start_planned_network(1);
  set_metric("bz", 100);
  EXPECT_THAT(cut_conduit(), ElementsAre("ac", "cz"));
  EXPECT_EQ(get_events("a/t0").back().setup.used_plan, GetParam() > 1s);
  set_metric("bz", 10);
}

TEST_P(PlanChanges, TheMarginOfAFreeRouteIsUsedBeforeADrain) {
  start_planned_network(1);
  add_tunnel("c/filler", {.tail_end = "z", .bandwidth_mbps = 495});
  wait_for_convergence();
  set_drain({DrainKind::kLink, "bz"}, true);
  wait_for_convergence();
  EXPECT_THAT(cut_conduit(), ElementsAre("ac", "cz"));
  EXPECT_TRUE(get_events("a/t0").back().setup.used_plan);
}

TEST_P(PlanChanges, ADrainIsPlannedIfNoOtherRouteFits) {
  start_planned_network(1);
  add_tunnel("c/filler", {.tail_end = "z", .bandwidth_mbps = 501});
  wait_for_convergence();
  set_drain({DrainKind::kLink, "bz"}, true);
  wait_for_convergence();
  EXPECT_THAT(cut_conduit(), ElementsAre("ab", "bz"));
  EXPECT_EQ(get_status("z").counters.at("repairs_planned"), 1);
}

TEST_P(PlanChanges, TunnelsThatCongestTogetherAreSplit) {
  start_planned_network(10);
  advertise_load("bz", 800);
  cut_conduit();
  EXPECT_FALSE(get_link("bz").is_congested);
  EXPECT_EQ(get_status("a").up_tunnel_count, 10);
}

TEST_P(PlanChanges, ALastResortIsFollowedUntilThereIsABetterRoute) {
  start_planned_network(1);
  set_load("bz", 900);
  set_load("cz", 900);
  wait_for_convergence();
  EXPECT_THAT(cut_conduit(), ElementsAre("ab", "bz"));
  EXPECT_TRUE(get_events("a/t0").back().setup.used_plan);

  repair_link("az");
  wait_for_convergence();
  set_load("cz", 0);
  wait_for_convergence();
  EXPECT_THAT(cut_conduit(), ElementsAre("ac", "cz"));
}

TEST_P(PlanChanges, ALastResortEndsWhenAnotherRouteIsFreed) {
  start_planned_network(1);
  add_tunnel("c/filler", {.tail_end = "z", .bandwidth_mbps = 900});
  set_load("bz", 900);
  wait_for_convergence();
  ASSERT_EQ(get_outcome(delete_tunnel("c/filler")), "ok");
  wait_for_convergence();
  EXPECT_THAT(cut_conduit(), ElementsAre("ac", "cz"));
}

TEST_F(Scenario, DrainedBypassesArePlannedLargestFirst) {
  start_network({{.name = "az", .srlgs = {"conduit"}}, {"ax", 2000}, {"xz", 700}, {"xy", 500}, {"yz"}});
  set_drain({DrainKind::kRouter, "x"}, true);
  add_tunnel("a/large", {.tail_end = "z", .bandwidth_mbps = 600});
  add_tunnel("a/small", {.tail_end = "z", .bandwidth_mbps = 400});
  wait_for_convergence();
  cut_link("az");
  run_for(50ms);
  EXPECT_THAT(get_path("a/large"), ElementsAre("ax", "xz"));
  EXPECT_THAT(get_path("a/small"), ElementsAre("ax", "xy", "yz"));
}

TEST_F(Scenario, ASearchWidensItsWindowToAvoidCongestion) {
  start_network(
      {{"ba"}, {"bc"}, {"cd"}, {"de"}, {"ez"}, {.name = "ez2", .metric = 20}, {.name = "az", .metric = 100}});
  add_tunnel("a/t", {.tail_end = "z", .bandwidth_mbps = 500});
  set_load("ez2", 900);
  set_load("ba", 900);
  wait_for_convergence();
  cut_link("ez");
  run_for(50ms);
  EXPECT_THAT(get_path("a/t"), ElementsAre("az"));
}

}  // namespace
}  // namespace pomona

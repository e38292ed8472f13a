// A repair that meets a full or a failed link, or a route that has changed, corrects itself.
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;

// The line a-b-c-d-e. Link bc fails, and its best bypass is b-x-y-c.
class Crankback : public Scenario {
 protected:
  void start_line(std::vector<ScenarioLink> links, const Constraints& constraints = {}) {
    links.insert(links.end(), {{"ab"}, {"bc"}, {"cd"}, {"de"}, {"bx"}, {"xy"}, {"yc"}});
    start_network(links);
    add_tunnel("a/t", {.tail_end = "e", .bandwidth_mbps = 600, .constraints = constraints});
    wait_for_convergence();
    ASSERT_THAT(get_path("a/t"), ElementsAre("ab", "bc", "cd", "de"));
  }

  // No record shows the reservation yet.
  void fill_link(const std::string& link) {
    add_tunnel(link.substr(0, 1) + "/" + link, {.tail_end = link.substr(1, 1), .bandwidth_mbps = 600});
  }

  std::uint64_t get_counter(const std::string& router, const std::string& name) {
    return get_status(router).counters.at(name);
  }

  void expect_repaired(const LinkNames& path) {
    run_for(25ms);
    EXPECT_EQ(get_path("a/t"), path);
    EXPECT_EQ(get_down_count("a/t"), 0);
  }
};

TEST_F(Crankback, RouterBeforeAFullLinkReroutesWithoutARefusal) {
  start_line({{.name = "bz", .metric = 20}, {.name = "zy", .metric = 20}});
  fill_link("xy");
  cut_link("bc");

  expect_repaired({"ab", "bz", "zy", "yc", "cd", "de"});
  EXPECT_EQ(get_counter("y", "repairs_rerouted"), 1);
  EXPECT_EQ(get_counter("x", "repairs_refused"), 0);
}

TEST_F(Crankback, RouterBeforeAFailedLinkReroutes) {
  start_line({{.name = "az", .metric = 30}, {.name = "zx", .metric = 30}});
  cut_link("bx");
  cut_link("bc");

  expect_repaired({"az", "zx", "xy", "yc", "cd", "de"});
}

TEST_F(Crankback, DeadEndReleasesTheBypassBackToARouterWithAPath) {
  start_line({{.name = "ad", .metric = 200}});
  fill_link("bx");
  cut_link("bc");

  expect_repaired({"ad", "de"});
  EXPECT_EQ(get_link("xy").reserved_mbps, 0);
  EXPECT_EQ(get_link("yc").reserved_mbps, 0);
}

TEST_F(Crankback, BypassMergesFurtherDownstreamIfThatSavesAWayBack) {
  start_line({{.name = "xd", .metric = 25}});
  cut_link("bc");

  expect_repaired({"ab", "bx", "xd", "de"});
}

TEST_F(Crankback, RerouteKeepsTheConstraints) {
  start_line({{.name = "by", .metric = 30, .admin_groups = {"red"}},
              {.name = "by2", .metric = 40, .delay = 20ms},
              {.name = "by3", .metric = 50}},
             {.max_delay = 15ms, .exclude_admin_groups = {"red"}});
  fill_link("xy");
  cut_link("bc");

  expect_repaired({"ab", "by3", "yc", "cd", "de"});
}

TEST_F(Crankback, RerouteTakesADrainOnlyAsALastResort) {
  for (const bool has_other_link : {true, false}) {
    start_line({{.name = "by", .metric = 30},
                {.name = "by2", .capacity_mbps = has_other_link ? 1000 : 1, .metric = 50}});
    set_drain({DrainKind::kLink, "by"}, true);
    wait_for_convergence();
    fill_link("xy");
    cut_link("bc");

    expect_repaired({"ab", has_other_link ? "by2" : "by", "yc", "cd", "de"});
    TearDown();
  }
}

TEST_F(Crankback, SuffixLearnsTheReroutedPath) {
  start_line({{.name = "bz", .metric = 20}, {.name = "zy", .metric = 20}, {.name = "ze", .metric = 90}});
  fill_link("xy");
  cut_link("bc");
  run_for(500ms);
  cut_link("de");

  expect_repaired({"ab", "bz", "ze"});
}

// The Path of the request holds xy, and then crosses the slow link yz.
TEST_F(Crankback, RepairDisplacesAnUnconfirmedRequestUnlessThatHasAHigherPriority) {
  for (const Priority priority : {kLowestPriority, Priority{6}}) {
    start_line({{.name = "yz", .delay = 20ms}, {.name = "by", .metric = 90}});
    const PendingReply reply =
        submit_put("x/new", {.tail_end = "z", .bandwidth_mbps = 600, .priority = priority});
    run_for(3ms);
    cut_link("bc");

    expect_repaired(priority == kLowestPriority ? LinkNames{"ab", "bx", "xy", "yc", "cd", "de"}
                                                : LinkNames{"ab", "by", "yc", "cd", "de"});
    EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
    EXPECT_EQ(get_path("x/new").size(), priority == kLowestPriority ? 3 : 2);
    TearDown();
  }
}

// Router e believes that the LSP crosses b and c until the RouteUpdate of the first repair.
TEST_F(Crankback, SecondFailureBehindTheMergePointIsRepairedOrReportedAtOnce) {
  for (const bool has_bypass : {true, false}) {
    for (const Duration gap : {2ms, 4ms, 6ms, 10ms, 50ms, 250ms}) {
      start_line({{.name = "ad", .metric = 31},
                  {.name = "de2", .capacity_mbps = has_bypass ? 1000 : 1, .metric = 20}});
      cut_link("ab");
      run_for(gap);
      cut_link("de");
      run_for(25ms);

      EXPECT_EQ(get_path("a/t"), has_bypass ? LinkNames({"ad", "de2"}) : LinkNames()) << gap.count();
      TearDown();
    }
  }
}

// After a longer gap the PathErr has reached ab, and is lost with it.
TEST_F(Crankback, SpliceThatCrossesThePathErrOfAnotherFailureEndsTheLspAtOnce) {
  for (Duration gap = 0ms; gap <= 3ms; gap += 500us) {
    start_line({{.name = "ad", .metric = 31}, {.name = "de2", .capacity_mbps = 1}});
    cut_link("de");
    run_for(gap);
    cut_link("ab");
    run_for(25ms);

    EXPECT_FALSE(get_tunnel("a/t").is_up) << gap.count();
    TearDown();
  }
}

// The tree of y leads back over z.
TEST_F(Crankback, RerouteOfALargeTunnelTakesTheShortestBypassOfItsWholePath) {
  start_line({{.name = "bz", .metric = 40},
              {.name = "zy", .metric = 40},
              {.name = "aw", .metric = 40},
              {.name = "we", .metric = 40}});
  fill_link("xy");
  cut_link("bc");

  expect_repaired({"aw", "we"});
  EXPECT_EQ(get_counter("y", "repairs_rerouted"), 1);
}

// The planned bypass a-x-d leaves the hops at b and c behind, and e still believes that the LSP crosses them.
TEST_F(Crankback, SecondRepairThatJoinsAnOldSegmentGoesOnToThePresentRoute) {
  for (const bool has_bypass : {true, false}) {
    for (const Duration gap : {5ms, 20ms, 50ms, 60ms}) {
      start_network({{"ab"},
                     {"bc"},
                     {.name = "cd", .srlgs = {"conduit"}},
                     {"de"},
                     {.name = "ax", .metric = 16},
                     {.name = "xd", .metric = 16},
                     {.name = "ce", .capacity_mbps = has_bypass ? 1000 : 1, .metric = 60}});
      add_tunnel("a/t", {.tail_end = "e", .bandwidth_mbps = 600});
      wait_for_convergence();
      cut_link("cd");
      run_for(gap);
      ASSERT_EQ(get_counter("d", "repairs_planned"), 1);
      cut_link("de");
      run_for(has_bypass ? 75ms : 25ms);

      EXPECT_EQ(get_path("a/t"), has_bypass ? LinkNames({"ab", "bc", "ce"}) : LinkNames()) << gap.count();
      EXPECT_TRUE(!has_bypass || get_counter("a", "setup_attempts") == 1) << gap.count();
      TearDown();
    }
  }
}

}  // namespace
}  // namespace pomona

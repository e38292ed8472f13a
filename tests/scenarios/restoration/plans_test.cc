#include <fmt/core.h>

#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;

// The conduit between b and c holds two links. Tunnels from a to c have two longer links to move to.
class Plans : public Scenario {
 protected:
  void SetUp() override {
    start_network({{.name = "ab", .capacity_mbps = 10'000},
                   {.name = "bc1", .capacity_mbps = 2000, .srlgs = {"conduit"}},
                   {.name = "bc2", .capacity_mbps = 2000, .srlgs = {"conduit"}},
                   {.name = "bc3", .metric = 20},
                   {.name = "bc4", .metric = 100}});
  }

  void add_tunnels(int count, Mbps bandwidth_mbps, Priority priority = kLowestPriority) {
    for (int index = 0; index < count; ++index) {
      add_tunnel(fmt::format("a/t{}", index),
                 {.tail_end = "c", .bandwidth_mbps = bandwidth_mbps, .priority = priority});
    }
  }

  void cut_conduit() {
    cut_link("bc1");
    cut_link("bc2");
  }

  void expect_planned_restoration(const std::string& tunnel, std::uint32_t attempt_count = 0) {
    const TunnelEvent event = get_events(tunnel).back();
    EXPECT_EQ(event.cause, ChangeCause::kRestoration) << tunnel;
    EXPECT_TRUE(event.setup.used_plan) << tunnel;
    EXPECT_EQ(event.setup.attempt_count, attempt_count) << tunnel;
    EXPECT_EQ(event.setup.detour_count, 0) << tunnel;
  }
};

TEST_F(Plans, CoverTunnelsThatAreSmallerThanTheMargin) {
  add_tunnels(250, 5);
  wait_for_convergence();

  cut_conduit();
  run_for(20ms);

  for (int index = 0; index < 250; ++index) {
    expect_planned_restoration(fmt::format("a/t{}", index));
  }
}

TEST_F(Plans, CoverManyTunnelsThatAddLittleBandwidth) {
  add_tunnel("a/large", {.tail_end = "c", .bandwidth_mbps = 900});
  add_tunnel("a/medium", {.tail_end = "c", .bandwidth_mbps = 800});
  wait_for_convergence();
  add_tunnels(8, 1);
  wait_for_convergence();

  cut_conduit();
  run_for(20ms);

  for (int index = 0; index < 8; ++index) {
    expect_planned_restoration(fmt::format("a/t{}", index));
  }
}

TEST_F(Plans, ReplaceABypassThatHasLostItsRoom) {
  add_tunnels(1, 400);
  wait_for_convergence();
  add_tunnel("b/other",
             {.tail_end = "c", .bandwidth_mbps = 900, .constraints = {.exclude_srlgs = {"conduit"}}});
  wait_for_convergence();

  cut_conduit();
  run_for(20ms);

  expect_planned_restoration("a/t0");
  EXPECT_THAT(get_path("a/t0"), ElementsAre("ab", "bc4"));
}

TEST_F(Plans, ReplaceABypassThatWasChosenWhileAShorterOneWasDown) {
  cut_link("bc3");
  add_tunnels(1, 100);
  wait_for_convergence();
  repair_link("bc3");
  wait_for_convergence();
  add_tunnel("a/later", {.tail_end = "c", .bandwidth_mbps = 400});
  wait_for_convergence();

  cut_conduit();
  run_for(20ms);

  expect_planned_restoration("a/t0");
  EXPECT_THAT(get_path("a/t0"), ElementsAre("ab", "bc3"));
}

TEST_F(Plans, AreNotUsedForASingleLinkOfTheConduit) {
  add_tunnels(1, 400);
  wait_for_convergence();
  const std::string first_link = get_path("a/t0").back();

  cut_link(first_link);
  run_for(20ms);

  EXPECT_THAT(get_path("a/t0"), ElementsAre("ab", first_link == "bc1" ? "bc2" : "bc1"));
  EXPECT_FALSE(get_events("a/t0").back().setup.used_plan);
}

TEST_F(Plans, AreNotNeededWhenTheConduitsLinksFailOneByOne) {
  add_tunnels(1, 400);
  wait_for_convergence();
  const std::string first_link = get_path("a/t0").back();

  cut_link(first_link);
  run_for(4ms);  // The tail-end has stopped waiting for evidence, and has repaired over the other link.
  cut_link(first_link == "bc1" ? "bc2" : "bc1");
  run_for(20ms);

  EXPECT_TRUE(get_tunnel("a/t0").is_up);
  EXPECT_THAT(get_path("a/t0").back(), testing::AnyOf("bc3", "bc4"));
  EXPECT_EQ(get_status("a").counters.at("setup_attempts"), 1);
}

TEST_F(Plans, ReturnAfterARestartOfEitherEnd) {
  add_tunnels(4, 400);
  for (const std::string router : {"b", "c"}) {
    restart_router(router);
    wait_for_convergence();
  }

  cut_conduit();
  run_for(20ms);

  for (int index = 0; index < 4; ++index) {
    expect_planned_restoration(fmt::format("a/t{}", index));
  }
}

TEST_F(Plans, LeaveTheLowestPriorityDownUnderShortageWithoutAnAttemptBeforeThePlannedTunnels) {
  add_tunnel("a/large", {.tail_end = "c", .bandwidth_mbps = 900});
  add_tunnels(6, 320, /*priority=*/4);
  wait_for_convergence();
  const std::uint64_t attempt_count = get_status("a").counters.at("setup_attempts");

  cut_conduit();
  run_for(25ms);

  for (int index = 0; index < 6; ++index) {
    expect_planned_restoration(fmt::format("a/t{}", index));
  }
  EXPECT_EQ(get_status("a").counters.at("setup_attempts"), attempt_count);
  run_for(50ms);
  EXPECT_GT(get_status("a").counters.at("setup_attempts"), attempt_count);
  run_for(1s);
  EXPECT_EQ(get_tunnel("a/large").reason.value_or(Reason{}).code, ReasonCode::kInsufficientBandwidth);
  EXPECT_LE(get_status("a").counters.at("setup_attempts"), attempt_count + 3);
}

TEST_F(Plans, DoNotKeepATunnelDownOnceItFits) {
  add_tunnel("a/large", {.tail_end = "c", .bandwidth_mbps = 900});
  add_tunnels(6, 320, /*priority=*/4);
  wait_for_convergence();

  for (int index = 0; index < 6; ++index) {
    ASSERT_EQ(get_outcome(delete_tunnel(fmt::format("a/t{}", index))), "ok");
  }
  cut_conduit();
  run_for(400ms);

  EXPECT_TRUE(get_tunnel("a/large").is_up);
}

TEST_F(Plans, PreemptWhereFreeBandwidthDoesNotSuffice) {
  add_tunnel("a/first", {.tail_end = "c", .bandwidth_mbps = 700, .priority = 1});
  add_tunnel("a/second", {.tail_end = "c", .bandwidth_mbps = 600, .priority = 1});
  add_tunnel("b/victim",
             {.tail_end = "c", .bandwidth_mbps = 1000, .constraints = {.exclude_srlgs = {"conduit"}}});
  ASSERT_THAT(get_path("b/victim"), ElementsAre("bc3"));
  wait_for_convergence();

  cut_conduit();
  run_for(100ms);

  EXPECT_THAT(get_path("a/first"), ElementsAre("ab", "bc4"));
  EXPECT_THAT(get_path("a/second"), ElementsAre("ab", "bc3"));
  expect_planned_restoration("a/first");
  EXPECT_TRUE(get_events("a/second").back().setup.used_plan);
  EXPECT_EQ(get_tunnel("b/victim").reason.value_or(Reason{}).code, ReasonCode::kPreempted);
}

using SitePlans = Scenario;

// The routers x and y form a site. No configured SRLG joins the links that leave it.
TEST_F(SitePlans, CoverTheCutOfAllLinksThatLeaveASite) {
  start_network({{.name = "xy", .delay = 10us},
                 {.name = "ax", .capacity_mbps = 2000, .delay = 4ms, .srlgs = {"north"}},
                 {.name = "cy", .capacity_mbps = 2000, .metric = 20},
                 {.name = "xb", .capacity_mbps = 2000},
                 {.name = "yb", .capacity_mbps = 2000},
                 {.name = "ac", .delay = 100us, .srlgs = {"north"}},
                 {.name = "ab1", .metric = 30, .delay = 100us},
                 {.name = "ab2", .metric = 100}});
  add_tunnel("a/first", {.tail_end = "b", .bandwidth_mbps = 700});
  add_tunnel("a/second", {.tail_end = "b", .bandwidth_mbps = 600});
  add_tunnel("a/inside", {.tail_end = "x", .bandwidth_mbps = 100});
  wait_for_convergence();

  for (const char* link : {"ax", "cy", "xb", "yb"}) {
    cut_link(link);
  }
  run_for(25ms);

  EXPECT_THAT(get_path("a/first"), ElementsAre("ab1"));
  EXPECT_THAT(get_path("a/second"), ElementsAre("ab2"));
  EXPECT_TRUE(get_events("a/second").back().setup.used_plan);
  run_for(200ms);  // No repair comes for it.
  EXPECT_FALSE(get_tunnel("a/inside").is_up);
}

// Each neighbor of the site x-y sees all links of one conduit fail. The plan of "east" leads through c to y.
TEST_F(SitePlans, AreChosenAlthoughEachNeighborLosesOneConduit) {
  start_network({{.name = "xy", .delay = 10us},
                 {.name = "ax", .srlgs = {"west"}},
                 {.name = "ay", .srlgs = {"west"}},
                 {.name = "bx", .srlgs = {"east"}},
                 {.name = "by", .srlgs = {"east"}},
                 {.name = "cy", .srlgs = {"north"}},
                 {.name = "bc", .srlgs = {"northeast"}},
                 {.name = "ab", .metric = 100, .srlgs = {"south"}}});
  add_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 100});
  wait_for_convergence();

  for (const char* link : {"ax", "ay", "bx", "by", "cy"}) {
    cut_link(link);
  }
  run_for(10ms);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ab"));
  EXPECT_TRUE(get_events("a/t").back().setup.used_plan);
  EXPECT_EQ(get_status("b").counters.at("repairs_searched"), 0);
}

// The notifications between the two neighbors of the site take 2 ms longer than those within a conduit may.
TEST_F(SitePlans, AreChosenAlthoughTheNeighborsAreFarApart) {
  start_network({{.name = "xy", .delay = 10us},
                 {.name = "ax", .delay = 1ms, .srlgs = {"west"}},
                 {.name = "ay", .delay = 1ms, .srlgs = {"west"}},
                 {.name = "bx", .delay = 1ms, .srlgs = {"east"}},
                 {.name = "by", .delay = 1ms, .srlgs = {"east"}},
                 {.name = "cy", .delay = 5ms, .srlgs = {"north"}},
                 {.name = "bc", .delay = 4500us, .srlgs = {"northeast"}},
                 {.name = "ab", .metric = 100, .delay = 4500us, .srlgs = {"south"}}});
  add_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 100});
  wait_for_convergence();

  for (const char* link : {"ax", "ay", "bx", "by", "cy"}) {
    cut_link(link);
  }
  run_for(10ms);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ab"));
  EXPECT_TRUE(get_events("a/t").back().setup.used_plan);
}

}  // namespace
}  // namespace pomona

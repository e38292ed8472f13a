// A tunnel that has moved for a reload returns to its path if that reload is refused.
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;

// The paths from a to z over b, c and d have equal lengths but for 0.1%, which no reoptimization follows.
class RefusedReload : public Scenario {
 protected:
  void SetUp() override {
    start_network({{.name = "ab", .metric = 1000},
                   {"bz"},
                   {.name = "ac", .metric = 1001},
                   {"cz"},
                   {.name = "ad", .metric = 1002},
                   {"dz"}});
  }

  void add_pinned_tunnel(const std::string& head_end) {
    add_tunnel(head_end + "/pinned",
               {.tail_end = "z", .bandwidth_mbps = 400, .constraints = {.max_hops = 1}});
    wait_for_convergence();
  }

  Reply set_capacity(const std::string& link, Mbps capacity_mbps) {
    return reconfigure_link(link, [=](LinkSettings& settings) { settings.reservable_mbps = capacity_mbps; });
  }

  TunnelSpec spec{.tail_end = "z", .bandwidth_mbps = 400};
};

TEST_F(RefusedReload, ThatLowersACapacityLeavesNoTunnelMoved) {
  add_tunnel("a/t", spec);
  add_pinned_tunnel("b");

  ASSERT_EQ(get_outcome(set_capacity("bz", 100)), "refused");
  run_for(3s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ab", "bz"));
  EXPECT_EQ(get_events("a/t").size(), 3);
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(RefusedReload, ThatRemovesAnIncomingLinkLeavesNoTunnelMoved) {
  add_tunnel("a/t", spec);
  add_pinned_tunnel("b");
  RouterSettings settings = get_simulator().get_settings("z");
  std::erase_if(settings.links, [](const LinkSettings& link) { return link.name == "bz"; });

  ASSERT_EQ(get_outcome(run_command("z", Reconfigure{settings})), "refused");
  run_for(3s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ab", "bz"));
  EXPECT_EQ(get_events("a/t").size(), 3);
}

TEST_F(RefusedReload, LeavesNoneOfManyTunnelsMoved) {
  spec.bandwidth_mbps = 1;
  for (int index = 0; index < 100; ++index) {
    add_tunnel("a/t" + std::to_string(index), spec);
  }
  add_pinned_tunnel("b");

  ASSERT_EQ(get_outcome(set_capacity("bz", 100)), "refused");
  ASSERT_EQ(get_link("bz").reserved_mbps, 400);
  run_for(4s);

  EXPECT_EQ(get_link("bz").reserved_mbps, 500);
}

TEST_F(RefusedReload, LeavesNoStandbyPathMoved) {
  spec.protection = Protection::kStandby;
  add_tunnel("a/t", spec);
  add_pinned_tunnel("c");

  ASSERT_EQ(get_outcome(set_capacity("cz", 100)), "refused");
  ASSERT_THAT(get_tunnel("a/t").standby_path, ElementsAre("ad", "dz"));
  run_for(3s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ab", "bz"));
  EXPECT_THAT(get_tunnel("a/t").standby_path, ElementsAre("ac", "cz"));
}

TEST_F(RefusedReload, LeavesNoProtectedTunnelMoved) {
  spec.protection = Protection::kStandby;
  add_tunnel("a/t", spec);
  add_pinned_tunnel("b");

  ASSERT_EQ(get_outcome(set_capacity("bz", 100)), "refused");
  run_for(4s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ab", "bz"));
  EXPECT_THAT(get_tunnel("a/t").standby_path, ElementsAre("ac", "cz"));
}

TEST_F(RefusedReload, ReturnsNoTunnelToALinkThatItWouldCongest) {
  add_tunnel("a/t", spec);
  add_pinned_tunnel("b");
  RouterSettings settings = get_simulator().get_settings("b");
  std::ranges::find(settings.links, "bz", &LinkSettings::name)->reservable_mbps = 100;
  const PendingReply reply = submit_command("b", Reconfigure{settings});
  run_for(100ms);

  set_load("bz", 500);
  ASSERT_EQ(get_outcome(wait_for_reply(reply)), "refused");
  run_for(20s);

  EXPECT_EQ(get_events("a/t").size(), 2);
}

// Each new path shares a router with the other old one.
TEST_F(Scenario, RefusedReloadReturnsBothPathsOfATunnelTogether) {
  start_network(
      {{"sa"}, {"at"}, {"sb"}, {"bc"}, {"ct"}, {"ac", 1000, 35}, {"bd", 1000, 11}, {"dt", 1000, 11}, {"az"}});
  add_tunnel("s/t", {.tail_end = "t", .bandwidth_mbps = 400, .protection = Protection::kStandby});
  add_tunnel("a/pinned", {.tail_end = "z", .bandwidth_mbps = 500});
  wait_for_convergence();
  RouterSettings settings = get_simulator().get_settings("a");
  for (const char* link : {"at", "az"}) {
    std::ranges::find(settings.links, link, &LinkSettings::name)->reservable_mbps = 100;
  }

  ASSERT_EQ(get_outcome(run_command("a", Reconfigure{settings})), "refused");
  ASSERT_THAT(get_path("s/t"), ElementsAre("sb", "bd", "dt"));
  run_for(3s);

  EXPECT_THAT(get_path("s/t"), ElementsAre("sa", "at"));
  EXPECT_THAT(get_tunnel("s/t").standby_path, ElementsAre("sb", "bc", "ct"));
}

TEST_F(RefusedReload, IsRolledBackAcrossARestartOfTheHeadEnd) {
  add_tunnel("a/t", spec);
  add_pinned_tunnel("b");
  RouterSettings settings = get_simulator().get_settings("b");
  std::ranges::find(settings.links, "bz", &LinkSettings::name)->reservable_mbps = 100;
  const std::uint64_t boot_id = get_simulator().get_boot_id("a");

  const PendingReply reply = submit_command("b", Reconfigure{settings});
  run_for(100ms);
  ASSERT_EQ(get_outcome(run_command("a", RestartRouter{})), "ok");
  ASSERT_EQ(get_outcome(wait_for_reply(reply)), "refused");
  ASSERT_NE(get_simulator().get_boot_id("a"), boot_id);
  ASSERT_THAT(get_path("a/t"), ElementsAre("ac", "cz"));
  run_for(3s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ab", "bz"));
}

TEST_F(RefusedReload, IsNotAssumedOnceTheReloadIsAccepted) {
  add_tunnel("a/t", spec);
  add_pinned_tunnel("b");

  ASSERT_EQ(get_outcome(set_capacity("bz", 500)), "ok");
  ASSERT_EQ(get_outcome(delete_tunnel("b/pinned")), "ok");
  run_for(20s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "cz"));
  ASSERT_EQ(get_outcome(set_capacity("bz", 1000)), "ok");
}

}  // namespace
}  // namespace pomona

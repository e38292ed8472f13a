// Links that keep failing, and load feeds that stop or mislead.
#include "scenario.h"

namespace pomona {
namespace {

class Damping : public Scenario {
 protected:
  void SetUp() override {
    start_network(make_diamond());
    add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 400});
  }

  void flap_link(const std::string& link, int flap_count) {
    for (int flap = 0; flap < flap_count; ++flap) {
      cut_link(link);
      run_for(1s);
      repair_link(link);
      run_for(4s);
    }
  }

  const LinkNames short_path{"ab", "bd"};
  const LinkNames long_path{"ac", "cd"};
};

TEST_F(Damping, TunnelAvoidsFlappingLinkUntilThePenaltyHasDecayed) {
  flap_link("bd", 12);
  EXPECT_EQ(std::ranges::count(get_events("a/t"), ChangeCause::kRestoration, &TunnelEvent::cause), 2);
  EXPECT_TRUE(get_link("bd").is_unstable);

  run_for(13min);
  EXPECT_EQ(get_path("a/t"), long_path);
  run_for(1min);
  EXPECT_FALSE(get_link("bd").is_unstable);
  EXPECT_EQ(get_path("a/t"), short_path);
}

TEST_F(Damping, TunnelReturnsToALinkAfterOneFailureButNotSoonAfterTwo) {
  flap_link("bd", 1);
  run_for(50s);
  ASSERT_EQ(get_path("a/t"), short_path);

  flap_link("bd", 1);
  run_for(2min);
  EXPECT_EQ(get_path("a/t"), long_path);
  run_for(2min);
  EXPECT_EQ(get_path("a/t"), short_path);
}

TEST_F(Damping, EndOfALinkPenaltyIsNoPendingWorkWithoutAShorterPath) {
  flap_link("cd", 2);
  wait_for_convergence();
  ASSERT_TRUE(get_link("cd").is_unstable);
  const std::uint64_t visit_count = get_status("a").counters["reoptimizations_started"];

  for (Duration elapsed{}; elapsed < 4min; elapsed += 200ms) {
    run_for(200ms);
    ASSERT_FALSE(get_status("a").has_pending_work);
  }
  EXPECT_GT(get_status("a").counters["reoptimizations_started"], visit_count);
}

TEST_F(Damping, PassAfterARepairIsPendingWork) {
  cut_link("cd");
  run_for(1s);
  const std::uint64_t visit_count = get_status("a").counters["reoptimizations_scheduled"];
  repair_link("cd");
  for (int poll_count = 0; get_status("a").counters["reoptimizations_scheduled"] == visit_count;
       ++poll_count) {
    ASSERT_LT(poll_count, 100);
    run_for(50ms);
  }
  EXPECT_TRUE(get_status("a").has_pending_moves);
}

TEST_F(Damping, RestorationUsesUnstableLink) {
  flap_link("bd", 3);
  ASSERT_EQ(get_path("a/t"), long_path);

  cut_link("cd");
  run_for(100ms);
  EXPECT_EQ(get_path("a/t"), short_path);
}

TEST_F(Damping, StoppedFeedIsReported) {
  EXPECT_EQ(get_link("bd").load_age, std::nullopt);
  ASSERT_EQ(get_outcome(run_command("b", SetLoads{.loads = {{"bd", 100}}, .expiry = 2s})), "ok");
  run_for(3s);
  EXPECT_GE(get_link("bd").load_age, 3s);
  EXPECT_EQ(get_status("b").counters.at("load_expirations"), 1);
}

// The feed counts the tunnel's own traffic, so each path is congested whenever the tunnel is on it.
TEST_F(Damping, LoadThatFollowsTheTunnelMovesItOnlyAFewTimes) {
  for (int sample = 0; sample < 12; ++sample) {
    const bool is_on_short_path = get_path("a/t") == short_path;
    set_load(is_on_short_path ? "cd" : "bd", 0);
    set_load(is_on_short_path ? "bd" : "cd", 700);
    run_for(4s);
  }
  EXPECT_LE(get_events("a/t").size(), 1 + 7);
  EXPECT_EQ(get_down_count("a/t"), 0);

  set_load("bd", 0);
  set_load("cd", 0);
  run_for(6min);
  EXPECT_EQ(get_path("a/t"), short_path);
}

using OneSidedSrlg = Scenario;

TEST_F(OneSidedSrlg, TunnelLeavesLinkWhoseReceivingEndJoinsAnExcludedSrlg) {
  start_network({{"ba1", 1000, 10}, {"ba2", 1000, 20}, {"ba3", 1000, 30, 1ms, {"duct"}}});
  add_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 400, .constraints = {.exclude_srlgs = {"duct"}}});
  ASSERT_EQ(get_path("a/t"), LinkNames{"ba1"});

  ASSERT_EQ(get_outcome(reconfigure_link("ba1", [](LinkSettings& link) { link.srlgs = {"duct"}; })), "ok");
  run_for(1s);
  EXPECT_EQ(get_path("a/t"), LinkNames{"ba2"});
}

}  // namespace
}  // namespace pomona

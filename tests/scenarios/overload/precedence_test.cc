// The repairs of a failure go before all other work.
#include <fmt/core.h>

#include "core/model/overload_policy.h"
#include "scenario.h"

namespace pomona {
namespace {

// The tunnel a/t runs over ab and bd, and has a bypass over c. No repair passes e, f or g.
class PrecedenceTest : public Scenario {
 protected:
  void SetUp() override { start_routers({}); }

  void start_routers(const SimulatorOptions& options) {
    std::vector<ScenarioLink> links = make_diamond();
    links.insert(links.end(), {{"de"}, {"ef"}, {"fg"}});
    start_network(links, {}, options);
    add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
    wait_for_convergence();
  }

  std::uint64_t count_setups(const std::string& router) {
    return get_status(router).counters.at("setup_attempts");
  }

  // Lets `routers` wait about 5 ms for each slice, so that they batch their output for about 100 ms.
  void make_routers_late(const std::vector<std::string>& routers) {
    for (int cycle = 0; cycle < 400; ++cycle) {
      std::ranges::for_each(routers, [&](const auto& router) { apply_action(PauseRouterAction{router}); });
      run_for(6ms);
      std::ranges::for_each(routers, [&](const auto& router) { apply_action(ResumeRouterAction{router}); });
      run_for(150us);
    }
  }

  const TunnelSpec spec{.tail_end = "g", .bandwidth_mbps = 1};
  const LinkNames bypass{"ac", "cd"};
};

TEST_F(PrecedenceTest, IdleRoutersStartNoFrameForTheNotice) {
  cut_link("bd");
  run_for(10ms);
  submit_put("f/t", spec);
  run_for(5ms);
  EXPECT_EQ(count_setups("f"), 1);
}

TEST_F(PrecedenceTest, RequestAtADistantRouterWaitsForTheRepairWindow) {
  add_tunnel("d/busy", spec);
  cut_link("bd");
  run_for(10ms);
  const PendingReply reply = submit_put("f/t", spec);
  run_for(kRepairWindow - 20ms);
  EXPECT_EQ(get_path("a/t"), bypass);
  EXPECT_EQ(count_setups("f"), 0);
  run_for(25ms);
  EXPECT_EQ(get_outcome(reply->value()), "ok");
}

TEST_F(PrecedenceTest, FailureOfALinkWithoutTunnelsDelaysNoRequest) {
  add_tunnel("d/busy", spec);
  cut_link("cd");
  run_for(10ms);
  const PendingReply reply = submit_put("f/t", spec);
  run_for(15ms);
  EXPECT_EQ(get_outcome(reply->value()), "ok");
}

TEST_F(PrecedenceTest, SecondFailureRenewsTheWindow) {
  add_tunnel("d/busy", spec);
  cut_link("bd");
  run_for(10ms);
  const PendingReply reply = submit_put("f/t", spec);
  run_for(kRepairWindow - 20ms);
  ASSERT_FALSE(reply->has_value());
  cut_link("de");
  run_for(kRepairWindow - 5ms);
  EXPECT_EQ(count_setups("f"), 0);
  run_for(20ms);
  EXPECT_EQ(get_outcome(reply->value()), "ok");
}

TEST_F(PrecedenceTest, RepairThatWaitsForACoreRenewsTheWindowAndDelaysTheWithdrawal) {
  TearDown();
  start_routers({.cpu_model = CpuModel{.core_count = 7, .reports_arrival_times = true}});
  const auto count_copies = [this] { return get_status("e").counters.at("topology_copies"); };
  add_tunnel("c/busy", spec);
  const std::uint64_t copy_count = count_copies();
  apply_action(PauseRouterAction{"c"});
  cut_link("bd");
  run_for(45ms);
  apply_action(ResumeRouterAction{"c"});
  run_for(5ms);
  submit_put("c/t", spec);
  run_for(30ms);
  EXPECT_EQ(get_path("a/t"), bypass);
  EXPECT_EQ(count_setups("c"), 1);
  EXPECT_EQ(count_copies(), copy_count);
  run_for(30ms);
  EXPECT_EQ(count_setups("c"), 2);
  EXPECT_GT(count_copies(), copy_count);
}

TEST_F(PrecedenceTest, RepairWaitsForNoBatch) {
  make_routers_late({"a", "b", "c", "d"});
  cut_link("bd");
  run_for(10ms);
  EXPECT_EQ(get_path("a/t"), bypass);
}

TEST_F(PrecedenceTest, RestorationByTheHeadEndWaitsForNoBatchAndNoWindow) {
  add_tunnel("a/loose", {.tail_end = "e",
                         .bandwidth_mbps = 1,
                         .constraints = {.explicit_hops = {{.router = "d", .strict = false}}}});
  make_routers_late({"a", "b", "c", "d"});
  cut_link("bd");
  run_for(20ms);
  EXPECT_EQ(get_path("a/loose"), (LinkNames{"ac", "cd", "de"}));
}

}  // namespace
}  // namespace pomona

// Segment repair, and the races that fast reroute is known for. The fixture also checks that nothing leaks.
#include <fmt/core.h>

#include "core/model/overload_policy.h"
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;

// The line a-b-c-d-e-f. Link cd has the bypasses c-x-e and, at a higher metric, b-y-e.
class Repair : public Scenario {
 protected:
  void start_line(std::vector<ScenarioLink> more_links = {}) {
    more_links.insert(more_links.end(), {{"ab"},
                                         {"bc"},
                                         {"cd"},
                                         {"de"},
                                         {"ef"},
                                         {.name = "cx", .metric = 11},
                                         {.name = "xe", .metric = 11},
                                         {.name = "by", .metric = 50},
                                         {.name = "ye", .metric = 50}});
    start_network(more_links);
    add_tunnel("a/t", {.tail_end = "f", .bandwidth_mbps = 600});
    wait_for_convergence();
    ASSERT_EQ(get_path("a/t"), line);
  }

  std::uint64_t get_counter(const std::string& router, const std::string& name) {
    return get_status(router).counters.at(name);
  }

  const LinkNames line{"ab", "bc", "cd", "de", "ef"};
  const LinkNames over_x{"ab", "bc", "cx", "xe", "ef"};
  const LinkNames over_y{"ab", "by", "ye", "ef"};
};

TEST_F(Repair, KeepsPrefixAndSuffixInOneTraversal) {
  start_line();
  cut_link("cd");
  run_for(9ms);  // 2.5 ms for other failures, and five links.

  EXPECT_EQ(get_path("a/t"), over_x);
  EXPECT_EQ(get_counter("a", "setup_attempts"), 1);
  EXPECT_EQ(get_link("de").reserved_mbps, 0);
  EXPECT_EQ(get_link("ef").reserved_mbps, 600);
  const std::vector<HistoryEntry> history = get_tunnel("a/t").history;
  EXPECT_FALSE(history.at(history.size() - 2).is_up);
  const auto trace = run_command("a", TraceTunnel{"t"});
  EXPECT_EQ(get_outcome(trace), "ok");
}

// The tunnel runs over ab, bc and cd. The bypass of bc takes 120 ms, and "ez" concerns neither. The hold time
// outlasts the evidence, as between late routers.
class SlowRepair : public Scenario {
 protected:
  void SetUp() override {
    start_network({{"ab"},
                   {"bc"},
                   {"cd"},
                   {.name = "bx", .delay = 60ms},
                   {.name = "xc", .delay = 60ms},
                   {"ae"},
                   {"ez"}},
                  {.timers = {.hold_time = 2200ms}});
    add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
    wait_for_convergence();
  }

  std::vector<HistoryEntry> list_down_entries() {
    std::vector<HistoryEntry> history = get_tunnel("a/t").history;
    std::erase_if(history, std::mem_fn(&HistoryEntry::is_up));
    return history;
  }
};

TEST_F(SlowRepair, OutlastsAChangeOfAnotherLink) {
  cut_link("bc");
  const UnixTime cut_time = get_simulator().get_time();
  run_for(88ms);  // The record of the failure has arrived.

  ASSERT_EQ(get_outcome(reconfigure_link("ez", [](LinkSettings& link) { link.metric = 11; })), "ok");
  run_for(1s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ab", "bx", "xc", "cd"));
  EXPECT_EQ(get_down_count("a/t"), 0);
  ASSERT_EQ(list_down_entries().size(), 1);
  EXPECT_LT(list_down_entries().front().time, cut_time + 88ms);
  ASSERT_EQ(get_outcome(reconfigure_link("ez", [](LinkSettings& link) { link.metric = 10; })), "ok");
}

TEST_F(SlowRepair, OfAnUnconfirmedTunnelAddsNoSecondOutageToItsHistory) {
  cut_link("bc", CutMode::kSilent);
  run_for(3s);

  ASSERT_EQ(get_events("a/t").at(1).cause, ChangeCause::kUnconfirmed);
  ASSERT_EQ(get_events("a/t").back().setup.attempt_count, 0);
  EXPECT_EQ(list_down_entries().size(), 1);
}

TEST_F(SlowRepair, ThatFailsAddsNoSecondOutageToTheHistoryOfAnUnconfirmedTunnel) {
  cut_link("bx");
  cut_link("bc", CutMode::kSilent);
  run_for(3s);

  ASSERT_EQ(get_down_count("a/t"), 2);
  EXPECT_THAT(list_down_entries(),
              ElementsAre(testing::Field(&HistoryEntry::cause, ChangeCause::kLinkFailure)));
}

TEST_F(Repair, IsNotReportedBeforeTheBypassHasAdmittedIt) {
  start_line();
  apply_action(PauseRouterAction{"x"});
  cut_link("cd");
  run_for(30ms);
  EXPECT_EQ(get_events("a/t").size(), 1);

  apply_action(ResumeRouterAction{"x"});
  run_for(5ms);
  EXPECT_EQ(get_path("a/t"), over_x);
}

TEST_F(Repair, TriesAnotherBypassAfterARefusal) {
  start_line();
  add_tunnel("c/late", {.tail_end = "x", .bandwidth_mbps = 600});  // No record shows it yet.
  cut_link("cd");
  run_for(15ms);

  EXPECT_EQ(get_path("a/t"), over_y);
  EXPECT_EQ(get_counter("x", "repairs_rerouted") + get_counter("e", "repairs_rerouted"), 1);
  EXPECT_EQ(get_link("xe").reserved_mbps, 0);
  EXPECT_EQ(get_counter("a", "setup_attempts"), 1);
}

// Only the Splice tells the merge point e of the failure, and its shortest path to c crosses that link.
TEST_F(Repair, MergePointWithoutABypassTellsTheUpstreamRouterAtOnce) {
  start_line();
  add_tunnel("c/late", {.tail_end = "x", .bandwidth_mbps = 600});
  const PendingReply reply = submit_put("b/late", {.tail_end = "y", .bandwidth_mbps = 600});
  cut_link("cd");
  run_for(25ms);

  EXPECT_EQ(get_counter("x", "repairs_abandoned") + get_counter("y", "repairs_abandoned"), 1);
  EXPECT_FALSE(get_tunnel("a/t").is_up);
  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
}

TEST_F(Repair, SurvivesABypassThatFailsFirst) {
  start_line();
  cut_link("cx");
  cut_link("cd");
  run_for(15ms);
  EXPECT_EQ(get_path("a/t"), over_y);
}

TEST_F(Repair, RepairsABypassThatFailsLater) {
  for (const Duration gap : {3ms, 4ms, 5ms, 6ms, 20ms, 200ms}) {
    start_line();
    cut_link("cd");
    run_for(gap);
    cut_link("xe");
    run_for(150ms);
    EXPECT_EQ(get_path("a/t"), over_y) << gap.count();
    TearDown();
  }
}

// Link xe loses the RepairResv, so that c waits for a repair, or fails after it, so that x does.
TEST_F(Repair, MergePointThatLosesItsBypassTellsTheWaitingRouterAtOnce) {
  for (const Duration gap : {4ms, 20ms}) {
    start_line();
    add_tunnel("b/filler", {.tail_end = "y", .bandwidth_mbps = 600});
    wait_for_convergence();
    cut_link("cd");
    run_for(gap);
    cut_link("xe");
    run_for(20ms);
    EXPECT_FALSE(get_tunnel("a/t").is_up) << gap.count();
    TearDown();
  }
}

TEST_F(Repair, JoinsTwoRepairsOfOneLsp) {
  for (const Duration gap : {0ms, 1ms, 3ms, 5ms, 50ms, 150ms}) {
    for (const auto& [first, second] : {std::pair("ab", "ef"), std::pair("ef", "ab")}) {
      start_line({{.name = "ab2", .metric = 20}, {.name = "ef2", .metric = 20}});
      cut_link(first);
      run_for(gap);
      cut_link(second);
      run_for(300ms);
      EXPECT_THAT(get_path("a/t"), ElementsAre("ab2", "bc", "cd", "de", "ef2")) << gap.count() << first;
      TearDown();
    }
  }
}

TEST_F(Repair, LeaksNothingWhenTheTunnelIsDeletedMeanwhile) {
  for (const Duration gap : {0ms, 2ms, 4ms, 6ms}) {
    start_line();
    cut_link("cd");
    run_for(gap);
    ASSERT_EQ(get_outcome(delete_tunnel("a/t")), "ok");
    run_for(100ms);
    for (const std::string link : {"ab", "bc", "cx", "xe", "de", "ef"}) {
      EXPECT_EQ(get_link(link).reserved_mbps, 0) << link << gap.count();
    }
    TearDown();
  }
}

// The head-end's own LSP is up by the time that the old one's RepairResv arrives.
TEST_F(Repair, LateRepairDoesNotTouchTheNewerLsp) {
  start_line({{.name = "af", .metric = 60}});
  apply_action(PauseRouterAction{"d"});
  cut_link("cd");
  run_for(300ms);
  const LinkNames path = get_path("a/t");
  const std::size_t event_count = get_events("a/t").size();
  EXPECT_EQ(get_counter("c", "repair_timeouts"), 1);

  apply_action(ResumeRouterAction{"d"});
  run_for(100ms);
  EXPECT_EQ(get_path("a/t"), path);
  EXPECT_EQ(get_events("a/t").size(), event_count);
}

// Each router holds the RepairResv until its next turn, so the repair takes longer than an idle one may.
TEST_F(Repair, OutlastsTheBatchingOfLateRouters) {
  start_network({{"ab"}, {"bc"}, {"cd"}, {"bv"}, {"vw"}, {"wx"}, {"xy"}, {"yc"}});
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 600});
  const auto run_late_routers = [this](int turn_count) {
    const std::vector<std::string> routers{"a", "b", "c", "d", "v", "w", "x", "y"};
    for (int turn = 0; turn < turn_count; ++turn) {
      std::ranges::for_each(routers, [this](const auto& router) { apply_action(PauseRouterAction{router}); });
      run_for(100ms);
      std::ranges::for_each(routers,
                            [this](const auto& router) { apply_action(ResumeRouterAction{router}); });
      run_for(1ms);
    }
  };
  run_late_routers(30);
  cut_link("bc");
  run_late_routers(15);

  EXPECT_EQ(get_counter("b", "repair_timeouts"), 0);
  EXPECT_EQ(get_counter("a", "setup_attempts"), 1);
  EXPECT_THAT(get_path("a/t"), ElementsAre("ab", "bv", "vw", "wx", "xy", "yc", "cd"));
}

// The bypass of ab is slow, and leads to bc, which has failed by the time that its RepairResv arrives.
TEST_F(Repair, LateRepairDoesNotReplaceANewerOne) {
  start_line({{.name = "ab2", .metric = 11, .delay = 20ms}, {.name = "ac", .metric = 30}});
  cut_link("ab");
  run_for(4ms);
  cut_link("bc");
  run_for(150ms);
  EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "cd", "de", "ef"));
  EXPECT_EQ(get_events("a/t").size(), 2);
  EXPECT_EQ(get_counter("a", "repairs_refused"), 1);
}

TEST_F(Repair, FallsBackToTheHeadEndWhenTheMergePointDies) {
  start_line({{.name = "af", .metric = 500}});
  cut_link("cd");
  run_for(3ms);
  apply_action(KillRouterAction{"e"});
  run_for(150ms);
  EXPECT_THAT(get_path("a/t"), ElementsAre("af"));
  apply_action(StartRouterAction{"e"});
}

TEST_F(Repair, HeadEndNamesTheFailedLinkIfThePathErrIsLost) {
  start_network({{"ab"}, {"bc"}, {.name = "ac", .capacity_mbps = 1}}, {.timers = {.hold_time = 5s}});
  add_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 10});
  run_for(3s);

  cut_link("ab", CutMode::kSilent);
  cut_link("bc");
  run_for(2s);

  EXPECT_EQ(get_down_count("a/t"), 1);
  EXPECT_EQ(get_events("a/t").at(1).cause, ChangeCause::kLinkFailure);
}

// The notice to the victim is lost on link cd, at the detached hop, or behind the Splice.
TEST_F(Repair, DeliversAPreemptionNoticeThatTheFailureHasLost) {
  for (const Duration gap : {0ms, 1ms, 2ms, 3ms, 4ms}) {
    start_line();
    const PendingReply reply = submit_put(
        "e/preemptor",
        {.tail_end = "f", .bandwidth_mbps = 600, .priority = 0, .constraints = {.explicit_hops = {{"f"}}}});
    // Only then does a request with explicit hops preempt.
    run_for(Timers{}.bandwidth_pacing_interval * 3 / 2 - 1ms);
    ASSERT_TRUE(get_tunnel("a/t").is_up && !reply->has_value());
    run_for(1ms + gap);
    cut_link("cd");
    run_for(50ms);
    EXPECT_FALSE(get_tunnel("a/t").is_up) << gap.count();
    EXPECT_EQ(get_link("ef").reservations.at(0).tunnel.name, "preemptor") << gap.count();
    run_for(kRepairWindow - 40ms);  // The request is saved once the window has ended.
    EXPECT_TRUE(reply->has_value()) << gap.count();
    TearDown();
  }
}

TEST_F(Repair, DeliversAMoveRequestThatTheFailureHasLost) {
  start_line({{.name = "ef2", .metric = 20}});
  cut_link("cd", CutMode::kSilent);
  run_for(Timers{}.hold_time / 2);
  set_load("ef", 500);
  run_for(Timers{}.hold_time);
  EXPECT_THAT(get_path("a/t"), ElementsAre("ab", "bc", "cx", "xe", "ef2"));
}

TEST_F(Repair, GivesOneOfTwoRepairsTheLastBandwidth) {
  start_network({{.name = "ab", .capacity_mbps = 2000},
                 {.name = "bc", .capacity_mbps = 2000},
                 {.name = "bx", .metric = 20},
                 {.name = "xc", .metric = 20}});
  add_tunnel("a/first", {.tail_end = "c", .bandwidth_mbps = 700});
  add_tunnel("a/second", {.tail_end = "c", .bandwidth_mbps = 600});
  cut_link("bc");
  run_for(20ms);
  EXPECT_NE(get_tunnel("a/first").is_up, get_tunnel("a/second").is_up);
  EXPECT_EQ(get_link("ab").reserved_mbps, get_link("xc").reserved_mbps);
}

// More links fail than the TED remembers, and the others form cycles.
TEST_F(Repair, ForwardsEachFailureNotificationOnce) {
  std::vector<ScenarioLink> links{{"ab"}, {"ab2"}, {"ab3"}, {"ab4"}};
  for (int index = 0; index < 150; ++index) {
    links.push_back({.name = fmt::format("ab_{}", index), .metric = 1, .srlgs = {"conduit"}});
  }
  start_network(links);
  add_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 600});
  wait_for_convergence();
  apply_action(CutAction{{CutTargetKind::kSrlg, "conduit"}});
  run_for(300ms);
  EXPECT_THAT(get_path("a/t"), ElementsAre(testing::AnyOf("ab", "ab2", "ab3", "ab4")));
}

TEST_F(Repair, KeepsTheTunnelsConstraints) {
  start_network({{"ab"},
                 {"bc"},
                 {.name = "bx", .admin_groups = {"red"}},
                 {"xc"},
                 {.name = "by", .delay = 20ms},
                 {"yc"},
                 {.name = "bc2", .metric = 90}});
  add_tunnel("a/t", {.tail_end = "c",
                     .bandwidth_mbps = 1,
                     .constraints = {.max_delay = 10ms, .exclude_admin_groups = {"red"}}});
  cut_link("bc");
  run_for(20ms);
  EXPECT_THAT(get_path("a/t"), ElementsAre("ab", "bc2"));
  EXPECT_EQ(get_counter("a", "setup_attempts"), 1);
}

}  // namespace
}  // namespace pomona

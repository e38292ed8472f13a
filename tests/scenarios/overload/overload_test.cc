// Routers that are short of CPU time, and so run late.
#include <fmt/core.h>

#include "scenario.h"

namespace pomona {
namespace {

class OverloadTest : public Scenario {
 protected:
  std::uint64_t count_adjacency_losses(const std::string& router) {
    return get_status(router).counters.at("adjacency_losses");
  }

  // Lets the routers a and b run in turn, for 2 ms each, with `pause` after each turn. Each cycle adds
  // `pause_increment` to it.
  void alternate_routers(int cycle_count, Duration pause, Duration pause_increment = {}) {
    for (int cycle = 0; cycle < cycle_count; ++cycle) {
      for (const std::string router : {"a", "b"}) {
        apply_action(ResumeRouterAction{router});
        run_for(2ms);
        apply_action(PauseRouterAction{router});
        run_for(pause + cycle * pause_increment);
      }
    }
    apply_action(ResumeRouterAction{"a"});
    apply_action(ResumeRouterAction{"b"});
  }

  // Lets `routers` wait about 10 ms for each slice, as those with little work do on a saturated machine.
  void run_with_late_routers(Duration duration, const std::vector<std::string>& routers = {"a"}) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 21ms) {
      for (const std::string& router : routers) {
        apply_action(PauseRouterAction{router});
      }
      run_for(20ms);
      for (const std::string& router : routers) {
        apply_action(ResumeRouterAction{router});
      }
      run_for(1ms);
    }
  }

  // Lets b run once after each of `pauses`, as a router whose backlog makes each slice longer.
  void run_with_busy_neighbor(std::initializer_list<Duration> pauses) {
    for (const Duration pause : pauses) {
      apply_action(PauseRouterAction{"b"});
      run_with_late_routers(pause);
      apply_action(ResumeRouterAction{"b"});
      run_for(2ms);
    }
  }

  static constexpr int kRouterCount = 26;

  static std::string get_name(int index) { return {static_cast<char>('a' + (index % kRouterCount))}; }

  // Starts kRouterCount routers on one core, with four links between neighbors.
  void start_ring(const CpuModel& cpu_model) {
    std::vector<ScenarioLink> links;
    for (int index = 0; index < kRouterCount; ++index) {
      for (const char* suffix : {"1", "2", "3", "4"}) {
        links.push_back({.name = get_name(index) + get_name(index + 1) + suffix});
      }
    }
    start_network(links, {}, {.cpu_model = cpu_model});
  }
};

// Each slice ends later than the lease that the slice before it had renewed.
TEST_F(OverloadTest, RoutersThatRunTwiceASecondKeepTheirAdjacency) {
  start_network({{"ab"}});
  alternate_routers(20, 250ms);
  EXPECT_EQ(count_adjacency_losses("a") + count_adjacency_losses("b"), 0);
}

TEST_F(OverloadTest, PunctualTickAfterALateOneShortensNoLease) {
  start_network({{"ab"}}, {.timers = {.keepalive_interval = 20ms, .hold_time = 60ms}});
  for (Duration gap = 200ms; gap < 220ms; gap += 1ms) {
    apply_action(PauseRouterAction{"a"});
    run_for(12ms);
    apply_action(ResumeRouterAction{"a"});
    run_for(gap);
  }
  EXPECT_EQ(count_adjacency_losses("a"), 0);
}

// An echo then takes longer than two hold times.
TEST_F(OverloadTest, RoutersThatSlowDownToOneRunInTwoSecondsKeepTheirAdjacency) {
  start_network({{"ab"}});
  alternate_routers(16, 250ms, 50ms);
  run_for(5s);
  EXPECT_EQ(count_adjacency_losses("a") + count_adjacency_losses("b"), 0);
}

TEST_F(OverloadTest, SlightlyLateRouterKeepsItsAdjacencyWithABusyNeighbor) {
  start_network({{"ab"}});
  run_with_late_routers(3s);
  run_with_busy_neighbor({400ms, 700ms, 1300ms, 2500ms, 5000ms, 5000ms});
  run_for(5s);
  EXPECT_EQ(count_adjacency_losses("a") + count_adjacency_losses("b"), 0);
}

// As in a cold start, the second stall ends before any tick has seen the lag.
TEST_F(OverloadTest, SecondStallInARowEndsNoAdjacency) {
  start_network({{"ab"}});
  run_for(5s);
  for (const Duration stall : {400ms, 1100ms}) {
    apply_action(PauseRouterAction{"a"});
    apply_action(PauseRouterAction{"b"});
    run_for(stall);
    apply_action(ResumeRouterAction{"a"});
    apply_action(ResumeRouterAction{"b"});
    run_for(10ms);
  }
  run_for(5s);
  EXPECT_EQ(count_adjacency_losses("a") + count_adjacency_losses("b"), 0);
}

TEST_F(OverloadTest, SuddenStallInASustainedOverloadEndsNoAdjacency) {
  start_network({{"ab"}});
  run_with_late_routers(12s, {"a", "b"});
  run_with_busy_neighbor({2500ms});
  run_for(5s);
  EXPECT_EQ(count_adjacency_losses("a") + count_adjacency_losses("b"), 0);
}

TEST_F(OverloadTest, LateRouterDetectsSilenceOfAPunctualNeighborWithinFourSeconds) {
  start_network({{"ab"}});
  run_with_late_routers(3s);
  run_with_busy_neighbor({400ms, 700ms, 1300ms});
  run_with_late_routers(15s);
  ASSERT_EQ(count_adjacency_losses("a"), 0);
  cut_link("ab", CutMode::kSilent);
  run_with_late_routers(4s);
  EXPECT_EQ(count_adjacency_losses("a"), 1);
  repair_link("ab");
}

TEST_F(OverloadTest, LateRouterDetectsSilenceOfABusyNeighborWithinTenSeconds) {
  start_network({{"ab"}});
  run_with_late_routers(3s);
  run_with_busy_neighbor({400ms, 700ms, 1300ms, 2500ms, 5000ms});
  ASSERT_EQ(count_adjacency_losses("a"), 0);
  cut_link("ab", CutMode::kSilent);
  run_with_late_routers(10s);
  EXPECT_EQ(count_adjacency_losses("a"), 1);
  repair_link("ab");
}

TEST_F(OverloadTest, LateRenewalsExtendNoLeaseOfARouterThatRunsOnTime) {
  start_network({{"ab"}});
  for (int cycle = 0; cycle < 4; ++cycle) {
    apply_action(PauseRouterAction{"b"});
    run_for(500ms);
    apply_action(ResumeRouterAction{"b"});
    run_for(2ms);
  }
  ASSERT_EQ(count_adjacency_losses("a"), 0);
  cut_link("ab", CutMode::kSilent);
  run_for(810ms);
  EXPECT_EQ(count_adjacency_losses("a"), 1);
  repair_link("ab");
}

TEST_F(OverloadTest, ReoptimizationAfterARepairFollowsTheEndOfASustainedOverload) {
  start_network(make_diamond());
  cut_link("ab");
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  const LinkNames detour = get_path("a/t");
  run_with_late_routers(12s);
  repair_link("ab");
  // A simulated handshake fails if it ends during a pause, so the link returns at a random time.
  for (int cycle = 0; cycle < 3000 && !get_link("ab").is_up; ++cycle) {
    run_with_late_routers(21ms);
  }
  ASSERT_TRUE(get_link("ab").is_up);
  run_with_late_routers(10s);
  EXPECT_EQ(get_path("a/t"), detour);
  run_for(5s);
  EXPECT_NE(get_path("a/t"), detour);
  EXPECT_FALSE(get_status("a").has_pending_moves);
}

TEST_F(OverloadTest, ShortOverloadOnlyPostponesTheReoptimizationAfterARepair) {
  start_network(make_diamond());
  cut_link("ab");
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  const LinkNames detour = get_path("a/t");
  run_with_late_routers(1s);
  repair_link("ab");
  run_with_late_routers(6s);
  ASSERT_EQ(get_path("a/t"), detour);
  wait_for_convergence();
  EXPECT_NE(get_path("a/t"), detour);
}

TEST_F(OverloadTest, OverloadThatHasEndedCancelsNoReoptimization) {
  start_network(make_diamond());
  cut_link("bd");
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  const LinkNames detour = get_path("a/t");
  for (int cycle = 0; cycle < 30; ++cycle) {
    apply_action(PauseRouterAction{"a"});
    run_for(400ms);
    apply_action(ResumeRouterAction{"a"});
    run_for(1ms);
  }
  ASSERT_EQ(get_path("a/t"), detour);
  repair_link("bd");
  run_for(10s);
  EXPECT_NE(get_path("a/t"), detour);
}

TEST_F(OverloadTest, SustainedOverloadOnlyPostponesARequestedReoptimization) {
  start_network(make_diamond());
  cut_link("ab");
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  const LinkNames detour = get_path("a/t");
  run_with_late_routers(12s);
  run_command("a", ReoptimizeTunnels{});
  repair_link("ab");
  run_with_late_routers(10s);
  ASSERT_EQ(get_path("a/t"), detour);
  wait_for_convergence();
  EXPECT_NE(get_path("a/t"), detour);
}

// A Path advances by one router in each cycle, so every attempt takes longer than the setup timeout of 6 s.
TEST_F(OverloadTest, RestorationAcrossLateRoutersIsNotRepeated) {
  constexpr int kLinkCount = 24;
  std::vector<ScenarioLink> links{{"ay"}};
  for (int index = 0; index < kLinkCount; ++index) {
    links.push_back({get_name(index) + get_name(index + 1)});
  }
  start_network(links, {.restoration = {.detours = false, .plans = false}});
  add_tunnel("a/t", {.tail_end = "y", .bandwidth_mbps = 100});
  for (int cycle = 0; cycle < 45; ++cycle) {
    if (cycle == 5) {
      cut_link("ay");
    }
    for (int index = 0; index <= kLinkCount; ++index) {
      apply_action(PauseRouterAction{get_name(index)});
    }
    run_for(260ms);
    for (int index = kLinkCount; index >= 0; --index) {
      apply_action(ResumeRouterAction{get_name(index)});
      run_for(3ms);
      apply_action(PauseRouterAction{get_name(index)});
    }
    for (int index = 0; cycle == 44 && index <= kLinkCount; ++index) {
      apply_action(ResumeRouterAction{get_name(index)});
    }
  }
  EXPECT_EQ(get_link("xy").reservations.size(), 1);
  EXPECT_EQ(get_status("a").counters.at("setup_timeouts"), 0);
  wait_for_convergence();
  EXPECT_EQ(get_path("a/t").size(), kLinkCount);
}

TEST_F(OverloadTest, PlanningGoesOnInASustainedOverload) {
  start_network({{.name = "ab", .srlgs = {"conduit"}}, {.name = "ab2", .metric = 20}});
  const auto count_plans = [this] {
    return get_status("a").counters.at("plans_computed") + get_status("b").counters.at("plans_computed");
  };
  run_with_late_routers(12s, {"a", "b"});
  const std::uint64_t initial_count = count_plans();
  submit_put("a/t", {.tail_end = "b", .bandwidth_mbps = 100});
  run_with_late_routers(15s, {"a", "b"});
  EXPECT_GT(count_plans(), initial_count);
}

TEST_F(OverloadTest, BriefPausesDelayNoLaterDetection) {
  start_network(make_diamond());
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  const std::array routers{"a", "b", "c", "d"};
  for (int cycle = 0; cycle < 4; ++cycle) {
    std::ranges::for_each(routers, [this](const char* router) { apply_action(PauseRouterAction{router}); });
    run_for(500ms);
    std::ranges::for_each(routers, [this](const char* router) { apply_action(ResumeRouterAction{router}); });
    run_for(3ms);
  }
  run_for(1500ms);
  cut_link("bd", CutMode::kSilent);
  run_for(850ms);
  EXPECT_EQ(get_path("a/t"), (LinkNames{"ac", "cd"}));
}

TEST_F(OverloadTest, RouterThatRunsLateExtendsItsLeasesUntilItRunsOnTime) {
  start_network({{"ab"}});
  for (int tick = 0; tick < 2; ++tick) {
    apply_action(PauseRouterAction{"a"});
    run_for(350ms);
    apply_action(ResumeRouterAction{"a"});
    run_for(10ms);
  }
  cut_link("ab", CutMode::kSilent);
  run_for(900ms);
  EXPECT_EQ(count_adjacency_losses("a"), 0);
  run_for(710ms);
  EXPECT_EQ(count_adjacency_losses("a"), 1);

  repair_link("ab");
  run_for(15s);
  cut_link("ab", CutMode::kSilent);
  run_for(810ms);
  EXPECT_EQ(count_adjacency_losses("a"), 2);
  repair_link("ab");
}

TEST_F(OverloadTest, LateRouterAdvertisesALoadWithinOnePacingInterval) {
  start_network({{"ab"}});
  run_with_late_routers(3s);
  set_load("ab", 100);
  run_with_late_routers(1500ms);
  std::vector<Mbps> loads;
  get_simulator().fetch_database("b", [&](const QueryResult<DatabaseView>& database) {
    std::ranges::transform(database.value().links, std::back_inserter(loads), &DatabaseLinkView::load_mbps);
  });
  run_for(10ms);
  EXPECT_THAT(loads, testing::ElementsAre(100, 0));
}

TEST_F(OverloadTest, LateRouterPostponesTheRecordOfALinkWithRoomForUpToFiveSeconds) {
  start_network({{"ab"}});
  const auto count_records = [this] { return get_status("a").counters.at("records_originated"); };
  run_with_late_routers(3s);
  const std::uint64_t initial_count = count_records();
  for (int step = 0; step < 11; ++step) {
    if (step == 6) {
      EXPECT_EQ(count_records(), initial_count);
    }
    submit_put("a/small", {.tail_end = "b", .bandwidth_mbps = 10 + step});
    run_with_late_routers(500ms);
  }
  EXPECT_EQ(count_records(), initial_count + 1);

  submit_put("a/large", {.tail_end = "b", .bandwidth_mbps = 950});
  run_with_late_routers(1500ms);
  EXPECT_EQ(count_records(), initial_count + 2);
}

TEST_F(OverloadTest, LateRouterAdvertisesWithinTwoTicksAfterItsLastChange) {
  start_network({{"ab"}});
  const auto count_records = [this] { return get_status("a").counters.at("records_originated"); };
  run_with_late_routers(3s);
  const std::uint64_t initial_count = count_records();
  submit_put("a/small", {.tail_end = "b", .bandwidth_mbps = 10});
  run_with_late_routers(2500ms);
  EXPECT_EQ(count_records(), initial_count + 1);
}

TEST_F(OverloadTest, PassAfterALinkPenaltyIsPendingWorkOnceItIsOverdue) {
  start_network(make_diamond());
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  for (int loss_count = 0; loss_count < 2; ++loss_count) {
    cut_link("cd");
    run_for(1s);
    repair_link("cd");
    run_for(2s);
  }
  wait_for_convergence();
  const auto count_visits = [this] { return get_status("a").counters.at("reoptimizations_scheduled"); };
  const std::uint64_t initial_count = count_visits();
  for (Duration elapsed{}; count_visits() == initial_count; elapsed += 20ms) {
    ASSERT_LT(elapsed, 5min);
    run_for(20ms);
  }
  EXPECT_FALSE(get_status("a").has_pending_moves);
  alternate_routers(7, 250ms);  // The pass does not run on a late router.
  EXPECT_TRUE(get_status("a").has_pending_moves);
}

// The keepalives of 26 routers take over a third of one slow core, and a burst on long paths saturates it.
TEST_F(OverloadTest, BurstOnASaturatedCoreDefersRecordsAndLosesNothing) {
  start_ring({.wakeup_cost = CpuModel::Cost(300), .frame_cost = CpuModel::Cost(150)});
  std::map<std::string, PendingReply> replies;
  for (int index = 0; index < 10 * kRouterCount; ++index) {
    const std::string tunnel = fmt::format("{}/t{}", get_name(index), index);
    replies[tunnel] =
        submit_put(tunnel, {.tail_end = get_name(index + 10 - (index / kRouterCount)), .bandwidth_mbps = 50});
    run_for(10ms);
  }
  run_for(20s);
  for (const auto& [tunnel, reply] : replies) {
    ASSERT_EQ(get_outcome(reply->value()), "ok") << tunnel;
    ASSERT_EQ(get_down_count(tunnel), 0) << tunnel;
  }
  std::uint64_t record_count = 0;
  for (int index = 0; index < kRouterCount; ++index) {
    EXPECT_EQ(count_adjacency_losses(get_name(index)), 0);
    record_count += get_status(get_name(index)).counters.at("records_originated");
  }
  // Without the deferral, each router originates over 10.
  EXPECT_LT(record_count, 9 * kRouterCount);
}

// The keepalives take two thirds of the core, as those of 600 routers do on 4 cores.
TEST_F(OverloadTest, WavesOfRequestsBesideHeavyKeepalivesLeaveEveryTunnelConfirmed) {
  start_ring({.wakeup_cost = CpuModel::Cost(2500), .frame_cost = CpuModel::Cost(150)});
  std::vector<std::string> tunnels;
  for (int wave = 0; wave < 10; ++wave) {
    for (int index = 0; index < 4 * kRouterCount; ++index) {
      tunnels.push_back(fmt::format("{}/t{}", get_name(index), tunnels.size()));
      submit_put(tunnels.back(),
                 {.tail_end = get_name(index + 11 + (index / kRouterCount)), .bandwidth_mbps = 5});
    }
    run_for(3s);
  }
  run_for(10s);
  for (const std::string& tunnel : tunnels) {
    ASSERT_EQ(get_down_count(tunnel), 0) << tunnel;
  }
}

// Requests and moves have timeouts, so the batching must not delay work that remains after a slice.
TEST_F(OverloadTest, LateHeadEndGoesOnWithRemainingWork) {
  start_network({{"ab", 4000}});
  alternate_routers(4, 250ms);
  std::vector<PendingReply> replies(4000);
  for (std::size_t index = 0; index < replies.size(); ++index) {
    replies[index] = submit_put(fmt::format("a/t{}", index), {.tail_end = "b", .bandwidth_mbps = 1});
  }
  run_for(300ms);
  EXPECT_EQ(get_status("a").counters.at("setup_attempts"), replies.size());
  for (const PendingReply& reply : replies) {
    ASSERT_EQ(get_outcome(wait_for_reply(reply)), "ok");
  }
}

TEST_F(OverloadTest, RequestThatTimesOutOnLateRoutersLeavesItsVictimUp) {
  constexpr int kLinkCount = 18;
  std::vector<ScenarioLink> links;
  std::vector<std::string> routers{"a"};
  links.reserve(kLinkCount);
  routers.reserve(kLinkCount + 1);
  for (int index = 1; index <= kLinkCount; ++index) {
    links.push_back({routers.back() + get_name(index), index == kLinkCount ? 100 : 1000});
    routers.push_back(get_name(index));
  }
  start_network(links);
  add_tunnel("a/victim", {.tail_end = "s", .bandwidth_mbps = 80, .priority = 7});
  for (int cycle = 0; cycle < 10; ++cycle) {
    for (int index = 0; index <= kLinkCount; ++index) {
      apply_action(PauseRouterAction{get_name(index)});
    }
    run_for(260ms);
    for (int index = kLinkCount; index >= 0; --index) {
      apply_action(ResumeRouterAction{get_name(index)});
      run_for(3ms);
    }
  }
  const std::size_t down_count = get_down_count("a/victim");  // The pauses may have made it unconfirmed.
  // With explicit hops, the request first waits for bandwidth records, which leaves too little time.
  const TunnelSpec spec{
      .tail_end = "s", .bandwidth_mbps = 80, .priority = 3, .constraints = {.explicit_hops = {{"b"}}}};
  // The resumption makes the head-end read the request without a batching delay.
  apply_action(PauseRouterAction{"a"});
  const PendingReply reply = submit_put("a/t", spec);
  apply_action(ResumeRouterAction{"a"});
  run_with_late_routers(5s, routers);
  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "timeout");
  run_for(10s);
  EXPECT_EQ(get_down_count("a/victim"), down_count);
  add_tunnel("a/t", spec);
}

TEST_F(OverloadTest, PreemptingRequestGoesOnOnceItsHeadEndRunsOnTime) {
  constexpr int kLinkCount = 20;
  std::vector<ScenarioLink> links;
  links.reserve(kLinkCount);
  for (int index = 0; index < kLinkCount; ++index) {
    links.push_back({get_name(index) + get_name(index + 1)});
  }
  start_network(links);
  add_tunnel("t/victim", {.tail_end = "u", .bandwidth_mbps = 1000});
  wait_for_convergence();
  run_with_late_routers(3s);
  const PendingReply reply = submit_put("a/t", {.tail_end = "u", .bandwidth_mbps = 1000, .priority = 0});
  run_with_late_routers(1500ms);
  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
}

TEST_F(OverloadTest, OverdueEvidenceAddsNoKeepalivesUntilThereIsNewerEvidence) {
  start_network({{"ab"}, {"bc"}, {"cd"}, {"be"}, {"bf"}}, {.timers = {.hold_time = 3s}});
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 1});
  run_for(5s);
  const std::uint64_t initial_count = get_status("b").counters.at("keepalives_sent");
  std::size_t packet_count = 0;
  get_network().set_output_hook([&](const std::string& router, Output& output) {
    packet_count += router == "b" ? output.link_frames.size() + output.link_datagrams.size() : 0;
  });
  apply_action(PauseRouterAction{"d"});
  run_for(2s);
  get_network().set_output_hook([](const std::string& /*router*/, Output& /*output*/) {});
  // The router has 4 links, and 10 or 11 ticks in that time.
  EXPECT_LE(get_status("b").counters.at("keepalives_sent") - initial_count, 44);
  // That counter omits the request of b for ages. It, and the answer to that of a, take two packets each.
  EXPECT_LE(packet_count, 44 + 4);
  apply_action(ResumeRouterAction{"d"});
}

TEST_F(OverloadTest, RequestTimesOutWhileTheNextHopDoesNotRun) {
  start_network({{"ab"}}, {.timers = {.request_timeout = 300ms}});
  apply_action(PauseRouterAction{"b"});
  const auto start = get_simulator().get_time();
  EXPECT_EQ(get_outcome(put_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 1})), "timeout");
  EXPECT_LT(get_simulator().get_time() - start, 320ms);
  apply_action(ResumeRouterAction{"b"});
}

}  // namespace
}  // namespace pomona

// Event loops that wait for a core or hang, while their liveness threads run.
#include <random>

#include "core/wire/frame.pb.h"
#include "scenario.h"

namespace pomona {
namespace {

class LivenessThreadTest : public Scenario {
 protected:
  void start_chain(int link_count, const RouterSettings& settings = {}) {
    std::vector<ScenarioLink> links;
    for (int index = 0; index < link_count; ++index) {
      const auto router = static_cast<char>('a' + index);
      links.push_back({{router, static_cast<char>(router + 1)}});
    }
    start_network(links, settings);
    add_tunnel("a/t", {.tail_end = {static_cast<char>('a' + link_count)}, .bandwidth_mbps = 100});
    run_for(1s);
  }

  void stall_loops(std::string_view routers, Duration duration, LoopStall stall = LoopStall::kWaitsForCore) {
    for (const char router : routers) {
      get_simulator().stall_loop({router}, stall, duration);
    }
  }

  std::uint64_t get_counter(const std::string& router, const std::string& name) {
    return get_status(router).counters.at(name);
  }
};

TEST_F(LivenessThreadTest, LoopsThatWaitForACoreKeepTunnelsAndAdjacencies) {
  start_chain(25);
  stall_loops("bdefgkqrstz", 8s);
  run_for(10s);
  EXPECT_EQ(get_down_count("a/t"), 0);
  for (char router = 'a'; router <= 'z'; ++router) {
    EXPECT_EQ(get_counter({router}, "adjacency_losses"), 0) << router;
  }
}

// Each pause makes the evidence overdue, as on a host that steals CPU time.
TEST_F(LivenessThreadTest, EvidenceCatchesUpAfterPausesOnASaturatedMachine) {
  const std::string routers = "abcdefghijklmnopqrstuvwxyz";
  start_chain(25);
  std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): The test is reproducible.
  for (int step = 0; step < 1000; ++step) {
    std::string paused_routers;
    std::ranges::copy_if(routers, std::back_inserter(paused_routers), [&](char) { return random() % 5 < 2; });
    stall_loops(step % 2 == 0 ? routers : "", 55ms);
    for (const char router : paused_routers) {
      get_simulator().apply_action(PauseRouterAction{{router}}, [](const auto& /*result*/) {});
    }
    run_for(30ms);
    for (const char router : paused_routers) {
      get_simulator().apply_action(ResumeRouterAction{{router}}, [](const auto& /*result*/) {});
    }
    run_for(100us);
  }
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(LivenessThreadTest, ListOfSeveralPartsOutlastsLateLoops) {
  constexpr int kTunnelCount = 9000;
  start_network(
      {{.name = "ab", .capacity_mbps = kTunnelCount}, {.name = "bc", .capacity_mbps = kTunnelCount}});
  for (int index = 1; index <= kTunnelCount; ++index) {
    submit_put("a/t" + std::to_string(index), {.tail_end = "c", .bandwidth_mbps = 1});
    if (index % 500 == 0) {
      get_network().wait_for_replies();
    }
  }
  run_for(2s);
  ASSERT_EQ(get_counter("b", "relayed_links"), 2);
  stall_loops("bc", 3s);
  run_for(2900ms);
  EXPECT_EQ(get_status("a").up_tunnel_count, kTunnelCount);
  run_for(1s);
}

// With an even seed, the thread reads its socket only on its ticks.
TEST_F(LivenessThreadTest, LossOfSignalIsNotDatedBackWhileADatagramIsUnread) {
  for (std::uint64_t seed = 2; seed <= 60; seed += 2) {
    start_network(make_diamond(), {}, {.seed = seed});
    add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
    run_for(5s + seed * 37ms);
    const UnixTime cut_time = get_simulator().get_time();
    cut_link("bd");
    run_for(5s);
    std::vector<OutageUpdate> outages;
    get_simulator().post_input("a", [&outages](Router& router) {
      for (bool is_done = false; !is_done;) {
        const OutageBatch batch = router.take_outage_batch(/*restarts_session=*/false).value();
        std::ranges::copy(batch.outages, std::back_inserter(outages));
        is_done = batch.recorded_until.has_value();
      }
    });
    run_for(100ms);
    ASSERT_FALSE(outages.empty());
    EXPECT_GE(outages.back().start, cut_time - 5ms) << "seed " << seed;
    repair_link("bd");
    TearDown();
  }
}

TEST_F(LivenessThreadTest, SlowLinkOutlastsALateLoop) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    start_network({{.name = "ab", .delay = 50ms}}, {}, {.seed = seed});
    cut_link("ab");
    get_network().set_link_conditions("ab", {.rate_kbps = 64});
    repair_link("ab");
    run_for(5s + seed * 21ms);
    stall_loops("b", 3500ms);
    run_for(8s);
    EXPECT_EQ(get_counter("a", "relayed_links"), 0);
    EXPECT_EQ(get_counter("a", "adjacency_losses"), 1) << "seed " << seed;
    TearDown();
  }
}

TEST_F(LivenessThreadTest, ShortTimersOutlastLateLoopsAndIgnoreTheirLag) {
  start_chain(2, {.timers = {.keepalive_interval = 20ms, .hold_time = 60ms}});
  for (const Duration stall : {2000ms, 90ms, 90ms}) {
    stall_loops("abc", stall);
    run_for(stall + 1ms);
  }
  EXPECT_EQ(get_counter("b", "adjacency_losses"), 0);
  cut_link("bc", CutMode::kSilent);
  run_for(63ms);
  EXPECT_EQ(get_counter("b", "adjacency_losses"), 1);
  repair_link("bc");
}

TEST_F(LivenessThreadTest, IdleLoopsOnlyRepeatTheirDigests) {
  for (const Timers& timers : {Timers{}, Timers{.keepalive_interval = 20ms, .hold_time = 60ms}}) {
    start_chain(1, {.timers = timers});
    run_for(5s);
    const std::uint64_t initial_count = get_counter("a", "keepalives_sent");
    run_for(20s);
    EXPECT_LE(get_counter("a", "keepalives_sent") - initial_count, 10);
    TearDown();
  }
}

TEST_F(LivenessThreadTest, LoopsSendTheDigestsOnceForEachChange) {
  start_chain(2);
  run_for(5s);
  const std::uint64_t initial_count = get_counter("c", "keepalives_sent");
  for (int index = 0; index < 10; ++index) {
    add_tunnel("a/u" + std::to_string(index), {.tail_end = "b", .bandwidth_mbps = 50});
    run_for(2s);
  }
  // 20 s have 100 ticks.
  EXPECT_LE(get_counter("c", "keepalives_sent") - initial_count, 30);
  EXPECT_GE(get_counter("c", "keepalives_sent") - initial_count, 10);
  EXPECT_EQ(get_counter("c", "resynchronizations"), 0);
}

TEST_F(LivenessThreadTest, LateHeadEndFindsRecentEvidence) {
  start_chain(3);
  stall_loops("a", 5s);
  run_for(6s);
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(LivenessThreadTest, LateResvFindsRecentEvidence) {
  start_chain(3);
  const PendingReply reply = submit_put("a/late", {.tail_end = "d", .bandwidth_mbps = 100});
  run_for(3500us);  // The Path has passed b.
  stall_loops("b", 3s);
  run_for(3020ms);
  EXPECT_EQ(get_outcome(reply->value()), "ok");
}

TEST_F(LivenessThreadTest, CutBehindLateLoopsEndsTheEvidenceInTime) {
  start_chain(4);
  stall_loops("bcd", 4s);
  cut_link("cd", CutMode::kSilent);
  run_for(1901ms);
  EXPECT_FALSE(get_tunnel("a/t").is_up);
  run_for(3s);
  repair_link("cd");
}

TEST_F(LivenessThreadTest, LateHeadEndPublishesAnExpiryInTime) {
  start_chain(3);
  stall_loops("ab", 4s);
  cut_link("bc", CutMode::kSilent);
  run_for(1950ms);
  EXPECT_EQ(get_down_count("a/t"), 1);
  run_for(3s);
  repair_link("bc");
}

TEST_F(LivenessThreadTest, HungLoopEndsTheEvidenceInTimeAndThenItsAdjacencies) {
  start_chain(3);
  allow_violations("lost its path");
  allow_violations("the lease expired");
  stall_loops("c", 6s, LoopStall::kHung);
  run_for(1901ms);
  EXPECT_FALSE(get_tunnel("a/t").is_up);
  EXPECT_EQ(get_counter("b", "adjacency_losses"), 0);
  run_for(2s);
  EXPECT_EQ(get_counter("b", "adjacency_losses"), 1);
  run_for(3s);
}

// The keepalives of b's first 400 ms wait in a's sockets, and b sends no close.
TEST_F(LivenessThreadTest, LoopThatResumesBeforeItsThreadEndsAnExpiredLease) {
  for (const Duration thread_delay : {0ms, 100ms}) {
    start_chain(1);
    ASSERT_EQ(get_counter("a", "relayed_links"), 1);
    apply_action(PauseRouterAction{"a"});
    run_for(Timers{}.hold_time / 2);
    apply_action(PauseRouterAction{"b"});
    run_for(Timers{}.hold_time);
    get_simulator().stall_liveness_thread("a", thread_delay);
    apply_action(ResumeRouterAction{"a"});
    EXPECT_FALSE(get_link("ab").is_up) << thread_delay.count();
    apply_action(ResumeRouterAction{"b"});
    TearDown();
  }
}

TEST_F(LivenessThreadTest, LoopsKeepTunnelsAndAdjacenciesOfAStalledThread) {
  start_chain(3);
  get_simulator().stall_liveness_thread("b", 5s);
  run_for(7s);
  EXPECT_EQ(get_down_count("a/t"), 0);
  EXPECT_EQ(get_counter("b", "adjacency_losses"), 0);
}

// c gives the label of the broken LSP to a working one, and b handles neither the PathErr nor that Resv.
TEST_F(LivenessThreadTest, ReusedLabelConfirmsNoBrokenTunnelBehindALateLoop) {
  start_network({{"ab"}, {.name = "bc", .delay = 30ms}, {"cd"}, {"ce"}},
                {.restoration = {.detours = false, .plans = false}});
  add_tunnel("a/broken", {.tail_end = "d", .bandwidth_mbps = 100});
  run_for(1s);
  std::vector<Label> labels;
  get_network().set_output_hook([&](const std::string& router, Output& output) {
    for (const LinkFrame& link_frame : output.link_frames) {
      if (wire::Frame frame; router == "c" && frame.ParseFromString(link_frame.bytes)) {
        std::ranges::transform(frame.signaling().resvs(), std::back_inserter(labels), &wire::Resv::label);
      }
    }
  });
  const PendingReply reply = submit_put("a/working", {.tail_end = "e", .bandwidth_mbps = 100});
  run_for(10ms);  // The Path is between b and c.
  stall_loops("b", 3s);
  cut_link("cd");
  run_for(1901ms);
  get_network().set_output_hook([](const std::string& /*router*/, Output& /*output*/) {});

  EXPECT_THAT(labels, testing::ElementsAre(kMinLabel));
  EXPECT_FALSE(get_tunnel("a/broken").is_up);
  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
  repair_link("cd");
}

TEST_F(LivenessThreadTest, RelaysTheLabelsThatARestartHasHandedOver) {
  start_chain(3);
  ASSERT_EQ(get_outcome(run_command("b", RestartRouter{})), "ok");
  run_for(5s);
  ASSERT_EQ(get_counter("b", "handovers_imported"), 1);
  stall_loops("bcd", 4s);
  run_for(5s);
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(LivenessThreadTest, EvidenceCrossesARouterOfProtocolVersion3) {
  start_network({{"ab"}, {"bc"}, {"cd"}, {"de"}, {"ef"}, {"fg"}});
  get_network().set_output_hook([](const std::string& /*router*/, Output& output) {
    for (LinkFrame& link_frame : output.link_frames) {
      if (wire::Frame frame; frame.ParseFromString(link_frame.bytes) && frame.has_hello()) {
        frame.mutable_hello()->set_max_version(wire::PROTOCOL_VERSION_0_3);
        link_frame.bytes = frame.SerializeAsString();
      }
    }
  });
  restart_router("d");
  wait_for_convergence();
  add_tunnel("a/t", {.tail_end = "g", .bandwidth_mbps = 100});
  EXPECT_EQ(get_counter("c", "relayed_links"), 1);
  EXPECT_EQ(get_counter("d", "relayed_links"), 0);
  std::string announcing_routers;
  for (const char name : std::string("abcdefg")) {
    get_simulator().post_input({name}, [&announcing_routers, name](Router& router) {
      announcing_routers.append(router.get_stall_timeout() ? 1 : 0, name);
    });
    run_for(10ms);
  }
  EXPECT_EQ(announcing_routers, "cde");
  stall_loops("bfg", 4s);
  run_for(20s);
  EXPECT_EQ(get_down_count("a/t"), 0);
}

}  // namespace
}  // namespace pomona

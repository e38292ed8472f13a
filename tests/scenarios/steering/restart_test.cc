// Restarts without an outage: docs/protocol/restart.md.
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Restart : public Scenario {
 protected:
  // Returns when the old process has ended. `on_handover` runs at that time.
  void hand_over(const std::string& router, const std::function<void()>& on_handover = [] {}) {
    const std::uint64_t boot_id = get_simulator().get_boot_id(router);
    ASSERT_EQ(get_outcome(run_command(router, RestartRouter{})), "ok");
    // Simulator::run_until would not evaluate its predicate at a handover.
    for (const UnixTime deadline = get_simulator().get_time() + 9s;
         get_simulator().get_boot_id(router) == boot_id; run_for(100us)) {
      ASSERT_LT(get_simulator().get_time(), deadline) << get_status(router).restart_error;
    }
    on_handover();
  }

  void restart_without_outage(const std::string& router) {
    hand_over(router);
    run_for(1s);
    EXPECT_TRUE(get_status(router).is_ready && !get_status(router).is_restarting);
  }

  std::uint64_t sum_counter(const std::string& name) {
    std::uint64_t sum = 0;
    for (const TopologyRouter& router : get_simulator().get_topology().routers) {
      sum += get_status(router.name).counters.at(name);
    }
    return sum;
  }

  static std::vector<ScenarioLink> make_line(char last_router, Duration delay) {
    std::vector<ScenarioLink> links;
    for (char router = 'a'; router < last_router; ++router) {
      links.push_back({.name = {router, static_cast<char>(router + 1)}, .delay = delay});
    }
    return links;
  }
};

TEST_F(Restart, OfEachRoleChangesNoTunnelLabelOrLink) {
  start_network(make_diamond());
  get_network().attach_forwarders(std::vector<Duration>(4, 2ms));
  run_for(1s);
  add_tunnel("a/t", {"d", 600});
  const TunnelView before = get_tunnel("a/t");
  const auto trace_labels = [this] {
    std::vector<std::uint32_t> labels;
    const Reply reply = run_command("a", TraceTunnel{"t"});
    for (const TraceHop& hop : std::get<TraceResult>(reply.value()).hops) {
      labels.push_back(hop.out_label);
    }
    return labels;
  };
  const std::vector<std::uint32_t> labels = trace_labels();
  for (const char* router : {"b", "a", "d"}) {
    restart_without_outage(router);
    const TunnelView after = get_tunnel("a/t");
    EXPECT_EQ(after.path_changed, before.path_changed);
    EXPECT_EQ(after.history.size(), before.history.size());
    EXPECT_EQ(trace_labels(), labels);
    EXPECT_EQ(sum_counter("adjacency_losses"), 0);
  }
  EXPECT_EQ(get_down_count("a/t"), 0);
  EXPECT_EQ(get_outcome(resize_tunnel("a/t", 700)), "ok");
  EXPECT_EQ(sum_counter("forwarder_timeouts"), 0);
}

TEST_F(Restart, CheckerReportsADownEventInTheFirstSlice) {
  start_network(make_diamond());
  add_tunnel("a/t", {"d", 600});
  wait_for_convergence();
  const TunnelEvent up_event = get_events("a/t").back();
  TunnelEvent down_event = up_event;
  down_event.state = TunnelState::kDown;
  down_event.cause = ChangeCause::kLinkFailure;
  down_event.path.clear();
  get_network().set_output_hook([this, up_event, down_event, boot_id = get_simulator().get_boot_id("a")](
                                    const std::string& router, Output& output) mutable {
    if (router == "a" &&
        std::exchange(boot_id, get_simulator().get_boot_id("a")) != get_simulator().get_boot_id("a")) {
      output.events.emplace_back(down_event);
      output.events.emplace_back(up_event);
    }
  });
  restart_without_outage("a");
  wait_for_convergence();
  EXPECT_THAT(get_network().get_violations(),
              ElementsAre(testing::Field(&Violation::message, HasSubstr("a/t lost its path"))));
  allow_violations("a/t lost its path");
}

// On such a path, the head-end's evidence is usually within a restart's duration of its limit.
TEST_F(Restart, RefreshesTheEvidenceOfALongPathFirst) {
  start_network(make_line('t', 10ms));
  add_tunnel("a/t", {"t", 100});
  for (const char* router : {"b", "a", "c", "j", "s", "t", "b", "a"}) {
    run_for(3s);
    hand_over(router);
  }
  run_for(3s);
  EXPECT_EQ(get_down_count("a/t"), 0);
}

// A new connection takes 1.2 s on these links, and the evidence is up to 1.2 s old when it starts.
TEST_F(Restart, KeepsTheEvidenceFlowingOnLongLinks) {
  start_network(make_line('c', 150ms));
  add_tunnel("a/t", {"c", 100});
  add_tunnel("c/t", {"a", 100});
  for (int round = 0; round < 5; ++round) {
    for (const char* router : {"a", "b", "c"}) {
      hand_over(router);
      run_for(4s);
    }
  }
  EXPECT_EQ(get_down_count("a/t") + get_down_count("c/t"), 0);
}

TEST_F(Restart, IsRefusedAtOnceIfNoEvidenceCouldOutlastIt) {
  start_network(make_line('e', 150ms));
  add_tunnel("a/t", {"e", 100});
  const Reply reply = run_command("b", RestartRouter{});
  ASSERT_FALSE(reply.has_value());
  EXPECT_THAT(reply.error().message, HasSubstr("the evidence for a/t would expire"));
  EXPECT_FALSE(get_status("b").is_restarting);
}

// TCP delivers a segment that is lost twice 780 ms late on this link, and the handshake's timeout is 800 ms.
TEST_F(Restart, OutlastsTheRepeatedLossOfAnyFrameOfItsHandshake) {
  start_network(make_line('b', 30ms));
  add_tunnel("a/t", {"b", 100});
  add_tunnel("b/t", {"a", 100});
  for (const char* restarted_router : {"a", "b"}) {
    for (const std::string sender : {"a", "b"}) {
      for (int round = 0; round < 40; ++round) {
        const int lost_index = round % 2;
        hand_over(restarted_router);
        run_for(40ms);  // The old connection has ended.
        int index = 0;
        get_network().set_output_hook([&](const std::string& router, Output& output) {
          const bool is_lost = router == sender && !output.link_frames.empty() && index++ == lost_index;
          get_simulator().set_link_conditions("ab", {.stream_jitter = is_lost ? 1s : 0s});
        });
        run_for(4s);
        get_network().set_output_hook([](const std::string& /*router*/, Output& /*output*/) {});
        ASSERT_EQ(sum_counter("adjacency_losses"), 0) << restarted_router << sender << lost_index;
      }
    }
  }
  EXPECT_EQ(get_down_count("a/t") + get_down_count("b/t"), 0);
}

// Of a's messages, b receives only the hello until a datagram resumes the adjacency.
TEST_F(Restart, ResumptionByADatagramDoesNotConfirmABrokenTunnel) {
  start_network(make_line('c', 100ms));
  add_tunnel("a/t", {"c", 100});
  run_for(3s);
  hand_over("b", [this] { cut_link("bc", CutMode::kSilent); });
  const UnixTime cut_time = get_simulator().get_time();
  int frame_count = 0;
  std::vector<LinkFrame> held_frames;
  run_for(150ms);  // The old connection has ended.
  get_network().set_output_hook([&](const std::string& router, Output& output) {
    output.restart_datagrams.clear();
    if (router == "a" && !output.link_frames.empty() && frame_count++ > 0) {
      std::ranges::move(std::exchange(output.link_frames, {}), std::back_inserter(held_frames));
    }
    if (router == "a" && get_simulator().get_time() > cut_time + 2500ms) {
      std::ranges::move(std::exchange(held_frames, {}), std::back_inserter(output.link_frames));
    }
  });
  run_for(1950ms);
  int up_count = 0;
  for (int step = 0; step < 200; ++step, run_for(10ms)) {
    up_count += get_tunnel("a/t").is_up ? 1 : 0;
  }
  EXPECT_EQ(up_count, 0);
  get_network().set_output_hook([](const std::string& /*router*/, Output& /*output*/) {});
}

TEST_F(Restart, OutlastsACloseThatArrivesAfterTheHoldTime) {
  start_network(make_line('b', 1ms));
  add_tunnel("a/t", {"b", 100});
  // What b sends after it has the echo of its marker is late.
  get_network().set_output_hook([this](const std::string& /*router*/, Output& output) {
    if (!output.restarting_links.empty()) {
      get_simulator().schedule_handler(
          {}, [this] { get_simulator().set_link_conditions("ab", {.queueing_delay = 900ms}); });
    }
  });
  hand_over("b");
  get_network().set_output_hook([](const std::string& /*router*/, Output& /*output*/) {});
  get_simulator().set_link_conditions("ab", {});
  run_for(3s);
  EXPECT_EQ(sum_counter("adjacency_losses"), 0);
  EXPECT_EQ(get_down_count("a/t"), 0);
}

// The time for the new connection follows from the round trip before the queue.
TEST_F(Restart, OutlastsAQueueThatBeginsWithIt) {
  start_network({{"ab"}});
  hand_over("b", [&] { get_network().set_link_conditions("ab", {.queueing_delay = 275ms}); });
  run_for(4s);

  EXPECT_EQ(sum_counter("adjacency_losses"), 0);
  get_network().set_link_conditions("ab", {});
}

TEST_F(Restart, OfAllRoutersTogetherOnLossyLinksInterruptsNoTunnel) {
  std::vector<ScenarioLink> links = make_line('h', 30ms);
  links.push_back({.name = "ah", .delay = 30ms});
  start_network(links);
  const std::string routers = "abcdefgh";
  for (std::size_t index = 0; index < routers.size(); ++index) {
    add_tunnel(routers.substr(index, 1) + "/t", {routers.substr((index + 4) % routers.size(), 1), 10});
  }
  for (const ScenarioLink& link : links) {
    get_network().set_link_conditions(link.name, {.packet_loss = 0.02});
  }
  for (int round = 0; round < 100; ++round) {
    for (const char router : routers) {
      submit_command({router}, RestartRouter{});
    }
    run_for(10s);
    for (const char router : routers) {
      ASSERT_EQ(get_down_count(std::string{router} + "/t"), 0) << router << " in round " << round;
    }
  }
  EXPECT_EQ(sum_counter("adjacency_losses"), 0);
  for (const ScenarioLink& link : links) {
    get_network().set_link_conditions(link.name, {});
  }
}

TEST_F(Restart, RestoresTheAgeLimits) {
  start_network(make_line('j', 2ms));
  add_tunnel("a/t", {"j", 100});
  const auto count_keepalives = [this] {
    run_for(3s);
    const std::uint64_t first_count = sum_counter("keepalives_sent");
    run_for(10s);
    return sum_counter("keepalives_sent") - first_count;
  };
  const std::uint64_t usual_count = count_keepalives();
  restart_without_outage("b");
  EXPECT_LT(count_keepalives(), usual_count * 11 / 10);
}

TEST_F(Restart, SetupsThatCrossItAreNeitherLostNorRepeated) {
  start_network(make_line('d', 20ms));
  std::vector<PendingReply> replies;
  submit_command("b", RestartRouter{});
  for (int index = 0; index < 100; ++index) {
    replies.push_back(submit_put("a/t" + std::to_string(index), {"d", 10}));
    run_for(8ms);
  }
  for (const PendingReply& reply : replies) {
    EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
  }
  EXPECT_EQ(get_status("a").counters.at("setup_attempts"), 100);
  EXPECT_LT(get_status("b").counters.at("signaling_messages_sent"), 200);  // It has restarted meanwhile.
  EXPECT_EQ(get_link("bc").reserved_mbps, 1000);
}

TEST_F(Restart, AdmitsNothingIntoTheBandwidthOfAnImportedTunnel) {
  start_network({{.name = "ab", .capacity_mbps = 2000}, {.name = "bc"}});
  add_tunnel("a/first", {"c", 700});
  PendingReply reply;
  hand_over("b", [&] { reply = submit_put("a/second", {"c", 700}); });
  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "refused: insufficient_bandwidth");
  EXPECT_EQ(get_link("bc").reserved_mbps, 700);
}

TEST_F(Restart, KeepsLoadsDrainsAndDownTunnels) {
  start_network(make_line('d', 1ms));
  add_tunnel("a/t", {"d", 100});
  cut_link("cd");
  set_drain({DrainKind::kLink, "ab"}, true);
  set_load("ab", 300);
  run_for(3s);
  const TunnelView before = get_tunnel("a/t");
  restart_without_outage("a");
  EXPECT_EQ(get_tunnel("a/t").path_changed, before.path_changed);
  EXPECT_EQ(get_link("ab").load_mbps, 300);
  EXPECT_TRUE(get_link("ab").is_drained);
  repair_link("cd");
  wait_for_convergence();
  EXPECT_TRUE(get_tunnel("a/t").is_up);
}

TEST_F(Restart, KeepsTheDampingOfALink) {
  start_network(make_diamond());
  const auto flap_link = [this] {
    cut_link("ab");
    run_for(1s);
    repair_link("ab");
    run_for(5s);
  };
  flap_link();
  flap_link();
  restart_without_outage("a");
  restart_without_outage("b");
  flap_link();
  run_for(2min);
  EXPECT_TRUE(get_link("ab").is_unstable);
}

// A record without the load would look like a relieved link, which starts a reoptimization.
TEST_F(Restart, AdvertisesNoLowerLoad) {
  start_network(make_diamond());
  add_tunnel("a/transit", {"d", 100});
  set_load("bd", 500);
  wait_for_convergence();
  EXPECT_EQ(
      get_outcome(run_command("a", PutTunnel{"t", {"d", 100}, {}, RestoreOptions{.path = {"ac", "cd"}}})),
      "ok");
  for (int round = 0; round < 20; ++round) {  // The record's timer decides whether it leaves.
    restart_without_outage("b");
    run_for(2100ms);
  }
  EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "cd"));
  EXPECT_EQ(get_outcome(run_command("a", ReoptimizeTunnels{})), "ok");
}

TEST_F(Restart, KeepsAHoldDown) {
  start_network(make_diamond());
  add_tunnel("a/t", {"d", 100});
  EXPECT_EQ(get_outcome(run_command("a", PutTunnel{"t", {"d", 100}, {}, RestoreOptions{.hold_down = true}})),
            "ok");
  restart_without_outage("a");
  run_for(5s);
  EXPECT_EQ(get_tunnel("a/t").reason.value().code, ReasonCode::kHeldDown);
  run_for(5s);
  EXPECT_TRUE(get_tunnel("a/t").is_up);
}

TEST_F(Restart, StartsNoReoptimizationWhileAStandbyPathIsMissing) {
  std::vector<ScenarioLink> links = make_diamond();
  links.push_back({"de"});
  start_network(links);
  const RestoreOptions detour{.path = {"ac", "cd"}};
  EXPECT_EQ(get_outcome(run_command("a", PutTunnel{"t", {"d", 100}, {}, detour})), "ok");
  const TunnelSpec spec{.tail_end = "e", .bandwidth_mbps = 1, .protection = Protection::kStandby};
  EXPECT_EQ(get_outcome(run_command("a", PutTunnel{"gold", spec, {}, RestoreOptions{}})), "ok");
  run_for(1s);
  for (int round = 0; round < 2; ++round) {
    restart_without_outage("a");
  }
  run_for(5s);
  EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "cd"));
  EXPECT_EQ(get_outcome(run_command("a", ReoptimizeTunnels{})), "ok");
}

// Any other start needs all replicas, unless a majority of them is caught up.
TEST_F(Restart, OfAnOwnerAndAReplicaNeedsNoMoreReplicasThanBefore) {
  start_network(make_diamond());
  add_tunnel("a/t", {"b", 100});
  apply_action(KillRouterAction{"c"});
  run_for(3s);
  for (int round = 0; round < 10; ++round) {
    submit_command("a", RestartRouter{});
    submit_command("d", RestartRouter{});
    run_for(5s);
    EXPECT_EQ(get_outcome(resize_tunnel("a/t", 200 + round)), "ok");
  }
  apply_action(StartRouterAction{"c"});
}

TEST_F(Restart, OfAReplicaKeepsItsCopyCaughtUp) {
  start_network(make_diamond());
  add_tunnel("a/t", {"b", 100});
  apply_action(KillRouterAction{"d"});
  run_for(3s);
  hand_over("b", [this] { apply_action(KillRouterAction{"a"}); });
  run_for(3s);
  apply_action(StartRouterAction{"a"});
  run_for(6s);
  EXPECT_EQ(get_outcome(resize_tunnel("a/t", 200)), "ok");
  apply_action(StartRouterAction{"d"});
}

TEST_F(Restart, StaysReadyWithoutItsReplicas) {
  start_network(make_diamond());
  add_tunnel("a/t", {"d", 100});
  hand_over("a", [this] { get_network().partition_management_network({"a"}); });
  run_for(5s);
  EXPECT_TRUE(find_tunnel("a/t").has_value());
  get_network().partition_management_network({});
}

TEST_F(Restart, WaitsForADrainThatIsBeingSaved) {
  start_network(make_diamond());
  for (const char* replica : {"b", "c"}) {
    get_network().set_disk_health(replica, DiskHealth::kStalled);
  }
  const PendingReply reply = submit_command("a", SetDrain{{DrainKind::kRouter, "a"}});
  EXPECT_EQ(get_outcome(run_command("a", RestartRouter{})), "ok");
  run_for(700ms);
  for (const char* replica : {"b", "c"}) {
    get_network().set_disk_health(replica, DiskHealth::kHealthy);
  }
  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
  run_for(3s);
}

TEST_F(Restart, IsRefusedIfALongLinkCarriesNoUdp) {
  start_network(make_line('c', 150ms));
  add_tunnel("a/t", {"c", 100});
  get_network().set_link_conditions("ab", {.datagram_loss = 1});
  run_for(15s);
  const Reply reply = run_command("b", RestartRouter{});
  ASSERT_FALSE(reply.has_value());
  EXPECT_THAT(reply.error().message, HasSubstr("without UDP"));
  get_network().set_link_conditions("ab", {});
}

TEST_F(Restart, OfTheNextRouterMayBeginBeforeADatagramHasCrossedTheNewConnection) {
  start_network(make_line('d', 90ms));
  add_tunnel("a/t", {"d", 100});
  for (const char* router : {"a", "b", "c", "d", "c", "b", "a"}) {
    ASSERT_NO_FATAL_FAILURE(hand_over(router));
    while (!get_status(router).is_ready || get_status(router).is_restarting) {
      run_for(5ms);
    }
  }
  run_for(3s);
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(Restart, TwoNeighborsTakeTurns) {
  start_network(make_line('d', 5ms));
  add_tunnel("a/t", {"d", 100});
  const std::uint64_t boot_id = get_simulator().get_boot_id("c");
  submit_command("c", RestartRouter{});
  hand_over("b");
  run_for(4s);
  EXPECT_NE(get_simulator().get_boot_id("c"), boot_id);
  EXPECT_EQ(get_down_count("a/t"), 0);
  EXPECT_EQ(sum_counter("adjacency_losses"), 0);
}

TEST_F(Restart, ThatNeverFinishesBecomesAFailure) {
  start_network(make_diamond());
  add_tunnel("a/t", {"d", 100});
  hand_over("b", [this] { apply_action(KillRouterAction{"b"}); });
  run_for(2500ms);
  EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "cd"));
  EXPECT_EQ(get_link("ab").reserved_mbps, 0);
  apply_action(StartRouterAction{"b"});
}

TEST_F(Restart, ACutMeanwhileIsRepaired) {
  start_network(make_diamond());
  add_tunnel("a/t", {"d", 100});
  hand_over("b", [this] { cut_link("bd"); });
  run_for(2500ms);
  EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "cd"));
}

TEST_F(Restart, ALossOfSignalMeanwhileIsRepairedWithoutTheTimeout) {
  start_network(make_diamond());
  add_tunnel("a/t", {"d", 100});
  hand_over("b");
  run_for(2ms);  // The connection has ended, and the next is not up.
  cut_link("ab");
  run_for(400ms);  // The repair may wait for the start of b, which takes up to 200 ms.
  EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "cd"));
}

TEST_F(Restart, IsGivenUpWhileTheDiskStallsAndWritesResume) {
  start_network(make_diamond());
  add_tunnel("a/t", {"d", 100});
  const std::uint64_t boot_id = get_simulator().get_boot_id("a");
  get_network().set_disk_health("a", DiskHealth::kStalled);
  submit_put("a/u", {"d", 100});
  EXPECT_EQ(get_outcome(run_command("a", RestartRouter{})), "ok");
  run_for(1s);
  EXPECT_EQ(get_outcome(resize_tunnel("a/t", 200)), "not_ready");
  run_for(8s);
  EXPECT_THAT(get_status("a").restart_error, HasSubstr("after 8 s"));
  get_network().set_disk_health("a", DiskHealth::kHealthy);
  run_for(2s);
  EXPECT_EQ(get_outcome(resize_tunnel("a/t", 200)), "ok");
  EXPECT_EQ(get_simulator().get_boot_id("a"), boot_id);
}

}  // namespace
}  // namespace pomona

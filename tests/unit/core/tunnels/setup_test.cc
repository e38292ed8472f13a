// The states of a setup, and the parts of the head-end that change them.
#include "head_end_fixture.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SetupTest : public HeadEndFixture {
 protected:
  pomona::Setup& add_request(const std::string& name, Mbps bandwidth_mbps,
                             Priority priority = kLowestPriority) {
    Tunnel& tunnel = table.find_or_insert(name);
    queue.add_setup(tunnel, {.kind = SetupKind::kRequest,
                             .demand = make_demand(
                                 table.get_own_id(),
                                 {.tail_end = "c", .bandwidth_mbps = bandwidth_mbps, .priority = priority}),
                             .deadline = context.now.monotonic + get_refusal_delay(settings.timers),
                             .arrival_time = context.now.monotonic});
    return *tunnel.change;
  }

  pomona::Setup& add_restoration(const std::string& name, Mbps bandwidth_mbps,
                                 ChangeCause cause = ChangeCause::kPreemption) {
    Tunnel& tunnel = table.find_or_insert(name);
    tunnel.saved = make_demand(table.get_own_id(), {.tail_end = "c", .bandwidth_mbps = bandwidth_mbps});
    lifecycle.take_down(tunnel, {cause});
    return *tunnel.reroute;
  }

  pomona::Setup& add_move(Tunnel& tunnel, SetupKind kind) {
    queue.add_setup(tunnel, {kind});
    return *tunnel.reroute;
  }

  // Returns the setups that have ended.
  std::vector<SetupResult> run_due_steps() {
    std::vector<SetupResult> results;
    while (queue.has_due_step()) {
      if (std::optional<SetupResult> result = engine.run_next_step()) {
        results.push_back(std::move(*result));
      }
    }
    return results;
  }

  // Parks each setup that the queue serves, and returns the names of their tunnels.
  std::vector<std::string> list_served_tunnels() {
    std::vector<std::string> names;
    while (queue.has_due_step()) {
      queue.run_next_step([&](pomona::Setup& setup) {
        names.push_back(setup.tunnel->name);
        queue.set_state(setup, setup_state::AwaitingPartner{});
      });
    }
    return names;
  }

  void set_free_bandwidth(Mbps free_mbps) {
    LinkBandwidth bandwidth;
    bandwidth.unreserved_mbps.fill(free_mbps);
    graph.set_bandwidth(get_edges().back(), bandwidth);
  }

  // The reports concern a link direction that no tunnel uses.
  void start_contention() {
    while (!ted.has_contention()) {
      ted.record_scarcity(make_router_id("c"), make_link_id("bc"), 0, context.now.monotonic);
    }
  }

  [[nodiscard]] std::vector<std::string> list_signaling_restorations() const {
    std::vector<std::string> names;
    for (const auto& [id, tunnel] : table.get_all()) {
      if (tunnel->reroute && tunnel->reroute->is_in<setup_state::Signaling>()) {
        names.push_back(tunnel->name);
      }
    }
    std::ranges::sort(names);
    return names;
  }
};

TEST_F(SetupTest, QueueServesByWorkClassThenPriorityThenSize) {
  add_move(add_tunnel("move"), SetupKind::kDrainMove);
  add_request("small", 1);
  add_request("large", 2);
  add_request("urgent", 1, 0);
  add_restoration("down", 1);

  EXPECT_THAT(list_served_tunnels(), ElementsAre("down", "urgent", "large", "small", "move"));
}

TEST_F(SetupTest, TimerEndsAWaitUnlessAnotherStateHasReplacedIt) {
  queue.set_state(add_request("timed", 1), setup_state::Backoff{}, context.now.monotonic + 5ms);
  pomona::Setup& replaced = add_request("replaced", 1);
  queue.set_state(replaced, setup_state::Backoff{}, context.now.monotonic + 1ms);
  queue.set_state(replaced, setup_state::AwaitingPartner{});
  EXPECT_EQ(queue.get_next_deadline(), context.now.monotonic + 5ms);

  advance_time(5ms);

  EXPECT_THAT(list_served_tunnels(), ElementsAre("timed"));
  EXPECT_FALSE(queue.has_pending_work());
}

TEST_F(SetupTest, FreedBandwidthWakesOnlyTheBlockedSetupsThatMayFit) {
  set_free_bandwidth(500);
  queue.set_state(add_request("fits", 500), setup_state::Blocked{});
  queue.set_state(add_request("too_large", 501), setup_state::Blocked{});
  queue.set_state(add_request("constrained", 1), setup_state::Blocked{.needs_topology_change = true});

  queue.handle_bandwidth_improved();
  EXPECT_THAT(list_served_tunnels(), ElementsAre("fits"));

  advance_time(100ms);
  queue.handle_topology_changed();
  EXPECT_THAT(list_served_tunnels(), ElementsAre("too_large", "constrained"));
}

TEST_F(SetupTest, OnlyFreeBandwidthWakesARequestBeforeItMayPreempt) {
  LinkBandwidth bandwidth;
  bandwidth.unreserved_mbps.fill(1000);
  bandwidth.unreserved_mbps.back() = 0;
  graph.set_bandwidth(get_edges().back(), bandwidth);
  pomona::Setup& setup = add_request("t", 600, /*priority=*/0);
  setup.preempt_from = setup.deadline;
  run_due_steps();
  ASSERT_TRUE(setup.is_in<setup_state::Blocked>());

  advance_time(30ms);
  queue.handle_bandwidth_improved();
  EXPECT_THAT(list_served_tunnels(), IsEmpty());

  advance_time(30ms);
  set_free_bandwidth(600);
  queue.handle_bandwidth_improved();
  EXPECT_THAT(list_served_tunnels(), ElementsAre("t"));
}

TEST_F(SetupTest, RestorationsStartTogetherWithoutContention) {
  for (Mbps bandwidth_mbps = 1; bandwidth_mbps <= 5; ++bandwidth_mbps) {
    add_restoration(std::to_string(bandwidth_mbps), bandwidth_mbps);
  }

  run_due_steps();

  EXPECT_EQ(list_signaling_restorations().size(), 5);
}

TEST_F(SetupTest, ContentionPacesRestorationsByTheirAnswersAndHoldsNoRequest) {
  start_contention();
  for (Mbps bandwidth_mbps = 1; bandwidth_mbps <= 5; ++bandwidth_mbps) {
    add_restoration(std::to_string(bandwidth_mbps), bandwidth_mbps);
  }
  const pomona::Setup& request = add_request("request", 1);

  run_due_steps();
  EXPECT_THAT(list_signaling_restorations(), ElementsAre("4", "5"));
  EXPECT_TRUE(request.is_in<setup_state::Signaling>());

  ASSERT_TRUE(engine.handle_resv(*table.find_saved("5")->reroute, {}));
  run_due_steps();
  EXPECT_THAT(list_signaling_restorations(), ElementsAre("3", "4"));

  EXPECT_EQ(queue.get_next_deadline(), context.now.monotonic + 100ms);
  advance_time(100ms);
  run_due_steps();
  EXPECT_THAT(list_signaling_restorations(), ElementsAre("1", "2", "3", "4"));
}

TEST_F(SetupTest, RestorationWindowGrowsWithTheBacklog) {
  start_contention();
  for (int index = 0; index < 100; ++index) {
    add_restoration(std::to_string(index), 1);
  }

  run_due_steps();

  EXPECT_EQ(list_signaling_restorations().size(), 25);
}

TEST_F(SetupTest, WakeRoundsAtAKnownCutSearchNothing) {
  set_free_bandwidth(0);
  add_restoration("t", 600);
  run_due_steps();
  advance_time(kExplanationDelay);
  run_due_steps();
  const auto run_wake_round = [this] {
    const WorkUnits earlier_units = context.budget.get_total_units(WorkClass::kRestoration);
    advance_time(1s);
    queue.handle_bandwidth_improved();
    run_due_steps();
    return context.budget.get_total_units(WorkClass::kRestoration) - earlier_units;
  };

  EXPECT_GT(run_wake_round(), graph.get_nodes().size());
  EXPECT_EQ(run_wake_round(), 1);
}

TEST_F(SetupTest, CleanupAfterContentionTakesNoNearlyFullLink) {
  const auto make_link = [](const char* name, const char* neighbor, std::uint32_t metric) {
    return AdvertisedLink{{name, neighbor, 1000, 1000, metric}, /*adjacency_id=*/1};
  };
  graph.set_router(
      "b", std::array{make_link("ab", "a", 10), make_link("bc", "c", 10), make_link("short", "c", 1)});
  graph.set_router("c", std::array{make_link("bc", "b", 10), make_link("short", "b", 1)});
  const EdgeIndex short_edge = graph.find_edge(graph.find_node(make_router_id("b")), make_link_id("short"));
  const auto starts_cleanup = [&](const std::string& name, Mbps free_mbps) {
    LinkBandwidth bandwidth;
    bandwidth.unreserved_mbps.fill(free_mbps);
    graph.set_bandwidth(short_edge, bandwidth);
    Tunnel& tunnel = add_tunnel(name);
    tunnel.reoptimization_gain_percent = 5;
    add_move(tunnel, SetupKind::kReoptimization);
    return run_due_steps().empty();
  };

  EXPECT_TRUE(starts_cleanup("before", 60));
  start_contention();
  EXPECT_FALSE(starts_cleanup("nearly_full", 60));
  EXPECT_TRUE(starts_cleanup("roomy", 70));
}

TEST_F(SetupTest, ResvEndsTheSetupAndItsPendingBandwidth) {
  pomona::Setup& setup = add_request("t", 600);
  EXPECT_THAT(run_due_steps(), IsEmpty());
  ASSERT_TRUE(setup.is_in<setup_state::Signaling>());
  EXPECT_EQ(ted.get_bandwidth().get_pending_mbps(get_edges().back()), 600);

  const std::optional<SetupResult> result = engine.handle_resv(setup, {});

  EXPECT_EQ(result->setup->lsp->route, route);
  EXPECT_FALSE(result->setup->tunnel->change);
  EXPECT_EQ(ted.get_bandwidth().get_pending_mbps(get_edges().back()), 0);
  EXPECT_FALSE(queue.has_pending_work());
}

TEST_F(SetupTest, RetriesAtOnceAndThenBacksOff) {
  pomona::Setup& setup = add_restoration("t", 1);
  for (std::uint32_t count = 0; count <= kMaxImmediateRetries; ++count) {
    ASSERT_TRUE(setup.is_in<setup_state::Queued>());
    run_due_steps();
    engine.retry_setup(setup);
  }

  EXPECT_TRUE(setup.is_in<setup_state::Backoff>());
}

TEST_F(SetupTest, RestorationWithoutAPathIsBlockedWithANewRoundAndThenExplained) {
  pomona::Setup& setup = add_restoration("t", 600);
  run_due_steps();
  set_free_bandwidth(0);
  engine.retry_setup(setup);

  run_due_steps();
  EXPECT_TRUE(setup.is_in<setup_state::Blocked>());
  EXPECT_EQ(setup.round.failure_count, 0);

  advance_time(kExplanationDelay);
  run_due_steps();
  EXPECT_EQ(setup.tunnel->state.make_reason()->code, ReasonCode::kInsufficientBandwidth);
  EXPECT_TRUE(setup.is_in<setup_state::Blocked>());
}

TEST_F(SetupTest, RequestWithoutAPathQueriesTheOwnersAtItsDeadline) {
  set_free_bandwidth(0);
  const pomona::Setup& setup = add_request("t", 600);
  run_due_steps();
  EXPECT_TRUE(setup.is_in<setup_state::Blocked>());

  advance_time(get_refusal_delay(settings.timers));

  EXPECT_THAT(run_due_steps(), IsEmpty());
  EXPECT_TRUE(setup.is_in<setup_state::AwaitingLedgerReports>());
  EXPECT_THAT(setup.unconfirmed_edges, testing::Contains(get_edges().back()));
}

TEST_F(SetupTest, RefusalRechecksADatabaseThatHasImprovedSinceTheSearch) {
  set_free_bandwidth(0);
  pomona::Setup& setup = add_request("t", 600);
  setup.kind = SetupKind::kBackupRequest;  // It needs no reports once the owners have had their time.
  setup.round.confirmation_start = setup.round.confirmation_end = context.now.monotonic;
  advance_time(get_refusal_delay(settings.timers));
  ASSERT_TRUE(queue.has_due_step() && !engine.run_next_step());

  set_free_bandwidth(1000);
  queue.handle_bandwidth_improved();

  ASSERT_THAT(run_due_steps(), IsEmpty());
  EXPECT_TRUE(setup.is_in<setup_state::Signaling>());
}

TEST_F(SetupTest, CanceledMoveOfAPartnerIsFollowedByAReview) {
  Tunnel& tunnel = add_tunnel("t");
  pomona::Setup& move = add_move(tunnel, SetupKind::kPartnerMove);
  reviews.due.clear();
  engine.cancel_setup(&move);
  EXPECT_THAT(reviews.due, ElementsAre(tunnel.id));
}

TEST_F(SetupTest, NoMoveExpiresUntried) {
  const pomona::Setup& mandatory = add_move(add_tunnel("mandatory"), SetupKind::kReplacement);
  add_move(add_tunnel("optional"), SetupKind::kReoptimization);
  advance_time(kMoveTimeout + 1ms);

  const std::vector<SetupResult> results = run_due_steps();

  ASSERT_EQ(results.size(), 1);  // No path is shorter.
  EXPECT_EQ(results.front().setup->trace.search_count, 1);
  EXPECT_TRUE(mandatory.is_in<setup_state::Signaling>());
}

TEST_F(SetupTest, RequestWaitsForTheMoveOfItsTunnel) {
  pomona::Setup& move = add_move(add_tunnel("t"), SetupKind::kReplacement);
  const pomona::Setup& request = add_request("t", 1);
  run_due_steps();
  EXPECT_TRUE(request.is_in<setup_state::AwaitingMove>());

  engine.cancel_setup(&move);

  EXPECT_TRUE(request.is_in<setup_state::Queued>());
}

TEST_F(SetupTest, ReturningLinksHoldASearchForAtMostThreeSeconds) {
  pomona::Setup& setup = add_restoration("t", 1, ChangeCause::kStart);
  const TimePoint start = context.now.monotonic;
  EXPECT_EQ(hold_down.hold_search(setup), start + 1250ms);

  for (const Duration end : {2250ms, 3000ms}) {
    advance_time(1s);
    hold_down.handle_links_returned({});
    EXPECT_EQ(hold_down.hold_search(setup), start + end);
  }
  advance_time(1s);
  EXPECT_EQ(hold_down.hold_search(setup), std::nullopt);
  EXPECT_EQ(hold_down.hold_search(add_restoration("after_cut", 1)), std::nullopt);
}

TEST_F(SetupTest, RequestYieldsOnlyTheBandwidthThatAHeldRestorationNeeds) {
  add_restoration("held", 600, ChangeCause::kStart);
  const pomona::Setup& large = add_request("large", 401);
  const pomona::Setup& urgent = add_request("urgent", 10, 0);

  run_due_steps();

  EXPECT_TRUE(large.is_in<setup_state::HoldDown>());
  EXPECT_TRUE(urgent.is_in<setup_state::Signaling>());
  EXPECT_FALSE(hold_down.must_yield(add_request("small", 390), get_edges()));
}

TEST_F(SetupTest, OnlyTheDisplacedPartnersThatHaveMovedAreSentBack) {
  add_tunnel("primary");
  Tunnel& moved = add_tunnel("moved", "primary");
  Tunnel& stuck = add_tunnel("stuck", "primary");
  pomona::Setup& setup = add_request("primary", 1);
  const Route new_route{make_link_id("other")};
  diversity.displace_partners(setup,
                              std::array{PartnerMove{moved.id, new_route}, PartnerMove{stuck.id, new_route}});
  queue.set_state(setup, setup_state::AwaitingPartner{});

  engine.cancel_setup(stuck.reroute.get());
  EXPECT_TRUE(setup.is_in<setup_state::Queued>());
  const std::unique_ptr<pomona::Setup> move = queue.remove_setup(*moved.reroute);
  move->lsp = {{moved.id, 2}, moved.saved, get_edges(), new_route};
  diversity.handle_setup_ended(*move);
  lifecycle.activate_lsp(moved, *move->lsp, ChangeCause::kDiversity, {});

  EXPECT_TRUE(diversity.move_partners_back(setup));
  EXPECT_EQ(moved.reroute->suggested_route, route);
  EXPECT_FALSE(stuck.reroute);
  EXPECT_FALSE(diversity.move_partners_back(setup));
}

TEST_F(SetupTest, SecondSetupInOneSlotBreaksAnInvariant) {
  add_request("t", 1);

  EXPECT_DEATH(add_request("t", 1), "tunnel t starts a setup");
}

}  // namespace
}  // namespace pomona

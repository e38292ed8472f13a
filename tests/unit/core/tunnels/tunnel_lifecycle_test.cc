#include "head_end_fixture.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using tunnel_state::Kind;

class TunnelLifecycleTest : public HeadEndFixture {
 protected:
  TunnelLifecycleTest() { take_event_states(); }

  std::vector<TunnelState> take_event_states() {
    std::vector<TunnelState> states;
    for (const Event& event : std::exchange(context.output.events, {})) {
      if (const auto* tunnel_event = std::get_if<TunnelEvent>(&event)) {
        states.push_back(tunnel_event->state);
      }
    }
    return states;
  }

  [[nodiscard]] std::vector<bool> list_history_states() const {
    std::vector<bool> states;
    std::ranges::transform(make_history(tunnel.transitions), std::back_inserter(states),
                           &HistoryEntry::is_up);
    return states;
  }

  void await_repair() { lifecycle.await_repair(tunnel, get_edges().back(), context.now.monotonic + 1s); }
  void finish_repair(TimePoint evidence_time = TimePoint::min()) {
    lifecycle.finish_repair(tunnel, get_edges(), {.route = route, .evidence_time = evidence_time});
  }

  Tunnel& tunnel = add_tunnel("t");
};

TEST_F(TunnelLifecycleTest, RepairPublishesNoDownEventButRecordsTheOutage) {
  const Instant detection = context.now;
  await_repair();
  EXPECT_EQ(tunnel.state.get_kind(), Kind::kAwaitingRepair);
  EXPECT_TRUE(tunnel.is_up());
  EXPECT_FALSE(tunnel.can_move());
  advance_time(30ms);

  finish_repair(detection.monotonic - 200ms);

  EXPECT_THAT(take_event_states(), ElementsAre(TunnelState::kUp));
  EXPECT_THAT(list_history_states(), ElementsAre(true, false, true));
  const TunnelTransition& transition = tunnel.transitions.back();
  EXPECT_EQ(transition.from, Kind::kAwaitingRepair);
  EXPECT_EQ(transition.to, Kind::kUp);
  EXPECT_EQ(transition.outage->link, route.back());
  EXPECT_EQ(transition.outage->failure_time, detection.monotonic - 200ms);
  EXPECT_EQ(transition.outage->detection_time, detection.wall);
}

TEST_F(TunnelLifecycleTest, OutdatedRecordLeavesNoTrace) {
  await_repair();

  lifecycle.cancel_repair(tunnel);
  lifecycle.report_saved_change(tunnel, "description changed");

  EXPECT_TRUE(tunnel.can_move());
  EXPECT_THAT(list_history_states(), ElementsAre(true, true));
  EXPECT_FALSE(tunnel.transitions.back().outage);
}

TEST_F(TunnelLifecycleTest, EvidenceExpiresAndReturnsDuringTheWaitForARepair) {
  await_repair();

  lifecycle.set_confirmed(tunnel, false);
  EXPECT_EQ(tunnel.state.make_reason()->code, ReasonCode::kUnconfirmed);
  EXPECT_FALSE(tunnel.can_move());
  lifecycle.set_confirmed(tunnel, true);

  EXPECT_EQ(tunnel.state.get_kind(), Kind::kAwaitingRepair);
  EXPECT_THAT(take_event_states(), ElementsAre(TunnelState::kDown, TunnelState::kUp));
}

TEST_F(TunnelLifecycleTest, OutageOfASilentCutStartsAtTheLastEvidence) {
  lifecycle.set_confirmed(tunnel, false);
  const auto [detection_instant, detection_time] = context.now;
  advance_time(1s);
  await_repair();
  lifecycle.handle_active_lost(tunnel, {.reason = {ReasonCode::kLinkDown, "link bc failed"}});

  EXPECT_EQ(tunnel.state.get_kind(), Kind::kDown);
  EXPECT_TRUE(tunnel.reroute);
  const Outage& outage = *tunnel.transitions.back().outage;
  EXPECT_EQ(outage.failure_time, detection_instant - kMaxEvidenceAge);
  EXPECT_EQ(outage.detection_time, detection_time);
  EXPECT_EQ(outage.link, route.back());
  EXPECT_THAT(list_history_states(), ElementsAre(true, false));
  EXPECT_EQ(make_history(tunnel.transitions).back().time, detection_time);
  EXPECT_EQ(make_history(tunnel.transitions).back().message, "link bc failed");
}

TEST_F(TunnelLifecycleTest, LostTunnelReadsDownBeforeTheBudgetAllowsItsTeardown) {
  context.budget.charge(100 * WorkBudget::kSliceUnits);

  lifecycle.handle_active_lost(tunnel, {ChangeCause::kPreemption, {ReasonCode::kPreempted}});
  EXPECT_EQ(tunnel.state.get_kind(), Kind::kTeardownPending);
  EXPECT_EQ(table.make_view(tunnel, false).reason->code, ReasonCode::kPreempted);
  EXPECT_THAT(take_event_states(), IsEmpty());
  const TimePoint loss_time = context.now.monotonic;
  advance_time(1ms);
  lifecycle.take_down_lost_tunnels();

  EXPECT_THAT(take_event_states(), ElementsAre(TunnelState::kDown));
  EXPECT_EQ(tunnel.transitions.back().outage->failure_time, loss_time);
  EXPECT_THAT(table.make_view(tunnel, false).last_path, ElementsAre("ab", "bc"));
}

TEST_F(TunnelLifecycleTest, NewLspDoesNotHideALossWhoseTeardownIsPending) {
  context.budget.charge(100 * WorkBudget::kSliceUnits);
  lifecycle.handle_active_lost(tunnel, {ChangeCause::kPreemption, {ReasonCode::kPreempted}});

  lifecycle.activate_lsp(tunnel, {{tunnel.id, 2}, tunnel.saved, get_edges(), route}, ChangeCause::kDrain, {});
  lifecycle.take_down_lost_tunnels();

  EXPECT_THAT(take_event_states(), ElementsAre(TunnelState::kDown, TunnelState::kUp));
  EXPECT_FALSE(tunnel.reroute);
}

TEST_F(TunnelLifecycleTest, NewLspDoesNotHideAnOutageThatAwaitsItsRepair) {
  await_repair();

  lifecycle.activate_lsp(tunnel, {{tunnel.id, 2}, tunnel.saved, get_edges(), route}, ChangeCause::kRequest,
                         {});

  EXPECT_THAT(list_history_states(), ElementsAre(true, false, true));
}

TEST_F(TunnelLifecycleTest, HistoryKeepsTheLatestEntries) {
  for (std::size_t count = 0; count < kMaxHistorySize; ++count) {
    finish_repair();
  }

  EXPECT_EQ(list_history_states().size(), kMaxHistorySize);
  EXPECT_TRUE(list_history_states().back());
}

TEST_F(TunnelLifecycleTest, EdgeIndexFollowsThePathAndEndsWithTheTunnel) {
  const EdgeIndex last_edge = get_edges().back();
  EXPECT_THAT(table.list_tunnels_on(get_edges()), ElementsAre(tunnel.id));
  lifecycle.finish_repair(tunnel, {get_edges().front()}, {.route = {route.front()}});
  EXPECT_THAT(table.list_tunnels_on({&last_edge, 1}), IsEmpty());

  lifecycle.remove_tunnel(tunnel.id);

  EXPECT_THAT(table.list_tunnels_on(get_edges()), IsEmpty());
  EXPECT_EQ(take_event_states().back(), TunnelState::kDeleted);
}

TEST_F(TunnelLifecycleTest, EvidenceForADownTunnelBreaksAnInvariant) {
  lifecycle.handle_active_lost(tunnel, {});

  EXPECT_DEATH(lifecycle.set_confirmed(tunnel, true), "tunnel t goes from state 1 to state 2");
}

}  // namespace
}  // namespace pomona

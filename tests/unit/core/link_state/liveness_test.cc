#include <gmock/gmock.h>

#include "test_network.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

class LivenessTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(network.run_until_converged(100ms)); }
  void TearDown() override { EXPECT_EQ(network.unaccepted_payload_count, 0); }

  bool is_up(int router) { return network.get_link_state(router).is_adjacency_up(link); }

  const LinkId link = get_test_link(0);
  TestNetwork network{TestTopology::make_line(2)};
};

TEST_F(LivenessTest, IdleLinkCarriesOneKeepalivePerTickAndNothingElse) {
  const std::uint64_t flood_frame_count = network.sum_counter("flood_frames");
  const std::uint64_t keepalive_count = network.sum_counter("keepalives_sent");
  const std::uint64_t slice_count = network.slice_count;
  network.run_for(10s);
  EXPECT_EQ(network.sum_counter("flood_frames"), flood_frame_count);
  EXPECT_EQ(network.sum_counter("keepalives_sent") - keepalive_count, 2 * 50);
  EXPECT_EQ(network.slice_count - slice_count, 2 * 2 * 50);  // One to send and one to receive.
  EXPECT_EQ(network.sum_counter("adjacency_losses"), 0);
}

TEST_F(LivenessTest, SilentCutIsDetectedWithinHoldTime) {
  network.run_for(1s);
  network.silence_link(link, 0);
  network.silence_link(link, 1);
  network.run_for(590ms);
  EXPECT_TRUE(is_up(0) && is_up(1));
  network.run_for(210ms);
  EXPECT_FALSE(is_up(0) || is_up(1));
}

TEST_F(LivenessTest, OneWaySilenceEndsBothEnds) {
  network.run_for(1s);
  network.silence_link(link, 0);
  network.run_for(1s);
  EXPECT_FALSE(is_up(0) || is_up(1));
}

TEST_F(LivenessTest, PeerThatSendsButNoLongerReceivesCannotRenewLease) {
  wire::Frame frame;
  network.call_router(1, [&](LinkState& link_state) { link_state.fill_frame(link, frame); });
  network.set_paused(1, true);
  for (int tick = 0; tick < 10; ++tick) {
    network.run_for(100ms);
    frame.mutable_lease()->set_echo_delay_us(frame.lease().echo_delay_us() + 100'000);
    network.call_router(0, [&](LinkState& link_state) { link_state.handle_frame(link, frame); });
  }
  EXPECT_FALSE(is_up(0));
}

TEST_F(LivenessTest, BufferedFramesDoNotRenewLeaseAfterPause) {
  network.run_for(1s);
  network.set_paused(0, true);
  network.run_for(900ms);
  network.get_router(0).inputs.insert(network.get_router(0).inputs.begin(), [&](LinkState& link_state) {
    EXPECT_FALSE(link_state.is_adjacency_up(link));
    EXPECT_TRUE(link_state.get_routes().empty());
  });
  network.set_paused(0, false);
  EXPECT_FALSE(is_up(0));
  EXPECT_TRUE(network.run_until_converged(1s));
}

TEST_F(LivenessTest, ShortPauseKeepsAdjacency) {
  network.set_paused(0, true);
  network.run_for(500ms);
  network.set_paused(0, false);
  network.run_for(2s);
  EXPECT_EQ(network.sum_counter("adjacency_losses"), 0);
}

TEST_F(LivenessTest, PeerThatWasLateGetsItsEchoBeforeTheNextTick) {
  network.run_for(1s);
  network.set_paused(0, true);
  network.run_for(450ms);
  int echo_count = 0;
  network.frame_hook = [&](int router, LinkId /*link*/, wire::Frame& /*frame*/) { echo_count += router; };
  network.set_paused(0, false);
  network.run_for(5ms);
  EXPECT_EQ(echo_count, 1);
}

TEST_F(LivenessTest, WallClockJumpsKeepAdjacency) {
  for (const Duration offset : {Duration(-1h - 30ms), Duration(24h + 170ms), Duration(-24h * 365 * 60)}) {
    network.get_router(0).clock_offset = offset;
    network.run_for(2s);
  }
  EXPECT_EQ(network.sum_counter("adjacency_losses"), 0);
}

TEST_F(LivenessTest, FlapsDelayLinkUpByAtMostThreeSeconds) {
  std::vector<Duration> outages;
  for (int flap = 0; flap < 7; ++flap) {
    const TimePoint cut_time = network.get_time();
    network.cut_link(link);
    network.repair_link(link);
    ASSERT_TRUE(network.run_until_converged(3100ms));
    outages.push_back(network.get_time() - cut_time);
  }
  EXPECT_LT(outages.front(), 300ms);
  EXPECT_GE(outages.back(), 3s);
}

TEST_F(LivenessTest, UndampedEndWaitsForDampedEnd) {
  for (int restart = 0; restart < 5; ++restart) {
    network.stop_router(1);
    network.start_router(1);
    network.run_for(restart == 0 ? 0ms : 300ms);
    EXPECT_FALSE(is_up(1));
    ASSERT_TRUE(network.run_until_converged(3100ms));
  }
}

// Pitfall: a restart within the hold time goes unnoticed.
TEST_F(LivenessTest, RestartWithinHoldTimeStartsNewAdjacency) {
  const std::uint64_t old_id = network.get_link_state(0).get_adjacency_id(link);
  network.get_router(0).adjacency_changes.clear();
  network.stop_router(1, false);
  network.start_router(1);
  ASSERT_TRUE(network.run_until_converged(100ms));
  EXPECT_THAT(network.get_router(0).adjacency_changes,
              ElementsAre(AdjacencyChange{link, false}, AdjacencyChange{link, true}));
  EXPECT_NE(network.get_link_state(0).get_adjacency_id(link), old_id);
  EXPECT_EQ(network.get_link_state(0).get_adjacency_id(link),
            network.get_link_state(1).get_adjacency_id(link));
}

TEST_F(LivenessTest, CloseOfOldConnectionSparesConnectionOfSameSlice) {
  network.call_router(0, [&](LinkState& link_state) {
    link_state.close_link(link, "test");
    link_state.handle_connected(link);
    EXPECT_TRUE(network.get_router(0).context.output.link_closes.empty());
  });
  ASSERT_EQ(network.get_router(0).alarms.size(), 1);
  EXPECT_THAT(network.get_router(0).alarms[0].message, HasSubstr("link l0: test"));
}

TEST_F(LivenessTest, OwnGraphLosesLinkInSameCall) {
  network.call_router(0, [&](LinkState& link_state) {
    link_state.handle_closed(link, "loss of signal");
    EXPECT_EQ(link_state.take_graph_changes().lost_edges.size(), 2);
  });
  EXPECT_EQ(network.get_status(0).routes_changed, network.get_router(0).context.now.wall);
}

TEST_F(LivenessTest, LinkThatKeepsFailingIsUnstableAtBothEndsForMinutes) {
  for (int restart = 0; restart < 3; ++restart) {
    network.run_for(restart == 0 ? 0s : 41s);
    EXPECT_FALSE(network.get_link_state(0).is_link_unstable(link));
    network.stop_router(1);
    network.start_router(1);
    network.run_for(20s);
  }
  EXPECT_THAT(network.get_router(0).alarms, ElementsAre(Field(&AlarmEvent::code, "link_unstable")));
  EXPECT_TRUE(network.is_converged());
  network.run_for(5min);
  EXPECT_TRUE(network.get_link_state(1).is_link_unstable(link));
  network.run_for(1min);
  EXPECT_FALSE(network.get_link_state(1).is_link_unstable(link));
}

TEST_F(LivenessTest, TimersChangeRouterByRouterWithoutLoss) {
  const auto set_timers = [&](int router, const Timers& timers) {
    RouterSettings& settings = network.get_router(router).settings;
    settings.timers = timers;
    ASSERT_EQ(find_settings_error(settings), std::nullopt);
    network.call_router(router, [&](LinkState& link_state) { link_state.reconfigure(settings); });
    network.run_for(3007ms);
  };
  const Timers fast_timers{.keepalive_interval = 20ms, .hold_time = 60ms};
  for (const Timers& timers : {fast_timers, Timers{}, fast_timers}) {
    set_timers(0, timers);
    set_timers(1, timers);
  }
  EXPECT_EQ(network.sum_counter("adjacency_losses"), 0);

  network.silence_link(link, 0);
  network.silence_link(link, 1);
  network.run_for(61ms);
  EXPECT_FALSE(is_up(0) || is_up(1));
}

TEST_F(LivenessTest, PeerOfOlderProtocolIsRefusedWithAlarm) {
  network.frame_hook = [](int router, LinkId /*link*/, wire::Frame& frame) {
    if (router == 1 && frame.has_hello()) {
      frame.mutable_hello()->set_min_version(static_cast<wire::ProtocolVersion>(2));
      frame.mutable_hello()->set_max_version(static_cast<wire::ProtocolVersion>(2));
    }
  };
  network.stop_router(1);
  network.start_router(1);
  network.run_for(1s);
  EXPECT_FALSE(is_up(0) || is_up(1));
  const AlarmEvent& alarm = network.get_router(0).alarms.at(0);
  EXPECT_EQ(alarm.code, "incompatible_version");
  EXPECT_THAT(
      alarm.message,
      HasSubstr("router r1 offers protocol versions 2 to 2; expected one of 3 to 4: upgrade that router"));
}

TEST(LongLinkTest, LongestValidDelayKeepsAdjacency) {
  TestTopology topology(2);
  topology.add_link(0, 1, 200ms);
  ASSERT_EQ(find_settings_error(topology.routers[0]), std::nullopt);
  TestNetwork network(topology);
  network.get_router(1).clock_offset = 70ms;
  ASSERT_TRUE(network.run_until_converged(2s));
  network.run_for(30s);
  EXPECT_EQ(network.sum_counter("adjacency_losses"), 0);
}

TEST(ParallelLinkTest, FailureOfOneLeavesOther) {
  TestTopology topology = TestTopology::make_line(2);
  topology.add_link(0, 1);
  TestNetwork network(topology);
  ASSERT_TRUE(network.run_until_converged(1s));
  EXPECT_EQ(network.get_link_state(0).get_routes().at(0).next_hops.size(), 2);
  network.silence_link(get_test_link(0), 1);
  ASSERT_TRUE(network.run_until_converged(1100ms));
  const std::vector<NextHop> next_hops = network.get_link_state(0).get_routes().at(0).next_hops;
  ASSERT_EQ(next_hops.size(), 1);
  EXPECT_EQ(next_hops[0].link, "l1");
}

}  // namespace
}  // namespace pomona

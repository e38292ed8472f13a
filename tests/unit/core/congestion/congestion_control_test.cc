#include "core/congestion/congestion_control.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/congestion/move_selection.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

IncomingTunnels make_no_incoming_tunnels() {
  return {.list_names = [](LinkId) { return std::vector<TunnelName>{}; },
          .request_moves = [](std::span<const LinkId>) {}};
}

// A router with the links "a" and "b". The test plays the head-ends; tunnel N has the ID N and the name "tN".
class CongestionControlTest : public ::testing::Test {
 protected:
  CongestionControlTest() { ledger.configure(links); }

  bool reserve(std::uint64_t tunnel, Mbps bandwidth_mbps, Priority priority = 7,
               LinkId link = make_link_id("a"), ReserveMode mode = ReserveMode::kUnreservedOnly) {
    const std::string name = "t" + std::to_string(tunnel);
    return ledger.reserve(link, {{TunnelId{tunnel}, 0}, "head", name, bandwidth_mbps, priority, mode})
        .has_value();
  }

  void release(std::uint64_t tunnel) { ledger.release(link_a, {TunnelId{tunnel}, 0}); }
  void decline(std::uint64_t tunnel) { control.handle_move_declined(link_a, TunnelId{tunnel}); }
  void set_load(Mbps load_mbps) { ASSERT_TRUE(control.set_loads({.loads = {{"a", load_mbps}}})); }

  std::vector<LinkMoveRequest> run_slice(Duration elapsed = {}) {
    context.now.monotonic += elapsed;
    for (const LinkId link : ledger.take_changed_links()) {
      control.handle_link_changed(link);
    }
    return control.run_timers();
  }

  std::vector<std::uint64_t> get_asked_tunnels(Duration elapsed = {}) {
    std::vector<std::uint64_t> tunnels;
    for (const LinkMoveRequest& request : run_slice(elapsed)) {
      tunnels.push_back(to_integer(request.tunnel));
    }
    return tunnels;
  }

  [[nodiscard]] std::vector<Mbps> get_reported_excesses() const {
    std::vector<Mbps> excesses_mbps;
    for (const Event& event : context.output.events) {
      if (const auto* congestion = std::get_if<CongestionEvent>(&event)) {
        excesses_mbps.push_back(congestion->excess_mbps);
      }
    }
    return excesses_mbps;
  }

  void begin_shrinking(Mbps limit_mbps) {
    std::vector<LinkSettings> new_links = links;
    new_links.front().reservable_mbps = limit_mbps;
    control.begin_capacity_change(links, new_links, make_no_incoming_tunnels());
  }

  const std::vector<LinkSettings> links{{"a", "x", 10'000, 10'000}, {"b", "y", 10'000, 10'000}};
  const LinkId link_a = make_link_id("a");
  const LinkId link_b = make_link_id("b");
  Context context;
  Ledger ledger{context};
  CongestionControl control{context, ledger};
};

TEST_F(CongestionControlTest, AnInvalidLoadChangesNothing) {
  const std::vector<std::pair<SetLoads, std::string>> cases{
      {{.loads = {{"a", 5}, {"missing", 5}}}, "no link \"missing\""},
      {{.loads = {{"a", 5}, {"b", -1}}}, "load_mbps"},
      {{.loads = {{"a", 5}, {"a", 6}}}, "listed twice"},
      {{.loads = {{"a", 5}}, .expiry = Duration(0)}, "expiry_ms"}};
  for (const auto& [command, expected_message] : cases) {
    EXPECT_THAT(control.set_loads(command).error().message, HasSubstr(expected_message));
    EXPECT_EQ(ledger.get_link(link_a).get_load_mbps(), 0);
  }
}

TEST_F(CongestionControlTest, ALoadExpiresUnlessItIsRenewed) {
  const SetLoads command{.loads = {{"a", 10'500}}, .expiry = seconds(2)};
  ASSERT_TRUE(control.set_loads(command));
  run_slice(seconds(1));
  ASSERT_TRUE(control.set_loads(command));
  run_slice(seconds(1));
  EXPECT_EQ(ledger.get_link(link_a).get_load_mbps(), 10'500);
  EXPECT_EQ(control.get_next_deadline(), context.now.monotonic + seconds(1));
  run_slice(seconds(1));
  EXPECT_EQ(ledger.get_link(link_a).get_load_mbps(), 0);
  EXPECT_THAT(get_reported_excesses(), ElementsAre(500, 0));
}

TEST_F(CongestionControlTest, AsksJustEnoughAndTheNextAfterADeclineOrATimeout) {
  ASSERT_TRUE(reserve(1, 1000, 0) && reserve(2, 1000, 5) && reserve(3, 1000, 7));
  set_load(7500);
  EXPECT_THAT(get_asked_tunnels(), ElementsAre(3));
  EXPECT_THAT(get_asked_tunnels(milliseconds(10)), IsEmpty());
  decline(3);
  EXPECT_THAT(get_asked_tunnels(), ElementsAre(2));
  EXPECT_THAT(get_asked_tunnels(control.get_next_deadline() - context.now.monotonic), ElementsAre(1));
  release(1);
  EXPECT_THAT(get_asked_tunnels(), IsEmpty());
  EXPECT_THAT(get_reported_excesses(), ElementsAre(500, 0));
  EXPECT_EQ(control.get_next_deadline(), kNever);
}

TEST_F(CongestionControlTest, OnlyAnExternalEventIsATrigger) {
  set_load(9000);
  run_slice();
  ASSERT_TRUE(reserve(1, 2000));
  EXPECT_THAT(get_asked_tunnels(), IsEmpty());
  set_load(9000);
  EXPECT_THAT(get_asked_tunnels(), IsEmpty());
  control.handle_external_trigger();
  EXPECT_THAT(get_asked_tunnels(), ElementsAre(1));
  decline(1);
  set_load(9100);
  EXPECT_THAT(get_asked_tunnels(seconds(1)), IsEmpty());
  set_load(12'000);
  EXPECT_THAT(get_asked_tunnels(), ElementsAre(1));
}

TEST_F(CongestionControlTest, ReturningLinksPostponeARoundByAtMostThreeSeconds) {
  set_load(9000);
  ASSERT_TRUE(reserve(1, 2000));
  for (int return_count = 0; return_count < 2; ++return_count) {
    control.handle_external_trigger(/*has_link_returned=*/true);
    EXPECT_THAT(get_asked_tunnels(seconds(1)), IsEmpty());
  }
  control.handle_external_trigger(/*has_link_returned=*/true);
  EXPECT_THAT(get_asked_tunnels(seconds(1)), ElementsAre(1));
}

TEST_F(CongestionControlTest, RetriesEveryTwentySecondsWhileTheLinkStaysCongested) {
  set_load(9000);
  ASSERT_TRUE(reserve(1, 2000));
  EXPECT_THAT(run_slice(), IsEmpty());
  EXPECT_THAT(get_asked_tunnels(seconds(2)), ElementsAre(1));
  decline(1);
  EXPECT_THAT(run_slice(), IsEmpty());
  for (int retry_count = 0; retry_count < 3; ++retry_count) {
    StatusView status;
    control.fill_status(status);
    EXPECT_FALSE(status.has_pending_work);
    ASSERT_EQ(control.get_next_deadline(), context.now.monotonic + seconds(20));
    EXPECT_THAT(run_slice(seconds(20)),
                ElementsAre(LinkMoveRequest{link_a, TunnelId{1}, MoveCause::kLoadNoise}));
    decline(1);
    EXPECT_THAT(run_slice(), IsEmpty());
  }
  release(1);
  run_slice();
  EXPECT_EQ(control.get_next_deadline(), kNever);
}

TEST_F(CongestionControlTest, PeriodicRetryIsPendingWorkOnlyIfItLastsOrAnotherTriggerJoinsIt) {
  const auto has_pending_work = [this] {
    StatusView status;
    control.fill_status(status);
    return status.has_pending_work;
  };
  set_load(9000);
  ASSERT_TRUE(reserve(1, 2000));
  run_slice();
  ASSERT_THAT(get_asked_tunnels(seconds(2)), ElementsAre(1));
  EXPECT_TRUE(has_pending_work());
  decline(1);
  run_slice();

  ASSERT_THAT(get_asked_tunnels(seconds(20)), ElementsAre(1));
  EXPECT_FALSE(has_pending_work());
  context.now.monotonic += kMoveTimeout;
  EXPECT_TRUE(has_pending_work());
  decline(1);
  run_slice();

  ASSERT_THAT(get_asked_tunnels(seconds(20)), ElementsAre(1));
  EXPECT_FALSE(has_pending_work());
  control.handle_external_trigger(/*has_link_returned=*/false);
  EXPECT_TRUE(has_pending_work());
}

TEST_F(CongestionControlTest, RetriesTwoSecondsAfterTheLastBandwidthIncrease) {
  set_load(9000);
  ASSERT_TRUE(reserve(1, 2000));
  for (int increase_count = 0; increase_count < 10; ++increase_count) {
    EXPECT_THAT(run_slice(seconds(1)), IsEmpty());
    control.handle_bandwidth_increase();
  }
  EXPECT_THAT(get_asked_tunnels(seconds(2)), ElementsAre(1));
  decline(1);
  EXPECT_THAT(run_slice(), IsEmpty());
  EXPECT_EQ(control.get_next_deadline(), context.now.monotonic + seconds(20));
}

TEST_F(CongestionControlTest, AsksNobodyBetweenThreeSecondsAfterTheTriggerAndTheRetry) {
  for (std::uint64_t tunnel = 0; tunnel < 100; ++tunnel) {
    ASSERT_TRUE(reserve(tunnel, 10));
  }
  set_load(9005);
  while (control.get_next_deadline() < TimePoint(seconds(20))) {
    const bool has_asked = !run_slice(control.get_next_deadline() - context.now.monotonic).empty();
    EXPECT_TRUE(!has_asked || context.now.monotonic < TimePoint(seconds(3)));
  }
  EXPECT_GT(context.now.monotonic, TimePoint(seconds(2)));
}

TEST_F(CongestionControlTest, WidensUntilItFindsTheOnlyTunnelThatCanMove) {
  for (std::uint64_t tunnel = 0; tunnel < 500; ++tunnel) {
    ASSERT_TRUE(reserve(tunnel, 10, tunnel == 0 ? 0 : 7));
  }
  set_load(5010);
  std::vector<std::uint64_t> asked;
  while (std::ranges::count(asked, 0) == 0 && context.now.monotonic < TimePoint(seconds(1))) {
    std::ranges::for_each(asked, [&](std::uint64_t tunnel) { decline(tunnel); });
    asked = get_asked_tunnels(milliseconds(30));
  }
  EXPECT_THAT(asked, ::testing::Contains(0));
}

TEST_F(CongestionControlTest, NoisyLoadsOnTwoEqualLinksMoveNoTunnelTwice) {
  constexpr Mbps kTunnelMbps = 50;
  for (std::uint64_t tunnel = 0; tunnel < 80; ++tunnel) {
    ASSERT_TRUE(reserve(tunnel, kTunnelMbps, 7, tunnel < 50 ? link_a : link_b));
  }
  std::map<TunnelId, int> move_counts;
  std::uniform_int_distribution<Mbps> noisy_load(7600, 8400);
  for (int step = 0; step < 2990; ++step) {
    if (step % 10 == 0) {
      ASSERT_TRUE(control.set_loads(
          {.loads = {{"a", noisy_load(context.random)}, {"b", noisy_load(context.random)}}}));
    }
    for (const LinkMoveRequest& request : run_slice(milliseconds(100))) {
      const LinkId other_link = request.link == link_a ? link_b : link_a;
      if (reserve(to_integer(request.tunnel), kTunnelMbps, 7, other_link, ReserveMode::kUncongestedOnly)) {
        ledger.release(request.link, {request.tunnel, 0});
        EXPECT_EQ(++move_counts[request.tunnel], 1);
      } else {
        control.handle_move_declined(request.link, request.tunnel);
      }
    }
  }
  EXPECT_FALSE(move_counts.empty());
}

TEST_F(CongestionControlTest, ARequestSaysWhetherOnlyNoiseCausedIt) {
  ASSERT_TRUE(reserve(1, 2000));
  set_load(7900);
  EXPECT_THAT(run_slice(), IsEmpty());
  set_load(8100);
  EXPECT_THAT(run_slice(), ElementsAre(LinkMoveRequest{link_a, TunnelId{1}, MoveCause::kLoadNoise}));
  decline(1);
  control.handle_external_trigger();
  EXPECT_THAT(run_slice(), ElementsAre(LinkMoveRequest{link_a, TunnelId{1}, MoveCause::kCongestion}));
}

TEST_F(CongestionControlTest, NoiseRightAfterALoadStepDoesNotHideTheStep) {
  ASSERT_TRUE(reserve(1, 1000));
  set_load(9400);
  set_load(9500);
  EXPECT_THAT(run_slice(), ElementsAre(LinkMoveRequest{link_a, TunnelId{1}, MoveCause::kCongestion}));
}

TEST_F(CongestionControlTest, AdmitsAgainstThePeakOfNoiseButFollowsARealDrop) {
  set_load(8000);
  set_load(7500);
  EXPECT_FALSE(reserve(1, 2500, 7, link_a, ReserveMode::kUncongestedOnly));
  run_slice(control.get_next_deadline() - context.now.monotonic);
  EXPECT_TRUE(reserve(1, 2500, 7, link_a, ReserveMode::kUncongestedOnly));
  set_load(2000);
  EXPECT_TRUE(reserve(2, 5500, 7, link_a, ReserveMode::kUncongestedOnly));
}

TEST_F(CongestionControlTest, ACapacityDecreaseSucceedsOnceTheTunnelsFit) {
  ASSERT_TRUE(reserve(1, 3000, 0) && reserve(2, 3000));
  begin_shrinking(4000);
  EXPECT_THAT(run_slice(), ElementsAre(LinkMoveRequest{link_a, TunnelId{2}, MoveCause::kCapacityChange}));
  EXPECT_FALSE(reserve(3, 1));
  EXPECT_EQ(control.take_capacity_result(), std::nullopt);
  release(2);
  run_slice();
  EXPECT_TRUE(control.take_capacity_result().value().has_value());
  EXPECT_FALSE(control.is_changing_capacity());
  EXPECT_EQ(ledger.get_link(link_a).get_free_mbps(), 1000);
}

TEST_F(CongestionControlTest, ARemovalIsRefusedWithTheTunnelsThatCannotMove) {
  ASSERT_TRUE(reserve(1, 3000) && reserve(2, 3000));
  control.begin_capacity_change(links, std::span(links).subspan(1), make_no_incoming_tunnels());
  std::optional<CapacityChangeResult> result;
  while (!result) {
    for (const std::uint64_t tunnel :
         get_asked_tunnels(control.get_next_deadline() - context.now.monotonic)) {
      tunnel == 1 ? decline(tunnel) : release(tunnel);
    }
    result = control.take_capacity_result();
  }
  EXPECT_EQ(result->error().code, ErrorCode::kRefused);
  EXPECT_THAT(result->error().blocking_tunnels, ElementsAre(TunnelName{"head", "t1"}));
  EXPECT_EQ(ledger.get_link(link_a).get_free_mbps(), 7000);
}

TEST_F(CongestionControlTest, ACapacityDecreaseTimesOutIfTunnelsAreStillLeavingAfter14Seconds) {
  for (std::uint64_t tunnel = 0; tunnel < 100; ++tunnel) {
    ASSERT_TRUE(reserve(tunnel, 10));
  }
  begin_shrinking(0);
  run_slice();
  for (std::uint64_t tunnel = 0; tunnel < 14; ++tunnel) {
    ASSERT_TRUE(control.is_changing_capacity());
    release(tunnel);
    EXPECT_THAT(run_slice(seconds(1)), IsEmpty());
  }
  EXPECT_EQ(control.take_capacity_result().value().error().code, ErrorCode::kTimeout);
}

// Each tunnel can move 1.4 s after the last one, when its head-end knows what that has freed.
TEST_F(CongestionControlTest, ACapacityDecreaseOutlastsTheRetriesAfterEachMove) {
  constexpr std::uint64_t kTunnelCount = 5;
  for (std::uint64_t tunnel = 0; tunnel < kTunnelCount; ++tunnel) {
    ASSERT_TRUE(reserve(tunnel, 10));
  }
  begin_shrinking(0);
  std::uint64_t next_tunnel = 0;
  TimePoint next_move_time = context.now.monotonic;
  while (!control.take_capacity_result()) {
    for (const std::uint64_t tunnel : get_asked_tunnels(milliseconds(100))) {
      if (tunnel == next_tunnel && context.now.monotonic >= next_move_time) {
        next_move_time = context.now.monotonic + milliseconds(1400);
        release(next_tunnel++);
      } else {
        decline(tunnel);
      }
    }
  }
  EXPECT_EQ(next_tunnel, kTunnelCount);
}

std::vector<Mbps> select_sizes(const std::vector<Mbps>& sizes_mbps, Mbps excess_mbps) {
  std::vector<TunnelShare> candidates;
  candidates.reserve(sizes_mbps.size());
  for (const Mbps size_mbps : sizes_mbps) {
    candidates.push_back({TunnelId{candidates.size()}, size_mbps});
  }
  std::vector<Mbps> selected_mbps;
  for (const TunnelShare& share : select_tunnels_to_move(candidates, excess_mbps)) {
    selected_mbps.push_back(share.bandwidth_mbps);
  }
  return selected_mbps;
}

TEST(MoveSelectionTest, CoversTheExcessWithLittleOvershootAndFewMoves) {
  EXPECT_THAT(select_sizes({5000, 1020, 600, 400}, 1000), ElementsAre(1020));
  EXPECT_THAT(select_sizes({5000, 700, 600, 310, 10}, 1000), ElementsAre(700, 310));
  EXPECT_THAT(select_sizes({5000, 10, 10}, 1000), ElementsAre(5000));
  EXPECT_THAT(select_sizes({300, 200}, 1000), ElementsAre(300, 200));
  EXPECT_THAT(select_sizes({300}, 0), IsEmpty());
}

}  // namespace
}  // namespace pomona

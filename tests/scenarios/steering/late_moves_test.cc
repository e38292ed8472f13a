// Moves that take longer than kMoveTimeout, because their head-end lacks CPU time or their paths are long.
#include "scenario.h"

namespace pomona {
namespace {

class LateMoves : public Scenario {
 protected:
  static constexpr int kTunnelCount = 1500;

  // The tunnels from a to d take bd, beside an empty detour over c.
  void start_with_tunnels(int pinned_count = 0, std::uint64_t seed = SimulatorOptions{}.seed) {
    start_network(
        {{"ab", 100'000}, {"bd", 10'000}, {"bc", 100'000}, {"cd", 100'000}, {.name = "ce", .srlgs = {"x"}}},
        {}, {.seed = seed, .slice_time = 1ms});
    PendingReply reply;
    for (int index = 0; index < kTunnelCount; ++index) {
      TunnelSpec spec{
          .tail_end = "d", .bandwidth_mbps = 1, .priority = 3, .constraints = {.exclude_srlgs = {"x"}}};
      if (index < pinned_count) {
        spec.priority = 7;
        spec.constraints.max_hops = 2;
      }
      reply = submit_put("a/t" + std::to_string(index), spec);
    }
    ASSERT_EQ(get_outcome(wait_for_reply(reply)), "ok");
    run_for(2s);
    ASSERT_EQ(get_link("bd").reserved_mbps, kTunnelCount);
  }

  // Gives the head-end one slice in 150 ms.
  void throttle_head_end(Duration duration) {
    constexpr Duration kPause = 150ms;
    allow_violations("link_too_slow");  // To b, the pauses look like a queue on ab.
    for (Duration elapsed{}; elapsed < duration; elapsed += kPause) {
      apply_action(PauseRouterAction{"a"});
      run_for(kPause);
      apply_action(ResumeRouterAction{"a"});
      run_for(500us);
    }
  }

  PendingReply submit_link_change(const std::function<void(LinkSettings&)>& edit) {
    RouterSettings settings = get_simulator().get_settings("b");
    edit(*std::ranges::find(settings.links, "bd", &LinkSettings::name));
    return submit_command("b", Reconfigure{std::move(settings)});
  }

  std::size_t count_down_events() {
    std::size_t event_count = 0;
    for (int index = 0; index < kTunnelCount; ++index) {
      event_count += get_down_count("a/t" + std::to_string(index));
    }
    return event_count;
  }
};

TEST_F(LateMoves, LeaveAnExcludedSrlgWithoutAnOutage) {
  start_with_tunnels();
  submit_link_change([](LinkSettings& link) { link.srlgs = {"x"}; });
  throttle_head_end(12s);
  EXPECT_EQ(get_link("bd").reserved_mbps, 0);
  EXPECT_EQ(count_down_events(), 0);
}

// The answers to all moves, in one slice, would take a throttled head-end longer than its lease.
TEST_F(LateMoves, AreSignaledInSmallGroups) {
  start_with_tunnels();
  throttle_head_end(2s);
  apply_action(PauseRouterAction{"c"});
  submit_link_change([](LinkSettings& link) { link.srlgs = {"x"}; });
  run_for(500ms);
  const std::uint64_t move_count = get_status("a").counters.at("setup_attempts") - kTunnelCount;
  EXPECT_GT(move_count, 0);
  EXPECT_LT(move_count, 300);
  apply_action(ResumeRouterAction{"c"});
  run_for(3s);
  EXPECT_EQ(get_link("bd").reserved_mbps, 0);
}

TEST_F(LateMoves, RelieveACongestedLinkOfJustItsExcess) {
  start_with_tunnels();
  set_load("bd", 9700);
  throttle_head_end(12s);
  EXPECT_EQ(get_link("bd").reserved_mbps, 300);
}

TEST_F(LateMoves, RelieveACongestedLinkAfterLateDeclines) {
  start_with_tunnels(/*pinned_count=*/1200);
  set_load("bd", 8800);
  throttle_head_end(12s);
  EXPECT_EQ(get_link("bd").reserved_mbps, 1200);
}

TEST_F(LateMoves, LetALinkShrink) {
  start_with_tunnels();
  const PendingReply reply = submit_link_change([](LinkSettings& link) { link.reservable_mbps = 10; });
  throttle_head_end(12s);
  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
  EXPECT_EQ(get_outcome(reconfigure_link("bd", [](LinkSettings& link) { link.reservable_mbps = 10'000; })),
            "ok");
}

TEST_F(LateMoves, LetTheFarEndRemoveALink) {
  start_with_tunnels();
  const RouterSettings original = get_simulator().get_settings("d");
  RouterSettings settings = original;
  std::erase_if(settings.links, [](const LinkSettings& link) { return link.name == "bd"; });
  const PendingReply reply = submit_command("d", Reconfigure{std::move(settings)});
  throttle_head_end(12s);
  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
  EXPECT_EQ(get_outcome(run_command("d", Reconfigure{original})), "ok");
}

// If the send window of b took the head-end's waits for a queue, evidence would leave the answers no room.
TEST_F(LateMoves, KeepTheirRateAtAnyPhaseOfTheKeepalives) {
  for (std::uint64_t seed = 2; seed <= 4; ++seed) {
    start_with_tunnels(/*pinned_count=*/0, seed);
    submit_link_change([](LinkSettings& link) { link.srlgs = {"x"}; });
    throttle_head_end(8s);
    EXPECT_EQ(get_link("bd").reserved_mbps, 0) << "seed " << seed;
  }
}

TEST_F(LateMoves, AreNotRepeatedOnASlowDetour) {
  start_with_tunnels();
  cut_link("bc");
  get_simulator().set_link_conditions("bc", {.rate_kbps = 160});
  repair_link("bc");
  wait_for_convergence();
  allow_violations("link_too_slow");
  submit_link_change([](LinkSettings& link) { link.srlgs = {"x"}; });
  run_for(30s);
  EXPECT_EQ(get_status("a").counters.at("setup_timeouts"), 0);
  EXPECT_EQ(get_link("bd").reserved_mbps, 0);
  EXPECT_EQ(count_down_events(), 0);
  get_simulator().set_link_conditions("bc", {});
}

// The owner needs 10 round trips to reach the only tunnel that can leave "bd".
class DistantHeadEnd : public Scenario {
 protected:
  static constexpr int kPinnedCount = 600;

  void SetUp() override {
    start_network({{"ae", 10'000, 10, 120ms}, {"eb", 10'000, 10, 120ms}, {"bd"}, {"bc"}, {"cd"}});
    for (int index = 0; index < kPinnedCount; ++index) {
      submit_put("a/t" + std::to_string(index),
                 {.tail_end = "d", .bandwidth_mbps = 1, .constraints = {.max_hops = 3}});
    }
    add_tunnel("a/movable", {.tail_end = "d", .bandwidth_mbps = 1, .priority = 3});
    wait_for_convergence();
  }
};

TEST_F(DistantHeadEnd, IsAskedUntilATunnelLeavesACongestedLink) {
  set_load("bd", 1000 - kPinnedCount);
  run_for(7s);
  EXPECT_EQ(get_link("bd").reserved_mbps, kPinnedCount);
}

TEST_F(DistantHeadEnd, IsAskedAtAGrowingWidthUnderANoisyLoad) {
  for (int sample_index = 0; sample_index < 14; ++sample_index) {
    set_load("bd", 1000 - kPinnedCount + (sample_index % 2));
    run_for(500ms);
  }
  EXPECT_EQ(get_link("bd").reserved_mbps, kPinnedCount);
}

TEST_F(DistantHeadEnd, IsAskedUntilATunnelTakesAReturnedLink) {
  cut_link("bc");
  set_load("bd", 1000 - kPinnedCount);
  wait_for_convergence();
  repair_link("bc");
  run_for(9s);
  EXPECT_EQ(get_link("bd").reserved_mbps, kPinnedCount);
}

TEST_F(DistantHeadEnd, IsAskedUntilALinkCanShrink) {
  EXPECT_EQ(
      get_outcome(reconfigure_link("bd", [](LinkSettings& link) { link.reservable_mbps = kPinnedCount; })),
      "ok");
  EXPECT_EQ(get_outcome(reconfigure_link("bd", [](LinkSettings& link) { link.reservable_mbps = 1000; })),
            "ok");
}

// The refusal by c takes 1.3 s to arrive.
TEST_F(LateMoves, TryAnotherPathAfterARefusalOnALongPath) {
  start_network({{"ad"},
                 {"ae", 1000, 10, 160ms},
                 {"ef", 1000, 10, 160ms},
                 {"fg", 1000, 10, 160ms},
                 {"gc", 1000, 10, 160ms},
                 {"cd"},
                 {.name = "ad2", .metric = 100},
                 {.name = "dh", .srlgs = {"x"}}});
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 600, .constraints = {.exclude_srlgs = {"x"}}});
  run_for(2s);
  submit_put("c/rival", {.tail_end = "d", .bandwidth_mbps = 600});
  ASSERT_EQ(get_outcome(reconfigure_link("ad", [](LinkSettings& link) { link.srlgs = {"x"}; })), "ok");
  run_for(3s);
  EXPECT_EQ(get_path("a/t"), LinkNames{"ad2"});
  EXPECT_EQ(get_down_count("a/t"), 0);
}

}  // namespace
}  // namespace pomona

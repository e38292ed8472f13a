// Delay bounds over links whose real delay is far above the declared one.
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;

class MeasuredDelay : public Scenario {
 protected:
  static TunnelSpec make_bounded_spec(const std::string& tail_end) {
    return {.tail_end = tail_end, .bandwidth_mbps = 1, .constraints = {.max_delay = 10ms}};
  }

  void start_link_with_many_tunnels(const LinkConditions& conditions) {
    constexpr int kTunnelCount = 10'000;
    start_network({{.name = "ab", .capacity_mbps = kTunnelCount}});
    get_network().set_link_conditions("ab", conditions);
    for (int index = 1; index <= kTunnelCount; ++index) {
      submit_put("a/t" + std::to_string(index), {.tail_end = "b", .bandwidth_mbps = 1});
      if (index % 500 == 0) {
        get_network().wait_for_replies();
      }
    }
    run_for(5s);
  }
};

TEST_F(MeasuredDelay, BoundIsRefusedUntilTheLinkIsShortAgain) {
  start_network({{.name = "ab", .delay = 0ms}});
  get_network().set_link_conditions("ab", {.queueing_delay = 100ms});
  run_for(16s);

  const Reply reply = run_command("a", PreviewTunnel{.name = "voice", .spec = make_bounded_spec("b")});
  EXPECT_EQ(get_outcome(reply), "refused: max_delay");
  EXPECT_EQ(get_link("ab").delay, 0ms);
  EXPECT_THAT(get_link("ab").measured_delay,
              testing::Optional(testing::AllOf(testing::Ge(100ms), testing::Le(101ms))));

  get_network().set_link_conditions("ab", {});
  run_for(1s);
  add_tunnel("a/voice", make_bounded_spec("b"));
}

TEST_F(MeasuredDelay, OnlyATunnelWhoseBoundBreaksMovesAndIsNeverDown) {
  start_network(make_diamond());
  add_tunnel("a/voice", make_bounded_spec("d"));
  add_tunnel("a/bulk", {.tail_end = "d", .bandwidth_mbps = 1});

  get_network().set_link_conditions("bd", {.queueing_delay = 30ms});
  run_for(9s);
  EXPECT_THAT(get_path("a/voice"), ElementsAre("ab", "bd"));
  run_for(8s);

  EXPECT_THAT(get_path("a/voice"), ElementsAre("ac", "cd"));
  EXPECT_EQ(get_down_count("a/voice"), 0);
  EXPECT_THAT(get_path("a/bulk"), ElementsAre("ab", "bd"));
}

TEST_F(MeasuredDelay, LongerPathOfManyTunnelsIsAdvertisedAndExpiresNoEvidence) {
  start_link_with_many_tunnels({});
  get_network().set_link_conditions("ab", {.queueing_delay = 120ms});
  run_for(17s);

  EXPECT_GE(get_link("ab").measured_delay, 120ms);
  EXPECT_EQ(get_status("b").counters.at("relayed_links"), 1);
}

TEST_F(MeasuredDelay, AgesOnTheStreamHideNoDelay) {
  start_link_with_many_tunnels({.datagram_loss = 1});
  get_network().set_link_conditions("ab", {.queueing_delay = 60ms, .datagram_loss = 1});
  run_for(35s);  // The plans after one end's record can restart the other end's measurement.

  EXPECT_GE(get_link("ab").measured_delay, 60ms);
}

TEST_F(MeasuredDelay, LowRateIsNoDelayButDoesNotHideOne) {
  start_network({{"ab"}, {"ac"}});
  for (const auto& [link, conditions] : std::map<std::string, LinkConditions>{
           {"ab", {.rate_kbps = 64}}, {"ac", {.queueing_delay = 100ms, .rate_kbps = 2000}}}) {
    cut_link(link);
    get_network().set_link_conditions(link, conditions);
    repair_link(link);
  }
  run_for(30s);

  EXPECT_EQ(get_link("ab").measured_delay, std::nullopt);
  EXPECT_GE(get_link("ac").measured_delay, 100ms);
}

TEST_F(MeasuredDelay, FallOfTheRateIsNoDelayButDoesNotHideOne) {
  start_network({{"ab"}, {"ac"}, {"ad"}});
  for (int index = 0; index < 150; ++index) {
    submit_put("a/t" + std::to_string(index), {.tail_end = "c", .bandwidth_mbps = 1});
  }
  run_for(5s);
  get_network().set_link_conditions("ab", {.rate_kbps = 64});
  get_network().set_link_conditions("ac", {.rate_kbps = 128});
  get_network().set_link_conditions("ad", {.queueing_delay = 50ms, .rate_kbps = 128});
  run_for(60s);

  EXPECT_EQ(get_link("ab").measured_delay, std::nullopt);
  EXPECT_EQ(get_link("ac").measured_delay, std::nullopt);
  EXPECT_THAT(get_link("ad").measured_delay,
              testing::Optional(testing::AllOf(testing::Ge(50ms), testing::Le(60ms))));
}

// The jitter keeps the send window as small as that of a slow link.
TEST_F(MeasuredDelay, JitterDoesNotHideALongLink) {
  start_network({{"ab"}});
  cut_link("ab");
  repair_link("ab");
  for (int step = 0; step < 160; ++step) {
    get_network().set_link_conditions("ab", {.queueing_delay = 100ms + step * 37 % 60 * 1ms});
    run_for(100ms);
  }

  EXPECT_GE(get_link("ab").measured_delay, 100ms);
}

// The keepalives of one tick take 15 ms of CPU time at each end.
TEST_F(MeasuredDelay, KeepalivesOfParallelLinksAreNoDelay) {
  std::vector<ScenarioLink> links(200);
  for (std::size_t index = 0; index < links.size(); ++index) {
    links[index].name = "ab" + std::to_string(index);
  }
  start_network(links, {}, {.cpu_model = CpuModel{.core_count = 2, .frame_cost = 75us}});
  run_for(30s);

  for (const ScenarioLink& link : links) {
    ASSERT_EQ(get_link(link.name).measured_delay, std::nullopt);
  }
}

// Router b has no lag of its own on an idle machine, so only a's frames tell it of the overload.
TEST_F(MeasuredDelay, LateRouterMakesNoLinkLong) {
  start_network({{"ba"}});
  for (int round = 0; round < 500; ++round) {
    apply_action(PauseRouterAction{"a"});
    run_for(60ms);
    apply_action(ResumeRouterAction{"a"});
    run_for(1ms);
    ASSERT_EQ(get_link("ba").measured_delay, std::nullopt);
  }
}

}  // namespace
}  // namespace pomona

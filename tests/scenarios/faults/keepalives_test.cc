// Keepalives over links that lose, duplicate, reorder or block datagrams, and the timers of each link.
#include "core/wire/frame.pb.h"
#include "scenario.h"

namespace pomona {
namespace {

constexpr LinkTimers kFastTimers{.keepalive_interval_ms = 20, .hold_time_ms = 60};

class Keepalives : public Scenario {
 protected:
  struct Traffic {
    std::size_t frame_count = 0;
    std::size_t datagram_count = 0;
  };

  void remove_output_hook() {
    get_network().set_output_hook([](const std::string& /*router*/, Output& /*output*/) {});
  }

  Traffic measure_traffic(Duration duration) {
    Traffic traffic;
    get_network().set_output_hook([&traffic](const std::string& /*router*/, Output& output) {
      traffic.frame_count += output.link_frames.size();
      traffic.datagram_count += output.link_datagrams.size();
    });
    get_network().set_liveness_hook(
        [&traffic](const std::string& /*router*/, std::string& /*bytes*/) { ++traffic.datagram_count; });
    run_for(duration);
    remove_output_hook();
    get_network().set_liveness_hook([](const std::string& /*router*/, std::string& /*bytes*/) {});
    return traffic;
  }

  std::uint64_t get_loss_count() { return get_status("a").counters["adjacency_losses"]; }

  Duration measure_detection(const std::string& link, CutMode mode = CutMode::kSilent) {
    cut_link(link, mode);
    Duration time{};
    for (; get_link(link).is_up && time < 10s; time += 1ms) {
      run_for(1ms);
    }
    return time;
  }

  // As with protocol version 3, the liveness threads exchange nothing.
  void start_link_without_threads(const LinkTimers& timers = {}) {
    start_network({{.name = "ab", .timers = timers}});
    get_network().set_liveness_hook([](const std::string& /*router*/, std::string& bytes) { bytes.clear(); });
    run_for(3s);
  }

  // The simulator has no thread that announces stalls, so the notice follows the next keepalive on the link
  // ab.
  void announce_stall(const std::string& sender) {
    bool has_sent_notice = false;
    get_network().set_output_hook([&](const std::string& router, Output& output) {
      if (router == sender && !output.link_datagrams.empty() && !std::exchange(has_sent_notice, true)) {
        output.link_datagrams.push_back({make_link_id("ab"), ""});
      }
    });
    while (!has_sent_notice) {
      run_for(1ms);
    }
    remove_output_hook();
    run_for(2ms);
  }

  void add_tunnels(int count) {
    for (int index = 0; index < count; ++index) {
      submit_put("a/t" + std::to_string(index), {.tail_end = "b", .bandwidth_mbps = 1});
    }
    run_for(3s);
    ASSERT_EQ(get_status("a").up_tunnel_count, count);
  }
};

TEST_F(Keepalives, IdleLinkCarriesOnlyDatagramsAndSplitsALongList) {
  start_network({{"ab"}});
  add_tunnels(900);
  run_for(3s);

  const Traffic traffic = measure_traffic(10s);

  EXPECT_EQ(traffic.frame_count, 0);
  EXPECT_GE(traffic.datagram_count, 50 * (4 + 1));
  EXPECT_EQ(get_status("a").up_tunnel_count, 900);
}

TEST_F(Keepalives, LongLinkSurvivesOnePercentOfLossUnderRequests) {
  start_network({{.name = "ab", .delay = 150ms}});
  add_tunnels(1);
  get_network().set_link_conditions("ab", {.packet_loss = 0.01});

  for (int second = 0; second < 1800; ++second) {
    submit_put("a/churn", {.tail_end = "b", .bandwidth_mbps = static_cast<Mbps>(1 + second % 2)});
    run_for(1s);
  }

  EXPECT_EQ(get_loss_count(), 0);
  EXPECT_EQ(get_down_count("a/t0"), 0);
}

// The stream toward the head-end delivers nothing for as long as TCP needs to retransmit a segment.
TEST_F(Keepalives, StalledStreamOfALongPathExpiresNoEvidence) {
  start_network({{.name = "ab", .delay = 150ms},
                 {.name = "bc", .delay = 150ms},
                 {.name = "cd", .delay = 150ms},
                 {.name = "de", .delay = 150ms}});
  add_tunnel("a/t", {.tail_end = "e", .bandwidth_mbps = 1});
  run_for(10s);

  for (int round = 0; round < 20; ++round) {
    if (round % 2 == 1) {
      submit_put("a/new" + std::to_string(round), {.tail_end = "b", .bandwidth_mbps = 1});
    }
    std::vector<LinkFrame> held_frames;
    const UnixTime release_time = get_simulator().get_time() + 900ms;
    get_network().set_output_hook([&](const std::string& router, Output& output) {
      if (router != "b") {
        return;
      }
      const auto stalled = std::ranges::stable_partition(
          output.link_frames, [](const LinkFrame& frame) { return frame.link != make_link_id("ab"); });
      held_frames.insert(held_frames.end(), stalled.begin(), stalled.end());
      output.link_frames.erase(stalled.begin(), stalled.end());
      if (get_simulator().get_time() >= release_time) {
        std::ranges::move(std::exchange(held_frames, {}), std::back_inserter(output.link_frames));
      }
    });
    run_for(6s + round * 13ms);
    remove_output_hook();
  }

  EXPECT_EQ(get_down_count("a/t"), 0);
}

struct FirewallCase {
  Duration delay;
  LinkTimers timers;
};

class Firewall : public Keepalives, public testing::WithParamInterface<FirewallCase> {};

TEST_P(Firewall, MovesKeepalivesToTheStreamAndBack) {
  start_network({{.name = "ab", .delay = GetParam().delay, .timers = GetParam().timers}});
  add_tunnels(1);

  for (int round = 0; round < 8; ++round) {
    get_network().set_link_conditions("ab", {.datagram_loss = 1});
    run_for(10s);
    EXPECT_LE(measure_traffic(10s).datagram_count, 4);
    get_network().set_link_conditions("ab", {});
    run_for(12s + round * 29ms);
    EXPECT_EQ(measure_traffic(1s).frame_count, 0);
  }

  EXPECT_EQ(get_loss_count(), 0);
  EXPECT_EQ(get_down_count("a/t0"), 0);
}

INSTANTIATE_TEST_SUITE_P(Links, Firewall,
                         testing::Values(FirewallCase{1ms}, FirewallCase{200ms},
                                         FirewallCase{8ms, kFastTimers}));

// Behind the queue, every renewal is so old that the lease is already due for a poll.
TEST_F(Keepalives, FirewallAfterALongQueueEndsNoAdjacency) {
  start_network({{"ab"}});

  for (int round = 0; round < 20; ++round) {
    get_network().set_link_conditions("ab", {.queueing_delay = 230ms});
    run_for(1500ms + round * 11ms);
    get_network().set_link_conditions("ab", {.datagram_loss = 1});
    run_for(2s);
    get_network().set_link_conditions("ab", {});
    run_for(10s);
  }

  EXPECT_EQ(get_loss_count(), 0);
}

TEST_F(Keepalives, QueueAfterLostDatagramsEndsNoAdjacency) {
  start_network({{"ab"}});

  for (int round = 0; round < 210; ++round) {
    get_network().set_link_conditions("ab", {.datagram_loss = 1});
    run_for(100ms + round * 2ms);
    get_network().set_link_conditions("ab", {.queueing_delay = 249ms});
    run_for(480ms);
    get_network().set_link_conditions("ab", {});
    run_for(11s);
  }

  EXPECT_EQ(get_loss_count(), 0);
}

// Each round finds the link relayed, so the last keepalives of the loops are seconds old.
TEST_F(Keepalives, QueueAfterTheDatagramsOfTheThreadsStopEndsNoAdjacency) {
  start_network({{.name = "ab", .delay = 5ms}});

  for (int round = 0; round < 100; ++round) {
    ASSERT_EQ(get_status("a").counters["relayed_links"], 1);
    get_network().set_link_conditions("ab", {.datagram_loss = 1});
    run_for(round * 5ms);
    get_network().set_link_conditions("ab", {.queueing_delay = 249ms});
    run_for(1500ms);
    get_network().set_link_conditions("ab", {});
    run_for(65s + round * 37ms % 200ms);
  }

  EXPECT_EQ(get_loss_count(), 0);
}

TEST_F(Keepalives, FirewallTakesNoTunnelOfALongPathDown) {
  std::vector<ScenarioLink> links;
  for (char router = 'a'; router < 'z'; ++router) {
    links.push_back({.name = {router, static_cast<char>(router + 1)}});
  }
  start_network(links);
  add_tunnel("a/t", {.tail_end = "z", .bandwidth_mbps = 1});

  for (int round = 0; round < 40; ++round) {
    for (const ScenarioLink& link : links) {
      get_network().set_link_conditions(link.name, {.datagram_loss = round % 2 == 0 ? 1.0 : 0.0});
    }
    run_for(1370ms);
  }

  EXPECT_EQ(get_down_count("a/t"), 0);
}

struct LossCase {
  int router_count;
  double packet_loss;
};

class LossyRing : public Keepalives, public testing::WithParamInterface<LossCase> {};

// Each round's signaling stalls some streams, for up to 1.4 s.
TEST_P(LossyRing, KeepsEveryTunnelConfirmedUnderBurstsOfRequests) {
  const int router_count = GetParam().router_count;
  const auto get_name = [=](int index) { return "r" + std::to_string(index % router_count); };
  std::vector<ScenarioLink> links;
  links.reserve(router_count);
  for (int index = 0; index < router_count; ++index) {
    links.push_back(
        {.name = get_name(index) + "_" + get_name(index + 1), .capacity_mbps = 100'000, .delay = 2ms});
  }
  start_network(links);
  for (const ScenarioLink& link : links) {
    get_network().set_link_conditions(link.name, {.packet_loss = GetParam().packet_loss});
  }

  std::vector<std::string> tunnels;
  for (int round = 0; round < 12; ++round) {
    for (int index = 0; index < router_count; ++index) {
      for (const int distance : {2, router_count / 4, router_count / 2 - 1, router_count / 2 + 1}) {
        tunnels.push_back(get_name(index) + "/t" + std::to_string(tunnels.size()));
        submit_put(tunnels.back(), {.tail_end = get_name(index + distance), .bandwidth_mbps = 1});
      }
    }
    run_for(5s);
  }

  EXPECT_EQ(std::ranges::count_if(tunnels, [this](const auto& name) { return get_down_count(name) > 0; }), 0);
  for (const ScenarioLink& link : links) {
    get_network().set_link_conditions(link.name, {});
  }
}

INSTANTIATE_TEST_SUITE_P(Paths, LossyRing, testing::Values(LossCase{24, 0.02}, LossCase{52, 0.01}));

// The requests renew the leases, so only the missing acknowledgments reveal that the ages are lost.
TEST_F(Keepalives, AgesReturnToTheStreamOfABusyLinkIfOneDirectionDropsDatagrams) {
  start_network({{"ab"}});
  add_tunnels(1);
  get_network().set_output_hook([](const std::string& router, Output& output) {
    output.link_datagrams.resize(router == "b" ? 0 : output.link_datagrams.size());
  });

  for (int step = 0; step < 100; ++step) {
    submit_put("a/churn", {.tail_end = "b", .bandwidth_mbps = static_cast<Mbps>(1 + step % 2)});
    run_for(53ms);
  }

  EXPECT_EQ(get_down_count("a/t0"), 0);
}

TEST_F(Keepalives, DatagramsDoNotKeepAnAdjacencyWhoseStreamHasStalled) {
  allow_violations("the peer acknowledges no frame of the stream");
  allow_violations("the first frame has no hello");  // The hook drops that of the next connection too.
  start_network({{"ab"}});
  run_for(3s);
  get_network().set_output_hook(
      [](const std::string& /*router*/, Output& output) { output.link_frames.clear(); });
  set_load("ab", 500);

  run_for(3500ms);
  EXPECT_EQ(get_loss_count(), 0);
  run_for(2s);
  EXPECT_EQ(get_loss_count(), 1);
  remove_output_hook();
}

// The stream is up to 900 ms behind the datagrams, so most of them name signaling that has not arrived.
TEST_F(Keepalives, AgesThatOvertakeSignalingCountAfterIt) {
  start_network({{"ab"}});
  add_tunnels(1);
  get_network().set_link_conditions("ab", {.stream_jitter = 900ms});

  for (int step = 0; step < 200; ++step) {
    submit_put("a/churn" + std::to_string(step), {.tail_end = "b", .bandwidth_mbps = 1});
    run_for(50ms);
  }

  EXPECT_EQ(get_down_count("a/t0"), 0);
  get_network().set_link_conditions("ab", {});
}

TEST_F(Keepalives, EachLinkDetectsSilenceWithItsOwnTimers) {
  const LinkTimers slow_timers{.keepalive_interval_ms = 200, .hold_time_ms = 800};
  start_network({{.name = "ab", .timers = kFastTimers},
                 {.name = "ac", .timers = slow_timers},
                 {.name = "ad", .timers = kFastTimers}});
  run_for(3s);

  EXPECT_LE(measure_detection("ab"), 61ms);
  EXPECT_GT(measure_detection("ac"), 590ms);
  EXPECT_LE(measure_detection("ad", CutMode::kOneWay), 63ms);
}

TEST_F(Keepalives, StallNoticeSuspendsAShortHoldTimeUntilTheNextFrame) {
  start_link_without_threads(kFastTimers);

  announce_stall("b");
  apply_action(PauseRouterAction{"b"});
  run_for(400ms);
  apply_action(ResumeRouterAction{"b"});
  run_for(3s);

  EXPECT_EQ(get_loss_count(), 0);
  EXPECT_LE(measure_detection("ab"), 61ms);
}

TEST_F(Keepalives, StallNoticeExtendsALeaseByThreeSeconds) {
  start_link_without_threads();

  announce_stall("b");
  apply_action(PauseRouterAction{"b"});
  run_for(3500ms);
  EXPECT_EQ(get_loss_count(), 0);
  run_for(310ms);
  EXPECT_EQ(get_loss_count(), 1);
  apply_action(ResumeRouterAction{"b"});
}

TEST_F(Keepalives, StallNoticeDelaysNoDetectionOnceTheLinkHasWorkedAgain) {
  start_link_without_threads();

  announce_stall("b");
  run_for(410ms);

  EXPECT_LE(measure_detection("ab"), 801ms);
}

TEST_F(Keepalives, LateRouterAnnouncesLongerTimersUntilItIsOnTimeAgain) {
  start_network({{.name = "ab", .timers = kFastTimers}});
  run_for(3s);
  const std::size_t punctual_count = measure_traffic(200ms).datagram_count;

  for (const Duration pause : {35ms, 200ms, 500ms}) {
    apply_action(PauseRouterAction{"b"});
    run_for(pause);
    apply_action(ResumeRouterAction{"b"});
    run_for(5ms);
  }

  EXPECT_LT(measure_traffic(200ms).datagram_count, punctual_count * 3 / 4);
  EXPECT_EQ(get_loss_count(), 0);
  run_for(3s);
  EXPECT_LE(measure_detection("ab"), 61ms);
}

}  // namespace
}  // namespace pomona

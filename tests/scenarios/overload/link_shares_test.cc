// Each kind of payload gets a share of a link, and none ends its adjacency.
#include <fmt/core.h>

#include <numeric>

#include "scenario.h"

namespace pomona {
namespace {

class LinkShares : public Scenario {
 protected:
  void add_tunnels(const std::string& head_end, std::size_t tunnel_count, const TunnelSpec& spec) {
    constexpr std::size_t kBatchSize = 500;
    for (std::size_t index = 1; index <= tunnel_count; ++index) {
      submit_put(fmt::format("{}/customer-{:05}", head_end, index), spec);
      if (index % kBatchSize == 0 || index == tunnel_count) {
        get_network().wait_for_replies();
      }
    }
    ASSERT_EQ(get_status(head_end).up_tunnel_count, tunnel_count);
  }

  // Costs the link one adjacency loss, since its window must be measured again.
  void reconnect_link(const std::string& link, const LinkConditions& conditions) {
    cut_link(link);
    get_simulator().set_link_conditions(link, conditions);
    repair_link(link);
  }

  std::uint64_t get_loss_count(const std::string& router) {
    return get_status(router).counters.at("adjacency_losses");
  }
};

TEST_F(LinkShares, RecordsCrossALongLinkThatAlwaysHasAgesInFlight) {
  start_network({{.name = "ab", .capacity_mbps = 100'000, .delay = 110ms}, {"bc"}, {"bd"}, {"cd"}});
  add_tunnels("a", 18'000, {.tail_end = "b", .bandwidth_mbps = 1});
  run_for(3s);

  cut_link("bc");
  // A record that waits for its least share, instead of passing the ages, takes about 1 s.
  run_for(400ms);
  EXPECT_EQ(get_status("a").topology_digest, get_status("b").topology_digest);
  run_for(600ms);

  EXPECT_EQ(get_status("a").database_digest, get_status("b").database_digest);
}

TEST_F(LinkShares, RecordsCrossASlowLinkThatAgesFill) {
  allow_violations("unconfirmed");
  start_network({{.name = "ab", .capacity_mbps = 100'000, .delay = 50ms}, {"bc"}, {"bd"}, {"cd"}});
  add_tunnels("a", 1500, {.tail_end = "b", .bandwidth_mbps = 1});
  reconnect_link("ab", {.rate_kbps = 64});
  run_for(20s);

  cut_link("bc");
  run_for(3s);

  EXPECT_EQ(get_status("a").topology_digest, get_status("b").topology_digest);
  EXPECT_EQ(get_loss_count("a"), 1);
  get_simulator().set_link_conditions("ab", {});
  run_for(15s);
}

TEST_F(LinkShares, LargeRecordCrossesASlowLinkThatAgesFill) {
  allow_violations("unconfirmed");
  std::vector<ScenarioLink> links{{.name = "ab", .capacity_mbps = 100'000, .delay = 10ms}};
  for (int index = 0; index < 200; ++index) {
    links.push_back({.name = fmt::format("bc{}", index),
                     .srlgs = {fmt::format("conduit-{}", index)},
                     .admin_groups = {"red", "blue"}});
  }
  start_network(links);
  add_tunnels("a", 1500, {.tail_end = "b", .bandwidth_mbps = 1});
  reconnect_link("ab", {.queueing_delay = 60ms, .rate_kbps = 64});
  run_for(30s);

  const PendingReply reply = submit_command("b", SetDrain{{DrainKind::kRouter, "b"}, true});
  run_for(10s);

  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
  EXPECT_EQ(get_status("a").topology_digest, get_status("b").topology_digest);
  EXPECT_EQ(get_loss_count("a"), 1);
  get_simulator().set_link_conditions("ab", {});
  set_drain({DrainKind::kRouter, "b"}, false);
  run_for(15s);
}

TEST_F(LinkShares, ResvWithManyVictimsKeepsASlowAdjacency) {
  start_network({{.name = "ab", .capacity_mbps = 2000}, {.name = "bc", .capacity_mbps = 400}});
  reconnect_link("ab", {.rate_kbps = 64});
  add_tunnels("b", 400, {.tail_end = "c", .bandwidth_mbps = 1});
  run_for(10s);

  add_tunnel("a/premium", {.tail_end = "c", .bandwidth_mbps = 400, .priority = 0});
  run_for(3s);

  EXPECT_EQ(get_loss_count("a"), 1);
  EXPECT_EQ(get_down_count("a/premium"), 0);
}

// The names take 4 s on this link, so the evidence of a Resv that carried them all would have expired.
TEST_F(LinkShares, NamesOfManyVictimsTravelApartFromTheResv) {
  start_network({{.name = "ab", .capacity_mbps = 2000}, {.name = "bc", .capacity_mbps = 400}});
  reconnect_link("ab", {.rate_kbps = 64});
  for (int index = 0; index < 400; ++index) {
    submit_put(fmt::format("b/customer-{:046}", index), {.tail_end = "c", .bandwidth_mbps = 1});
  }
  run_for(10s);

  add_tunnel("a/premium", {.tail_end = "c", .bandwidth_mbps = 400, .priority = 0});
  run_for(3s);

  EXPECT_EQ(get_loss_count("a"), 1);
  EXPECT_EQ(get_down_count("a/premium"), 0);
}

// In the second case, the replies for many links travel in the direction of the inventory.
TEST_F(LinkShares, LedgerQueryOvertakesAnInventory) {
  for (const auto& [head_end, owner, full_link_count] : {std::tuple{'a', 'b', 1}, {'b', 'a', 16}}) {
    std::vector<ScenarioLink> links{
        {.name = "ab1", .capacity_mbps = 5},
        {.name = "ab2", .capacity_mbps = 100'000, .metric = 11, .srlgs = {"conduit"}}};
    for (int index = 0; index < full_link_count; ++index) {
      links.push_back({fmt::format("{}c{}", owner, index)});
    }
    start_network(links);
    reconnect_link("ab1", {.rate_kbps = 64});
    run_for(5s);
    add_tunnels("a", 3000, {.tail_end = "b", .bandwidth_mbps = 10});
    add_tunnels("b", 3000, {.tail_end = "a", .bandwidth_mbps = 10});
    for (int index = 0; index < full_link_count; ++index) {
      submit_put(fmt::format("{}/filler{}", head_end, index), {.tail_end = "c", .bandwidth_mbps = 600});
    }
    get_network().wait_for_replies();

    EXPECT_EQ(
        get_outcome(put_tunnel(fmt::format("{}/excess", head_end), {.tail_end = "c", .bandwidth_mbps = 600})),
        "refused: insufficient_bandwidth");
    get_simulator().set_link_conditions("ab1", {});
    TearDown();
  }
}

TEST_F(LinkShares, AbandonedLspsLeaveRoomForSetups) {
  start_network({{.name = "ab", .capacity_mbps = 1'000'000, .srlgs = {"conduit"}},
                 {.name = "ac", .capacity_mbps = 90},
                 {.name = "bc", .capacity_mbps = 90}});
  reconnect_link("bc", {.rate_kbps = 64});
  add_tunnels("a", 3000, {.tail_end = "b", .bandwidth_mbps = 100});
  run_for(8s);
  cut_link("ab");
  run_for(300ms);

  add_tunnels("b", 40, {.tail_end = "c", .bandwidth_mbps = 1});

  EXPECT_EQ(get_loss_count("c"), 1);
  get_simulator().set_link_conditions("bc", {});
}

TEST_F(LinkShares, CutOfALargeConduitKeepsASlowAdjacencyDownstream) {
  constexpr std::size_t kLinkCount = 250;
  std::vector<ScenarioLink> links{{"bc"}, {.name = "ac", .metric = 1000}};
  for (std::size_t index = 0; index < kLinkCount; ++index) {
    links.push_back({.name = fmt::format("ab{}", index), .capacity_mbps = 1, .srlgs = {"conduit"}});
  }
  start_network(links);
  reconnect_link("bc", {.rate_kbps = 64});
  run_for(10s);
  for (std::size_t index = 0; index < 120; ++index) {
    add_tunnel(fmt::format("a/t{}", index), {.tail_end = "c", .bandwidth_mbps = 1});
  }
  run_for(20s);

  apply_action(CutAction{{CutTargetKind::kSrlg, "conduit"}, CutMode::kSignal});
  run_for(10s);

  EXPECT_EQ(get_loss_count("c"), 1);
}

// The parameter is the number of other links, which could share a bottleneck with the slow ones.
class LongSlowLinks : public LinkShares, public testing::WithParamInterface<int> {
 protected:
  // Returns the spec of a tunnel over a line of `link_count` links that starts at a.
  TunnelSpec start_line(std::size_t link_count, Duration delay, const LinkConditions& conditions) {
    const std::string routers = "abcde";
    std::vector<ScenarioLink> links{{"ax"}};
    for (int index = 0; index < GetParam(); ++index) {
      links.push_back({fmt::format("xy{}", index)});
    }
    for (std::size_t index = 0; index < link_count; ++index) {
      links.push_back({.name = routers.substr(index, 2), .capacity_mbps = 100'000, .delay = delay});
    }
    start_network(links);
    for (const ScenarioLink& link : std::span(links).last(link_count)) {
      reconnect_link(link.name, conditions);
    }
    run_for(20s);
    return {.tail_end = routers.substr(link_count, 1), .bandwidth_mbps = 1};
  }

  // The final check traces all tunnels at once, which needs fast links.
  void TearDown() override {
    for (const TopologyLink& link : get_network().get_topology().links) {
      get_simulator().set_link_conditions(link.name, {});
    }
    run_for(40s);
    LinkShares::TearDown();
  }

  std::ptrdiff_t count_batch_failures(std::size_t tunnel_count, const TunnelSpec& spec) {
    std::vector<PendingReply> replies(tunnel_count);
    for (std::size_t index = 0; index < tunnel_count; ++index) {
      replies[index] = submit_put(fmt::format("a/customer-{:05}", index), spec);
    }
    run_for(10s);
    return std::ranges::count_if(replies, [](const PendingReply& reply) { return !reply->value(); });
  }
};

TEST_P(LongSlowLinks, IdleLinkCarriesABatchInTime) {
  EXPECT_EQ(count_batch_failures(7000, start_line(1, 200ms, {.rate_kbps = 10'000})), 0);
}

TEST_P(LongSlowLinks, LinkWithUndeclaredDelayCarriesABatchInTime) {
  allow_violations("link_delay_exceeded: link ab ");
  EXPECT_EQ(count_batch_failures(5000, start_line(1, 0ms, {.queueing_delay = 200ms, .rate_kbps = 10'000})),
            0);
}

TEST_P(LongSlowLinks, WindowOpensAgainAfterTheDelayHasRisen) {
  const TunnelSpec spec = start_line(1, 5ms, {.rate_kbps = 10'000});
  add_tunnels("a", 3000, spec);
  run_for(3s);

  ASSERT_THAT(get_network().get_violations(), testing::IsEmpty());
  allow_violations("link_delay_exceeded: link ab ");  // The checker does not know of the new delay.
  get_simulator().set_link_conditions("ab", {.queueing_delay = 195ms, .rate_kbps = 10'000});
  run_for(15s);

  EXPECT_EQ(get_status("a").up_tunnel_count, 3000);
  EXPECT_EQ(get_outcome(put_tunnel("a/new", spec)), "ok");
  EXPECT_EQ(get_loss_count("b"), 1);
}

TEST_P(LongSlowLinks, TokenBucketKeepsItsAdjacencyUnderBatchesFromBothEnds) {
  const TunnelSpec spec = start_line(1, 50ms, {.rate_kbps = 1000, .burst_bytes = 32'000});
  for (int index = 0; index < 2000; ++index) {
    submit_put(fmt::format("b/t{}", index), {.tail_end = "a", .bandwidth_mbps = 1});
  }

  EXPECT_EQ(count_batch_failures(2000, spec), 0);
  EXPECT_EQ(get_loss_count("b"), 1);
}

TEST_P(LongSlowLinks, IdleLinkBehindATokenBucketKeepsItsAdjacency) {
  for (const int rate_kbps : {64, 128}) {
    for (const int burst_bytes : {2048, 4096, 8192}) {
      start_line(1, 1ms, {.rate_kbps = rate_kbps, .burst_bytes = burst_bytes});
      run_for(1min);

      EXPECT_EQ(get_loss_count("b"), 1) << rate_kbps << " kbit/s, " << burst_bytes << " bytes";
      TearDown();
    }
  }
}

TEST_P(LongSlowLinks, IdleLinkOutlastsTheLossOfSevenEighthsOfItsRate) {
  start_line(1, 1ms, {.rate_kbps = 1000});
  get_simulator().set_link_conditions("ab", {.rate_kbps = 125});
  run_for(1min);

  EXPECT_EQ(get_loss_count("b"), 1);
}

TEST_P(LongSlowLinks, BatchLeavesOtherTunnelsConfirmed) {
  const TunnelSpec spec = start_line(4, 150ms, {.rate_kbps = 2000});
  add_tunnel("a/existing", spec);
  run_for(13s);

  EXPECT_EQ(count_batch_failures(1000, spec), 0);
  EXPECT_EQ(get_down_count("a/existing"), 0);
}

// The ages take two fifths of the rate, which is more than one window in each round trip.
TEST_P(LongSlowLinks, EvidenceLeavesRoomForSetups) {
  const TunnelSpec spec = start_line(1, 200ms, {.rate_kbps = 2000});
  add_tunnels("a", 5000, spec);
  run_for(20s);

  EXPECT_EQ(get_status("b").counters.at("overdue_age_lists"), 0);
}

INSTANTIATE_TEST_SUITE_P(OtherLinks, LongSlowLinks, testing::Values(0, 60));

TEST_F(LinkShares, LastingQueueOfOtherTrafficEndsTheAdjacency) {
  start_network({{"ab"}});
  for (Duration delay = 50ms; delay <= 900ms; delay += 50ms) {
    get_network().set_link_conditions("ab", {.queueing_delay = delay});
    run_for(300ms);
  }
  run_for(8s);

  EXPECT_FALSE(get_link("ab").is_up);
  get_network().set_link_conditions("ab", {});
}

TEST_F(LinkShares, PreemptionOnTheLongestPathIsAnsweredInTime) {
  std::vector<ScenarioLink> links{{"ef"}};
  for (const char* name : {"ab", "bc", "cd", "de"}) {
    links.push_back({.name = name, .capacity_mbps = 10'000, .delay = 180ms});
  }
  start_network(links);
  add_tunnel("a/victim", {.tail_end = "f", .bandwidth_mbps = 900});
  run_for(3s);

  EXPECT_EQ(get_outcome(put_tunnel("a/video", {.tail_end = "f", .bandwidth_mbps = 900, .priority = 0})),
            "ok");
}

struct BypassCase {
  std::int64_t rate_kbps = 0;
  std::size_t tunnel_count = 0;
  Duration path_link_delay{};
  Duration bypass_link_delay{};
};

class IdleBypass : public LinkShares {
 protected:
  std::map<ChangeCause, std::size_t> count_events_after_cut(const BypassCase& parameters) {
    const auto [rate_kbps, tunnel_count, path_link_delay, bypass_link_delay] = parameters;
    std::vector<ScenarioLink> links;
    for (const std::string name : {"ab", "bc", "cd", "eb", "ec"}) {
      links.push_back({.name = name,
                       .capacity_mbps = 10'000,
                       .delay = name.starts_with('e') ? bypass_link_delay : path_link_delay});
    }
    for (int index = 0; index < 25; ++index) {
      links.push_back({fmt::format("xb{}", index)});
    }
    start_network(links);
    for (const ScenarioLink& link : std::span(links).first(5)) {
      reconnect_link(link.name, {.rate_kbps = rate_kbps});
    }
    run_for(10s);
    add_tunnels("a", tunnel_count, {.tail_end = "d", .bandwidth_mbps = 1});
    // Its repair waits behind those of a, and its head-end sees none of them.
    add_tunnels("x", 1, {.tail_end = "d", .bandwidth_mbps = 1});
    run_for(12s);

    cut_link("bc");
    run_for(5s);

    std::map<ChangeCause, std::size_t> event_counts;
    for (std::size_t index = 0; index <= tunnel_count; ++index) {
      for (const TunnelEvent& event :
           get_events(index == 0 ? "x/customer-00001" : fmt::format("a/customer-{:05}", index))) {
        ++event_counts[event.cause];
      }
    }
    for (const ScenarioLink& link : links) {
      get_simulator().set_link_conditions(link.name, {});
    }
    run_for(40s);
    return event_counts;
  }
};

TEST_F(IdleBypass, RepairsEveryTunnelDuringSlowStart) {
  EXPECT_THAT(count_events_after_cut({10'000, 1500, 1ms, 50ms}),
              testing::ElementsAre(testing::Pair(ChangeCause::kRequest, 1501),
                                   testing::Pair(ChangeCause::kRestoration, 1501)));
}

// The repairs take so long that the evidence of some tunnels expires first.
TEST_F(IdleBypass, LateRepairsAreNotSignaledAgain) {
  EXPECT_EQ(count_events_after_cut({2000, 200, 100ms, 100ms})[ChangeCause::kLinkFailure], 0);
}

struct BottleneckCase {
  std::int64_t rate_kbps = 0;
  std::size_t tunnel_count = 0;
  Duration delay{};
  std::size_t link_count = 45;
  Duration idle_time = 10s;  // In which probes measure the links.
};

std::string make_shared_link_name(std::size_t index) {
  return fmt::format("{}{}{}", "abc"[index % 3], "xyz"[index / 3 % 3], index);
}

class SharedBottleneck : public LinkShares, public testing::WithParamInterface<BottleneckCase> {
 protected:
  // Ends 10 s after the cut that moves the tunnels onto the bottleneck.
  void restore_over_bottleneck(const BottleneckCase& bottleneck);
};

void SharedBottleneck::restore_over_bottleneck(const BottleneckCase& bottleneck) {
  const auto [rate_kbps, tunnel_count, delay, link_count, idle_time] = bottleneck;
  allow_violations("unconfirmed");
  std::vector<ScenarioLink> links;
  links.reserve(link_count);
  for (std::size_t index = 0; index < link_count; ++index) {
    links.push_back({.name = make_shared_link_name(index),
                     .capacity_mbps = static_cast<Mbps>(15 * tunnel_count / link_count),
                     .metric = 100,
                     .delay = delay});
  }
  for (const char* name : {"ab", "bc", "ac", "xy", "yz", "xz", "ax"}) {
    links.push_back({.name = name, .capacity_mbps = 1'000'000});
  }
  start_network(links);
  const LinkConditions conditions{.rate_kbps = rate_kbps, .bottleneck = std::make_shared<Bottleneck>()};
  for (const ScenarioLink& link : std::span(links).first(link_count)) {
    reconnect_link(link.name, conditions);
  }
  run_for(idle_time);
  add_tunnels("a", tunnel_count, {.tail_end = "x", .bandwidth_mbps = 10});
  run_for(3s);
  const auto count_losses = [&] { return get_loss_count("a") + get_loss_count("b") + get_loss_count("c"); };
  EXPECT_EQ(count_losses(), link_count);

  cut_link("ax");
  run_for(10s);

  EXPECT_EQ(count_losses(), link_count + 1);
}

TEST_P(SharedBottleneck, RestorationOverItKeepsEveryAdjacency) {
  restore_over_bottleneck(GetParam());
  EXPECT_EQ(get_status("a").down_tunnel_count, 0);
}

TEST_F(SharedBottleneck, RestoredTunnelsStayConfirmedWhileSetupsFillTheWindows) {
  constexpr std::size_t kTunnelCount = 2000;
  restore_over_bottleneck({1000, kTunnelCount, 1ms});
  const auto is_failure = [](const TunnelEvent& event, const TunnelEvent& next_event) {
    return event.state != TunnelState::kDown && next_event.state == TunnelState::kDown;
  };
  for (std::size_t index = 1; index <= kTunnelCount; ++index) {
    const std::vector<TunnelEvent> events = get_events(fmt::format("a/customer-{:05}", index));
    // The cut explains one.
    ASSERT_LE(
        std::inner_product(events.begin(), events.end() - 1, events.begin() + 1, 0, std::plus(), is_failure),
        1);
  }
}

TEST_F(LinkShares, LinksOfABottleneckConnectTogetherWithoutALoss) {
  constexpr std::size_t kLinkCount = 45;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    const bool is_long = seed % 2 == 0;
    std::vector<ScenarioLink> links(kLinkCount);
    for (std::size_t index = 0; index < kLinkCount; ++index) {
      links[index] = {.name = make_shared_link_name(index), .delay = is_long ? 195ms : 1ms};
    }
    start_network(links, {}, {.seed = seed});
    const LinkConditions conditions{.rate_kbps = is_long ? 3000 : 1000,
                                    .bottleneck = std::make_shared<Bottleneck>()};
    for (const ScenarioLink& link : links) {
      reconnect_link(link.name, conditions);
    }
    run_for(20s);

    EXPECT_EQ(get_loss_count("a") + get_loss_count("b") + get_loss_count("c"), kLinkCount) << "seed " << seed;
    TearDown();
  }
}

INSTANTIATE_TEST_SUITE_P(Rates, SharedBottleneck,
                         testing::Values(BottleneckCase{2000, 6000, 1ms}, BottleneckCase{1000, 2000, 1ms},
                                         BottleneckCase{1500, 3000, 100ms},
                                         BottleneckCase{10'000, 15'000, 1ms},
                                         BottleneckCase{7680, 3000, 195ms, 120, 60s}));

}  // namespace
}  // namespace pomona

#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using Preemption = Scenario;

TEST_F(Preemption, IsNotUsedWhileALongerPathHasRoom) {
  start_network(make_diamond());
  add_tunnel("a/low", {.tail_end = "d", .bandwidth_mbps = 1000});

  const TunnelResult result =
      get_tunnel_result(put_tunnel("a/high", {.tail_end = "d", .bandwidth_mbps = 1000, .priority = 0}));

  EXPECT_THAT(result.tunnel.path, ElementsAre("ac", "cd"));
  EXPECT_THAT(result.victims, IsEmpty());
}

// After a one-way cut, the router behind the link detects the failure first.
class PreemptionCascade : public Scenario, public testing::WithParamInterface<CutMode> {};
INSTANTIATE_TEST_SUITE_P(Cuts, PreemptionCascade, testing::Values(CutMode::kSilent, CutMode::kOneWay));

// The tunnel of priority N fills link N, and may otherwise use only link N + 1. A round trip takes 900 ms.
TEST_P(PreemptionCascade, ThroughAllPrioritiesConvergesInTime) {
  std::vector<ScenarioLink> links{{.name = "ac", .capacity_mbps = 9000, .delay = 150ms},
                                  {.name = "bc", .capacity_mbps = 9000, .delay = 150ms},
                                  {.name = "cd", .capacity_mbps = 9000, .delay = 150ms},
                                  {.name = "de", .capacity_mbps = 9000, .delay = 150ms}};
  std::vector<std::string> srlgs;
  for (std::uint32_t index = 0; index <= kPriorityCount; ++index) {
    srlgs.push_back("ef" + std::to_string(index));
    links.push_back({.name = srlgs.back(), .metric = 10 + index, .srlgs = {srlgs.back()}});
  }
  start_network(links);
  for (Priority priority = 0; priority < kPriorityCount; ++priority) {
    TunnelSpec spec{.tail_end = "f", .bandwidth_mbps = 800, .priority = priority};
    std::ranges::copy_if(srlgs, std::back_inserter(spec.constraints.exclude_srlgs), [&](const auto& srlg) {
      return srlg != srlgs[priority] && srlg != srlgs[priority + 1];
    });
    add_tunnel((priority % 2 == 0 ? "a/t" : "b/t") + std::to_string(priority), spec);
  }
  wait_for_convergence();

  cut_link("ef0", GetParam());
  wait_for_convergence();

  EXPECT_THAT(get_path("b/t7"), ElementsAre("bc", "cd", "de", "ef8"));
}

// While the notice travels to a, the preemption of d/large frees 900 Mbit/s on bc2.
// The cut loses the Resv and the list of victims. A refusal would promise that nothing has changed.
TEST_F(Preemption, RequestIsNotRefusedIfACutMayHideItsVictims) {
  start_network({{.name = "ab", .delay = 100ms}, {.name = "bc", .delay = 100ms}, {"cz"}});
  add_tunnel("c/victim", {.tail_end = "z", .bandwidth_mbps = 600});
  wait_for_convergence();
  const TunnelSpec spec{.tail_end = "z", .bandwidth_mbps = 600, .priority = 0};
  const PendingReply reply = submit_put("a/high", spec);
  while (get_down_count("c/victim") == 0 && !reply->has_value()) {
    run_for(10ms);
  }

  cut_link("ab");

  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "timeout");
  EXPECT_TRUE(get_tunnel("c/victim").is_up);
  EXPECT_EQ(get_outcome(put_tunnel("a/high", spec)), "refused: unreachable");
}

// "a/high" claims "a/first" on "ab", and "v/second" on "bz". The notice of "v/second" leaves b while
// "a/first" still fills "bz2".
TEST_F(Preemption, VictimUsesTheBandwidthThatAnotherVictimFrees) {
  start_network({{"ab"},
                 {.name = "bz", .srlgs = {"east"}},
                 {.name = "bz2", .metric = 20, .srlgs = {"west"}},
                 {.name = "vb", .delay = 50ms},
                 {.name = "vz", .metric = 100}});
  const Constraints east{.max_hops = 2, .exclude_srlgs = {"west"}};
  add_tunnel(
      "a/first",
      {.tail_end = "z", .bandwidth_mbps = 1000, .priority = 3, .constraints = {.exclude_srlgs = {"east"}}});
  add_tunnel("v/second", {.tail_end = "z", .bandwidth_mbps = 600, .priority = 5});
  add_tunnel("v/third", {.tail_end = "z", .bandwidth_mbps = 1000});
  wait_for_convergence();

  add_tunnel("a/high", {.tail_end = "z", .bandwidth_mbps = 1000, .priority = 0, .constraints = east});
  run_for(1s);

  EXPECT_THAT(get_path("v/second"), ElementsAre("vb", "bz2"));
  EXPECT_EQ(get_down_count("v/third"), 0);
}

TEST_F(Preemption, VictimUsesTheBandwidthThatAConcurrentPreemptionFrees) {
  start_network({{.name = "ab", .delay = 20ms},
                 {.name = "db", .delay = 2ms},
                 {.name = "bc0", .capacity_mbps = 300, .metric = 10, .srlgs = {"s0"}},
                 {.name = "bc1", .metric = 11, .srlgs = {"s1"}},
                 {.name = "bc2", .metric = 12, .srlgs = {"s2"}}});
  add_tunnel("a/victim", {.tail_end = "c", .bandwidth_mbps = 300, .priority = 5});
  add_tunnel("b/bystander", {.tail_end = "c", .bandwidth_mbps = 1000});
  add_tunnel("d/large",
             {.tail_end = "c", .bandwidth_mbps = 1000, .constraints = {.exclude_srlgs = {"s0", "s1"}}});
  wait_for_convergence();

  submit_put("b/first", {.tail_end = "c",
                         .bandwidth_mbps = 100,
                         .priority = 0,
                         .constraints = {.exclude_srlgs = {"s0", "s1"}}});
  submit_put("b/second", {.tail_end = "c",
                          .bandwidth_mbps = 300,
                          .priority = 0,
                          .constraints = {.exclude_srlgs = {"s1", "s2"}}});
  wait_for_convergence();

  EXPECT_THAT(get_path("a/victim"), ElementsAre("ab", "bc2"));
  EXPECT_THAT(get_path("b/bystander"), ElementsAre("bc1"));
}

TEST_F(Preemption, TakesTheFewestVictimsOfTheLowestPriority) {
  start_network({{.name = "ab"}, {.name = "bc"}, {.name = "db"}});
  add_tunnel("d/medium", {.tail_end = "c", .bandwidth_mbps = 400, .priority = 4});
  add_tunnel("d/small1", {.tail_end = "c", .bandwidth_mbps = 150});
  add_tunnel("d/small2", {.tail_end = "c", .bandwidth_mbps = 150});
  add_tunnel("d/large", {.tail_end = "c", .bandwidth_mbps = 300});

  const TunnelResult result =
      get_tunnel_result(put_tunnel("a/high", {.tail_end = "c", .bandwidth_mbps = 300, .priority = 0}));

  EXPECT_THAT(result.victims, ElementsAre(TunnelName{"d", "large"}));
  for (const char* tunnel : {"d/medium", "d/small1", "d/small2"}) {
    EXPECT_EQ(get_down_count(tunnel), 0) << tunnel;
  }
}

TEST_F(Preemption, VictimStaysSavedAndItsHistoryNamesThePreemptor) {
  start_network({{.name = "ab"}, {.name = "bc"}, {.name = "db"}});
  add_tunnel("d/low", {.tail_end = "c", .bandwidth_mbps = 1000});
  add_tunnel("a/high", {.tail_end = "c", .bandwidth_mbps = 1000, .priority = 0});
  wait_for_convergence();

  const TunnelView victim = get_tunnel("d/low");
  EXPECT_FALSE(victim.is_up);
  EXPECT_THAT(victim.history, testing::Contains(testing::AllOf(
                                  testing::Field(&HistoryEntry::cause, ChangeCause::kPreemption),
                                  testing::Field(&HistoryEntry::message, testing::HasSubstr("a/high")))));

  ASSERT_EQ(get_outcome(delete_tunnel("a/high")), "ok");
  run_for(2s);
  EXPECT_TRUE(get_tunnel("d/low").is_up);
}

TEST_F(Preemption, NeverTakesAnEqualPriority) {
  start_network({{.name = "ab"}});
  add_tunnel("a/first", {.tail_end = "b", .bandwidth_mbps = 1000, .priority = 3});

  EXPECT_EQ(get_outcome(put_tunnel("a/second", {.tail_end = "b", .bandwidth_mbps = 1, .priority = 3})),
            "refused: insufficient_bandwidth");
}

TEST_F(Preemption, RequestThatFailsDownstreamHarmsNoVictim) {
  start_network({{.name = "ab"}, {.name = "bc"}, {.name = "cd", .delay = 10us}});
  add_tunnel("b/low", {.tail_end = "c", .bandwidth_mbps = 1000});
  wait_for_convergence();

  // The rival fills the last link after the head-end has chosen its path.
  const PendingReply reply = submit_put("a/high", {.tail_end = "d", .bandwidth_mbps = 1000, .priority = 1});
  add_tunnel("c/rival", {.tail_end = "d", .bandwidth_mbps = 1000, .priority = 0});

  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "refused: insufficient_bandwidth");
  EXPECT_EQ(get_down_count("b/low"), 0);
}

TEST_F(Preemption, RestoresAHigherPriorityAtTheCostOfALowerOne) {
  start_network(make_diamond());
  add_tunnel("a/high", {.tail_end = "d", .bandwidth_mbps = 1000, .priority = 0});
  add_tunnel("c/low", {.tail_end = "d", .bandwidth_mbps = 1000});
  wait_for_convergence();

  cut_link("bd");
  run_for(500ms);

  EXPECT_THAT(get_path("a/high"), ElementsAre("ac", "cd"));
  EXPECT_FALSE(get_tunnel("c/low").is_up);
}

TEST_F(Preemption, RestorationPreemptsATunnelThatWasNotYetAdvertisedAtTheCut) {
  start_network(make_diamond());
  add_tunnel("a/high", {.tail_end = "d", .bandwidth_mbps = 700, .priority = 0});
  wait_for_convergence();

  add_tunnel("a/low", {.tail_end = "c", .bandwidth_mbps = 400});
  cut_link("bd");
  run_for(2s);

  EXPECT_THAT(get_path("a/high"), ElementsAre("ac", "cd"));
}

TEST_F(Preemption, IsNotUsedWhileFreedBandwidthAwaitsItsAdvertisement) {
  start_network({{.name = "ab", .capacity_mbps = 10'000}, {.name = "bc"}, {.name = "bc2", .metric = 20}});
  for (Duration phase = 0ms; phase < 1s; phase += 100ms) {
    add_tunnel("b/first", {.tail_end = "c", .bandwidth_mbps = 500, .priority = 0});
    add_tunnel("b/low", {.tail_end = "c", .bandwidth_mbps = 600});
    run_for(3s + phase);

    ASSERT_EQ(get_outcome(delete_tunnel("b/first")), "ok");
    const Reply reply = put_tunnel("a/high", {.tail_end = "c", .bandwidth_mbps = 800, .priority = 1});

    EXPECT_THAT(get_tunnel_result(reply).victims, IsEmpty()) << "phase " << phase.count() << " us";
    ASSERT_EQ(get_outcome(delete_tunnel("a/high")), "ok");
    ASSERT_EQ(get_outcome(delete_tunnel("b/low")), "ok");
    run_for(3s);
  }
}

TEST_F(Preemption, TakesNoVictimOnALinkThatADownstreamVictimFrees) {
  start_network({{.name = "ab"}, {.name = "bc"}});
  add_tunnel("a/long", {.tail_end = "c", .bandwidth_mbps = 500, .priority = 6});
  add_tunnel("a/short", {.tail_end = "b", .bandwidth_mbps = 500});
  add_tunnel("b/fixed", {.tail_end = "c", .bandwidth_mbps = 500, .priority = 0});

  const Reply reply = put_tunnel("a/high", {.tail_end = "c", .bandwidth_mbps = 500, .priority = 1});

  EXPECT_THAT(get_tunnel_result(reply).victims, ElementsAre(TunnelName{"a", "long"}));
  EXPECT_EQ(get_down_count("a/short"), 0);
}

TEST_F(Preemption, TakesNoVictimOnALinkThatAnUpstreamVictimFrees) {
  start_network({{.name = "ab"}, {.name = "bc"}});
  add_tunnel("a/long", {.tail_end = "c", .bandwidth_mbps = 500, .priority = 6});
  add_tunnel("a/fixed", {.tail_end = "b", .bandwidth_mbps = 500, .priority = 0});
  add_tunnel("b/short", {.tail_end = "c", .bandwidth_mbps = 500});

  const Reply reply = put_tunnel("a/high", {.tail_end = "c", .bandwidth_mbps = 500, .priority = 1});

  EXPECT_THAT(get_tunnel_result(reply).victims, ElementsAre(TunnelName{"a", "long"}));
  EXPECT_EQ(get_down_count("b/short"), 0);
}

TEST_F(Preemption, TakesMoreVictimsThanOneStepNotifies) {
  constexpr int kVictimCount = 5000;
  start_network({{.name = "ab", .capacity_mbps = kVictimCount},
                 {.name = "bc", .capacity_mbps = kVictimCount},
                 {.name = "db", .capacity_mbps = kVictimCount}});
  for (int index = 0; index < kVictimCount; ++index) {
    submit_put("d/t" + std::to_string(index), {.tail_end = "c", .bandwidth_mbps = 1});
  }
  get_network().wait_for_replies();
  ASSERT_EQ(get_status("d").up_tunnel_count, kVictimCount);

  add_tunnel("a/high", {.tail_end = "c", .bandwidth_mbps = kVictimCount, .priority = 0});

  EXPECT_EQ(get_status("d").down_tunnel_count, kVictimCount);
}

TEST_F(Preemption, OwnReservationIsNotPreemptible) {
  start_network({{"ab"}, {"bc"}});
  add_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 400});
  add_tunnel("b/other", {.tail_end = "c", .bandwidth_mbps = 500, .priority = 0});
  wait_for_convergence();
  const TunnelSpec spec{.tail_end = "c", .bandwidth_mbps = 800, .priority = 1};

  for (const Reply& reply : {run_command("a", PreviewTunnel{"t", spec}), put_tunnel("a/t", spec)}) {
    ASSERT_EQ(get_outcome(reply), "refused: insufficient_bandwidth");
    EXPECT_THAT(reply.error().reason->blocking_links,
                ElementsAre(BlockingLink{"bc", "b", ReasonCode::kInsufficientBandwidth, 800, 500}));
  }
}

TEST_F(Preemption, PreemptiblePartnerOnASharedLinkCountsOnce) {
  start_network({{.name = "ab", .capacity_mbps = 2000},
                 {"bz"},
                 {.name = "ac", .capacity_mbps = 400, .metric = 50},
                 {"cz"}});
  add_tunnel("b/other", {.tail_end = "z", .bandwidth_mbps = 400, .priority = 0});
  add_tunnel("a/t", {.tail_end = "z", .bandwidth_mbps = 300, .priority = 0});
  add_tunnel("a/p", {.tail_end = "z", .bandwidth_mbps = 300});
  wait_for_convergence();
  const TunnelSpec spec{
      .tail_end = "z", .bandwidth_mbps = 700, .priority = 0, .constraints = {.diverse_from = "p"}};

  EXPECT_THAT(get_outcome(run_command("a", PreviewTunnel{"t", spec})), testing::StartsWith("refused"));
  EXPECT_THAT(get_outcome(put_tunnel("a/t", spec)), testing::StartsWith("refused"));
  EXPECT_EQ(get_events("a/p").size(), 1);
}

}  // namespace
}  // namespace pomona

// The verdict on a request is right, states true values, and equals that of its preview.
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::EndsWith;

using Verdicts = Scenario;

TEST_F(Verdicts, NewTailEndAddsNoTransitToADrainedRouter) {
  start_network({{"ab"}, {"bc"}});
  add_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 100});
  set_drain({DrainKind::kRouter, "b"}, true);
  wait_for_convergence();

  EXPECT_EQ(get_outcome(put_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 100})), "refused: drained");
}

TEST_F(Verdicts, OwnReservationIsNotPreemptible) {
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

TEST_F(Verdicts, PreviewCountsTheTunnelAndItsAssumedPartnerAgainstMaxTunnels) {
  start_network(make_diamond(), {.max_tunnels = 1});
  const TunnelSpec spec{.tail_end = "d", .bandwidth_mbps = 1};
  const TunnelSpec diverse{.tail_end = "d", .bandwidth_mbps = 1, .constraints = {.diverse_from = "t"}};
  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"new", diverse, spec})), "limit_exceeded");

  add_tunnel("a/t", spec);

  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"new", spec})), "limit_exceeded");
  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"t", spec})), "ok");
}

TEST_F(Verdicts, OnlyAdmittedRequestsCountAgainstMaxTunnels) {
  start_network({{"ab"}}, {.max_tunnels = 1});

  const PendingReply large = submit_put("a/large", {.tail_end = "b", .bandwidth_mbps = 5000});
  const PendingReply first = submit_put("a/first", {.tail_end = "b", .bandwidth_mbps = 1});
  const PendingReply second = submit_put("a/second", {.tail_end = "b", .bandwidth_mbps = 1});

  EXPECT_EQ(get_outcome(wait_for_reply(large)), "refused: exceeds_capacity");
  EXPECT_EQ(get_outcome(wait_for_reply(first)), "ok");
  EXPECT_EQ(get_outcome(wait_for_reply(second)), "limit_exceeded");
}

// Seven loose hops would need eight distinct hubs between them, and the search cannot try every assignment of
// seven.
TEST_F(Verdicts, TruncatedSearchIsNoRefusal) {
  std::vector<ScenarioLink> links;
  for (const char router : std::string_view("abcdefghi")) {
    for (const char hub : std::string_view("tuvwxyz")) {
      links.push_back({.name = {router, hub}});
    }
  }
  start_network(links);
  TunnelSpec spec{.tail_end = "i", .bandwidth_mbps = 1};
  for (const char router : std::string_view("bcdefgh")) {
    spec.constraints.explicit_hops.push_back({{router}, false});
  }
  allow_violations("the error timeout");

  for (const Reply& reply : {run_command("a", PreviewTunnel{"t", spec}), put_tunnel("a/t", spec)}) {
    ASSERT_EQ(get_outcome(reply), "timeout");
    EXPECT_THAT(reply.error().message, testing::HasSubstr("effort limit"));
  }
  spec.bandwidth_mbps = 2000;
  EXPECT_THAT(get_outcome(put_tunnel("a/t", spec)), testing::StartsWith("refused"));
}

TEST_F(Verdicts, PreviewOfADecreaseKeepsThePath) {
  start_network({{.name = "az", .capacity_mbps = 500}, {"ab"}, {"bz"}});
  add_tunnel("a/t", {.tail_end = "z", .bandwidth_mbps = 600});

  const Reply reply = run_command("a", PreviewTunnel{"t", {.tail_end = "z", .bandwidth_mbps = 100}});

  EXPECT_THAT(std::get<PathPreview>(reply.value()).path, ElementsAre("ab", "bz"));
}

TEST_F(Verdicts, LeastPossibleValueOfABoundMeetsTheOtherConstraints) {
  start_network({{.name = "az", .delay = 9ms},
                 {.name = "az2", .metric = 1, .delay = 12ms},
                 {"ab"},
                 {"bz"},
                 {"bc"},
                 {.name = "ac", .delay = 4ms},
                 {.name = "cz", .delay = 4ms}});
  const auto get_message = [this](Constraints constraints) {
    return put_tunnel("a/t", {.tail_end = "z", .bandwidth_mbps = 1, .constraints = std::move(constraints)})
        .error()
        .message;
  };

  EXPECT_THAT(get_message({.max_delay = 1ms, .explicit_hops = {{"c", false}}}), EndsWith("possible is 6000"));
  EXPECT_THAT(get_message({.max_delay = 1ms, .max_hops = 1}), EndsWith("possible is 9000"));
  EXPECT_THAT(get_message({.max_hops = 1, .explicit_hops = {{"c", false}}}), EndsWith("possible is 2"));
  EXPECT_THAT(get_message({.max_delay = 7ms, .max_hops = 1, .explicit_hops = {{"c", false}}}),
              EndsWith("possible is 3"));
}

class ExcludedGroups : public Scenario {
 protected:
  void SetUp() override {
    start_network({{"ab"}, {"bc"}, {.name = "cd", .srlgs = {"duct"}}}, {.timers = {.record_max_age = 10s}});
    cut_link("bc");
    run_for(1s);
  }

  std::string put_excluding(Constraints constraints) {
    return get_outcome(
        put_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 1, .constraints = std::move(constraints)}));
  }
};

TEST_F(ExcludedGroups, IncludeOneThatALinkJoinedWhileItWasDown) {
  ASSERT_EQ(put_excluding({.exclude_admin_groups = {"flaky"}}), "invalid_request");
  ASSERT_EQ(get_outcome(reconfigure_link("bc", [](LinkSettings& link) { link.admin_groups = {"flaky"}; })),
            "ok");
  run_for(1s);

  EXPECT_EQ(put_excluding({.exclude_admin_groups = {"flaky"}}), "ok");
  ASSERT_EQ(get_outcome(reconfigure_link("bc", [](LinkSettings& link) { link.admin_groups = {}; })), "ok");
}

TEST_F(ExcludedGroups, IncludeThoseWhoseRecordsHaveAgedOut) {
  run_for(20s);

  EXPECT_EQ(put_excluding({.exclude_srlgs = {"dcut"}}), "invalid_request");
  EXPECT_EQ(put_excluding({.exclude_srlgs = {"duct"}}), "ok");
}

TEST_F(ExcludedGroups, AreNotDeniedByARouterThatHasNeverSeenTheOtherPartition) {
  run_for(20s);
  restart_router("a");
  wait_for_convergence();

  EXPECT_EQ(put_excluding({.exclude_srlgs = {"duct"}}), "not_ready");
}

TEST_F(Verdicts, GrowthFitsIntoTheOwnReservationAndThatOfThePartnerThatLeaves) {
  start_network({{"ab"}, {"bz"}, {.name = "ac", .capacity_mbps = 500, .metric = 50}, {"cz"}});
  add_tunnel("a/p", {.tail_end = "z", .bandwidth_mbps = 400});
  add_tunnel("a/q", {.tail_end = "z", .bandwidth_mbps = 400});
  wait_for_convergence();

  EXPECT_EQ(get_outcome(put_tunnel(
                "a/q", {.tail_end = "z", .bandwidth_mbps = 800, .constraints = {.diverse_from = "p"}})),
            "ok");
}

TEST_F(Verdicts, PreemptiblePartnerOnASharedLinkCountsOnce) {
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

TEST_F(Verdicts, PreviewIsRefusedAsSoonAsTheOwnersHaveReplied) {
  start_network({{"ab"}, {.name = "bc", .delay = 150ms}});
  add_tunnel("a/full", {.tail_end = "b", .bandwidth_mbps = 1000});
  const UnixTime start = get_simulator().get_time();

  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"t", {.tail_end = "b", .bandwidth_mbps = 1}})),
            "refused: insufficient_bandwidth");
  EXPECT_LT(get_simulator().get_time() - start, 20ms);
}

}  // namespace
}  // namespace pomona

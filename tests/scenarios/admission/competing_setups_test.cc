// A setup that waits does not lose its room to a later one, and a move respects every drain.
#include <gtest/gtest-spi.h>

#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;

// "a/lost" is down, and "ab3" is about to return with room for it or for "a/working".
class PostponedRestoration : public Scenario {
 protected:
  void SetUp() override {
    start_network({{.name = "ab1", .capacity_mbps = 800},
                   {.name = "ab2", .capacity_mbps = 500, .metric = 20},
                   {.name = "ab3", .capacity_mbps = 800, .metric = 30},
                   {"ac"}});
    add_tunnel("a/lost", {.tail_end = "b", .bandwidth_mbps = 600});
    add_tunnel("a/working", {.tail_end = "b", .bandwidth_mbps = 400});
    cut_link("ab3");
    cut_link("ab1");
  }

  void repair_spare_link() {
    wait_for_convergence();
    repair_link("ab3");
    run_for(500ms);
  }

  void expect_restoration() {
    wait_for_convergence();
    EXPECT_THAT(get_path("a/lost"), ElementsAre("ab3"));
  }
};

TEST_F(PostponedRestoration, PrecedesACongestionMove) {
  set_load("ab2", 200);
  repair_spare_link();
  expect_restoration();
}

TEST_F(PostponedRestoration, PrecedesACongestionMoveOfAnotherHeadEnd) {
  ASSERT_EQ(get_outcome(delete_tunnel("a/working")), "ok");
  add_tunnel("c/working", {.tail_end = "b", .bandwidth_mbps = 400});
  set_load("ab2", 200);
  repair_spare_link();
  expect_restoration();
}

TEST_F(PostponedRestoration, PrecedesTheFirstCongestionMoveOfATunnel) {
  ASSERT_EQ(get_outcome(delete_tunnel("a/working")), "ok");
  set_load("ab2", 200);
  wait_for_convergence();
  add_tunnel("c/working", {.tail_end = "b", .bandwidth_mbps = 400});
  repair_spare_link();
  expect_restoration();
}

TEST_F(PostponedRestoration, PrecedesADrainMove) {
  set_drain({DrainKind::kLink, "ab2"}, true);
  repair_spare_link();
  expect_restoration();
}

TEST_F(PostponedRestoration, PrecedesOnlyARequestThatMayNeedItsRoom) {
  repair_spare_link();

  add_tunnel("a/small", {.tail_end = "c", .bandwidth_mbps = 100});
  EXPECT_FALSE(get_tunnel("a/lost").is_up);
  EXPECT_EQ(get_outcome(put_tunnel("a/large", {.tail_end = "b", .bandwidth_mbps = 600})),
            "refused: insufficient_bandwidth");

  expect_restoration();
}

TEST_F(PostponedRestoration, PrecedesARequestOfAnotherHeadEnd) {
  repair_spare_link();

  EXPECT_EQ(get_outcome(put_tunnel("c/new", {.tail_end = "b", .bandwidth_mbps = 300})),
            "refused: insufficient_bandwidth");

  expect_restoration();
}

TEST_F(PostponedRestoration, IsNotPostponedFurtherByAnUnreachableRouter) {
  wait_for_convergence();
  apply_action(KillRouterAction{"c"});
  run_for(2s);
  repair_link("ab3");
  run_for(2500ms);

  EXPECT_THAT(get_path("a/lost"), ElementsAre("ab3"));
  apply_action(StartRouterAction{"c"});
}

// An expected failure: see journal/bugs/postponed_restoration_loses_room_to_move.md.
TEST_F(PostponedRestoration, StillLosesToARequestOfAHeadEndThatHasSeenNoFailure) {
  wait_for_convergence();
  restart_router("c");
  repair_spare_link();
  std::ignore = put_tunnel("c/new", {.tail_end = "b", .bandwidth_mbps = 300});

  EXPECT_NONFATAL_FAILURE(expect_restoration(), "a/lost");
}

using PartnerMoves = Scenario;

TEST_F(PartnerMoves, PrecedeTheRestorationOfAVictim) {
  start_network({{"ab"},
                 {.name = "ac", .capacity_mbps = 300, .srlgs = {"conduit"}},
                 {.name = "bc", .srlgs = {"conduit"}},
                 {.name = "ad", .metric = 50, .delay = 5ms},
                 {.name = "bd", .metric = 50},
                 {.name = "dc", .capacity_mbps = 400}});
  add_tunnel("a/main", {.tail_end = "c", .bandwidth_mbps = 300, .priority = 0});
  add_tunnel("b/victim", {.tail_end = "c", .bandwidth_mbps = 400});
  wait_for_convergence();

  add_tunnel(
      "a/backup",
      {.tail_end = "c", .bandwidth_mbps = 800, .priority = 0, .constraints = {.diverse_from = "main"}});
}

TEST_F(PartnerMoves, LeaveTheirRoomToTheRequestWhileItQueriesTheOwners) {
  start_network({{"ab1"},
                 {.name = "ab2", .capacity_mbps = 400, .metric = 20},
                 {.name = "ac", .delay = 50ms},
                 {.name = "cb", .capacity_mbps = 10, .delay = 50ms}});
  add_tunnel("a/main", {.tail_end = "b", .bandwidth_mbps = 400, .priority = 0});
  add_tunnel("a/victim", {.tail_end = "b", .bandwidth_mbps = 300});
  const PendingReply reply = submit_put(
      "a/backup",
      {.tail_end = "b", .bandwidth_mbps = 800, .priority = 0, .constraints = {.diverse_from = "main"}});
  while (get_events("a/main").size() == 1 && !*reply) {
    run_for(10ms);
  }

  submit_put("a/rival", {.tail_end = "b", .bandwidth_mbps = 700, .priority = 0});

  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
}

TEST_F(PartnerMoves, StartOnceBandwidthIsFreedForThem) {
  start_network({{.name = "ab1", .capacity_mbps = 400, .metric = 5},
                 {.name = "ab2", .capacity_mbps = 800},
                 {.name = "ab3", .metric = 20}});
  add_tunnel("a/filler", {.tail_end = "b", .bandwidth_mbps = 300});
  add_tunnel("a/main", {.tail_end = "b", .bandwidth_mbps = 400});
  add_tunnel("a/backup", {.tail_end = "b", .bandwidth_mbps = 600, .constraints = {.diverse_from = "main"}});
  cut_link("ab3");
  wait_for_convergence();

  ASSERT_EQ(get_outcome(delete_tunnel("a/filler")), "ok");
  run_for(1s);

  EXPECT_THAT(get_path("a/backup"), ElementsAre("ab2"));
}

TEST_F(PartnerMoves, TakeNoTunnelDownWhosePathOvertakesTheTeardown) {
  start_network({{.name = "ab", .capacity_mbps = 500, .delay = 60ms},
                 {.name = "ab2", .metric = 20},
                 {.name = "ab3", .capacity_mbps = 1, .metric = 1},
                 {"bz"},
                 {.name = "az", .metric = 50},
                 {.name = "az2", .capacity_mbps = 500, .metric = 90}});
  add_tunnel("a/main", {.tail_end = "z", .bandwidth_mbps = 500});
  add_tunnel(
      "a/backup",
      {.tail_end = "z", .bandwidth_mbps = 600, .constraints = {.max_delay = 10ms, .diverse_from = "main"}});
  wait_for_convergence();

  ASSERT_EQ(get_outcome(reconfigure_link("az", [](LinkSettings& link) { link.delay = 20ms; })), "ok");
  run_for(2s);

  EXPECT_THAT(get_path("a/backup"), ElementsAre("ab2", "bz"));
  EXPECT_EQ(get_down_count("a/backup"), 0);
  ASSERT_EQ(get_outcome(reconfigure_link("az", [](LinkSettings& link) { link.delay = 1ms; })), "ok");
}

// "a/backup" fits only on "ab1", once "a/main" has left it for "ab2".
TEST_F(PartnerMoves, ForAnotherCauseDoNotPreventARefusal) {
  start_network({{.name = "ab1", .srlgs = {"duct"}},
                 {.name = "ab2", .capacity_mbps = 500, .metric = 20, .delay = 50ms}});
  add_tunnel("a/main", {.tail_end = "b", .bandwidth_mbps = 500});
  wait_for_convergence();
  const PendingReply reply = submit_put(
      "a/backup", {.tail_end = "b", .bandwidth_mbps = 600, .constraints = {.diverse_from = "main"}});
  run_for(20ms);
  cut_link("ab2");
  set_drain({DrainKind::kLink, "ab1"}, true);
  repair_link("ab2");
  add_tunnel("a/main", {.tail_end = "b", .bandwidth_mbps = 500, .constraints = {.exclude_srlgs = {"duct"}}});

  EXPECT_THAT(get_outcome(wait_for_reply(reply)), testing::StartsWith("refused"));
}

// A batch has reserved 600 Mbit/s of "bc", and waits for its Resvs behind a slow link.
class OwnPendingSetup : public Scenario, public testing::WithParamInterface<Priority> {};

TEST_P(OwnPendingSetup, DoesNotCountTwice) {
  start_network({{"ab"}, {"bc"}, {.name = "bc2", .capacity_mbps = 2000, .metric = 20}, {"cd"}});
  add_tunnel("b/other", {.tail_end = "c", .bandwidth_mbps = 2000});
  cut_link("cd");  // The next adjacency measures its send window at the new rate.
  get_network().set_link_conditions("cd", {.rate_kbps = 64});
  repair_link("cd");
  run_for(10s);
  for (int index = 0; index < 600; ++index) {
    submit_put("a/slow" + std::to_string(index), {.tail_end = "d", .bandwidth_mbps = 1, .priority = 0});
  }
  run_for(1s);

  add_tunnel("a/new", {.tail_end = "c", .bandwidth_mbps = 400, .priority = GetParam()});

  EXPECT_EQ(get_down_count("b/other"), 0);
  run_for(5s);  // Until the batch has its verdicts. The probes of the audit share the slow link with it.
}

INSTANTIATE_TEST_SUITE_P(Priorities, OwnPendingSetup, testing::Values(0, kLowestPriority));

// The parameter is the seed, which decides the jitter of the pass.
class PostponedReoptimization : public Scenario, public testing::WithParamInterface<std::uint64_t> {};

TEST_P(PostponedReoptimization, TriesAgainAfterAnotherMoveHasFailed) {
  start_network({{.name = "ab", .delay = 100ms},
                 {"bc"},
                 {.name = "bc2", .capacity_mbps = 400, .metric = 5},
                 {.name = "ab2", .capacity_mbps = 300, .metric = 100, .delay = 100ms},
                 {.name = "ac", .capacity_mbps = 800, .metric = 100, .delay = 100ms}},
                {}, {.seed = GetParam()});
  cut_link("ab");
  cut_link("bc");
  add_tunnel("a/large", {.tail_end = "c", .bandwidth_mbps = 800});
  add_tunnel("a/small", {.tail_end = "b", .bandwidth_mbps = 300});
  add_tunnel("b/rival", {.tail_end = "c", .bandwidth_mbps = 400});
  cut_link("bc2");
  wait_for_convergence();

  repair_link("ab");
  repair_link("bc");
  wait_for_convergence();

  EXPECT_THAT(get_path("a/small"), ElementsAre("ab"));
}

TEST_P(PostponedReoptimization, FollowsTheRetryOfADrainMove) {
  start_network({{.name = "az", .capacity_mbps = 800},
                 {.name = "az2", .capacity_mbps = 800, .metric = 20},
                 {.name = "az3", .capacity_mbps = 500, .metric = 30}},
                {}, {.seed = GetParam()});
  cut_link("az2");
  add_tunnel("a/high", {.tail_end = "z", .bandwidth_mbps = 600, .priority = 0});
  add_tunnel("a/low", {.tail_end = "z", .bandwidth_mbps = 400});
  set_drain({DrainKind::kLink, "az"}, true);
  wait_for_convergence();

  repair_link("az2");
  wait_for_convergence();

  EXPECT_THAT(get_path("a/high"), ElementsAre("az2"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, PostponedReoptimization, testing::Range<std::uint64_t>(1, 5));

TEST_F(Scenario, WaitForAnUnknownGroupBlocksNoPairThatNamesEachOther) {
  start_network(make_diamond());
  const PendingReply first =
      submit_put("a/first", {.tail_end = "d",
                             .bandwidth_mbps = 1,
                             .constraints = {.exclude_srlgs = {"new"}, .diverse_from = "second"}});
  const PendingReply second = submit_put(
      "a/second", {.tail_end = "d", .bandwidth_mbps = 1, .constraints = {.diverse_from = "first"}});
  ASSERT_EQ(get_outcome(reconfigure_link("bd", [](LinkSettings& link) { link.srlgs = {"new"}; })), "ok");

  EXPECT_EQ(get_outcome(wait_for_reply(first)), "invalid_request");
  EXPECT_EQ(get_outcome(wait_for_reply(second)), "invalid_request");
  ASSERT_EQ(get_outcome(reconfigure_link("bd", [](LinkSettings& link) { link.srlgs = {}; })), "ok");
}

TEST_F(Scenario, QueuedWriteOvertakesNoneThatWaitsForMaxTunnels) {
  start_network({{"ab"}}, {.max_tunnels = 1});
  const TunnelSpec spec{.tail_end = "b", .bandwidth_mbps = 1};
  submit_put("a/t", {.tail_end = "b", .bandwidth_mbps = 1, .constraints = {.max_delay = 1us}});
  const PendingReply earlier = submit_put("a/earlier", spec);

  EXPECT_EQ(get_outcome(put_tunnel("a/t", spec)), "limit_exceeded");
  EXPECT_EQ(get_outcome(wait_for_reply(earlier)), "ok");
}

TEST_F(Scenario, QueuedDecreaseWaitsForARunningMove) {
  start_network({{.name = "ab", .delay = 150ms}, {.name = "ab2", .metric = 20, .delay = 150ms}});
  add_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 400, .priority = 0});
  for (const char* tunnel : {"a/first", "a/second"}) {
    add_tunnel(tunnel, {.tail_end = "b", .bandwidth_mbps = 600, .priority = 0});
  }
  wait_for_convergence();
  submit_put("a/t", {.tail_end = "b", .bandwidth_mbps = 500});
  const PendingReply decrease = submit_put("a/t", {.tail_end = "b", .bandwidth_mbps = 200, .priority = 0});
  run_for(1850ms);

  set_drain({DrainKind::kLink, "ab"}, true);

  EXPECT_THAT(get_tunnel_result(wait_for_reply(decrease)).tunnel.path, ElementsAre("ab2"));
}

TEST_F(Scenario, SteadyPreemptionsDelayNoRefusal) {
  start_network({{"ab"}, {.name = "xb", .delay = 60ms}, {"bz"}});
  TunnelSpec spec{.tail_end = "z", .bandwidth_mbps = 10};
  for (int index = 0; index < 100; ++index) {
    add_tunnel("x/t" + std::to_string(index), spec);
  }

  const PendingReply reply = submit_put("a/excess", spec);
  spec.priority = 0;
  for (int index = 0; !*reply; ++index) {
    submit_put("b/t" + std::to_string(index), spec);
    run_for(60ms);
  }

  EXPECT_EQ(get_outcome(**reply), "refused: insufficient_bandwidth");
}

TEST_F(Scenario, FailedDrainMoveLetsNoLowerPriorityGoFirst) {
  start_network({{.name = "ab", .capacity_mbps = 5000, .delay = 20ms},
                 {.name = "bz", .capacity_mbps = 5000},
                 {.name = "bz2", .capacity_mbps = 600, .metric = 20}});
  add_tunnel("b/first", {.tail_end = "z", .bandwidth_mbps = 500, .priority = 0});
  add_tunnel("a/high", {.tail_end = "z", .bandwidth_mbps = 80, .priority = 1});
  add_tunnel("b/low", {.tail_end = "z", .bandwidth_mbps = 80});
  add_tunnel("a/large", {.tail_end = "z", .bandwidth_mbps = 550, .priority = 1});
  wait_for_convergence();

  set_drain({DrainKind::kLink, "bz"}, true);
  wait_for_convergence();

  EXPECT_THAT(get_path("a/high"), ElementsAre("ab", "bz2"));
}

TEST_F(Scenario, PreemptingBatchSpreadsOverParallelLinks) {
  constexpr int kLinkCount = 8;
  std::vector<ScenarioLink> links{{.name = "ab", .capacity_mbps = 20'000, .delay = 80ms}};
  for (int index = 0; index < kLinkCount; ++index) {
    links.push_back({"bz" + std::to_string(index)});
  }
  start_network(links);

  for (const Priority priority : {kLowestPriority, Priority{0}}) {
    for (int index = 0; index < kLinkCount; ++index) {
      submit_put("a/t" + std::to_string((priority * kLinkCount) + index),
                 {.tail_end = "z", .bandwidth_mbps = 1000, .priority = priority});
    }
    wait_for_convergence();
  }

  for (int index = 0; index < kLinkCount; ++index) {
    EXPECT_EQ(get_events("a/t" + std::to_string(index)).at(0).setup.attempt_count, 1);
  }
}

TEST_F(Scenario, UndrainLetsNoLowerPriorityLeaveADrainFirst) {
  start_network({{.name = "ab", .capacity_mbps = 5000},
                 {"bc"},
                 {"zy"},
                 {.name = "bz", .capacity_mbps = 5000},
                 {.name = "bz2", .metric = 20}});
  add_tunnel("a/high", {.tail_end = "z", .bandwidth_mbps = 800, .priority = 0});
  add_tunnel("b/low", {.tail_end = "z", .bandwidth_mbps = 800});
  add_tunnel("a/victim", {.tail_end = "c", .bandwidth_mbps = 1000});
  add_tunnel("b/urgent", {.tail_end = "c", .bandwidth_mbps = 1000, .priority = 0});
  set_drain({DrainKind::kLink, "zy"}, true);
  wait_for_convergence();

  set_drain({DrainKind::kLink, "zy"}, false);
  run_for(100ms);
  set_drain({DrainKind::kLink, "bz"}, true);
  wait_for_convergence();

  EXPECT_THAT(get_path("a/high"), ElementsAre("ab", "bz2"));
}

TEST_F(Scenario, DrainMoveEntersNoOtherDrainedLink) {
  start_network(
      {{.name = "ab", .srlgs = {"duct"}}, {.name = "bd", .srlgs = {"duct"}}, {.name = "ad", .metric = 50}});
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});

  set_drain({DrainKind::kLink, "ad"}, true);
  set_drain({DrainKind::kSrlg, "duct"}, true);
  wait_for_convergence();

  EXPECT_THAT(get_path("a/t"), ElementsAre("ab", "bd"));
}

}  // namespace
}  // namespace pomona

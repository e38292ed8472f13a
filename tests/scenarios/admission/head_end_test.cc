// A head-end's setups in competition: with each other, with the tunnel's own LSPs, and with a slow log.
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

// The parameter is the time before the stall. At zero, the disk has yet to write the last commit index.
class UncommittedWrite : public Scenario, public testing::WithParamInterface<Duration> {
 protected:
  void SetUp() override {
    start_network({{.name = "ab"}, {.name = "bc"}, {.name = "cd"}, {.name = "ea"}});
    add_tunnel("a/saved", {.tail_end = "c", .bandwidth_mbps = 600});
    run_for(GetParam());
    get_network().set_disk_health("a", DiskHealth::kStalled);
    run_for(1ms);  // The write of a commit index begins one sync later.
  }

  // A stall that began before the write has lasted for the request timeout when the write expires.
  static std::string get_expected_error() { return GetParam() == 0ms ? "storage_failure" : "timeout"; }

  void end_stall() {
    get_network().set_disk_health("a", DiskHealth::kHealthy);
    wait_for_convergence();
  }
};

INSTANTIATE_TEST_SUITE_P(Stalls, UncommittedWrite, testing::Values(0ms, 10ms));

TEST_P(UncommittedWrite, HoldsNothingAfterItsAnswerAndIsSignaledOnceItCommits) {
  ASSERT_EQ(get_outcome(put_tunnel("a/high", {.tail_end = "c", .bandwidth_mbps = 800, .priority = 0})),
            get_expected_error());
  run_for(2s);
  EXPECT_TRUE(get_tunnel("a/saved").is_up);
  EXPECT_EQ(get_link("bc").reserved_mbps, 600);

  end_stall();
  EXPECT_TRUE(get_tunnel("a/high").is_up);
}

TEST_P(UncommittedWrite, ResizeKeepsTheOldLspUntilTheNewOneIsUp) {
  ASSERT_EQ(get_outcome(resize_tunnel("a/saved", 900)), get_expected_error());
  run_for(1s);
  EXPECT_EQ(get_link("bc").reserved_mbps, 600);

  end_stall();
  EXPECT_EQ(get_link("bc").reserved_mbps, 900);
  EXPECT_EQ(get_down_count("a/saved"), 0);
}

TEST_P(UncommittedWrite, ResizeThatNoLongerFitsIsRevertedForGood) {
  ASSERT_EQ(get_outcome(resize_tunnel("a/saved", 900)), get_expected_error());
  add_tunnel("b/rival", {.tail_end = "c", .bandwidth_mbps = 400});

  end_stall();
  EXPECT_EQ(get_down_count("a/saved"), 0);
  restart_router("a");
  wait_for_convergence();
  EXPECT_EQ(get_tunnel("a/saved").spec.bandwidth_mbps, 600);
}

class OwnLsps : public Scenario {
 protected:
  void SetUp() override {
    start_network({{.name = "ab", .delay = 20ms},
                   {.name = "bd", .delay = 20ms},
                   {.name = "ac", .metric = 20, .delay = 20ms},
                   {.name = "cd", .metric = 20, .delay = 20ms},
                   {.name = "ae", .metric = 300, .delay = 20ms},
                   {.name = "ed", .metric = 300, .delay = 20ms}});
  }
};

TEST_F(OwnLsps, RestorationDoesNotCountAgainstAResize) {
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 600});
  wait_for_convergence();

  cut_link("bd", CutMode::kSilent);

  EXPECT_THAT(get_tunnel_result(resize_tunnel("a/t", 700)).tunnel.path, ElementsAre("ac", "cd"));
}

TEST_F(OwnLsps, ReleasedBandwidthDoesNotCountAgainstAResize) {
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 900});
  wait_for_convergence();

  ASSERT_EQ(get_outcome(resize_tunnel("a/t", 600)), "ok");

  EXPECT_THAT(get_tunnel_result(resize_tunnel("a/t", 900)).tunnel.path, ElementsAre("ab", "bd"));
}

// Each tunnel needs all of ab and cd, in opposite order. The parameter is the delay of a link.
class CrossingSetups : public Scenario, public testing::WithParamInterface<Duration> {
 protected:
  void SetUp() override {
    start_network({{.name = "ab", .delay = GetParam()},
                   {.name = "bc", .delay = GetParam()},
                   {.name = "cd", .delay = GetParam()},
                   {.name = "da", .delay = GetParam()}});
  }

  const TunnelSpec from_a{
      .tail_end = "d", .bandwidth_mbps = 1000, .constraints = {.explicit_hops = {{"b"}, {"c"}}}};
  const TunnelSpec from_c{
      .tail_end = "b", .bandwidth_mbps = 1000, .constraints = {.explicit_hops = {{"d"}, {"a"}}}};
};

TEST_P(CrossingSetups, OneRequestWinsInItsFirstAttempt) {
  const PendingReply first = submit_put("a/t", from_a);
  const PendingReply second = submit_put("c/t", from_c);

  const std::array outcomes{get_outcome(wait_for_reply(first)), get_outcome(wait_for_reply(second))};

  ASSERT_THAT(outcomes, UnorderedElementsAre("ok", "refused: insufficient_bandwidth"));
  EXPECT_EQ(get_events(outcomes[0] == "ok" ? "a/t" : "c/t").back().setup.attempt_count, 1);
}

TEST_P(CrossingSetups, OneRestorationWins) {
  ASSERT_EQ(get_outcome(run_command("a", PutTunnel{.name = "t", .spec = from_a})), "ok");
  ASSERT_EQ(
      get_outcome(run_command("c", PutTunnel{.name = "t", .spec = from_c, .restore = RestoreOptions{}})),
      "ok");
  cut_link("ab");
  cut_link("cd");
  wait_for_convergence();

  repair_link("ab");
  repair_link("cd");
  run_for(3s);

  EXPECT_NE(get_tunnel("a/t").is_up, get_tunnel("c/t").is_up);
}

INSTANTIATE_TEST_SUITE_P(Delays, CrossingSetups, testing::Values(1ms, 30ms, 90ms));

using HeadEndMoves = Scenario;

TEST_F(HeadEndMoves, RequestToLeaveOneDirectionOfALinkEndsOnItsOtherDirection) {
  start_network({{"ab"}, {"bw"}, {"wc"}, {"cd"}, {.name = "ac", .metric = 20}, {.name = "bd", .metric = 20}});
  add_tunnel("a/t",
             {.tail_end = "d", .bandwidth_mbps = 400, .constraints = {.explicit_hops = {{"w", false}}}});
  ASSERT_THAT(get_path("a/t"), ElementsAre("ab", "bw", "wc", "cd"));

  ASSERT_EQ(get_outcome(reconfigure_link("bw", [](LinkSettings& link) { link.reservable_mbps = 100; })),
            "ok");
  run_for(1s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "wc", "bw", "bd"));
  EXPECT_EQ(get_events("a/t").size(), 2);
  ASSERT_EQ(get_outcome(reconfigure_link("bw", [](LinkSettings& link) { link.reservable_mbps = 1000; })),
            "ok");
}

TEST_F(HeadEndMoves, RefusedRequestLeavesItsPartnerInPlace) {
  start_network({{"ab"}, {"bz"}, {.name = "ad", .metric = 100}, {.name = "dz", .metric = 100}, {"by"}});
  add_tunnel("a/primary", {.tail_end = "z", .bandwidth_mbps = 10});
  add_tunnel("b/other", {.tail_end = "y", .bandwidth_mbps = 1000});

  const Reply reply = put_tunnel(
      "a/backup", {.tail_end = "y", .bandwidth_mbps = 10, .constraints = {.diverse_from = "primary"}});

  EXPECT_EQ(get_outcome(reply), "refused: diversity");
  EXPECT_EQ(get_events("a/primary").size(), 1);
}

TEST_F(HeadEndMoves, TunnelWithManyPartnersOnItsLastPathTriesToMoveNone) {
  start_network(make_diamond());
  add_tunnel("a/primary", {.tail_end = "d", .bandwidth_mbps = 1});
  for (int index = 0; index < 200; ++index) {
    add_tunnel("a/t" + std::to_string(index),
               {.tail_end = "d", .bandwidth_mbps = 1, .constraints = {.diverse_from = "primary"}});
  }

  cut_link("bd");
  run_for(1s);
  EXPECT_EQ(get_tunnel("a/primary").reason->code, ReasonCode::kDiversity);
  repair_link("bd");
  run_for(2s);

  EXPECT_LT(get_events("a/primary").back().setup.search_count, 50);
  EXPECT_TRUE(get_tunnel("a/primary").is_up);
}

TEST_F(HeadEndMoves, TunnelWithAnUnreachableTailEndSearchesOnlyWhenThatReturns) {
  start_network({{"ab"}, {"bc"}, {"ad"}});
  add_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 1});
  const auto count_searches_of_outage = [this](int flap_count) {
    cut_link("bc");
    run_for(5s);
    for (int index = 0; index < flap_count; ++index) {
      cut_link("ad");
      run_for(1s);
      repair_link("ad");
      run_for(5s);
    }
    repair_link("bc");
    wait_for_convergence();
    return get_events("a/t").back().setup.search_count;
  };

  EXPECT_EQ(count_searches_of_outage(5), count_searches_of_outage(0));
}

class Exclusions : public Scenario {
 protected:
  void SetUp() override {
    start_network({{.name = "ab", .srlgs = {"i84"}, .admin_groups = {"red"}}, {"ac"}, {"cb"}});
  }

  static TunnelSpec make_spec(Constraints constraints) {
    return {.tail_end = "b", .bandwidth_mbps = 100, .constraints = std::move(constraints)};
  }
};

TEST_F(Exclusions, GroupThatNoLinkHasIsRefused) {
  for (const Constraints& constraints :
       {Constraints{.exclude_srlgs = {"I84"}}, Constraints{.exclude_admin_groups = {"i84"}}}) {
    EXPECT_EQ(get_outcome(put_tunnel("a/t", make_spec(constraints))), "invalid_request");
    EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"t", make_spec(constraints)})), "invalid_request");
  }
  add_tunnel("a/t", make_spec({.exclude_admin_groups = {"red"}, .exclude_srlgs = {"i84"}}));
}

TEST_F(Exclusions, RetiredGroupStaysValidInAChangeAndInARestore) {
  const TunnelSpec spec = make_spec({.exclude_srlgs = {"i84"}});
  add_tunnel("a/t", spec);
  const auto set_srlgs = [this](const std::vector<std::string>& srlgs) {
    for (const char* router : {"a", "b"}) {
      RouterSettings settings = get_simulator().get_settings(router);
      std::ranges::find(settings.links, "ab", &LinkSettings::name)->srlgs = srlgs;
      ASSERT_EQ(get_outcome(run_command(router, Reconfigure{std::move(settings)})), "ok");
    }
    run_for(1s);
  };
  set_srlgs({});

  EXPECT_EQ(get_outcome(put_tunnel("a/new", spec)), "invalid_request");
  EXPECT_EQ(get_outcome(resize_tunnel("a/t", 200)), "ok");
  EXPECT_EQ(
      get_outcome(run_command("a", PutTunnel{.name = "old", .spec = spec, .restore = RestoreOptions{}})),
      "ok");
  set_srlgs({"i84"});
}

class Restores : public Scenario {
 protected:
  void SetUp() override { start_network(make_diamond()); }

  TunnelView restore_tunnel(const std::string& name, LinkNames path,
                            std::optional<bool> moves_unchanged = {}) {
    return get_tunnel_result(
               run_command("a", PutTunnel{.name = name,
                                          .spec = spec,
                                          .restore = RestoreOptions{std::move(path), moves_unchanged}}))
        .tunnel;
  }

  TunnelSpec spec{.tail_end = "d", .bandwidth_mbps = 600};
};

TEST_F(Restores, TryTheirPathFirstAndThenSearch) {
  EXPECT_THAT(restore_tunnel("first", {"ac", "cd"}).path, ElementsAre("ac", "cd"));
  EXPECT_THAT(restore_tunnel("second", {"ac", "cd"}).path, ElementsAre("ab", "bd"));
}

TEST_F(Restores, MoveAnUnchangedTunnelToTheirPathWithoutAWrite) {
  const TunnelView before = restore_tunnel("t", {"ab", "bd"});
  restore_tunnel("t", {"ac", "cd"});
  run_for(1s);
  EXPECT_EQ(get_tunnel("a/t").path, before.path);
  EXPECT_EQ(restore_tunnel("t", {"ac", "cd"}, /*moves_unchanged=*/true).revision, before.revision);
  run_for(1s);
  EXPECT_THAT(get_tunnel("a/t").path, ElementsAre("ac", "cd"));
  EXPECT_EQ(get_tunnel("a/t").revision, before.revision);
}

TEST_F(Restores, HoldATunnelDownForTenSecondsAfterTheLastRequest) {
  const auto hold_down = [&] {
    return get_tunnel_result(
               run_command(
                   "a", PutTunnel{.name = "t", .spec = spec, .restore = RestoreOptions{.hold_down = true}}))
        .tunnel;
  };
  const TunnelView created = hold_down();
  EXPECT_EQ(created.reason.value().code, ReasonCode::kHeldDown);
  run_for(9s);
  EXPECT_EQ(hold_down().revision, created.revision);
  run_for(9s);
  EXPECT_FALSE(get_tunnel("a/t").is_up);
  run_for(2s);
  EXPECT_THAT(get_tunnel("a/t").path, ElementsAre("ab", "bd"));

  EXPECT_EQ(hold_down().revision, created.revision);
  run_for(3s);
  EXPECT_EQ(get_link("bd").reserved_mbps, 0);
  restore_tunnel("t", {"ac", "cd"}, /*moves_unchanged=*/true);
  run_for(1s);
  EXPECT_THAT(get_tunnel("a/t").path, ElementsAre("ac", "cd"));
}

TEST_F(Restores, LeaveAnUnchangedTunnelIfTheirPathIsFullDrainedOrInvalid) {
  const auto expect_no_move = [&](const LinkNames& path) {
    restore_tunnel("t", path, /*moves_unchanged=*/true);
    run_for(3s);
    EXPECT_THAT(get_tunnel("a/t").path, ElementsAre("ab", "bd"));
  };
  spec.priority = 0;
  restore_tunnel("t", {"ab", "bd"});
  add_tunnel("a/lower", {.tail_end = "d", .bandwidth_mbps = 600});
  expect_no_move({"ac", "cd"});
  ASSERT_EQ(get_outcome(delete_tunnel("a/lower")), "ok");
  for (const LinkNames& path :
       {LinkNames{"ac"}, LinkNames{"ac", "retired"}, LinkNames{"ac", "ac", "ab", "bd"}}) {
    expect_no_move(path);
  }
  set_drain({DrainKind::kLink, "cd"}, true);
  expect_no_move({"ac", "cd"});
}

TEST_F(Restores, IgnoreAPathThatTheNetworkDoesNotHave) {
  EXPECT_THAT(restore_tunnel("t", {"ac", "retired"}).path, ElementsAre("ab", "bd"));
}

TEST_F(Restores, AreSavedAsDownIfTheyDoNotFitAndComeUpLater) {
  add_tunnel("a/first", spec);
  add_tunnel("a/second", spec);

  const TunnelView tunnel = restore_tunnel("t", {"ab", "bd"});

  EXPECT_THAT(tunnel.path, IsEmpty());
  EXPECT_EQ(tunnel.reason.value().code, ReasonCode::kInsufficientBandwidth);
  ASSERT_EQ(get_outcome(delete_tunnel("a/second")), "ok");
  run_for(2s);
  EXPECT_TRUE(get_tunnel("a/t").is_up);
}

TEST_F(Restores, DownTunnelAcceptsANewDescriptionButNoOtherChange) {
  spec.bandwidth_mbps = 2000;
  ASSERT_FALSE(restore_tunnel("t", {}).is_up);

  spec.description = "waits for an upgrade";
  EXPECT_EQ(get_tunnel_result(put_tunnel("a/t", spec)).tunnel.spec, spec);
  EXPECT_EQ(get_outcome(resize_tunnel("a/t", 1500)), "refused: exceeds_capacity");
}

// Each of two paths is 95% full. Placing the largest tunnel first would leave one without a path.
class TightPacking : public Scenario {
 protected:
  void SetUp() override {
    start_network(make_diamond());
    for (const Mbps bandwidth_mbps : {400, 300, 250, 400, 300, 250}) {
      add_tunnel("a/t" + std::to_string(++tunnel_count), {.tail_end = "d", .bandwidth_mbps = bandwidth_mbps});
    }
    wait_for_convergence();
  }

  std::size_t tunnel_count = 0;
};

TEST_F(TightPacking, SurvivesARestartOfTheTailEnd) {
  apply_action(KillRouterAction{"d"});
  run_for(3s);
  apply_action(StartRouterAction{"d"});
  wait_for_convergence();

  EXPECT_EQ(get_status("a").up_tunnel_count, tunnel_count);
}

using Previews = Scenario;

TEST_F(Previews, DoNotDelayARequestThatArrivesAfterThem) {
  start_network(make_diamond(), {}, {.slice_time = 1ms});
  std::vector<PendingReply> previews;
  previews.reserve(2000);
  for (int index = 0; index < 2000; ++index) {
    previews.push_back(submit_command("a", PreviewTunnel{"t", {.tail_end = "d", .bandwidth_mbps = 1001}}));
  }

  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 1});

  EXPECT_FALSE(previews.back()->has_value());
  EXPECT_EQ(get_outcome(wait_for_reply(previews.back())), "refused: exceeds_capacity");
}

TEST_F(TightPacking, SurvivesARestartOfTheHeadEndOnAnEmptyDisk) {
  restart_router("a", DiskChoice::kEmpty);
  wait_for_convergence();

  EXPECT_EQ(get_status("a").up_tunnel_count, tunnel_count);
}

using LargeBursts = Scenario;

// In one slice these calls would take 2 s.
TEST_F(LargeBursts, CostNoAdjacency) {
  start_network({{"ab"}}, {}, {.cpu_model = CpuModel{.core_count = 2, .frame_cost = CpuModel::Cost(100)}});
  PendingReply last_reply;
  for (int count = 0; count < 20'000; ++count) {
    last_reply = submit_command("a", DeleteTunnel{"t" + std::to_string(count)});
  }

  EXPECT_EQ(get_outcome(wait_for_reply(last_reply)), "not_found");
  EXPECT_EQ(get_status("b").counters.at("adjacency_losses"), 0);
}

class GroupCommit : public Scenario {
 protected:
  void SetUp() override { start_network({{.name = "ab"}, {.name = "bc", .delay = 20ms}, {.name = "ad"}}); }

  std::uint64_t count_commits() { return get_status("a").counters.at("log_append_batches"); }

  // Returns the replies for one tunnel to "b" and one of `far_mbps` to "c", which start in the same slice.
  std::pair<PendingReply, PendingReply> submit_batch(Mbps far_mbps) {
    return {submit_put("a/near", {.tail_end = "b", .bandwidth_mbps = 1}),
            submit_put("a/far", {.tail_end = "c", .bandwidth_mbps = far_mbps})};
  }
};

TEST_F(GroupCommit, RequestsOfOneSliceShareOneCommit) {
  const auto [near, far] = submit_batch(1);
  run_for(60ms);

  EXPECT_TRUE(near->has_value() && far->has_value());
  run_for(3s);
  EXPECT_EQ(count_commits(), 1);
}

TEST_F(GroupCommit, RequestOfALaterSliceDoesNotWait) {
  const PendingReply far = submit_put("a/far", {.tail_end = "c", .bandwidth_mbps = 1});
  run_for(2ms);
  add_tunnel("a/near", {.tail_end = "b", .bandwidth_mbps = 1});

  EXPECT_FALSE(far->has_value());
}

TEST_F(GroupCommit, RequestWithoutAPathDelaysNoOther) {
  add_tunnel("b/full", {.tail_end = "c", .bandwidth_mbps = 1000});
  run_for(2s);
  const auto [near, far] = submit_batch(500);
  run_for(20ms);

  EXPECT_TRUE(near->has_value());
  EXPECT_EQ(get_outcome(wait_for_reply(far)), "refused: insufficient_bandwidth");
}

TEST_F(GroupCommit, WaitForAStalledSetupIsBounded) {
  apply_action(PauseRouterAction{"c"});
  const auto [near, far] = submit_batch(1);
  run_for(270ms);

  EXPECT_TRUE(near->has_value());
  EXPECT_FALSE(far->has_value());
  apply_action(ResumeRouterAction{"c"});
}

// The parameter is the number of requests that can commit. A higher limit of a group lets all of the smaller
// number wait, and the larger one needs several groups.
class FullGroupCommit : public GroupCommit, public testing::WithParamInterface<int> {};

TEST_P(FullGroupCommit, DoesNotWait) {
  apply_action(PauseRouterAction{"c"});
  std::vector<PendingReply> replies;
  replies.reserve(2 * static_cast<std::size_t>(GetParam()));
  for (int index = 0; index < 2 * GetParam(); ++index) {
    replies.push_back(submit_put("a/t" + std::to_string(index),
                                 {.tail_end = index % 2 == 0 ? "b" : "c", .bandwidth_mbps = 1}));
  }
  run_for(100ms);

  // Of the requests to "b", only a group of under 512 entries may wait. Each request has at least two.
  EXPECT_GE(std::ranges::count_if(replies, [](const PendingReply& reply) { return reply->has_value(); }),
            GetParam() - (511 / 2));
  apply_action(ResumeRouterAction{"c"});
}

INSTANTIATE_TEST_SUITE_P(RequestCounts, FullGroupCommit, testing::Values(300, 600));

TEST_F(GroupCommit, DeletionAndItsPathHintShareOneCommit) {
  add_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 1});
  ASSERT_EQ(get_outcome(delete_tunnel("a/t")), "ok");
  run_for(3s);

  EXPECT_EQ(count_commits(), 2);
}

using PathHints = Scenario;

TEST_F(PathHints, AreSavedWithTheirRequest) {
  start_network(make_diamond());
  const PutTunnel put{
      .name = "t", .spec = {.tail_end = "d", .bandwidth_mbps = 1}, .restore = RestoreOptions{{"ac", "cd"}}};
  ASSERT_EQ(get_outcome(run_command("a", put)), "ok");

  restart_router("a");
  wait_for_convergence();

  const std::vector<HistoryEntry> history = get_tunnel("a/t").history;
  EXPECT_THAT(std::ranges::find(history, true, &HistoryEntry::is_up)->message,
              testing::HasSubstr("metric 60"));
}

TEST_F(PathHints, FollowARestorationWithoutChangingTheRevision) {
  start_network(make_diamond());
  add_tunnel("a/small", {.tail_end = "d", .bandwidth_mbps = 600});
  const std::uint64_t revision = get_tunnel("a/small").revision;
  cut_link("bd");
  run_for(3s);
  add_tunnel("a/large", {.tail_end = "b", .bandwidth_mbps = 700});
  repair_link("bd");
  wait_for_convergence();

  restart_router("a");
  wait_for_convergence();

  EXPECT_THAT(get_path("a/small"), ElementsAre("ac", "cd"));
  EXPECT_EQ(get_events("a/small").back().setup.search_count, 0);
  EXPECT_EQ(get_tunnel("a/small").revision, revision);
}

}  // namespace
}  // namespace pomona

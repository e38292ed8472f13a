// Protected tunnels, and node diversity.
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TunnelSpec make_protected_spec(Mbps bandwidth_mbps = 100, Priority priority = kLowestPriority) {
  return {.tail_end = "d",
          .bandwidth_mbps = bandwidth_mbps,
          .priority = priority,
          .protection = Protection::kStandby};
}

class StandbyPath : public Scenario {
 protected:
  // Three disjoint paths from a to d: over b, c and e, in ascending order of their metrics.
  void start_three_paths() {
    start_network({{"ab"}, {"bd"}, {"ac", 1000, 20}, {"cd", 1000, 20}, {"ae", 1000, 30}, {"ed", 1000, 30}});
  }

  void make_unstable(const std::string& link) {
    for (int count = 0; count < 2; ++count) {
      cut_link(link);
      run_for(500ms);
      repair_link(link);
      run_for(4s);
    }
    ASSERT_TRUE(get_link(link).is_unstable);
  }

  // The links of the active path of a/t, and after a bar those of its standby path.
  std::string get_paths() {
    const TunnelView view = get_tunnel("a/t");
    std::string text;
    for (const std::string& link : view.path) {
      text += link + " ";
    }
    text += "|";
    for (const std::string& link : view.standby_path) {
      text += " " + link;
    }
    return text;
  }
};

TEST_F(StandbyPath, RequestReservesBothPathsBeforeItsReply) {
  start_three_paths();
  const auto preview =
      std::get<PathPreview>(run_command("a", PreviewTunnel{"t", make_protected_spec()}).value());
  EXPECT_THAT(preview.path, ElementsAre("ab", "bd"));
  EXPECT_THAT(preview.standby_path, ElementsAre("ac", "cd"));
  EXPECT_EQ(get_tunnel_result(put_tunnel("a/t", make_protected_spec())).tunnel.standby_path,
            preview.standby_path);
  EXPECT_EQ(get_link("bd").reserved_mbps, 100);
  EXPECT_EQ(get_link("cd").reserved_mbps, 100);
  EXPECT_EQ(get_status("a").missing_standby_count, 0);
}

TEST_F(StandbyPath, FindsThePairThatTheShortestPathBlocks) {
  start_network({{"ab"}, {"bc"}, {"cd"}, {"ac", 1000, 40}, {"bd", 1000, 50}});
  add_tunnel("a/t", make_protected_spec());
  EXPECT_EQ(get_paths(), "ac cd | ab bd");
}

TEST_F(StandbyPath, RefusalNamesWhatThePathsWouldShare) {
  start_network({{"ab"}, {"ab2"}, {.name = "bd", .srlgs = {"duct"}}, {.name = "bd2", .srlgs = {"duct"}}});
  const Reply reply = put_tunnel("a/t", make_protected_spec());
  ASSERT_EQ(get_outcome(reply), "refused: diversity");
  EXPECT_THAT(reply.error().message, HasSubstr("would share router b, SRLG duct"));
  EXPECT_EQ(get_link("ab").peak_reserved_mbps, 0);
}

TEST_F(StandbyPath, RefusalWaitsForTheOwnersAndNotForBandwidthRecords) {
  start_network({{"ab"}, {"bd"}, {"ac"}, {"cd"}, {"de"}});
  add_tunnel("c/full", {.tail_end = "d", .bandwidth_mbps = 1000});
  wait_for_convergence();
  TunnelSpec spec = make_protected_spec();
  for (const auto& [tail_end, outcome] :
       {std::pair("d", "refused: insufficient_bandwidth"), {"e", "refused: diversity"}}) {
    spec.tail_end = tail_end;
    const UnixTime start = get_simulator().get_time();
    EXPECT_EQ(get_outcome(put_tunnel("a/t", spec)), outcome);
    EXPECT_LT(get_simulator().get_time() - start, 500ms);
  }
}

TEST_F(StandbyPath, SwitchesWhenTheNoticeArrivesAndBuildsANewStandby) {
  start_three_paths();
  add_tunnel("a/t", make_protected_spec());
  const std::uint64_t attempt_count = get_status("a").counters.at("setup_attempts");
  cut_link("bd");
  run_for(3ms);
  EXPECT_THAT(get_events("a/t").back().path, ElementsAre("ac", "cd"));
  EXPECT_EQ(get_status("a").counters.at("setup_attempts"), attempt_count);
  EXPECT_EQ(get_status("a").missing_standby_count, 1);
  EXPECT_THAT(get_tunnel("a/t").standby_reason.value().message, HasSubstr("bd"));
  run_for(500ms);
  EXPECT_EQ(get_paths(), "ac cd | ae ed");
  repair_link("bd");
  wait_for_convergence();
  EXPECT_EQ(get_paths(), "ab bd | ac cd");
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(StandbyPath, SwitchesAfterASilentFailure) {
  start_three_paths();
  add_tunnel("a/t", make_protected_spec());
  cut_link("bd", CutMode::kSilent);
  wait_for_convergence();
  EXPECT_EQ(get_paths(), "ac cd | ae ed");
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(StandbyPath, IsRestoredIfBothPathsFail) {
  start_three_paths();
  add_tunnel("a/t", make_protected_spec());
  cut_link("bd");
  cut_link("cd");
  run_for(50ms);
  EXPECT_EQ(get_paths(), "ae ed |");
  wait_for_convergence();
  EXPECT_THAT(get_tunnel("a/t").standby_reason.value().message, HasSubstr("would share router e"));
  repair_link("cd");
  wait_for_convergence();
  EXPECT_EQ(get_paths(), "ac cd | ae ed");
}

TEST_F(StandbyPath, MovesTheActivePathIfOnlyThatGivesAPair) {
  start_network({{"ab"}, {"bc"}, {"cd"}, {"ac", 1000, 40}, {"bd", 1000, 50}, {"ad", 1000, 200}});
  add_tunnel("a/t", make_protected_spec());
  ASSERT_EQ(get_paths(), "ab bc cd | ad");
  cut_link("ad");
  run_for(1s);
  EXPECT_EQ(get_paths(), "ac cd | ab bd");
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(StandbyPath, DoesNotSwitchBackToAnUnstableLink) {
  start_network(make_diamond());
  add_tunnel("a/t", make_protected_spec());
  for (int count = 0; count < 4; ++count) {
    cut_link("bd");
    run_for(200ms);
    repair_link("bd");
    run_for(800ms);
  }
  run_for(8s);
  ASSERT_TRUE(get_link("bd").is_unstable);
  EXPECT_EQ(get_paths(), "ac cd | ab bd");
  run_for(20min);
  EXPECT_EQ(get_paths(), "ab bd | ac cd");
}

TEST_F(StandbyPath, ReturnsToAStablePathBesideAShorterUnstableStandby) {
  start_three_paths();
  add_tunnel("a/t", make_protected_spec());
  make_unstable("bd");
  cut_link("cd");
  wait_for_convergence();
  ASSERT_EQ(get_paths(), "ae ed | ab bd");
  repair_link("cd");
  wait_for_convergence();
  EXPECT_EQ(get_paths(), "ac cd | ab bd");
}

TEST_F(StandbyPath, CongestionReliefMakesNoUnstableLinkActive) {
  start_network({{"ad"}, {"au"}, {"uv"}, {"vd"}, {"ud", 1000, 30}, {"av", 1000, 40}});
  make_unstable("au");
  cut_link("av");
  add_tunnel("a/t", make_protected_spec(400));
  repair_link("av");
  ASSERT_TRUE(run_command("a", SwitchTunnel{"t"}) && run_command("a", SwitchTunnel{"t"}));
  wait_for_convergence();
  ASSERT_EQ(get_paths(), "ad | au uv vd");
  set_load("ad", 900);
  wait_for_convergence();
  EXPECT_EQ(get_paths(), "av vd | au ud");
}

TEST_F(StandbyPath, PreemptionOfEitherPathLeavesTheTunnelUp) {
  start_network(make_diamond());
  add_tunnel("a/t", make_protected_spec(600));
  const TunnelSpec preemptor{
      .tail_end = "d", .bandwidth_mbps = 1000, .priority = 0, .constraints = {.max_hops = 1}};
  add_tunnel("c/p", preemptor);
  EXPECT_EQ(get_paths(), "ab bd |");
  EXPECT_EQ(get_tunnel("a/t").standby_reason.value().code, ReasonCode::kPreempted);
  ASSERT_EQ(get_outcome(delete_tunnel("c/p")), "ok");
  wait_for_convergence();
  EXPECT_EQ(get_paths(), "ab bd | ac cd");
  add_tunnel("b/p", preemptor);
  EXPECT_EQ(get_paths(), "ac cd |");
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(StandbyPath, PreemptorOfOnePathDoesNotPreferTheOther) {
  start_network({{"ab"}, {"bd"}, {"ac", 1000, 20}, {"cd", 1000, 20}, {"cb", 1000, 100}});
  add_tunnel("a/t", make_protected_spec(500, 3));
  add_tunnel("b/low", {.tail_end = "d", .bandwidth_mbps = 500, .constraints = {.max_hops = 1}});
  add_tunnel("a/high",
             {.tail_end = "c", .bandwidth_mbps = 500, .priority = 0, .constraints = {.max_hops = 1}});
  const Constraints constraints{.explicit_hops = {{"c"}, {"b"}, {"d"}}};
  const Reply reply =
      put_tunnel("a/p", {.tail_end = "d", .bandwidth_mbps = 500, .priority = 0, .constraints = constraints});
  EXPECT_THAT(get_tunnel_result(reply).victims, ElementsAre(TunnelName{"a", "t"}, TunnelName{"b", "low"}));
  EXPECT_EQ(get_paths(), "ab bd |");
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(StandbyPath, HistoryHasAnOutageOnlyForTheActivePath) {
  start_three_paths();
  add_tunnel("a/t", make_protected_spec());
  cut_link("cd");
  run_for(1s);
  cut_link("bd");
  run_for(100ms);
  const std::vector<HistoryEntry> history = get_tunnel("a/t").history;
  EXPECT_EQ(std::ranges::count(history, false, &HistoryEntry::is_up), 1);
  EXPECT_THAT(history.back().message, HasSubstr("switched to the standby path"));
}

TEST_F(StandbyPath, RequestPreemptsForItsStandbyButARebuildDoesNot) {
  start_three_paths();
  for (const char* tunnel : {"c/low", "e/low"}) {
    add_tunnel(tunnel, {.tail_end = "d", .bandwidth_mbps = 1000, .constraints = {.max_hops = 1}});
  }
  EXPECT_THAT(get_tunnel_result(put_tunnel("a/t", make_protected_spec(100, 0))).victims,
              ElementsAre(TunnelName{"c", "low"}));
  cut_link("ac");
  wait_for_convergence();
  EXPECT_EQ(get_tunnel("a/t").standby_reason.value().code, ReasonCode::kInsufficientBandwidth);
  EXPECT_EQ(get_down_count("e/low"), 0);
}

TEST_F(StandbyPath, ResizeChangesBothPathsOrNeither) {
  start_network({{"ab"}, {"bd"}, {"ac", 1000, 20}, {"cd", 500, 20}});
  add_tunnel("a/t", make_protected_spec(400));
  EXPECT_EQ(get_outcome(resize_tunnel("a/t", 500)), "ok");
  EXPECT_FALSE(resize_tunnel("a/t", 600));
  EXPECT_EQ(get_link("bd").reserved_mbps, 500);
  EXPECT_EQ(get_link("cd").reserved_mbps, 500);
  cut_link("cd");
  run_for(1s);
  EXPECT_EQ(get_outcome(resize_tunnel("a/t", 100)), "ok");
}

TEST_F(StandbyPath, ProtectionIsAddedAndRemovedOnThePresentPath) {
  start_three_paths();
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  const UnixTime path_changed = get_tunnel("a/t").path_changed;
  EXPECT_EQ(get_outcome(run_command("a", SwitchTunnel{"t"})), "invalid_request");
  ASSERT_TRUE(run_command("a", PatchTunnel{"t", {.protection = Protection::kStandby}}));
  EXPECT_EQ(get_paths(), "ab bd | ac cd");
  ASSERT_TRUE(run_command("a", PatchTunnel{"t", {.protection = Protection::kNone}}));
  EXPECT_EQ(get_paths(), "ab bd |");
  EXPECT_EQ(get_tunnel("a/t").path_changed, path_changed);
}

TEST_F(StandbyPath, RequestedSwitchLastsUntilAReoptimizationIsRequested) {
  start_three_paths();
  add_tunnel("a/t", make_protected_spec());
  EXPECT_THAT(get_tunnel_result(run_command("a", SwitchTunnel{"t"})).tunnel.path, ElementsAre("ac", "cd"));
  ASSERT_TRUE(run_command("a", RestartRouter{}));
  wait_for_convergence();
  cut_link("ed");
  run_for(1s);
  repair_link("ed");
  wait_for_convergence();
  EXPECT_EQ(get_paths(), "ac cd | ab bd");
  ASSERT_TRUE(run_command("a", ReoptimizeTunnels{}));
  wait_for_convergence();
  EXPECT_EQ(get_paths(), "ab bd | ac cd");
}

TEST_F(StandbyPath, DrainsMoveEitherPath) {
  start_three_paths();
  add_tunnel("a/t", make_protected_spec());
  set_drain({DrainKind::kRouter, "c"}, true);
  wait_for_convergence();
  EXPECT_EQ(get_paths(), "ab bd | ae ed");
  set_drain({DrainKind::kLink, "bd"}, true);
  wait_for_convergence();
  EXPECT_EQ(get_paths(), "ae ed | ab bd");
  EXPECT_EQ(get_outcome(run_command("a", SwitchTunnel{"t"})), "refused: drained");
  for (const TunnelEvent& event : get_events("a/t")) {
    EXPECT_THAT(event.standby_path, testing::Not(IsEmpty()));
  }
}

// The two ends clear their drains one after the other, so the first attempt fails.
TEST_F(StandbyPath, ReturnsBeforeTheOptionalMovesOfAnUndrain) {
  start_network({{"ad"}, {"ab"}, {"bd"}, {.name = "bd2", .metric = 50, .admin_groups = {"slow"}}});
  TunnelSpec spec = make_protected_spec(600);
  spec.constraints.exclude_admin_groups = {"slow"};
  set_drain({DrainKind::kLink, "bd"}, true);
  wait_for_convergence();
  ASSERT_TRUE(run_command("a", PutTunnel{.name = "t", .spec = spec, .restore = RestoreOptions()}));
  add_tunnel("b/bulk", {.tail_end = "d", .bandwidth_mbps = 600});
  run_for(10s);
  ASSERT_EQ(get_paths(), "ad |");
  ASSERT_THAT(get_path("b/bulk"), ElementsAre("bd2"));
  for (const char* router : {"d", "b"}) {
    ASSERT_TRUE(run_command(router, SetDrain{{DrainKind::kLink, "bd"}, false}));
    run_for(100ms);
  }
  wait_for_convergence();
  EXPECT_EQ(get_paths(), "ad | ab bd");
}

TEST_F(StandbyPath, CongestionAndACapacityChangeMoveEitherPath) {
  start_three_paths();
  add_tunnel("a/t", make_protected_spec(400));
  set_load("cd", 800);
  wait_for_convergence();
  EXPECT_EQ(get_paths(), "ab bd | ae ed");
  ASSERT_TRUE(reconfigure_link("bd", [](LinkSettings& link) { link.reservable_mbps = 100; }));
  EXPECT_EQ(get_link("bd").reserved_mbps, 0);
  EXPECT_THAT(get_tunnel("a/t").standby_path, testing::Not(IsEmpty()));
  ASSERT_TRUE(reconfigure_link("bd", [](LinkSettings& link) { link.reservable_mbps = 1000; }));
}

TEST_F(StandbyPath, RestartsKeepBothPaths) {
  start_three_paths();
  add_tunnel("a/t", make_protected_spec());
  for (const char* router : {"a", "b", "c", "d"}) {
    ASSERT_TRUE(run_command(router, RestartRouter{}));
    wait_for_convergence();
  }
  for (const TunnelEvent& event : get_events("a/t")) {
    EXPECT_THAT(event.standby_path, ElementsAre("ac", "cd"));
  }
}

TEST_F(StandbyPath, BackupAndCrashReturnToBothPaths) {
  start_three_paths();
  const RestoreOptions restore{.path = {"ac", "cd"}, .standby_path = LinkNames{"ae", "ed"}};
  ASSERT_TRUE(run_command("a", PutTunnel{"t", make_protected_spec(), std::nullopt, restore}));
  ASSERT_TRUE(get_tunnel("a/t").is_up);
  run_for(2s);
  EXPECT_EQ(get_paths(), "ac cd | ae ed");
  restart_router("a");
  wait_for_convergence();
  const std::vector<TunnelEvent> events = get_events("a/t");
  const auto build =
      std::ranges::find(events.rbegin(), events.rend(), ChangeCause::kStandby, &TunnelEvent::cause);
  EXPECT_THAT(build->standby_path, ElementsAre("ae", "ed"));
}

TEST_F(StandbyPath, RestoreTriesTheSavedStandbyDespiteAStaleDatabase) {
  start_three_paths();
  add_tunnel("e/full", {.tail_end = "d", .bandwidth_mbps = 800});
  wait_for_convergence();
  ASSERT_TRUE(delete_tunnel("e/full"));
  const RestoreOptions restore{.path = {"ab", "bd"}, .standby_path = LinkNames{"ae", "ed"}};
  ASSERT_TRUE(run_command("a", PutTunnel{"t", make_protected_spec(500), std::nullopt, restore}));
  run_for(2s);
  EXPECT_EQ(get_paths(), "ab bd | ae ed");
}

TEST_F(StandbyPath, RestoreSearchesIfTheSavedStandbyIsFull) {
  start_three_paths();
  add_tunnel("c/full", {.tail_end = "d", .bandwidth_mbps = 950});
  wait_for_convergence();
  const RestoreOptions restore{.path = {"ab", "bd"}, .standby_path = LinkNames{"ac", "cd"}};
  ASSERT_TRUE(run_command("a", PutTunnel{"t", make_protected_spec(), std::nullopt, restore}));
  run_for(2s);
  EXPECT_EQ(get_paths(), "ab bd | ae ed");
}

TEST_F(StandbyPath, CountsForTheAchievedDiversity) {
  start_network({{"ab"}, {"bd"}, {"ac", 1000, 20}, {"cd", 1000, 20}, {"ac2", 1000, 30}, {"cd2", 1000, 30}});
  add_tunnel("a/t", make_protected_spec());
  add_tunnel("a/u", {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.diverse_from = "t"}});
  ASSERT_EQ(get_paths(), "ab bd | ac cd");
  ASSERT_THAT(get_path("a/u"), ElementsAre("ac2", "cd2"));
  EXPECT_EQ(get_tunnel("a/u").achieved_diversity, Diversity::kLink);
}

TEST_F(StandbyPath, PartnerAvoidsBothPaths) {
  start_three_paths();
  add_tunnel("a/t", make_protected_spec());
  add_tunnel("a/u", {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.diverse_from = "t"}});
  EXPECT_THAT(get_path("a/u"), ElementsAre("ae", "ed"));
}

TEST_F(StandbyPath, IsBuiltOnceThePartnerDropsItsDiversity) {
  start_three_paths();
  add_tunnel("a/t", make_protected_spec());
  add_tunnel("a/u", {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.diverse_from = "t"}});
  cut_link("cd");
  wait_for_convergence();
  ASSERT_EQ(get_paths(), "ab bd |");
  ASSERT_TRUE(run_command("a", PatchTunnel{"u", {.diverse_from = ""}}));
  run_for(2s);
  EXPECT_EQ(get_paths(), "ab bd | ae ed");
}

TEST_F(StandbyPath, IsAttemptedWhileTheActivePathCannotLeaveADrain) {
  start_three_paths();
  add_tunnel("a/t", make_protected_spec());
  set_drain({DrainKind::kLink, "ed"}, true);
  for (const char* link : {"ed", "bd", "cd"}) {
    cut_link(link);
  }
  wait_for_convergence();
  repair_link("ed");
  wait_for_convergence();
  EXPECT_NE(get_tunnel("a/t").standby_reason.value().code, ReasonCode::kStarting);
}

class NodeDiversity : public Scenario {
 protected:
  // The two shortest link-diverse paths both cross b.
  void add_pair(Diversity diversity) {
    start_network({{"ab"}, {"bd"}, {"ab2", 1000, 11}, {"bd2", 1000, 11}, {"ac", 1000, 50}, {"cd", 1000, 50}});
    add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
    add_tunnel("a/u", {.tail_end = "d",
                       .bandwidth_mbps = 100,
                       .constraints = {.diverse_from = "t", .diversity = diversity}});
    EXPECT_THAT(get_path("a/u"), ElementsAre("ac", "cd"));
    EXPECT_EQ(get_tunnel("a/u").achieved_diversity, Diversity::kNode);
  }
};

TEST_F(NodeDiversity, IsPreferredAndRegained) {
  add_pair(Diversity::kLink);
  cut_link("cd");
  wait_for_convergence();
  EXPECT_EQ(get_tunnel("a/u").achieved_diversity, Diversity::kLink);
  repair_link("cd");
  wait_for_convergence();
  EXPECT_EQ(get_tunnel("a/u").achieved_diversity, Diversity::kNode);
}

TEST_F(NodeDiversity, IsRequiredOnRequest) {
  add_pair(Diversity::kNode);
  cut_link("cd");
  wait_for_convergence();
  EXPECT_EQ(get_tunnel("a/u").reason.value().code, ReasonCode::kDiversity);
  EXPECT_EQ(
      get_outcome(put_tunnel(
          "a/v", {.tail_end = "d", .bandwidth_mbps = 1, .constraints = {.diversity = Diversity::kNode}})),
      "invalid_request");
}

TEST_F(NodeDiversity, MovesThePartnerIfItIsRequired) {
  start_network({{"ab"}, {"bc"}, {"cd"}, {"ac", 1000, 40}, {"bd", 1000, 50}, {"bc2", 1000, 20}});
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  add_tunnel("a/u", {.tail_end = "d",
                     .bandwidth_mbps = 100,
                     .constraints = {.diverse_from = "t", .diversity = Diversity::kNode}});
  EXPECT_EQ(get_tunnel("a/u").achieved_diversity, Diversity::kNode);
}

}  // namespace
}  // namespace pomona

// Each checker accepts a correct history, and rejects the same history with one defect.
#include "verify/checks/history_checker.h"

#include "tests/support/diamond_topology.h"
#include "violation_matchers.h"

namespace pomona::verify {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr RouterIndex kRouterA = 0;
constexpr RouterIndex kRouterB = 1;

// Writes histories of the tunnel a/t to d.
class HistoryTest : public testing::Test {
 protected:
  HistoryTest() {
    for (DirectionIndex direction = 0; direction < graph.get_direction_count(); ++direction) {
      add_event(graph.get_direction(direction).from, AdjacencyEvent{graph.get_link(direction).name, true});
    }
    now += 60s;
  }

  void add_item(const HistoryItem& item) {
    now += 1ms;
    checker.process_item(now, item);
  }
  void add_event(RouterIndex router, const Event& event) { add_item(RouterEvent{router, event}); }
  void inject_action(const WorkloadAction& action) { add_item(InjectedActions{.actions = {action}}); }
  void cut_link(const std::string& link) { inject_action(CutAction{{CutTargetKind::kLink, link}}); }

  // The owner of a link's first direction is the router that its name starts with.
  void set_reservation(const std::string& link, Mbps bandwidth_mbps, const std::string& tunnel = "t") {
    Mbps& total_mbps = totals_mbps[link];
    total_mbps += bandwidth_mbps - std::exchange(reservations_mbps[{link, tunnel}], bandwidth_mbps);
    add_event(graph.find_router(link.substr(0, 1)).value(),
              LedgerEvent{make_link_id(link), graph.get_tunnel_id(kRouterA, tunnel), bandwidth_mbps,
                          total_mbps, 1000});
  }

  void report_up(const std::vector<std::string>& path, Mbps bandwidth_mbps = 100) {
    add_event(
        kRouterA,
        TunnelEvent{.name = "t", .state = TunnelState::kUp, .bandwidth_mbps = bandwidth_mbps, .path = path});
  }
  void report_down() {
    add_event(kRouterA, TunnelEvent{.name = "t", .cause = ChangeCause::kLinkFailure, .bandwidth_mbps = 100});
  }
  void switch_to_restored_lsp() {
    set_reservation("ac", 100);
    set_reservation("cd", 100);
    add_event(kRouterA, TunnelEvent{.name = "t",
                                    .state = TunnelState::kUp,
                                    .cause = ChangeCause::kRestoration,
                                    .bandwidth_mbps = 100,
                                    .path = {"ac", "cd"}});
  }

  void bring_up(const std::vector<std::string>& path = {"ab", "bd"}) {
    for (const std::string& link : path) {
      set_reservation(link, 100);
    }
    report_up(path);
  }

  static TunnelSpec make_spec(Mbps bandwidth_mbps) {
    return {.tail_end = "d", .bandwidth_mbps = bandwidth_mbps};
  }

  std::uint64_t send_command(const Command& command) {
    add_item(make_client_call(++call_count, kRouterA, command).value());
    return call_count;
  }
  std::uint64_t send_put(Mbps bandwidth_mbps) {
    return send_command(PutTunnel{"t", make_spec(bandwidth_mbps)});
  }
  std::uint64_t send_resize(Mbps bandwidth_mbps) {
    return send_command(PatchTunnel{"t", {.bandwidth_mbps = bandwidth_mbps}});
  }
  std::uint64_t send_delete() { return send_command(DeleteTunnel{"t"}); }

  void acknowledge_write(std::uint64_t call, Mbps bandwidth_mbps, bool is_created = false) {
    add_item(make_client_reply(call, TunnelResult{{.spec = make_spec(bandwidth_mbps)}, is_created}));
  }
  void acknowledge_delete(std::uint64_t call) { add_item(make_client_reply(call, Done{})); }
  void fail_call(std::uint64_t call, ErrorCode code) {
    add_item(make_client_reply(call, make_error(code, "error")));
  }
  // A pause of the head-end explains the error.
  void time_out_call(std::uint64_t call) {
    inject_action(PauseRouterAction{"a"});
    inject_action(ResumeRouterAction{"a"});
    fail_call(call, ErrorCode::kTimeout);
  }
  void refuse_call(std::uint64_t call) {
    add_item(make_client_reply(
        call, tl::unexpected(CommandError{ErrorCode::kRefused, "refused", Reason{.message = "full"}})));
  }
  void save_tunnel(Mbps bandwidth_mbps) { acknowledge_write(send_put(bandwidth_mbps), bandwidth_mbps, true); }

  // 0 lists no tunnel.
  void list_tunnels(Mbps bandwidth_mbps, bool is_baseline = false) {
    add_item(TunnelsSnapshot{
        kRouterA, now + 1ms,
        std::vector(bandwidth_mbps == 0 ? 0 : 1, TunnelView{.name = "t", .spec = make_spec(bandwidth_mbps)}),
        is_baseline});
  }

  void sweep_digests(RouterDigests digests_of_b) {
    add_item(DigestSweep{now, {RouterDigests{1, 1}, digests_of_b, RouterDigests{1, 1}, std::nullopt}});
  }

  std::vector<Violation> finish_history() {
    checker.finish_history(now + 60s);
    return log.get_violations();
  }

  const NetworkGraph graph{make_diamond_topology()};
  ViolationLog log;
  HistoryChecker checker{graph, {}, log};
  UnixTime now{1000s};
  std::uint64_t call_count = 0;
  std::map<std::string, Mbps> totals_mbps;
  std::map<std::pair<std::string, std::string>, Mbps> reservations_mbps;
};

using OverbookingTest = HistoryTest;
using UpMeansUpTest = HistoryTest;
using SavedRequestsTest = HistoryTest;
using OneMapTest = HistoryTest;

TEST_F(OverbookingTest, FindsATransientExcess) {
  set_reservation("ab", 600, "first");
  set_reservation("ab", 400, "second");
  EXPECT_THAT(log.get_violations(), IsEmpty());
  set_reservation("ab", 401, "second");
  set_reservation("ab", 0, "first");
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P1", "sum to 1001")));
}

TEST_F(OverbookingTest, DoesNotTrustTheReportedTotal) {
  set_reservation("ab", 600, "first");
  totals_mbps["ab"] = 0;
  set_reservation("ab", 600, "second");
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P1", "sum to 1200")));
}

TEST_F(OverbookingTest, ResumesItsSumsFromTheSnapshotAfterAGap) {
  add_item(EventGap{kRouterA});
  totals_mbps["ab"] = 500;
  set_reservation("ab", 100);
  add_item(LinksSnapshot{
      kRouterA,
      now + 1ms,
      {{.name = "ab", .reserved_mbps = 600, .reservations = {{{"a", "lost"}, 500}, {{"a", "t"}, 100}}}}});
  set_reservation("ab", 200);
  EXPECT_THAT(log.get_violations(), IsEmpty());
  totals_mbps["ab"] -= 500;
  set_reservation("ab", 300);
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P1", "sum to 800")));
}

class StandbyTest : public HistoryTest {
 protected:
  StandbyTest() {
    for (const char* link : {"ab", "bd", "ac", "cd"}) {
      set_reservation(link, 100);
    }
    report_paths({"ac", "cd"});
  }

  void report_paths(const std::vector<std::string>& standby_path) {
    add_event(kRouterA, TunnelEvent{.name = "t",
                                    .state = TunnelState::kUp,
                                    .cause = ChangeCause::kStandby,
                                    .bandwidth_mbps = 100,
                                    .priority = 0,
                                    .path = {"ab", "bd"},
                                    .standby_path = standby_path});
  }
};

TEST_F(StandbyTest, AcceptsALossThatIsReportedInTime) {
  cut_link("cd");
  report_paths({});
  EXPECT_THAT(finish_history(), IsEmpty());
}

TEST_F(StandbyTest, FindsAStandbyOverAFailedLink) {
  cut_link("cd");
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P3", "the standby path of a/t is reported up")));
}

TEST_F(StandbyTest, FindsAStandbyWithoutItsReservation) {
  set_reservation("cd", 0);
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P3", "cd from c reserves 0")));
}

TEST_F(StandbyTest, FindsAStandbyThatIsNotDiverse) {
  report_paths({"ab", "bd"});
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("constraint", "is not a diverse path")));
}

TEST_F(StandbyTest, FindsALossWithoutACause) {
  report_paths({});
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("liveness", "lost its standby path")));
}

TEST_F(StandbyTest, GivesWayOnlyToADownTunnelThatHasUsedItsLink) {
  const auto lose_standby_beside_tunnel = [&](const std::string& name, const std::string& link) {
    TunnelEvent event{
        .name = name, .state = TunnelState::kUp, .bandwidth_mbps = 800, .priority = 0, .path = {link}};
    set_reservation(link, 800, name);
    add_event(kRouterA, event);
    inject_action(KillRouterAction{"a"});
    set_reservation(link, 0, name);
    inject_action(StartRouterAction{"a"});
    for (const char* own_link : {"ab", "ac"}) {
      set_reservation(own_link, 100);
    }
    report_paths({"ac", "cd"});
    add_event(kRouterA,
              TunnelEvent{.name = name, .cause = ChangeCause::kStart, .bandwidth_mbps = 950, .priority = 0});
    now += 20s;
    report_paths({});
    now += 20s;
    add_event(kRouterA, TunnelEvent{.name = name, .state = TunnelState::kDeleted});
  };
  lose_standby_beside_tunnel("blocked", "ac");
  EXPECT_THAT(log.get_violations(), IsEmpty());
  lose_standby_beside_tunnel("unrelated", "ab");
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("liveness", "lost its standby path")));
}

TEST_F(StandbyTest, FindsAMissedSwitch) {
  cut_link("bd");
  report_down();
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("liveness", "went down despite its standby path")));
}

TEST_F(UpMeansUpTest, AcceptsMakeBeforeBreak) {
  bring_up();
  bring_up({"ac", "cd"});
  set_reservation("ab", 0);
  set_reservation("bd", 0);
  EXPECT_THAT(finish_history(), IsEmpty());
}

TEST_F(UpMeansUpTest, FindsBreakBeforeMake) {
  bring_up();
  set_reservation("bd", 0);
  bring_up({"ac", "cd"});
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P3", "bd from b reserves 0")));
}

TEST_F(UpMeansUpTest, FindsATunnelReportedUpBeforeItsLastReservation) {
  set_reservation("ab", 100);
  report_up({"ab", "bd"});
  set_reservation("bd", 100);
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P3", "bd from b reserves 0")));
}

TEST_F(UpMeansUpTest, FindsAPathThatIsNotConnected) {
  report_up({"ab", "cd"});
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P3", "form no path")));
}

TEST_F(UpMeansUpTest, AllowsTwoSecondsAfterACut) {
  bring_up();
  cut_link("bd");
  set_reservation("bd", 0);
  now += 1990ms;
  report_down();
  EXPECT_THAT(finish_history(), IsEmpty());
}

TEST_F(UpMeansUpTest, FindsALateReaction) {
  bring_up();
  cut_link("bd");
  now += 2010ms;
  report_down();
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P3", "failed 2000 ms ago")));
}

// The lab confirms a cut of bd 400 ms after its issue.
class LateCutTest : public HistoryTest {
 protected:
  std::vector<Violation> react_to_cut(std::optional<Duration> reported_delay, Duration reaction_time) {
    bring_up();
    cut_link("bd");
    const LinkIndex link = get_link_index(graph.find_direction(kRouterB, "bd").value());
    LateActions::LinkTimes exact_times;
    if (reported_delay) {
      exact_times[link] = now + *reported_delay;
    }
    log.finish_action(log.begin_action(now, "the cut", {link}, /*is_failure=*/true), now + 400ms,
                      exact_times);
    now += reaction_time;
    report_down();
    return finish_history();
  }
};

TEST_F(LateCutTest, DeadlineRunsFromTheReportedTime) {
  EXPECT_THAT(react_to_cut(300ms, 2290ms), IsEmpty());
}

TEST_F(LateCutTest, LateConfirmationDoesNotExtendTheDeadline) {
  EXPECT_THAT(react_to_cut(300ms, 2310ms), ElementsAre(is_violation("P3", "failed 2000 ms ago")));
}

TEST_F(LateCutTest, ReactionBetweenTheBoundsOfTheDeadlineHasNoVerdict) {
  EXPECT_THAT(react_to_cut(std::nullopt, 2390ms), ElementsAre(is_violation("testbed", "no verdict")));
}

TEST_F(LateCutTest, ReactionAfterBothBoundsIsTheRoutersViolation) {
  EXPECT_THAT(react_to_cut(std::nullopt, 2410ms), ElementsAre(is_violation("P3", "is reported up")));
}

TEST_F(UpMeansUpTest, FlappingDoesNotExtendTheDeadline) {
  bring_up();
  for (int flap = 0; flap < 4; ++flap) {
    cut_link("bd");
    set_reservation("bd", 0);
    inject_action(RepairAction{{CutTargetKind::kLink, "bd"}});
    now += 1s;
  }
  report_down();
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P3", "bd from b reserves 0")));
}

TEST_F(UpMeansUpTest, RestartOfATransitRouterLosesItsReservations) {
  bring_up();
  inject_action(KillRouterAction{"b"});
  inject_action(StartRouterAction{"b"});
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P3", "bd from b reserves 0")));
}

TEST_F(UpMeansUpTest, PausedHeadEndMustReportRightAfterItResumes) {
  for (const Duration reaction_time : {Duration(10ms), Duration(700ms)}) {
    EXPECT_THAT(log.get_violations(), IsEmpty());
    bring_up();
    inject_action(PauseRouterAction{"a"});
    now += 1s;
    set_reservation("bd", 0);
    now += 9s;
    inject_action(ResumeRouterAction{"a"});
    now += reaction_time;
    report_down();
  }
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P3", "bd from b reserves 0")));
}

// The router b pauses for 1.5 s, and the link bd is cut after 1 s of that.
class CutDuringPauseTest : public HistoryTest {
 protected:
  void start_faults() {
    bring_up();
    inject_action(PauseRouterAction{"b"});
    now += 1s;
    cut_link("bd");
    now += 500ms;
  }
  void resume_and_report_down(Duration after_cut) {
    inject_action(ResumeRouterAction{"b"});
    now += after_cut - 510ms;
    set_reservation("ab", 0);
    report_down();
  }
};

TEST_F(CutDuringPauseTest, DeadlineCountsFromTheCutIfThePauseEndsWithoutALoss) {
  start_faults();
  resume_and_report_down(1990ms);
  EXPECT_THAT(finish_history(), IsEmpty());
}

TEST_F(CutDuringPauseTest, FindsALateReactionToTheCut) {
  start_faults();
  resume_and_report_down(2020ms);
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P3", "failed 2000 ms ago")));
}

TEST_F(CutDuringPauseTest, DeadlineCountsFromThePauseIfItEndsAnAdjacency) {
  start_faults();
  add_event(graph.find_router("d").value(), AdjacencyEvent{"bd", false});
  resume_and_report_down(1100ms);
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P3", "failed 2000 ms ago")));
}

TEST_F(CutDuringPauseTest, DeadlineCountsFromThePauseIfAReservationEndsDuringIt) {
  start_faults();
  set_reservation("ab", 0);
  resume_and_report_down(1100ms);
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P3", "ab from a reserves 0")));
}

TEST_F(UpMeansUpTest, DoesNotJudgeAHopWhoseEventsWereLost) {
  add_item(EventGap{kRouterB});
  set_reservation("ab", 100);
  report_up({"ab", "bd"});
  EXPECT_THAT(finish_history(), IsEmpty());
}

TEST_F(UpMeansUpTest, ToleratesOnlyTheConfiguredClockSkew) {
  HistoryChecker tolerant(graph, {.timestamp_tolerance = 5ms}, log);
  const TunnelId id = graph.get_tunnel_id(kRouterA, "t");
  for (const auto& [link, skew] : {std::pair("ab", 4ms), std::pair("ac", 6ms)}) {
    now += 1s;
    tolerant.process_item(
        now, RouterEvent{
                 kRouterA,
                 TunnelEvent{.name = "t", .state = TunnelState::kUp, .bandwidth_mbps = 100, .path = {link}}});
    tolerant.process_item(now + skew,
                          RouterEvent{kRouterA, LedgerEvent{make_link_id(link), id, 100, 100, 1000}});
  }
  EXPECT_THAT(log.get_violations(), ElementsAre(is_violation("P3", "ac from a")));
}

TEST_F(UpMeansUpTest, FindsARerouteThatBreaksAConstraint) {
  const auto call = send_command(
      PutTunnel{"t", {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.exclude_srlgs = {"south"}}}});
  bring_up();
  time_out_call(call);
  now += 3s;
  bring_up({"ac", "cd"});
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("constraint", "exclude_srlgs")));
}

TEST_F(SavedRequestsTest, FindsALostAdd) {
  save_tunnel(100);
  list_tunnels(100);
  list_tunnels(0);
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P2", "a/t is absent")));
}

TEST_F(SavedRequestsTest, FindsALostAddThatALaterDeletionWouldHide) {
  save_tunnel(100);
  fail_call(send_delete(), ErrorCode::kNotFound);
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P2", "found the tunnel absent")));
}

TEST_F(SavedRequestsTest, FindsALostResize) {
  save_tunnel(100);
  acknowledge_write(send_resize(200), 200);
  list_tunnels(100);
  EXPECT_THAT(finish_history(),
              ElementsAre(is_violation("P2",
                                       "a/t is saved with bandwidth_mbps 100, but the calls imply that it is "
                                       "saved with bandwidth_mbps 200")));
}

TEST_F(SavedRequestsTest, NamesTheFieldsThatDiffer) {
  save_tunnel(100);
  TunnelSpec spec = make_spec(100);
  spec.constraints.max_hops = 3;
  spec.description = "old";
  add_item(TunnelsSnapshot{kRouterA, now + 1ms, {{.name = "t", .spec = spec}}});
  EXPECT_THAT(finish_history(),
              ElementsAre(is_violation(
                  "P2", R"(a/t is saved with description "old", max_hops 3, but the calls imply )"
                        R"(that it is saved with description "", max_hops null)")));
}

TEST_F(SavedRequestsTest, KeepsALateViolationAfterManyOfAnotherKind) {
  save_tunnel(100);
  for (int count = 0; count < 60; ++count) {
    fail_call(send_put(5000), ErrorCode::kRefused);
  }
  list_tunnels(0);
  ASSERT_THAT(finish_history(), SizeIs(ViolationLog::kDefaultLimitPerKind + 1));
  EXPECT_THAT(log.get_violations().back(), is_violation("P2", "a/t is absent"));
  EXPECT_EQ(log.get_total_count(), 61);
}

TEST_F(SavedRequestsTest, FindsAnUndoneDeletion) {
  list_tunnels(100, true);
  acknowledge_delete(send_delete());
  list_tunnels(100);
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P2", "imply that it is absent")));
}

TEST_F(SavedRequestsTest, UnknownOutcomeMayGoEitherWayUntilALaterWrite) {
  save_tunnel(100);
  time_out_call(send_resize(200));
  list_tunnels(100);
  list_tunnels(200);
  acknowledge_write(send_resize(300), 300);
  EXPECT_THAT(log.get_violations(), IsEmpty());
  list_tunnels(200);
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P2", "a/t is saved with bandwidth_mbps 200")));
}

TEST_F(SavedRequestsTest, ConcurrentCallsMayApplyInEitherOrder) {
  const auto resize = send_resize(200);
  const auto put = send_put(100);
  acknowledge_write(resize, 200);
  acknowledge_write(put, 100, true);
  list_tunnels(200);
  EXPECT_THAT(finish_history(), IsEmpty());
}

TEST_F(SavedRequestsTest, FindsARefusalThatTookEffect) {
  save_tunnel(100);
  const auto resize = send_resize(200);
  set_reservation("ab", 200);
  set_reservation("bd", 200);
  report_up({"ab", "bd"}, 200);
  refuse_call(resize);
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P2", "refused, but took effect"),
                                            is_violation("P2", "had room throughout")));
}

TEST_F(SavedRequestsTest, FindsARefusalWithoutAReason) {
  fail_call(send_put(5000), ErrorCode::kRefused);
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P2", "without a reason")));
}

TEST_F(SavedRequestsTest, FindsARequestLeftWaitingUnlessItsHeadEndIsPaused) {
  const auto call = send_put(100);
  inject_action(PauseRouterAction{"a"});
  now += 20s;
  inject_action(ResumeRouterAction{"a"});
  acknowledge_write(call, 100, true);
  send_resize(200);
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P2", "the change of a/t got no answer")));
}

TEST_F(SavedRequestsTest, AnAnswerIsLateOnlyByTheTimeThatTheClientDidNotCause) {
  for (const Duration client_delay : {3001ms, 3000ms}) {
    const auto call = send_delete();
    now += 10s;
    add_item(ClientReply{.number = call, .error = ErrorCode::kNotFound, .client_delay = client_delay});
  }
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P2", "got its answer after 7001 ms")));
}

TEST_F(SavedRequestsTest, BandwidthThatAPreemptionHoldsIsNotRoom) {
  const auto set_claim = [&](Mbps claimed_mbps) {
    add_event(kRouterB, LedgerEvent{make_link_id("bd"), TunnelId{1}, 0, 500, 1000, claimed_mbps});
  };
  cut_link("cd");
  set_reservation("bd", 500, "victim");
  set_claim(500);
  const auto call = send_put(100);
  set_claim(0);
  refuse_call(call);
  EXPECT_THAT(checker.get_requests().get_needless_refusals(), IsEmpty());
  refuse_call(send_put(100));
  EXPECT_THAT(checker.get_requests().get_needless_refusals(), SizeIs(1));
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P2", "a path had room throughout")));
}

TEST_F(SavedRequestsTest, CountsOnlyRefusalsOfRequestsThatFitThroughout) {
  cut_link("cd");
  const auto call = send_put(600);
  set_reservation("bd", 500, "other");
  set_reservation("bd", 0, "other");
  refuse_call(call);
  EXPECT_THAT(checker.get_requests().get_needless_refusals(), IsEmpty());
  refuse_call(send_put(600));
  EXPECT_THAT(checker.get_requests().get_needless_refusals(), SizeIs(1));
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P2", "a path had room throughout")));
}

TEST_F(OneMapTest, FindsDifferentDatabasesAfterTenQuietSeconds) {
  cut_link("ab");
  now += 9s;
  sweep_digests({2, 2});
  now += 1s;
  sweep_digests({2, 1});
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P4", "2 database digests")));
}

TEST_F(OneMapTest, RequiresOnlyOneTopologyUnderChurn) {
  save_tunnel(100);
  sweep_digests({2, 1});
  sweep_digests({2, 2});
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P4", "2 topology digests")));
}

TEST_F(OneMapTest, PartitionsMayDiffer) {
  inject_action(CutAction{{CutTargetKind::kSrlg, "north"}});
  now += 11s;
  sweep_digests({2, 2});
  EXPECT_THAT(finish_history(), IsEmpty());
}

TEST_F(HistoryTest, CountsEachAdjacencyLossWithoutAFaultOnce) {
  cut_link("ac");
  add_event(kRouterA, AdjacencyEvent{"ac", false, "loss of signal"});
  add_event(kRouterA, AdjacencyEvent{"ab", false, "lease expired"});
  add_event(kRouterB, AdjacencyEvent{"ab", false, "closed"});
  EXPECT_THAT(checker.get_causes().get_adjacency_losses(),
              ElementsAre(testing::Field(&Finding::message, "ab from a: lease expired")));
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("liveness", "no fault explains the loss of ab")));
}

TEST_F(HistoryTest, FindsAnOutageWithoutAFault) {
  bring_up();
  report_down();
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("liveness", "a/t lost its path")));
}

TEST_F(HistoryTest, SwitchToARestoredLspIsAnOutageThatNeedsAFault) {
  bring_up();
  switch_to_restored_lsp();
  bring_up();
  cut_link("bd");
  set_reservation("bd", 0);
  switch_to_restored_lsp();
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("liveness", "a/t lost its path")));
  EXPECT_EQ(checker.get_findings().outage_count, 2);
}

TEST_F(HistoryTest, TunnelMayKeepItsReservationWhileDownAndReturnOnIt) {
  bring_up();
  cut_link("bd");
  now += 1900ms;
  report_down();
  inject_action(RepairAction{{CutTargetKind::kLink, "bd"}});
  report_up({"ab", "bd"});
  EXPECT_THAT(finish_history(), IsEmpty());
}

TEST_F(HistoryTest, LossMayPrecedeItsFaultByTheClockSkew) {
  HistoryChecker tolerant(graph, {.timestamp_tolerance = 5ms}, log);
  for (const auto& [link, peer, skew] :
       {std::tuple("ab", kRouterB, 4ms), std::tuple("ac", RouterIndex{2}, 6ms)}) {
    now += 1s;
    tolerant.process_item(now, RouterEvent{kRouterA, AdjacencyEvent{link, true}});
    tolerant.process_item(now, RouterEvent{peer, AdjacencyEvent{link, true}});
    tolerant.process_item(now, RouterEvent{kRouterA, AdjacencyEvent{link, false}});
    tolerant.process_item(now + skew, InjectedActions{.actions = {CutAction{{CutTargetKind::kLink, link}}}});
  }
  EXPECT_THAT(log.get_violations(), ElementsAre(is_violation("liveness", "loss of ac")));
}

TEST_F(HistoryTest, FindsATimeoutAndAnAlarmWithoutAFault) {
  fail_call(send_put(100), ErrorCode::kTimeout);
  add_event(kRouterB, AlarmEvent{"replica_unresponsive", "a"});
  EXPECT_THAT(finish_history(), ElementsAre(is_violation("P2", "no fault explains the error timeout"),
                                            is_violation("liveness", "b raised the alarm")));
}

TEST_F(HistoryTest, OnlyAPartnersMoveDuringTheCallExplainsATimeoutThatNamesIt) {
  const auto move_tunnel = [&](const std::string& name, const std::string& link) {
    set_reservation(link, 100, name);
    add_event(kRouterA, TunnelEvent{.name = name,
                                    .state = TunnelState::kUp,
                                    .cause = ChangeCause::kDiversity,
                                    .bandwidth_mbps = 100,
                                    .path = {link}});
  };
  const auto is_explained = [&](const std::string& name, const std::vector<std::string>& links,
                                const std::string& message) {
    move_tunnel(name, "ab");
    const std::size_t violation_count = log.get_total_count();
    const std::uint64_t call = send_command(
        PutTunnel{"t", {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.diverse_from = "u"}}});
    for (const std::string& link : links) {
      move_tunnel(name, link);
    }
    add_item(make_client_reply(call, make_error(ErrorCode::kTimeout, message)));
    return log.get_total_count() == violation_count;
  };
  const std::string message = "the path was lost while the partner moved out of its way";
  EXPECT_TRUE(is_explained("u", {"ac"}, message));
  EXPECT_FALSE(is_explained("u", {}, message));
  EXPECT_FALSE(is_explained("u", {"ac", "ab"}, message));
  EXPECT_FALSE(is_explained("unrelated", {"ac"}, message));
  EXPECT_FALSE(is_explained("u", {"ac"}, "another cause"));
}

TEST_F(HistoryTest, FindsADiversePairThatSharesALinkBetweenTwoListings) {
  send_command(
      PutTunnel{"t", {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.diverse_from = "u"}}});
  set_reservation("ab", 100, "u");
  add_event(kRouterA,
            TunnelEvent{.name = "u", .state = TunnelState::kUp, .bandwidth_mbps = 100, .path = {"ab"}});
  bring_up();
  bring_up({"ac", "cd"});
  EXPECT_THAT(log.get_violations(), ElementsAre(is_violation("constraint", "a/t shares a link")));
}

}  // namespace
}  // namespace pomona::verify

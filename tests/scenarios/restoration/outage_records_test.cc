// The outages that head-ends record, against the simulator's own record of its faults.
#include <fmt/core.h>

#include <random>

#include "core/model/evidence_limits.h"
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class OutageRecords : public Scenario {
 protected:
  // Makes a pass as the daemon does, and returns all outages of `router` so far.
  std::vector<OutageUpdate> collect_outages(const std::string& router) {
    bool is_done = false;
    get_simulator().post_input(router, [&](Router& head_end) {
      while (!is_done) {
        const OutageBatch batch = head_end.take_outage_batch(false).value();
        for (const OutageUpdate& update : batch.outages) {
          outages_[router][update.number] = update;
        }
        std::ranges::copy(batch.unverified_periods, std::back_inserter(unknown_periods));
        session = batch.session.value_or(session);
        is_done = batch.recorded_until.has_value();
      }
    });
    EXPECT_TRUE(get_simulator().run_until(get_time() + 1s, [&] { return is_done; }));
    std::vector<OutageUpdate> outages;
    for (const auto& [number, outage] : outages_[router]) {
      if (!outage.is_withdrawn) {
        outages.push_back(outage);
      }
    }
    return outages;
  }

  // Lets the outages of a/t settle, and returns its only one.
  OutageUpdate get_only_outage() {
    run_for(5s);
    const std::vector<OutageUpdate> outages = collect_outages("a");
    EXPECT_EQ(outages.size(), 1);
    return outages.at(0);
  }

  void start_diamond() {
    std::vector<ScenarioLink> links = make_diamond();
    links[1].srlgs = {"duct"};
    start_network(links);
    add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 600, .customer = "Acme"});
    run_for(3s);
  }

  UnixTime get_time() { return get_simulator().get_time(); }

  std::vector<UnverifiedPeriod> unknown_periods;
  OutageSession session;

 private:
  std::map<std::string, std::map<std::uint64_t, OutageUpdate>> outages_;
};

TEST_F(OutageRecords, SignaledCutStartsAtTheCutAndEndsWithTheRepair) {
  start_diamond();
  const UnixTime cut_time = get_time();
  cut_link("bd");

  const OutageUpdate outage = get_only_outage();
  EXPECT_EQ(outage.start, cut_time - 2ms);
  EXPECT_EQ(outage.end, get_tunnel("a/t").path_changed);
  EXPECT_EQ(std::tuple(outage.cause, outage.customer, outage.is_settled),
            std::tuple(ChangeCause::kLinkFailure, "Acme", true));
  EXPECT_THAT(outage.links, ElementsAre("bd"));
  EXPECT_THAT(outage.srlgs, ElementsAre("duct"));
}

TEST_F(OutageRecords, SilentCutStartsAtTheLastKeepaliveOfItsLink) {
  start_diamond();
  const UnixTime cut_time = get_time();
  cut_link("bd", CutMode::kSilent);

  const OutageUpdate outage = get_only_outage();
  EXPECT_LE(outage.start, cut_time);
  EXPECT_GE(outage.start, cut_time - Timers().keepalive_interval - 10ms);
}

TEST_F(OutageRecords, TimeBeforeAFailureThatOnlyWrongClocksDateIsUnknown) {
  start_diamond();
  get_network().jump_wall_clock("b", 500ms);
  get_network().jump_wall_clock("d", -1h);
  const UnixTime cut_time = get_time();
  cut_link("bd");

  const OutageUpdate outage = get_only_outage();
  EXPECT_GE(outage.start, cut_time);
  EXPECT_EQ(unknown_periods.at(0).end, outage.start);
  EXPECT_LE(unknown_periods.at(0).start, cut_time);
  EXPECT_GE(unknown_periods.at(0).start, cut_time - kMaxEvidenceAge);
}

TEST_F(OutageRecords, FirstUpdateAlreadyKeepsUnknownTimeOutOfTheOutage) {
  start_diamond();
  get_network().jump_wall_clock("a", 1min);
  const UnixTime cut_time = get_time() + 1min;
  cut_link("bd");
  run_for(400ms);

  EXPECT_GE(collect_outages("a").at(0).start, cut_time);
  EXPECT_LE(unknown_periods.at(0).start, cut_time);
}

TEST_F(OutageRecords, ShortCutThatOnlyWrongClocksReportNamesItsLink) {
  start_diamond();
  get_network().jump_wall_clock("a", 1min);
  cut_link("bd");
  run_for(1s);
  collect_outages("a");
  repair_link("bd");

  EXPECT_THAT(get_only_outage().srlgs, ElementsAre("duct"));
}

TEST_F(OutageRecords, ReportOfALaterLossDoesNotDateAFailureThatHasNoReport) {
  start_network({{.name = "ab", .delay = 50ms},
                 {"bc"},
                 {"cd"},
                 {"de"},
                 {.name = "ae", .metric = 1000, .delay = 100ms}});
  add_tunnel("a/t", {.tail_end = "e", .bandwidth_mbps = 100, .constraints = {.explicit_hops = {{"b"}}}});
  run_for(3s);
  get_network().jump_wall_clock("b", 500ms);  // The losses that these routers list become implausible.
  get_network().jump_wall_clock("c", 500ms);
  const UnixTime cut_time = get_time();
  cut_link("bc");
  run_for(20ms);
  cut_link("de");

  const OutageUpdate outage = get_only_outage();
  EXPECT_LE(unknown_periods.at(0).start, cut_time);
  EXPECT_EQ(unknown_periods.at(0).end, outage.start);
}

TEST_F(OutageRecords, LaterLossOfALinkThatTheRepairHasKeptDoesNotDateIt) {
  start_network(
      {{"ab"}, {.name = "bc", .delay = 100ms}, {"cd"}, {"ce"}, {"de"}, {"df"}, {"af", 1000, 1000, 150ms}});
  add_tunnel("a/t", {.tail_end = "f", .bandwidth_mbps = 100});
  run_for(3s);
  get_network().jump_wall_clock("c", 1h);  // Nobody dates the first cut.
  get_network().jump_wall_clock("d", 1h);
  const UnixTime cut_time = get_time();
  cut_link("cd");
  run_for(80ms);
  get_network().jump_wall_clock("d", -1h);
  cut_link("df");
  run_for(5s);

  const UnixTime start = collect_outages("a").at(0).start;
  EXPECT_LE(unknown_periods.empty() ? start : unknown_periods[0].start, cut_time);
}

TEST_F(OutageRecords, OldReportDoesNotDateAFailureUnderAClockThatIsBehind) {
  start_diamond();
  const UnixTime first_cut_time = get_time();
  cut_link("bd");
  run_for(3s);
  collect_outages("a");
  repair_link("bd");
  run_for(1min);
  ASSERT_THAT(get_path("a/t"), ElementsAre("ab", "bd"));
  get_network().jump_wall_clock("a", first_cut_time + 1s - get_time());
  cut_link("cd");  // So d reports no new loss.
  cut_link("bd");
  run_for(3s);

  EXPECT_GE(collect_outages("a").at(1).start, first_cut_time + 990ms);
  repair_link("cd");
}

TEST_F(OutageRecords, ClockStepDuringAnOutageKeepsItsLength) {
  start_diamond();
  cut_link("cd");
  cut_link("bd");
  run_for(3s);
  collect_outages("a");
  get_network().jump_wall_clock("a", -1h);
  run_for(7s);
  repair_link("bd");

  const OutageUpdate outage = get_only_outage();
  EXPECT_GT(outage.end.value() - outage.start, 10s);
  EXPECT_LT(outage.end.value() - outage.start, 12s);
}

TEST_F(OutageRecords, PauseOfTheHeadEndCountsFromItsStart) {
  start_diamond();
  const UnixTime pause_time = get_time();
  apply_action(PauseRouterAction{"a"});
  run_for(10s);
  apply_action(ResumeRouterAction{"a"});

  EXPECT_LE(get_only_outage().start, pause_time);
}

TEST_F(OutageRecords, SwitchoverAfterExpiredEvidenceBlamesNoLink) {
  const LinkNames active_path{"ab", "bc", "cd", "de", "ef", "fg", "gh", "hi", "ij"};
  std::vector<ScenarioLink> links{{.name = "aj", .metric = 1000}};
  for (const std::string& link : active_path) {
    links.push_back({.name = link});
  }
  start_network(links);
  add_tunnel("a/t", {.tail_end = "j", .bandwidth_mbps = 100, .protection = Protection::kStandby});
  run_for(3s);
  const auto set_queues = [&](Duration delay) {
    for (const std::string& link : active_path) {
      get_simulator().set_link_conditions(link, {.queueing_delay = delay});
    }
  };
  allow_violations("lost its path by restoration");
  set_queues(250ms);
  run_for(3s);
  set_queues({});

  EXPECT_EQ(get_only_outage().cause, ChangeCause::kUnconfirmed);
}

TEST_F(OutageRecords, TimeOfAFailureThatASecondOneHidesIsUnknown) {
  start_network({{"ab"}, {"bc"}, {"cd"}});
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  run_for(3s);
  const UnixTime first_cut_time = get_time();
  cut_link("cd", CutMode::kSilent);
  run_for(500ms);
  cut_link("bc");

  const OutageUpdate outage = get_only_outage();
  EXPECT_LE(unknown_periods.at(0).start, first_cut_time);
  EXPECT_EQ(unknown_periods.at(0).end, outage.start);
}

TEST_F(OutageRecords, TimeOfAFailureBetweenTwoRoutersThatHaveCrashedSinceIsUnknown) {
  start_network(
      {{"ab"}, {"bc"}, {"cd"}, {"be", 1000, 100}, {"ce", 1000, 100}, {"ae", 1000, 100}, {"de", 1000, 100}});
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  run_for(3s);
  const UnixTime cut_time = get_time();
  cut_link("bc", CutMode::kSilent);
  run_for(350ms);
  for (const char* router : {"b", "c"}) {
    apply_action(KillRouterAction{router});
  }
  repair_link("bc");
  for (const char* router : {"b", "c"}) {
    apply_action(StartRouterAction{router});
  }

  const OutageUpdate outage = get_only_outage();
  EXPECT_LE(unknown_periods.at(0).start, cut_time);
  EXPECT_EQ(unknown_periods.at(0).end, outage.start);
}

TEST_F(OutageRecords, LossOfSignalAfterASilenceStartsAtTheLastKeepalive) {
  start_diamond();
  const UnixTime pause_time = get_time();
  apply_action(PauseRouterAction{"b"});
  run_for(450ms);
  cut_link("ab");
  cut_link("bd");

  EXPECT_LE(get_only_outage().start, pause_time);
  apply_action(ResumeRouterAction{"b"});
}

TEST_F(OutageRecords, PathThatFailsBehindItsResvNamesTheLink) {
  start_network({{.name = "ab", .delay = 200ms}, {.name = "bc", .srlgs = {"duct"}}, {"bd"}, {"cd"}});
  submit_put("a/t", {.tail_end = "c", .bandwidth_mbps = 100});
  run_for(300ms);
  cut_link("bc");
  run_for(5s);
  repair_link("bc");

  EXPECT_THAT(get_only_outage().srlgs, ElementsAre("duct"));
}

TEST_F(OutageRecords, TunnelThatIsDownAfterACrashNamesTheFailedLinkOfItsPath) {
  start_diamond();
  cut_link("cd");
  cut_link("bd");
  run_for(100ms);
  apply_action(KillRouterAction{"a"});
  apply_action(StartRouterAction{"a"});

  const OutageUpdate outage = get_only_outage();
  EXPECT_TRUE(outage.follows_start);
  EXPECT_THAT(outage.srlgs, ElementsAre("duct"));
}

TEST_F(OutageRecords, SessionKnowsWhenTheNeighborsLastHeardTheRouter) {
  start_diamond();
  const UnixTime crash_time = get_time();
  apply_action(KillRouterAction{"a"});
  run_for(20s);
  apply_action(StartRouterAction{"a"});

  get_only_outage();
  EXPECT_LE(session.last_activity_time, crash_time + 10ms);
  EXPECT_GE(session.last_activity_time, crash_time - 1s);
  EXPECT_TRUE(session.has_lost_all_links);
}

TEST_F(OutageRecords, SessionKnowsThatANeighborWhichCrashedTooReportsNoLoss) {
  start_diamond();
  cut_link("ac");
  run_for(2500ms);
  apply_action(KillRouterAction{"b"});
  apply_action(KillRouterAction{"a"});
  run_for(1s);
  apply_action(StartRouterAction{"b"});
  run_for(1s);
  apply_action(StartRouterAction{"a"});

  get_only_outage();
  EXPECT_NE(session.last_activity_time, UnixTime());
  EXPECT_FALSE(session.has_lost_all_links);
}

TEST_F(OutageRecords, PauseOfOverAnHourCountsFromItsStart) {
  start_network(make_diamond(), {.restoration = {.detours = false, .plans = false}});
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100, .protection = Protection::kStandby});
  run_for(3s);
  const UnixTime pause_time = get_time();
  for (const char* router : {"a", "b", "c", "d"}) {
    apply_action(PauseRouterAction{router});
  }
  run_for(2h);
  for (const char* router : {"a", "b", "c", "d"}) {
    apply_action(ResumeRouterAction{router});
  }
  run_for(5s);

  EXPECT_LE(collect_outages("a").at(0).start, pause_time);
}

TEST_F(OutageRecords, CutOfAHundredLinksNamesEach) {
  constexpr int kLinkCount = 100;
  std::vector<ScenarioLink> links{{"ab", 100'000}, {"bd", 100'000, 1000}, {"cd", 100'000, 1000}};
  for (int index = 0; index < kLinkCount; ++index) {
    links.push_back({.name = fmt::format("bc{}", index), .srlgs = {"duct"}});
  }
  start_network(links);
  for (int index = 0; index < kLinkCount; ++index) {
    add_tunnel(fmt::format("a/t{}", index), {.tail_end = "c", .bandwidth_mbps = 600});
  }
  run_for(3s);
  const UnixTime cut_time = get_time();
  apply_action(CutAction{{CutTargetKind::kSrlg, "duct"}});
  run_for(5s);

  const std::vector<OutageUpdate> outages = collect_outages("a");
  EXPECT_EQ(outages.size(), kLinkCount);
  for (const OutageUpdate& outage : outages) {
    EXPECT_THAT(outage.srlgs, ElementsAre("duct"));
    EXPECT_EQ(outage.start, cut_time - 2ms);
  }
}

TEST_F(OutageRecords, ReloadThatGivesALinkAnotherNeighborIsNoOutage) {
  start_diamond();
  const auto set_neighbor = [&](const char* name) {
    EXPECT_EQ(get_outcome(reconfigure_link("ab", [&](LinkSettings& link) { link.neighbor = name; })), "ok");
  };
  allow_violations("the hello is from");  // The simulator leaves the cable as it is.
  allow_violations("the link left the configuration");
  set_neighbor("d");
  run_for(5s);

  EXPECT_THAT(collect_outages("a"), IsEmpty());
  EXPECT_THAT(unknown_periods, IsEmpty());
  set_neighbor("b");
}

TEST_F(OutageRecords, DeadRouterIsNamed) {
  start_diamond();
  apply_action(KillRouterAction{"b"});

  EXPECT_THAT(get_only_outage().routers, ElementsAre("b"));
}

TEST_F(OutageRecords, PauseThatOnlyTheHeadEndReportsCountsFromItsStart) {
  start_network({{"ab"}});
  add_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 100});
  for (int count = 0; count < 10; ++count) {
    run_for(1min + count * 20ms);
    const UnixTime pause_time = get_time();
    apply_action(PauseRouterAction{"a"});
    run_for(300ms);
    apply_action(KillRouterAction{"b"});
    run_for(3s);
    apply_action(ResumeRouterAction{"a"});
    run_for(3s);
    EXPECT_LE(collect_outages("a").back().start, pause_time);
    apply_action(StartRouterAction{"b"});
  }
  run_for(1min);
}

TEST_F(OutageRecords, PausedHeadEndNamesItself) {
  start_diamond();
  apply_action(PauseRouterAction{"a"});
  run_for(10s);
  apply_action(ResumeRouterAction{"a"});

  EXPECT_THAT(get_only_outage().routers, ElementsAre("a"));
}

TEST_F(OutageRecords, RouterThatHasReturnedBeforeTheFirstPassIsNamed) {
  start_diamond();
  apply_action(PauseRouterAction{"b"});
  run_for(1s);
  apply_action(ResumeRouterAction{"b"});

  EXPECT_THAT(get_only_outage().routers, ElementsAre("b"));
}

TEST_F(OutageRecords, PreemptionNamesThePreemptor) {
  start_diamond();
  add_tunnel("b/gold",
             {.tail_end = "d", .bandwidth_mbps = 600, .priority = 0, .constraints = {.max_hops = 1}});

  const OutageUpdate outage = get_only_outage();
  EXPECT_EQ(outage.cause, ChangeCause::kPreemption);
  EXPECT_THAT(outage.message, testing::HasSubstr("b/gold"));
  EXPECT_THAT(outage.links, IsEmpty());
}

TEST_F(OutageRecords, MovesAndChangesAreNoOutage) {
  start_diamond();
  EXPECT_EQ(get_outcome(resize_tunnel("a/t", 700)), "ok");
  set_drain({DrainKind::kLink, "bd"}, true);
  wait_for_convergence();
  cut_link("bd");
  run_for(3s);
  EXPECT_EQ(get_outcome(delete_tunnel("a/t")), "ok");
  run_for(3s);

  EXPECT_THAT(collect_outages("a"), IsEmpty());
}

TEST_F(OutageRecords, TimeOfAMoveBeforeTheNoticeOfASilentCutIsUnknown) {
  start_diamond();
  const UnixTime cut_time = get_time();
  cut_link("bd", CutMode::kSilent);
  EXPECT_EQ(get_outcome(put_tunnel(
                "a/t", {.tail_end = "d", .bandwidth_mbps = 600, .constraints = {.explicit_hops = {{"c"}}}})),
            "ok");

  run_for(5s);

  // No router can tell whether the link failed before the move or after it.
  EXPECT_THAT(collect_outages("a"), IsEmpty());
  EXPECT_LE(unknown_periods.at(0).start, cut_time);
  EXPECT_EQ(unknown_periods.at(0).end, get_tunnel("a/t").path_changed);
}

UnixTime find_next_up_time(const std::vector<HistoryEntry>& history, UnixTime start) {
  const auto entry = std::ranges::find_if(
      history, [&](const HistoryEntry& candidate) { return candidate.is_up && candidate.time > start; });
  return entry == history.end() ? UnixTime::max() : entry->time;
}

// `element` is the name of a link, which has two letters, or of a router, which has one.
bool contains_element(const LinkNames& path, const std::string& element) {
  return std::ranges::any_of(
      path, [&](const std::string& link) { return link.find(element) != std::string::npos; });
}

TEST_F(OutageRecords, AgreeWith200RandomFaults) {
  // Only the routers a to d are head-ends and tail-ends, and only the others die or pause.
  std::vector<ScenarioLink> links;
  for (const char* name : {"ae", "af", "be", "bg", "cf", "ch", "dg", "dh", "ef", "eg", "fh", "gh", "eh"}) {
    links.push_back({.name = name, .delay = std::ssize(links) * 700us});
  }
  start_network(links);
  std::vector<std::string> tunnels;
  for (const char* ends : {"ad", "ab", "bc", "cb", "da", "dc"}) {
    tunnels.push_back(fmt::format("{}/{}", ends[0], ends));
    add_tunnel(tunnels.back(), {.tail_end = std::string(1, ends[1]), .bandwidth_mbps = 100});
  }
  std::mt19937 random(1);
  std::map<std::string, std::size_t> seen_counts;
  for (int fault = 0; fault < 200; ++fault) {
    const std::string link = links[random() % links.size()].name;
    const std::string router(1, "efgh"[random() % 4]);
    const std::size_t kind = random() % 5;
    SCOPED_TRACE(fmt::format("fault {} of kind {} on {} or {}", fault, kind, link, router));
    run_for(Duration(random() % 1'000'000));
    const std::string& element = kind < 3 ? link : router;
    std::set<std::string> hit_tunnels;
    std::ranges::copy_if(
        tunnels, std::inserter(hit_tunnels, hit_tunnels.end()),
        [&](const std::string& tunnel) { return contains_element(get_path(tunnel), element); });
    const UnixTime fault_time = get_time();
    const UnixTime earliest_start = fault_time - (kind == 0 || kind == 3 ? 2ms : 220ms);
    kind < 3 ? cut_link(link, static_cast<CutMode>(kind))
             : apply_action(kind == 3 ? WorkloadAction(KillRouterAction{router}) : PauseRouterAction{router});
    run_for(5s);

    std::set<std::string> recorded_tunnels;
    for (const char* head_end : {"a", "b", "c", "d"}) {
      const std::vector<OutageUpdate> outages = collect_outages(head_end);
      for (const OutageUpdate& outage :
           std::span(outages).subspan(std::exchange(seen_counts[head_end], outages.size()))) {
        const std::string tunnel = fmt::format("{}/{}", head_end, outage.name);
        EXPECT_TRUE(recorded_tunnels.insert(tunnel).second) << tunnel;
        // The time until a neighbor notices a dead router's closed connection is unknown.
        const auto unknown = std::ranges::find(unknown_periods, outage.start, &UnverifiedPeriod::end);
        EXPECT_LE(kind == 3 && unknown != unknown_periods.end() ? unknown->start : outage.start, fault_time)
            << tunnel;
        EXPECT_LE(outage.start, fault_time + 10ms) << tunnel;
        EXPECT_GE(outage.start, earliest_start) << tunnel;
        EXPECT_EQ(outage.end, find_next_up_time(get_tunnel(tunnel).history, fault_time)) << tunnel;
      }
    }
    ASSERT_EQ(recorded_tunnels, hit_tunnels);
    kind < 3
        ? repair_link(link)
        : apply_action(kind == 3 ? WorkloadAction(StartRouterAction{router}) : ResumeRouterAction{router});
    run_for(10s);
  }
  run_for(30min);  // Tunnels move until the last unstable link has become stable.
}

}  // namespace
}  // namespace pomona

#include "daemon/outages/outage_store.h"

#include <gmock/gmock.h>

#include <fstream>

#include "daemon/outages/outage_file.h"
#include "daemon/outages/outage_reader.h"
#include "tests/support/temporary_directory.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Kind = TunnelPeriodUpdate::Kind;

// The tunnel "t" of the customer "Acme" has been up for 100 s.
class OutageStoreTest : public testing::Test {
 protected:
  static constexpr UnixTime kFirstStart{1'800'000'000s};

  OutageStoreTest() {
    start_process({.periods = {{Kind::kStarted, "t", "Acme", now.wall}}});
    advance_time(100s);
    write_pass({});
  }

  void advance_time(Duration duration) { now = {now.monotonic + duration, now.wall + duration}; }

  tl::expected<void, std::string> try_pass(OutageBatch batch) {
    batch.now = now;
    batch.recorded_until = now.monotonic;
    return store->write_batch(batch, limits).map_error([](const auto& failure) { return failure.message; });
  }

  void write_pass(OutageBatch batch) {
    const auto result = try_pass(std::move(batch));
    EXPECT_TRUE(result) << result.error();
    last_activity_time = now.wall;
  }

  void start_process(OutageBatch batch, bool follows_gap = false) {
    store.emplace(directory.get_path(), clock_id);
    batch.session = {now.wall, follows_gap, last_activity_time, saved_periods};
    batch.session->has_lost_all_links = has_lost_all_links;
    write_pass(std::move(batch));
  }

  // The tunnel comes up 1 s after the start.
  void restart_with_tunnel(bool follows_gap = false) {
    OutageUpdate outage{
        .number = 1, .name = "t", .start = now.wall, .cause = ChangeCause::kStart, .precedes_session = true};
    start_process({.periods = {{Kind::kLoaded, "t", "Acme"}}, .outages = {outage}}, follows_gap);
    advance_time(1s);
    outage.end = now.wall;
    outage.is_settled = true;
    write_pass({.outages = {outage}});
  }

  // An outage that has just ended.
  OutageUpdate make_outage(Duration length) {
    return {.number = ++last_number,
            .name = "t",
            .customer = "Acme",
            .start = now.wall - length,
            .end = now.wall,
            .links = {"ab", "bc"},
            .srlgs = {"duct"},
            .is_settled = true};
  }

  OutageSource get_source() const { return {directory.get_path(), "a", now.wall, limits.max_age}; }
  OutagePage read_page(const RecordQuery& query = {}) const {
    return read_outages(get_source(), query).value();
  }
  std::vector<AvailabilityView> read_rows(const RecordQuery& query) const {
    return read_availability(get_source(), query).value().tunnels;
  }

  // The service time, the downtime and the unknown time since the first start.
  std::vector<Duration> read_times() const {
    const AvailabilityView view = read_rows({.from = kFirstStart}).at(0);
    return {view.service_time, view.downtime, view.unknown_time};
  }

  std::filesystem::path get_path(std::string_view name) const { return directory.get_path() / name; }

  TemporaryDirectory directory;
  Instant now{TimePoint(1000s), kFirstStart};
  std::uint64_t clock_id = 1;
  std::uint64_t last_number = 100;
  OutageLimits limits;
  UnixTime last_activity_time;  // The neighbors lose the router at its last heartbeat.
  bool has_lost_all_links = true;
  std::vector<SavedPeriod> saved_periods;
  std::optional<OutageStore> store;
};

TEST_F(OutageStoreTest, TimeOnUnverifiedSwitchesIsUnknownUnlessItIsAnOutage) {
  const UnixTime start = now.wall - 20s;
  write_pass({.outages = {make_outage(1s)},
              .unverified_periods = {{"t", RouterId{1}, start, UnixTime::max()},
                                     {"t", RouterId{2}, start, UnixTime::max()},
                                     {"other", RouterId{1}, kFirstStart, UnixTime::max()}}});
  advance_time(10s);
  write_pass({.unverified_periods = {{"t", RouterId{2}, start, start + 5s}}});
  EXPECT_THAT(read_times(), ElementsAre(110s, 1s, 29s));
  write_pass({.ends_unverified_periods = true});
  advance_time(10s);
  write_pass({});
  EXPECT_THAT(read_times(), ElementsAre(120s, 1s, 29s));
}

TEST_F(OutageStoreTest, LaterUpdatesReplaceAnOutageAndCountOnce) {
  OutageUpdate outage = make_outage(1900ms);
  outage.is_settled = false;
  write_pass({.outages = {outage}});
  outage.start = now.wall - 20ms;
  outage.is_settled = true;
  write_pass({.outages = {outage}});

  EXPECT_THAT(read_times(), ElementsAre(100s, 20ms, 0s));
  EXPECT_THAT(read_page().outages.at(0).links, ElementsAre("ab", "bc"));
  EXPECT_EQ(store->get_totals().outage_count, 1);
  EXPECT_EQ(store->get_totals().outage_time, 20ms);
}

TEST_F(OutageStoreTest, WithdrawnOutageLeavesNoTrace) {
  OutageUpdate outage = make_outage(1s);
  outage.is_settled = false;
  write_pass({.outages = {outage}});
  outage.is_withdrawn = true;
  write_pass({.outages = {outage}});

  EXPECT_THAT(read_page().outages, IsEmpty());
  EXPECT_EQ(store->get_totals().outage_count, 0);
}

TEST_F(OutageStoreTest, CrashIsAnOutageFromTheLastHeartbeat) {
  advance_time(60s);
  restart_with_tunnel();

  EXPECT_THAT(read_times(), ElementsAre(161s, 61s, 0s));
  EXPECT_EQ(read_page().outages.at(0).cause, "head_end_down");
  EXPECT_EQ(store->get_totals().outage_time, 61s);
}

TEST_F(OutageStoreTest, TimeFromTheLastHeartbeatUntilTheNeighborsLostTheRouterIsUnknown) {
  last_activity_time = now.wall + 3s;
  advance_time(60s);
  restart_with_tunnel();

  EXPECT_THAT(read_times(), ElementsAre(161s, 58s, 3s));
  EXPECT_EQ(read_page().outages.at(0).start, kFirstStart + 103s);
}

TEST_F(OutageStoreTest, CrashThatNoNeighborReportsIsCertainOnlyAfterAMissingHeartbeat) {
  last_activity_time = {};
  advance_time(60s);
  restart_with_tunnel();

  EXPECT_THAT(read_times(), ElementsAre(161s, 56s, 5s));
}

TEST_F(OutageStoreTest, LossOfOnlySomeLinksDoesNotDateACrash) {
  last_activity_time = now.wall + 1s;
  has_lost_all_links = false;
  advance_time(60s);
  restart_with_tunnel();

  EXPECT_THAT(read_times(), ElementsAre(161s, 56s, 5s));
}

TEST_F(OutageStoreTest, TunnelThatVanishedWithoutADeletionIsUnknownUntilItReturns) {
  Duration unknown_time{};
  for (const Kind kind : {Kind::kRestored, Kind::kStarted}) {
    for (const bool is_in_first_pass : {false, true}) {
      advance_time(10s);
      const OutageBatch creation{.periods = {{kind, "t", "Acme", now.wall}}};
      start_process(is_in_first_pass ? creation : OutageBatch());
      write_pass(is_in_first_pass ? OutageBatch() : creation);
      unknown_time += 10s;
      EXPECT_THAT(read_times(), ElementsAre(100s + unknown_time, 0s, unknown_time));
    }
  }

  write_pass({.periods = {{Kind::kEnded, "t", "", now.wall}}});
  advance_time(10s);
  write_pass({.periods = {{Kind::kRestored, "t", "Acme", now.wall}}});
  EXPECT_THAT(read_times(), ElementsAre(140s, 0s, 40s));
}

TEST_F(OutageStoreTest, ClockThatVisitsThePastAfterARebootKeepsTheStartOfTheOutage) {
  last_activity_time = now.wall + 3s;
  ++clock_id;
  advance_time(10s);
  restart_with_tunnel();
  for (const Duration step : {-20s, 20s}) {
    now.wall += step;
    write_pass({});
  }

  EXPECT_THAT(read_times(), ElementsAre(111s, 8s, 3s));
}

TEST_F(OutageStoreTest, RestoredTunnelHasAnUnknownPastUnlessTheFileHasIt) {
  write_pass({.periods = {{Kind::kEnded, "t", "", now.wall}}});
  advance_time(10s);
  write_pass({.periods = {{Kind::kRestored, "t", "Acme", now.wall}, {Kind::kRestored, "u", "", now.wall}}});
  advance_time(5s);

  EXPECT_THAT(read_times(), ElementsAre(105s, 0s, 0s));
  const AvailabilityView view = read_rows({.from = kFirstStart - 1h, .name = "u"}).at(0);
  EXPECT_EQ(std::tuple(view.service_time, view.unknown_time), std::tuple(1h + 115s, 1h + 110s));
}

TEST_F(OutageStoreTest, OutageLastsThroughACrashAndKeepsItsCause) {
  OutageUpdate outage = make_outage(10s);
  outage.end.reset();
  write_pass({.outages = {outage}});
  EXPECT_FALSE(read_page().outages.at(0).end);
  advance_time(60s);
  restart_with_tunnel();

  EXPECT_THAT(read_times(), ElementsAre(161s, 71s, 0s));
  EXPECT_EQ(read_page().outages.size(), 1);
  EXPECT_EQ(read_page().outages.at(0).cause, "link_failure");
}

TEST_F(OutageStoreTest, CrashOutageOfADeletedTunnelDoesNotPrecedeItsCreation) {
  advance_time(2s);
  const UnixTime creation_time = now.wall;
  ASSERT_TRUE(store->write_batch({.now = now, .periods = {{Kind::kStarted, "u", "", now.wall}}}, limits));
  advance_time(1s);
  start_process({.periods = {{Kind::kLoaded, "u", ""}, {Kind::kEnded, "u", "", now.wall}},
                 .outages = {{.number = 1,
                              .name = "u",
                              .start = now.wall,
                              .end = now.wall,
                              .cause = ChangeCause::kStart,
                              .precedes_session = true}}});

  EXPECT_EQ(read_page().outages.at(0).start, creation_time);
}

TEST_F(OutageStoreTest, TunnelThatIsLoadedUpHasNoOutage) {
  advance_time(1s);
  start_process({.periods = {{Kind::kLoaded, "t", "Acme"}}});

  EXPECT_THAT(read_times(), ElementsAre(101s, 0s, 0s));
}

TEST_F(OutageStoreTest, TimeBeforeALostFileIsUnknown) {
  store.reset();
  std::filesystem::remove(get_path(kOutageFileName));
  advance_time(60s);
  restart_with_tunnel();

  EXPECT_THAT(read_times(), ElementsAre(161s, 1s, 160s));
  EXPECT_EQ(read_page().unknown_periods.at(0).end, kFirstStart + 160s);
}

TEST_F(OutageStoreTest, TimeAfterAnOutdatedDiskIsUnknown) {
  advance_time(60s);
  restart_with_tunnel(/*follows_gap=*/true);

  EXPECT_THAT(read_times(), ElementsAre(161s, 1s, 60s));
}

TEST_F(OutageStoreTest, WithdrawnOutageLeavesThePreviousOneThatItHadContinued) {
  write_pass({.outages = {make_outage(500ms)}});
  advance_time(3s);
  OutageUpdate awaited_repair = make_outage(3s);
  awaited_repair.end.reset();
  awaited_repair.continues_previous = true;
  write_pass({.outages = {awaited_repair}});
  awaited_repair.end = now.wall;
  awaited_repair.is_withdrawn = true;
  write_pass({.outages = {awaited_repair}});

  EXPECT_THAT(read_times(), ElementsAre(103s, 500ms, 0s));
}

TEST_F(OutageStoreTest, SessionStartsOnlyOnTheFileThatWasCompared) {
  const OutagePosition position = store->take_commit().value().position;
  store.emplace(directory.get_path(), clock_id);
  std::filesystem::remove(get_path(kOutageFileName));
  store->expect_file({position});

  EXPECT_THAT(try_pass({.session = OutageSession{now.wall}}).error(), HasSubstr("since the comparison"));
  EXPECT_FALSE(store->take_commit());
}

TEST_F(OutageStoreTest, DamagedHeartbeatMakesTheTimeSinceTheLastTransactionUnknown) {
  advance_time(20s);
  write_pass({});  // It is too early for another transaction.
  std::ofstream(get_path(kHeartbeatFileName)) << std::string(100, 'x');
  advance_time(60s);
  restart_with_tunnel();

  EXPECT_THAT(read_times(), ElementsAre(181s, 1s, 80s));
}

TEST_F(OutageStoreTest, CorruptFileIsKeptAndReplaced) {
  store.emplace(directory.get_path(), clock_id);
  std::ofstream(get_path(kOutageFileName)) << std::string(8192, 'x');

  EXPECT_THAT(try_pass({.session = OutageSession{now.wall}}).error(), HasSubstr("outages.db.corrupt"));
  EXPECT_FALSE(try_pass({}));
  restart_with_tunnel(/*follows_gap=*/true);

  EXPECT_THAT(read_times(), ElementsAre(101s, 1s, 100s));
  EXPECT_EQ(file_size(get_path("outages.db.corrupt")), 8192);
}

TEST_F(OutageStoreTest, TimeOfFailedWritesIsUnknownAfterACrash) {
  SqliteConnection other(get_path(kOutageFileName));
  other.execute_script("CREATE TRIGGER fail BEFORE INSERT ON outages BEGIN SELECT raise(FAIL, 'full'); END");
  advance_time(50s);
  EXPECT_THAT(try_pass({.outages = {make_outage(1s)}}).error(), HasSubstr("full"));
  other.execute_script("DROP TRIGGER fail");
  last_activity_time = now.wall;
  advance_time(10s);
  restart_with_tunnel();

  EXPECT_THAT(read_times(), ElementsAre(161s, 11s, 50s));
}

TEST_F(OutageStoreTest, FileWithoutTheAddedTablesOpensWhole) {
  write_pass({.outages = {make_outage(1s)}});
  store.reset();
  SqliteConnection(get_path(kOutageFileName))
      .execute_script(
          "DROP TABLE clock; DROP TABLE neighbors; DROP TABLE last_change; DROP TABLE unverified_periods; "
          "ALTER TABLE outages DROP COLUMN routers");
  advance_time(60s);
  restart_with_tunnel();

  EXPECT_THAT(read_times(), ElementsAre(161s, 62s, 0s));
  EXPECT_THAT(read_page().unknown_periods, IsEmpty());
}

TEST_F(OutageStoreTest, NewerFormatIsLeftUnchanged) {
  store.emplace(directory.get_path(), clock_id);
  SqliteConnection(get_path(kOutageFileName)).execute_script("PRAGMA user_version = 2");

  EXPECT_THAT(try_pass({.session = OutageSession{now.wall}}).error(), HasSubstr("upgrade pomonad"));
  EXPECT_EQ(SqliteConnection(get_path(kOutageFileName)).query_value("SELECT count(*) FROM tunnels"), "1");
}

TEST_F(OutageStoreTest, ClockStepWhileTheRouterIsDeadKeepsTheLengthOfItsOutage) {
  for (const Duration step : {Duration(1h), Duration(-30min)}) {
    advance_time(60s);
    now.wall += step;
    restart_with_tunnel();
    EXPECT_EQ(store->get_totals().outage_time, 61s);
  }
}

TEST_F(OutageStoreTest, ClockThatIsBehindAfterARebootKeepsTheDeadTimeAnOutage) {
  ++clock_id;
  advance_time(60s);
  now.wall -= 24h;
  restart_with_tunnel();
  now.wall += 24h;
  write_pass({});

  EXPECT_THAT(read_times(), ElementsAre(161s, 61s, 0s));
}

TEST_F(OutageStoreTest, ClockThatIsSlightlyBehindAfterARebootHidesNoDeadTime) {
  ++clock_id;
  advance_time(60s);
  now.wall -= 55s;
  restart_with_tunnel();
  now.wall += 55s;
  write_pass({});

  EXPECT_THAT(read_times(), ElementsAre(161s, 61s, 0s));
}

TEST_F(OutageStoreTest, CorrectionOfTheFirstClockMovesAllRecords) {
  write_pass({.outages = {make_outage(1s)}});
  for (const Duration step : {Duration(-720h), Duration(721h)}) {
    now.wall += step;
    write_pass({});

    const AvailabilityView view = read_rows({}).at(0);
    EXPECT_EQ(std::tuple(view.service_time, view.downtime, view.unknown_time), std::tuple(100s, 1s, 0s));
    EXPECT_EQ(read_page().outages.at(0).end, now.wall);
  }
}

TEST_F(OutageStoreTest, TimeThatALateStepSkipsIsUnknownUntilTheClockReturns) {
  advance_time(48h);
  OutageUpdate outage = make_outage(10s);
  outage.end.reset();
  write_pass({.outages = {outage}});
  now.wall += 5h;
  write_pass({});
  EXPECT_THAT(read_times(), ElementsAre(53h + 100s, 10s, 5h));

  advance_time(2h);
  now.wall -= 5h;
  write_pass({});
  EXPECT_THAT(read_times(), ElementsAre(50h + 100s, 2h + 10s + 1us, 0s));  // The gap keeps 1 us.
}

TEST_F(OutageStoreTest, ClockThatVisits1970ChangesNoRecord) {
  advance_time(48h);
  const Duration step = now.wall - UnixTime(1h);
  now.wall -= step;
  write_pass({.outages = {make_outage(1s)}});
  now.wall += step;
  write_pass({});

  EXPECT_THAT(read_times(), ElementsAre(48h + 100s, 1s, 0s));
  EXPECT_EQ(read_page().outages.at(0).end, now.wall);
}

TEST_F(OutageStoreTest, ClockThatStaysBehindThroughARebootAddsNoOutage) {
  advance_time(48h);
  now.wall -= 720h;
  write_pass({});
  ++clock_id;
  advance_time(60s);
  restart_with_tunnel();
  now.wall += 720h;
  write_pass({});

  EXPECT_THAT(read_times(), ElementsAre(48h + 161s, 61s, 0s));
}

TEST_F(OutageStoreTest, RemovedNeighborIsNamedForTheTimeBeforeItsRemoval) {
  write_pass({.neighbors = {"b", "c"}});
  advance_time(10s);
  write_pass({.neighbors = {"b"}});

  ASSERT_EQ(read_page().former_neighbors.size(), 1);
  EXPECT_EQ(read_page().former_neighbors[0].router, "c");
  EXPECT_THAT(read_page({.from = now.wall}).former_neighbors, IsEmpty());
}

TEST_F(OutageStoreTest, RunWithoutABatchIsUnknown) {
  store.emplace(directory.get_path(), clock_id);
  advance_time(30s);
  store->write_presence(now);
  last_activity_time = now.wall;
  advance_time(10s);
  restart_with_tunnel();

  EXPECT_THAT(read_times(), ElementsAre(141s, 11s, 30s));
}

TEST_F(OutageStoreTest, ActivityLongAfterTheHeartbeatShowsARolledBackDisk) {
  last_activity_time = now.wall + 10s;
  advance_time(60s);
  restart_with_tunnel();

  EXPECT_THAT(read_times(), ElementsAre(161s, 1s, 60s));
}

TEST_F(OutageStoreTest, ChangeRecordsSupplyThePeriodsThatACrashHasLost) {
  saved_periods = {{Kind::kStarted, "t", "Acme", {kFirstStart}},
                   {Kind::kEnded, "t", "", {now.wall + 1s}},
                   {Kind::kStarted, "t", "Bank", {now.wall + 3s}}};
  advance_time(10s);
  start_process({.periods = {{Kind::kLoaded, "t", "Bank"}},
                 .outages = {{.number = 1, .name = "t", .start = now.wall, .precedes_session = true}}});

  EXPECT_THAT(read_times(), ElementsAre(101s, 0s, 1s));
  EXPECT_EQ(read_page({.customer = "Acme"}).unknown_tunnel_periods.at(0).time.end, kFirstStart + 101s);
  EXPECT_THAT(read_page({.customer = "Bank"}).unknown_tunnel_periods, IsEmpty());
  const std::vector<AvailabilityView> rows = read_rows({});
  EXPECT_TRUE(rows.at(0).is_deleted);
  EXPECT_EQ(std::tuple(rows.at(1).service_time, rows.at(1).downtime, rows.at(1).is_deleted),
            std::tuple(7s, 7s, false));
}

TEST_F(OutageStoreTest, ChangesFromBeforeAStepOfTheClockAreNotReplayed) {
  for (const Kind kind : {Kind::kStarted, Kind::kEnded}) {
    saved_periods.push_back({kind, "u", "", {now.wall - 3ms}});
    write_pass({.periods = {{kind, "u", "", now.wall, now.wall}}});
    advance_time(8s);
  }
  now.wall -= 15s;
  advance_time(18s);
  write_pass({});
  restart_with_tunnel();

  EXPECT_EQ(read_rows({.name = "u"}).at(0).service_time, 8s);
}

TEST_F(OutageStoreTest, ChangeRecordsDateTheTunnelsOfALostFile) {
  store.reset();
  std::filesystem::remove(get_path(kOutageFileName));
  saved_periods = {{Kind::kStarted, "t", "Acme", {kFirstStart}}};
  restart_with_tunnel();

  EXPECT_THAT(read_rows({.to = kFirstStart}), IsEmpty());
  EXPECT_THAT(read_times(), ElementsAre(101s, 1s, 100s));
}

TEST_F(OutageStoreTest, FailedLinkTakesOverFromTheOutageOfTheHeadEnd) {
  advance_time(60s);
  start_process({.periods = {{Kind::kLoaded, "t", "Acme"}},
                 .outages = {{.number = 1,
                              .name = "t",
                              .start = now.wall,
                              .links = {"ab"},
                              .precedes_session = true,
                              .follows_start = true,
                              .is_settled = true}}});
  advance_time(5s);
  write_pass({});

  EXPECT_THAT(read_times(), ElementsAre(165s, 65s, 0s));
  EXPECT_EQ(read_rows({.link = "ab"}).at(0).downtime, 5s);
  EXPECT_EQ(read_page().outages.at(1).cause, "head_end_down");
}

TEST_F(OutageStoreTest, SwitchToAFailedPathContinuesTheOutage) {
  write_pass({.outages = {make_outage(1s)}});
  advance_time(2s);
  OutageUpdate second = make_outage(2s);
  second.links = {"cd"};
  second.continues_previous = true;
  write_pass({.outages = {second}});

  EXPECT_THAT(read_times(), ElementsAre(102s, 3s, 0s));
  ASSERT_EQ(read_page().outages.size(), 1);
  EXPECT_THAT(read_page().outages[0].links, ElementsAre("ab", "bc", "cd"));
}

TEST_F(OutageStoreTest, DeletedFileIsReplaced) {
  std::filesystem::remove(get_path(kOutageFileName));

  EXPECT_THAT(try_pass({}).error(), HasSubstr("deleted"));
  write_pass({.session = OutageSession{now.wall, true}, .periods = {{Kind::kLoaded, "t", "Acme"}}});
  EXPECT_THAT(read_times(), ElementsAre(100s, 0s, 100s));
}

TEST_F(OutageStoreTest, CorruptPageThatAQueryMeetsReplacesTheFile) {
  write_pass({.outages = {make_outage(1s)}});
  store.reset();
  const int page = std::stoi(SqliteConnection(get_path(kOutageFileName))
                                 .query_value("SELECT rootpage FROM sqlite_master WHERE name = 'outages'"));
  std::fstream(get_path(kOutageFileName)).seekp((page - 1) * 4096L) << std::string(4096, '\0') << std::flush;
  store.emplace(directory.get_path(), clock_id);
  std::atomic<bool> is_corruption_suspected = false;
  OutageSource source = get_source();
  source.is_corruption_suspected = &is_corruption_suspected;

  EXPECT_FALSE(read_outages(source, {}));
  EXPECT_TRUE(is_corruption_suspected);
  store->schedule_integrity_check();
  EXPECT_THAT(try_pass({.session = OutageSession{now.wall}}).error(), HasSubstr("outages.db.corrupt"));
}

TEST_F(OutageStoreTest, QueryAfterAFailedWriteHasTheRecordsBeforeIt) {
  SqliteConnection(get_path(kOutageFileName))
      .execute_script("CREATE TRIGGER fail BEFORE INSERT ON outages BEGIN SELECT raise(FAIL, 'full'); END");
  advance_time(50s);
  OutageSource source = get_source();
  source.write_failure = store->write_batch({.now = now, .outages = {make_outage(1s)}}, limits).error();

  EXPECT_EQ(read_availability(source, {}).value().tunnels.at(0).unknown_time, 50s);
}

TEST_F(OutageStoreTest, PageTellsOfDeletedRowsOfTunnelsThatItNoLongerHas) {
  limits.max_age = 24h;
  write_pass({.periods = {{Kind::kEnded, "t", "", now.wall}}, .outages = {make_outage(1s)}});
  advance_time(25h);
  write_pass({.periods = {{Kind::kStarted, "u", "Acme", now.wall}}});
  limits.max_age = 2400h;

  EXPECT_EQ(read_page({.customer = "Acme"}).unknown_periods.at(0).end, now.wall - 24h);
}

TEST_F(OutageStoreTest, PageOmitsThePartOfAnOutageThatAnotherCustomerHad) {
  write_pass({.periods = {{Kind::kStarted, "t", "Bank", now.wall - 3s}}, .outages = {make_outage(5s)}});

  EXPECT_THAT(read_page({.to = now.wall - 4s, .customer = "Bank"}).outages, IsEmpty());
  EXPECT_THAT(read_page({.from = now.wall - 2s, .customer = "Acme"}).outages, IsEmpty());
  EXPECT_EQ(read_page({.from = now.wall - 4s, .customer = "Acme"}).outages.size(), 1);
  EXPECT_FALSE(read_rows({.customer = "Acme"}).at(0).is_deleted);
}

TEST_F(OutageStoreTest, ClockThatIsBrieflyYearsAheadErasesAtMostOneDay) {
  advance_time(48h);
  write_pass({.outages = {make_outage(1s)}});
  advance_time(1h);
  now.wall += 100'000h;
  write_pass({});
  now.wall -= 100'000h;
  write_pass({});

  EXPECT_EQ(read_page().outages.size(), 1);
}

TEST_F(OutageStoreTest, ExpiredTimeIsUnknown) {
  limits.max_age = 24h;
  write_pass({.outages = {make_outage(1s)}});
  advance_time(25h);
  write_pass({});

  EXPECT_THAT(read_times(), ElementsAre(25h + 100s, 0s, 1h + 100s));
  EXPECT_EQ(SqliteConnection(get_path(kOutageFileName)).query_value("SELECT count(*) FROM outages"), "0");
}

TEST_F(OutageStoreTest, SizeLimitDropsTheOldestOutagesAndMakesTheirTimeUnknown) {
  limits.max_bytes = 200'000;
  for (int pass = 0; pass < 20; ++pass) {
    OutageBatch batch;
    for (int count = 0; count < 250; ++count) {
      advance_time(1s);
      batch.outages.push_back(make_outage(1ms));
    }
    write_pass(std::move(batch));
  }

  const std::vector<OutageView> outages = read_page().outages;
  EXPECT_THAT(outages.size(), testing::AllOf(testing::Ge(1000), testing::Lt(2500)));
  EXPECT_EQ(outages.front().end, now.wall);
  EXPECT_THAT(read_times(), ElementsAre(5100s, std::ssize(outages) * 1ms, 5100s - std::ssize(outages) * 1s));
  store.reset();
  EXPECT_LE(file_size(get_path(kOutageFileName)), limits.max_bytes);
}

TEST_F(OutageStoreTest, EachCustomerGetsItsPartOfAnOutageAlsoAfterTheDeletion) {
  advance_time(10s);
  write_pass({.periods = {{Kind::kStarted, "t", "Bank", now.wall - 3s}, {Kind::kEnded, "t", "", now.wall}},
              .outages = {make_outage(5s)}});
  advance_time(50s);

  const AvailabilityView former = read_rows({.customer = "ACME"}).at(0);
  EXPECT_EQ(std::tuple(former.service_time, former.downtime, former.is_deleted), std::tuple(107s, 2s, true));
  EXPECT_EQ(read_rows({.customer = "Bank"}).at(0).downtime, 3s);
  EXPECT_EQ(read_page({.customer = "bank"}).outages.at(0).customer, "Bank");
  EXPECT_THAT(read_page({.customer = "Ban"}).outages, IsEmpty());
  EXPECT_EQ(read_rows({.srlg = "duct"}).size(), 2);
  EXPECT_THAT(read_rows({.srlg = "duc"}), IsEmpty());
  EXPECT_FALSE(read_page({.customer = "Ban"}).has_tunnel);
}

TEST_F(OutageStoreTest, TunnelThatARestartDoesNotLoadEndsAtTheLastHeartbeat) {
  advance_time(60s);
  start_process({});

  EXPECT_THAT(read_times(), ElementsAre(100s, 0s, 0s));
}

TEST_F(OutageStoreTest, TunnelThatARestartDoesNotLoadKeepsAnOutageAfterTheLastHeartbeat) {
  advance_time(1s);
  ASSERT_TRUE(store->write_batch({.now = now, .outages = {make_outage(500ms)}}, limits));
  advance_time(60s);
  start_process({});

  EXPECT_THAT(read_times(), ElementsAre(101s, 500ms, 0s));
}

TEST_F(OutageStoreTest, PagesListOutagesWithEqualEndsOnce) {
  write_pass({.outages = {make_outage(1ms), make_outage(2ms), make_outage(3ms)}});

  const OutagePage first = read_page({.limit = 2});
  const OutagePage second = read_page({.limit = 2, .cursor = first.next_cursor});

  ASSERT_EQ(first.outages.size(), 2);
  ASSERT_EQ(second.outages.size(), 1);
  EXPECT_EQ(second.outages[0].start, now.wall - 1ms);
  EXPECT_EQ(second.next_cursor, "");
  EXPECT_EQ(read_outages(get_source(), {.cursor = "x"}).error().code, ErrorCode::kInvalidRequest);
}

}  // namespace
}  // namespace pomona

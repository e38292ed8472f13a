#include "core/request_log/replica_session.h"
#include "core/wire/handover.pb.h"
#include "request_log_fixture.h"

namespace pomona {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Key;

TEST_F(RequestLogTest, CommitWaitsForTheOwnSync) {
  get_node(kOwner).is_disk_stalled = true;
  append_entry("t1", "value");
  run_until_idle();
  expect_committed_keys({});

  get_node(kOwner).is_disk_stalled = false;
  run_until_idle();
  expect_committed_keys({"t1"});
}

TEST_F(RequestLogTest, CommitWaitsForTheSyncOfAMajority) {
  get_node("b").is_disk_stalled = get_node("c").is_disk_stalled = true;
  append_entry("t1", "value");
  run_until_idle();
  expect_committed_keys({});

  get_node("b").is_disk_stalled = false;
  run_until_idle();
  expect_committed_keys({"t1"});
}

TEST_F(RequestLogTest, SessionTimesOutOnlyIfTheDiskOfItsReplicaCompletesNoWrite) {
  LogNode& replica = get_node("a");
  replica.is_disk_stalled = true;
  const std::uint64_t synced_sequence = replica.context->last_storage_sequence;
  commit_entry("t1");
  for (int count = 0; count < 4; ++count) {
    run_for(std::chrono::milliseconds(2400));
    replica.log->handle_storage_synced(synced_sequence);
    finish_slice("a");
  }
  run_until_idle();
  EXPECT_EQ(get_owner_status().counters.at("log_unresponsive_replicas"), 0U);
  run_for(std::chrono::milliseconds(3100));
  EXPECT_EQ(get_owner_status().counters.at("log_unresponsive_replicas"), 1U);
}

TEST(RequestLogWitnessTest, NeighborOfASlowReplicaTakesAtMostOneFurtherEpoch) {
  for (int interval = 1; interval <= 12; ++interval) {
    LogCluster cluster;
    cluster.run_until_idle();
    const std::uint64_t first_epoch = cluster.load_stored_copy(kOwner).header.position.epoch;
    cluster.crash_node(kOwner);
    RouterSettings settings = cluster.make_settings("c");
    settings.links = {{.name = "cx", .neighbor = "x"}};
    cluster.get_node("c").log->reconfigure(settings);
    cluster.restart_node(kOwner);
    for (int step = 1; step <= 500; ++step) {
      for (const std::string name : {kOwner, "a", "b", "c"}) {
        cluster.sync_oldest_write(name);
        cluster.connect_replica(name);
        cluster.deliver_to_replica(name);
        while ((name != "c" || step % interval == 0) && cluster.deliver_to_owner(name)) {
        }
      }
    }
    const LogHeader header = cluster.load_stored_copy(kOwner).header;
    EXPECT_THAT(header.witnesses.current, testing::ElementsAre("x")) << interval;
    EXPECT_LE(header.position.epoch, first_epoch + 2) << interval;
  }
}

TEST_F(RequestLogTest, OneSliceMakesOneWriteAndOneFramePerReplica) {
  for (int number = 0; number < 500; ++number) {
    get_owner().append(fmt::format("t{}", number), "value");
  }
  finish_slice(kOwner);
  EXPECT_EQ(get_node(kOwner).unsynced_writes.size(), 1U);
  EXPECT_EQ(get_connection("a").frames_to_replica.size(), 1U);
  run_until_idle();
  EXPECT_EQ(get_owner().get_commit_index(), 500U);
  EXPECT_EQ(get_owner().get_next_deadline(), TimePoint() + kProbeInterval);
}

TEST_F(RequestLogTest, DeletedKeyStaysDeletedOnTwoOldDisks) {
  commit_entry("t1");
  const StoredState owner_snapshot = get_node(kOwner).disk;
  const StoredState replica_snapshot = get_node("a").disk;
  stop_node("c");
  commit_entry("t1", std::nullopt);

  restart_node_on_disk(kOwner, owner_snapshot);
  restart_node_on_disk("a", replica_snapshot);
  crash_node("b");
  start_node("c");
  run_until_idle();
  EXPECT_EQ(get_write_error(), "not_ready: the request log of owner is catching up: waiting for replicas b");
  EXPECT_THAT(get_owner().get_entries(), ElementsAre(Key("t1")));  // What the own disk holds.

  restart_and_settle("b");
  expect_committed_keys({});
  EXPECT_GT(append_entry("t1", "value"), 2U);
}

TEST_F(RequestLogTest, EachRoundOfCatchUpWaitsForItsMajority) {
  const std::uint64_t old_epoch = load_stored_copy(kOwner).header.position.epoch;
  get_node("b").is_disk_stalled = get_node("c").is_disk_stalled = true;
  restart_and_settle(kOwner);
  EXPECT_EQ(load_stored_copy("a").header.promised_epoch, old_epoch + 1);
  EXPECT_EQ(load_stored_copy("a").header.position.epoch, old_epoch);

  get_node("b").is_disk_stalled = false;
  ASSERT_TRUE(sync_oldest_write("b"));
  get_node("b").is_disk_stalled = true;
  run_until_idle();
  EXPECT_EQ(load_stored_copy("a").header.position.epoch, old_epoch + 1);
  EXPECT_EQ(load_stored_copy(kOwner).header.position.epoch, old_epoch);
  EXPECT_THAT(get_write_error(), HasSubstr("is catching up: waiting for replicas b, c"));

  get_node("b").is_disk_stalled = false;
  run_until_idle();
  EXPECT_EQ(load_stored_copy(kOwner).header.position.epoch, old_epoch + 1);
  EXPECT_TRUE(get_owner().is_ready());
}

TEST_F(RequestLogTest, CaughtUpMajorityRestoresAnEmptyDisk) {
  commit_entry("t1");
  stop_node("c");
  restart_node_on_disk(kOwner, {});
  run_until_idle();
  expect_committed_keys({"t1"});
}

TEST_F(RequestLogTest, AllRoutersRestartWithTwoEmptyDisks) {
  commit_entry("t1");
  get_node(kOwner).disk = get_node("b").disk = {};
  for (const std::string& name : get_node_names()) {
    restart_node(name);
  }
  run_until_idle();
  expect_committed_keys({"t1"});
  EXPECT_THAT(get_owner_status().replicas, testing::Each(Field(&ReplicaView::is_caught_up, true)));
}

TEST_F(RequestLogTest, ReconnectVoidsAnAcknowledgment) {
  get_node("b").is_paused = get_node("c").is_paused = true;
  append_entry("t1", "value");
  run_until_idle();
  restart_node_on_disk("a", {});
  get_node("a").is_disk_stalled = true;
  run_until_idle();

  get_node("b").is_paused = false;
  run_until_idle();
  expect_committed_keys({});
}

TEST_F(RequestLogTest, ReadyOwnerPassesAHigherPromiseOfAMinority) {
  commit_entry("t1");
  // A boot with a fast clock ends after its promise has reached only c.
  get_node(kOwner).wall_time = UnixTime(std::chrono::hours(1));
  restart_node(kOwner);
  for (const char* replica : {"a", "c"}) {
    connect_replica(replica);
    deliver_to_replica(replica);
    deliver_to_owner(replica);
  }
  deliver_to_replica("c");
  ASSERT_TRUE(sync_oldest_write("c"));
  drop_connection("a");
  crash_node("c");

  get_node(kOwner).wall_time = UnixTime();
  restart_and_settle(kOwner);
  ASSERT_TRUE(get_owner().is_ready());
  const std::uint64_t low_epoch = get_owner_status().replicas[0].epoch;

  restart_and_settle("c");
  EXPECT_THAT(get_owner_status().replicas, testing::Each(Field(&ReplicaView::is_caught_up, true)));
  EXPECT_GT(get_owner_status().replicas[0].epoch, low_epoch);
  commit_entry("t2");
}

TEST_F(RequestLogTest, LargeStateTravelsInChunks) {
  for (int number = 0; number < 20'000; ++number) {
    get_owner().append(fmt::format("t{}", number), std::string(200, 'x'));
  }
  commit_entry("largest", std::string(kMaxLogEntryBytes - 7, 'x'));
  const LogEntries expected_entries = get_owner().get_entries();
  for (const char* name : {"a", "b", "c", kOwner}) {
    restart_node_on_disk(name, {});
    run_until_idle();
  }
  EXPECT_TRUE(get_owner().get_entries() == expected_entries);
}

TEST_F(RequestLogTest, ReconnectRewritesOnlyChangedRows) {
  commit_entry("t1");
  stop_node("a");
  commit_entry("t2");
  get_node("a").is_disk_stalled = true;
  restart_and_settle("a");
  EXPECT_THAT(get_node("a").unsynced_writes.back().mutations,
              ElementsAre(Field(&StorageMutation::key, "t2"), Field(&StorageMutation::key, kOwner)));
}

TEST_F(RequestLogTest, DiskUseStaysFlatUnderChurn) {
  for (int number = 0; number < 1000; ++number) {
    commit_entry(fmt::format("t{}", number));
    commit_entry(fmt::format("t{}", number), std::nullopt);
  }
  EXPECT_THAT(get_node(kOwner).disk["log/owner"], IsEmpty());
  EXPECT_THAT(get_node("a").disk["log/owner"], IsEmpty());
}

TEST_F(RequestLogTest, SilentSessionIsClosedAfterTheResponseTimeout) {
  get_node("c").is_paused = true;
  commit_entry("t1");
  advance_time(kInitialResponseTimeout - Duration(1));
  EXPECT_TRUE(get_connection("c").is_owner_end_open);
  advance_time(Duration(1));
  EXPECT_FALSE(get_connection("c").is_owner_end_open);
  EXPECT_EQ(get_owner().get_next_deadline(), TimePoint() + kProbeInterval);
}

TEST_F(RequestLogTest, PausedReplicaHasABoundedBacklog) {
  get_node("c").is_paused = true;
  const std::string value(60'000, 'x');
  for (std::size_t bytes = 0; bytes <= kMaxAppendBacklogBytes; bytes += value.size()) {
    commit_entry("t1", value);
  }
  EXPECT_FALSE(get_connection("c").is_owner_end_open);
}

TEST_F(RequestLogTest, StalledReplicaDiskReceivesNothingAfterItsTimeout) {
  get_node("c").is_disk_stalled = true;
  for (int number = 0; number < 20; ++number) {
    commit_entry("t1");
    advance_time(kMaxResponseTimeout);
  }
  EXPECT_EQ(get_node("c").unsynced_writes.size(), 1U);
}

TEST_F(RequestLogTest, LostQuorumNamesTheReplicasAndKeepsTheEntry) {
  stop_node("a");
  get_node("b").is_disk_failing = true;
  append_entry("t1", "value");
  run_until_idle();
  run_until_idle();
  EXPECT_THAT(get_write_error(),
              HasSubstr("no quorum: waiting for replicas a (not connected), b (storage failure)"));

  EXPECT_THAT(list_alarm_codes(kOwner), ElementsAre("replica_unavailable"));
  EXPECT_EQ(get_owner_status().replicas[1].failure, "storage failure");

  get_node("b").is_disk_failing = false;
  run_until_idle();
  expect_committed_keys({"t1"});
  EXPECT_EQ(get_write_error(), "");
}

TEST_F(RequestLogTest, OwnDiskFailureIsReportedUntilTheRetrySucceeds) {
  get_node(kOwner).is_disk_failing = true;
  append_entry("t1", "value");
  run_until_idle();
  EXPECT_EQ(get_write_error(), "storage_failure: owner cannot save requests: disk is full");
  EXPECT_THAT(list_alarm_codes(kOwner), ElementsAre("storage_failed"));
  expect_committed_keys({});

  get_node(kOwner).is_disk_failing = false;
  run_until_idle();
  EXPECT_EQ(get_write_error(), "");
  expect_committed_keys({"t1"});
}

TEST_F(RequestLogTest, UndecodableCopyCountsAsALostDisk) {
  commit_entry("t1");
  get_node(kOwner).disk["log/owner"].emplace("t2", "\xff");
  restart_and_settle(kOwner);
  EXPECT_THAT(get_node(kOwner).alarms, Contains(Field(&AlarmEvent::code, "log_copy_corrupt")));
  expect_committed_keys({"t1"});
  EXPECT_THAT(get_node(kOwner).disk["log/owner"], ElementsAre(Key("t1")));
}

TEST_F(RequestLogTest, OldProcessDoesNotOverwriteItsSuccessor) {
  commit_entry("t1");
  LogNode old_process = std::exchange(get_node(kOwner), {});
  restart_and_settle(kOwner);
  commit_entry("t2");

  crash_node(kOwner);
  get_node(kOwner) = std::move(old_process);
  append_entry("t3", "value");
  run_until_idle();
  EXPECT_THAT(get_write_error(), HasSubstr("is superseded: replica a holds a newer request log"));
  EXPECT_EQ(get_owner().find_read_error().value().code, ErrorCode::kNotReady);
  EXPECT_THAT(get_owner().get_replica_names(), IsEmpty());
  expect_committed_keys({"t1"});

  restart_and_settle(kOwner);
  expect_committed_keys({"t1", "t2"});
}

TEST_F(RequestLogTest, TwoProcessesNeverShareAnEpoch) {
  // One process chooses its epoch, but its promises do not arrive.
  restart_node(kOwner);
  LogNode other_process{.disk = get_node(kOwner).disk};
  exchange_hello("a");
  exchange_hello("b");
  swap_owner_process(other_process);

  // The other has that epoch promised, but its state does not arrive.
  start_node(kOwner);
  exchange_hello("a");
  exchange_hello("b");
  for (const char* name : {kOwner, "a", "b"}) {
    deliver_to_replica(name);
    sync_oldest_write(name);
    deliver_to_owner(name);
  }

  swap_owner_process(other_process);
  run_until_idle();
  const std::uint64_t first_epoch = load_stored_copy(kOwner).header.position.epoch;
  swap_owner_process(other_process);
  run_until_idle();
  EXPECT_GT(load_stored_copy(kOwner).header.position.epoch, first_epoch);
  swap_owner_process(other_process);
  run_until_idle();
  EXPECT_THAT(get_write_error(), HasSubstr("is superseded"));
}

TEST_F(RequestLogTest, StalledDiskIsReportedAfterTheRequestTimeout) {
  get_node(kOwner).is_disk_stalled = true;
  append_entry("t1", "value");
  run_for(Timers().request_timeout);
  EXPECT_THAT(get_write_error(), HasSubstr("the disk has completed no write for 5000ms"));
  EXPECT_THAT(list_alarm_codes(kOwner), ElementsAre("storage_failed"));
  EXPECT_FALSE(get_owner().find_read_error());

  get_node(kOwner).is_disk_stalled = false;
  run_until_idle();
  EXPECT_EQ(get_write_error(), "");
}

TEST_F(RequestLogTest, PauseDuringASyncIsNoStall) {
  for (const Duration pause : {Timers().request_timeout, 10 * Timers().request_timeout}) {
    append_entry("t1", "value");
    advance_time(pause);
    run_until_idle();
  }
  EXPECT_EQ(get_owner_status().counters["log_storage_failures"], 0U);
}

TEST_F(RequestLogTest, StalledReplicasCountAsFailed) {
  get_node("a").is_disk_stalled = get_node("b").is_disk_stalled = true;
  append_entry("t1", "value");
  run_for(Timers().request_timeout);
  EXPECT_THAT(get_write_error(), HasSubstr("waiting for replicas a (storage failure), b (storage failure)"));

  get_node("a").is_disk_stalled = false;
  run_until_idle();
  expect_committed_keys({"t1"});
  restart_node("c");
  restart_and_settle(kOwner);  // This needs an answer from b.
  expect_committed_keys({"t1"});
}

TEST_F(RequestLogTest, OwnerWithoutQuorumKnowsWhichEntriesWereCommitted) {
  commit_entry("committed");
  const std::uint64_t commit_index = get_owner().get_commit_index();
  stop_node("a");
  stop_node("b");
  const StoredState idle_disk = get_node(kOwner).disk;
  append_entry("uncommitted", "value");
  run_until_idle();
  for (const StoredState& disk : {get_node(kOwner).disk, StoredState()}) {
    restart_node_on_disk(kOwner, disk);
    run_until_idle();
    EXPECT_EQ(get_owner().get_entries().size(), 2U);
    EXPECT_EQ(get_owner().get_known_commit_index(), commit_index);
  }
  restart_node_on_disk(kOwner, idle_disk);
  EXPECT_EQ(get_owner().get_known_commit_index(), commit_index);
}

TEST_F(RequestLogTest, IdleOwnerDetectsPausedReplicasWithin13Seconds) {
  for (const char* name : {"a", "b", "c"}) {
    get_node(name).is_paused = true;
  }
  run_for(std::chrono::seconds(13));
  EXPECT_THAT(get_owner_status().replicas, testing::Each(Field(&ReplicaView::is_caught_up, false)));
}

TEST_F(RequestLogTest, PausedReplicaOfAnIdleOwnerStopsCountingAsCaughtUp) {
  get_node("c").is_paused = true;
  advance_time(kProbeInterval);
  run_until_idle();
  advance_time(kInitialResponseTimeout);
  EXPECT_THAT(get_owner_status().replicas,
              ElementsAre(Field(&ReplicaView::is_caught_up, true), Field(&ReplicaView::is_caught_up, true),
                          Field(&ReplicaView::is_caught_up, false)));
  EXPECT_THAT(list_alarm_codes(kOwner), ElementsAre("replica_unresponsive"));
}

TEST_F(RequestLogTest, LaggingReplicaIsNotCaughtUp) {
  get_node("c").is_disk_stalled = true;
  commit_entry("t1");
  EXPECT_TRUE(get_owner_status().replicas[2].is_caught_up);
  advance_time(std::chrono::seconds(1));
  EXPECT_FALSE(get_owner_status().replicas[2].is_caught_up);
}

TEST_F(RequestLogTest, EachRepairedCopyIsReported) {
  const StoredState owner_snapshot = get_node(kOwner).disk;
  commit_entry("t1");
  restart_and_settle(kOwner);
  restart_and_settle("a");
  EXPECT_THAT(list_alarm_codes(kOwner), IsEmpty());

  restart_node_on_disk(kOwner, owner_snapshot);
  run_until_idle();
  restart_node_on_disk("a", {});
  run_until_idle();
  EXPECT_THAT(list_alarm_codes(kOwner), ElementsAre("log_copy_repaired", "log_copy_repaired"));
  EXPECT_EQ(get_owner_status().counters["log_repaired_copies"], 2U);
}

TEST_F(RequestLogTest, OwnerWithoutQuorumShowsTheHighestPositionThatHasAnswered) {
  commit_entry("deleted");
  const StoredState snapshot = get_node(kOwner).disk;
  commit_entry("deleted", std::nullopt);
  commit_entry("added");
  stop_node("b");
  stop_node("c");
  restart_node_on_disk(kOwner, snapshot);
  run_until_idle();
  EXPECT_FALSE(get_owner().is_ready());
  EXPECT_THAT(get_owner().get_entries(), ElementsAre(Key("added")));
  EXPECT_EQ(get_node(kOwner).disk, snapshot);
}

TEST_F(RequestLogTest, RebuiltLogReusesNoIndex) {
  const auto rebuild_log = [&](UnixTime time) {
    for (const std::string& name : get_node_names()) {
      get_node(name).wall_time = time;
      restart_node_on_disk(name, {});
    }
    run_until_idle();
  };
  rebuild_log(UnixTime(std::chrono::seconds(1)));
  for (int number = 0; number < 5000; ++number) {
    get_owner().append("t1", "value");
  }
  commit_entry("t1");
  const std::uint64_t last_index = get_owner().get_commit_index();
  rebuild_log(UnixTime(std::chrono::milliseconds(1010)));
  EXPECT_GT(append_entry("t1", "value"), last_index);
}

TEST_F(RequestLogTest, HintsShareOneWriteAndWaitForAQuorum) {
  commit_entry("unchanged");
  stop_node("a");
  stop_node("b");
  for (const char* key : {"unchanged", "first", "second", "first", "overridden"}) {
    get_owner().save_hint(key, "value");
  }
  advance_time(kHintDelay);
  EXPECT_THAT(get_node(kOwner).unsynced_writes, IsEmpty());

  restart_and_settle("a");
  commit_entry("overridden", std::nullopt);
  advance_time(kHintDelay);
  ASSERT_EQ(get_node(kOwner).unsynced_writes.size(), 1U);
  run_until_idle();
  expect_committed_keys({"first", "second", "unchanged"});
  EXPECT_EQ(get_owner().get_commit_index(), 4U);
}

TEST(SmallRequestLogTest, EveryReplicaCountCommitsAndRestarts) {
  for (const Names& replicas : {Names{}, Names{"a"}, Names{"a", "b"}}) {
    LogCluster cluster(replicas);
    cluster.run_until_idle();
    cluster.append_entry("t1", "");
    cluster.run_until_idle();
    cluster.restart_node_on_disk(kOwner, replicas.empty() ? cluster.get_node(kOwner).disk : StoredState());
    cluster.run_until_idle();
    EXPECT_EQ(cluster.get_owner().get_entries(), (LogEntries{{"t1", {"", 1}}})) << replicas.size();
    EXPECT_EQ(cluster.get_owner().get_commit_index(), 1U);
  }
}

TEST_F(RequestLogTest, HintsLeaveTheLogToWritesWhileABatchIsUncommitted) {
  constexpr std::size_t kHintCount = 2000;
  for (std::size_t index = 0; index < kHintCount; ++index) {
    get_owner().save_hint(fmt::format("hint{}", index), "value");
  }
  get_node(kOwner).is_disk_stalled = true;
  run_for(kHintDelay + std::chrono::milliseconds(500));
  EXPECT_THAT(load_stored_copy("a").entries,
              testing::SizeIs(testing::AllOf(testing::Gt(0), testing::Le(64))));

  get_node(kOwner).is_disk_stalled = false;
  run_for(std::chrono::seconds(1));
  EXPECT_EQ(get_owner().get_entries().size(), kHintCount);
}

// Release 0.3.0 hands over none.
TEST(RequestLogHandover, NeedsNoCensusWithoutAnOwnCopy) {
  Context context;
  RouterSettings settings{.name = "a", .replicas = {"b"}};
  settings.links = {{.name = "ac", .neighbor = "c"}};
  RequestLog log(context, settings, {});
  ASSERT_TRUE(log.needs_census());
  log.import_copies(wire::Handover());
  EXPECT_FALSE(log.needs_census());
}

}  // namespace
}  // namespace pomona

#include "core/request_log/replica_session.h"
#include "request_log_fixture.h"

namespace pomona {
namespace {

using testing::HasSubstr;

TEST_F(RequestLogTest, ReplacementReceivesTheState) {
  commit_entry("t1");
  stop_node("c");
  EXPECT_EQ(change_replicas({"a", "b", "d"}), "");
  stop_node("a");
  commit_entry("t2");
  restart_node_on_disk(kOwner, {});
  run_until_idle();
  expect_committed_keys({"t1", "t2"});
}

TEST_F(RequestLogTest, ReplacementIsCaughtUpOnlyOnceTheOwnDiskHasTheNewSet) {
  ASSERT_FALSE(reconfigure_owner({"a", "b", "d"}));
  get_node(kOwner).is_disk_stalled = true;
  run_until_idle();
  get_node(kOwner).is_disk_stalled = false;
  ASSERT_TRUE(sync_oldest_write(kOwner));  // The promise.
  get_node(kOwner).is_disk_stalled = true;
  run_until_idle();
  EXPECT_EQ(load_stored_copy("d").header.replicas, get_replicas());
  EXPECT_FALSE(get_owner_status().replicas[2].is_caught_up);

  get_node(kOwner).is_disk_stalled = false;
  run_until_idle();
  EXPECT_TRUE(get_owner_status().replicas[2].is_caught_up);
}

TEST_F(RequestLogTest, OldReplicaSetServesUntilTheNewOneHasAnswered) {
  stop_node("d");
  EXPECT_EQ(change_replicas({"a", "b", "d"}), "");
  stop_node("a");
  commit_entry("t1");
  EXPECT_EQ(load_stored_copy("c").entries.size(), 1U);
  EXPECT_FALSE(get_owner_status().replicas[2].is_caught_up);

  restart_node("a");
  restart_and_settle("d");
  EXPECT_TRUE(get_owner_status().replicas[2].is_caught_up);
  EXPECT_EQ(get_owner().get_replica_names(), get_replicas());
}

TEST_F(RequestLogTest, CountersDoNotFallWhileAReplicaIsBeingReplaced) {
  commit_entry("t1");
  restart_node_on_disk("c", {});
  run_until_idle();
  get_node(kOwner).is_disk_stalled = true;  // Round 1 of the change does not end.
  EXPECT_EQ(change_replicas({"a", "b", "d"}), "");
  EXPECT_EQ(get_owner_status().counters["log_repaired_copies"], 1U);
}

TEST_F(RequestLogTest, PendingChangeCanBeWithdrawn) {
  stop_node("d");
  stop_node("c");
  EXPECT_EQ(change_replicas({"a", "b", "d"}), "");
  EXPECT_EQ(change_replicas({"a", "b", "c"}), "");
  commit_entry("t1");
  EXPECT_EQ(get_owner().get_replica_names(), get_replicas());
}

TEST_F(RequestLogTest, RemovedReplicasRefuteAnOutdatedConfiguration) {
  commit_entry("deleted");
  stop_node("b");
  stop_node("c");
  EXPECT_EQ(change_replicas({"a", "d", "c"}), "");
  EXPECT_EQ(change_replicas({"a", "d", "e"}), "");
  commit_entry("deleted", std::nullopt);
  commit_entry("added");
  restart_node("b");
  restart_node("c");
  for (const std::string& name : get_node_names()) {
    deliver_replica_set_notice(name);
  }
  run_until_idle();
  EXPECT_THAT(load_stored_copy("b").entries, testing::IsEmpty());

  edit_configuration({"a", "b", "c"});
  restart_node_on_disk("a", {});
  restart_node_on_disk(kOwner, {});
  run_until_idle();
  EXPECT_THAT(get_write_error(), HasSubstr("the log has moved to the replicas a, d, e"));
  EXPECT_EQ(change_replicas({"a", "d", "e"}), "");
  expect_committed_keys({"added"});
}

// Only b has the latest entry, and it is down.
class LastCopyTest : public RequestLogTest {
 protected:
  LastCopyTest() {
    commit_entry("t1");
    owner_snapshot = get_node(kOwner).disk;
    replica_snapshot = get_node("a").disk;
    stop_node("c");
    commit_entry("t2");
    crash_node(kOwner);
    crash_node("b");
    start_node("c");
  }

  void start_on_disks(StoredState owner_disk, StoredState replica_disk) {
    restart_node_on_disk("a", std::move(replica_disk));
    restart_node_on_disk(kOwner, std::move(owner_disk));
    run_until_idle();
  }

  StoredState owner_snapshot;
  StoredState replica_snapshot;
};

TEST_F(LastCopyTest, ReloadCannotReplaceIt) {
  start_on_disks(owner_snapshot, replica_snapshot);
  EXPECT_THAT(change_replicas({"a", "d", "c"}), HasSubstr("b may hold the only copies"));
  restart_and_settle("b");
  expect_committed_keys({"t1", "t2"});
}

TEST_F(LastCopyTest, ConfigurationWithoutItBlocksTheStart) {
  edit_configuration({"a", "d", "c"});
  start_on_disks({}, {});
  EXPECT_THAT(get_write_error(), HasSubstr("the configuration lacks replicas b"));
  start_node("b");
  EXPECT_EQ(change_replicas({"a", "b", "c"}), "");
  expect_committed_keys({"t1", "t2"});
}

TEST_F(LastCopyTest, EmptyDiskInItsPlaceBlocksTheStart) {
  restart_node_on_disk("b", {});
  start_on_disks({}, {});
  EXPECT_THAT(get_write_error(), HasSubstr("the own copy and those on a, b are empty"));
  recover_owner();
  expect_committed_keys({"t1"});
}

TEST_F(RequestLogTest, NewReplicaSetWaitsForEveryMember) {
  get_node("b").is_paused = true;
  EXPECT_EQ(change_replicas({"a", "b", "d"}), "");
  commit_entry("t1");
  EXPECT_EQ(load_stored_copy("c").entries.size(), 1U);
  EXPECT_FALSE(load_stored_copy("d").header.has_state());

  get_node("b").is_paused = false;
  run_until_idle();
  EXPECT_EQ(load_stored_copy("d").entries.size(), 1U);
}

TEST_F(RequestLogTest, OldReplicaSetServesAgainIfAMemberHangsDuringTheSwitch) {
  ASSERT_FALSE(reconfigure_owner({"a", "b", "d"}));
  exchange_hello("d");
  deliver_to_replica("b");  // The probe.
  get_node("b").is_paused = true;
  run_until_idle();
  append_entry("t1", "value");
  advance_time(kInitialResponseTimeout);
  run_until_idle();
  expect_committed_keys({"t1"});
  EXPECT_FALSE(load_stored_copy("d").header.has_state());

  get_node("b").is_paused = false;
  run_until_idle();
  EXPECT_EQ(load_stored_copy(kOwner).header.replicas, get_replicas());
  EXPECT_EQ(get_owner().get_replica_names(), get_replicas());
}

TEST_F(RequestLogTest, PendingChangeStaysPendingAcrossARestart) {
  commit_entry("t1");
  stop_node("d");
  EXPECT_EQ(change_replicas({"a", "b", "d"}), "");
  for (const StoredState& disk : {get_node(kOwner).disk, StoredState()}) {
    restart_node_on_disk(kOwner, disk);
    run_for(std::chrono::milliseconds(3400));
    ASSERT_EQ(get_write_error(), "");
    EXPECT_EQ(get_owner().get_replica_names(), get_replicas());
    commit_entry("t2");
  }
  restart_and_settle("d");
  EXPECT_EQ(load_stored_copy("d").entries.size(), 2U);
}

// No replica is caught up after a restart of all routers, so the start needs all three.
TEST_F(RequestLogTest, PendingChangeToADeadReplicaCanBeWithdrawnAfterARestartOfAll) {
  stop_node("d");
  EXPECT_EQ(change_replicas({"a", "b", "d"}), "");
  commit_entry("t1");
  for (const char* name : {kOwner, "a", "b", "c"}) {
    restart_node(name);
  }
  run_for(std::chrono::seconds(4));
  EXPECT_THAT(get_write_error(), HasSubstr("waiting for replicas d"));
  EXPECT_EQ(change_replicas({"a", "b", "c"}), "");
  expect_committed_keys({"t1"});
}

TEST_F(RequestLogTest, SecondChangeCannotAddARemovalToThatOfAWorkingReplica) {
  stop_node("d");
  EXPECT_EQ(change_replicas({"a", "d", "c"}), "");
  stop_node("c");
  EXPECT_THAT(change_replicas({"a", "d", "e"}), HasSubstr("with the pending change it removes b, c"));
}

TEST_F(RequestLogTest, AcceptedRemovalOfTwoDeadReplicasSurvivesARestart) {
  commit_entry("t1");
  for (const char* name : {"b", "c", "e"}) {
    stop_node(name);
  }
  EXPECT_EQ(change_replicas({"a", "d", "c"}), "");
  EXPECT_EQ(change_replicas({"a", "d", "e"}), "");
  restart_and_settle(kOwner);
  restart_and_settle("e");
  expect_committed_keys({"t1"});
  EXPECT_THAT(load_stored_copy(kOwner).header.accepted_replicas, testing::IsEmpty());
}

TEST_F(RequestLogTest, AcceptedReplacementOfTheOnlyReplicaSurvivesARestart) {
  EXPECT_EQ(change_replicas({"a", "b"}), "");
  EXPECT_EQ(change_replicas({"a"}), "");
  stop_node("d");
  commit_entry("t1");
  EXPECT_EQ(change_replicas({"d"}), "");
  restart_node(kOwner);
  restart_and_settle("d");
  expect_committed_keys({"t1"});
}

TEST_F(RequestLogTest, DiskFromWithinAPendingReplacementOfTheOnlyReplicaLacksNoWrite) {
  EXPECT_EQ(change_replicas({"a", "b"}), "");
  EXPECT_EQ(change_replicas({"a"}), "");
  stop_node("d");
  Names committed_keys{"t1"};
  commit_entry("t1");
  EXPECT_EQ(change_replicas({"d"}), "");
  const StoredState old_disk = get_node(kOwner).disk;
  const std::uint64_t index = append_entry("t2", "value");
  run_for(std::chrono::seconds(2));
  if (get_owner().get_commit_index() >= index) {
    committed_keys.emplace_back("t2");
  }
  EXPECT_THAT(get_write_error(), testing::HasSubstr("is moving from the replicas [a] to [d]"));
  restart_node_on_disk(kOwner, old_disk);
  restart_and_settle("d");
  expect_committed_keys(committed_keys);
  EXPECT_EQ(get_write_error(), "");
}

TEST_F(RequestLogTest, WithdrawnReplacementOfTheOnlyReplicaEndsTheEpoch) {
  EXPECT_EQ(change_replicas({"a", "b"}), "");
  EXPECT_EQ(change_replicas({"a"}), "");
  stop_node("d");
  EXPECT_EQ(change_replicas({"d"}), "");
  const std::uint64_t epoch = load_stored_copy(kOwner).header.position.epoch;
  EXPECT_EQ(change_replicas({"a"}), "");
  commit_entry("t1");
  EXPECT_GT(load_stored_copy("a").header.position.epoch, epoch);
}

TEST_F(RequestLogTest, OnlyReplicaIsNotReplacedBySeveralWhileItWorks) {
  EXPECT_EQ(change_replicas({"a", "b"}), "");
  EXPECT_EQ(change_replicas({"a"}), "");
  EXPECT_THAT(change_replicas({"c", "d", "e"}), testing::HasSubstr("a is the only replica"));
  stop_node("a");
  EXPECT_EQ(change_replicas({"c", "d", "e"}), "");
}

TEST_F(RequestLogTest, SecondReplacementOfTheOnlyReplicaSurvivesARestart) {
  commit_entry("t1");
  EXPECT_EQ(change_replicas({"a", "b"}), "");
  EXPECT_EQ(change_replicas({"a"}), "");
  stop_node("e");
  ASSERT_FALSE(reconfigure_owner({"d"}));
  exchange_hello("d");
  for (int round = 0; round < 10 && !load_stored_copy("d").header.has_state(); ++round) {
    deliver_to_owner("d");
    sync_oldest_write(kOwner);
    deliver_to_replica("d");
    sync_oldest_write("d");
  }
  EXPECT_EQ(change_replicas({"e"}), "");
  restart_node(kOwner);
  restart_and_settle("e");
  expect_committed_keys({"t1"});
}

TEST_F(RequestLogTest, FailingDiskRefusesAChangeThatItMustRecord) {
  EXPECT_EQ(change_replicas({"a", "b"}), "");
  EXPECT_EQ(change_replicas({"a"}), "");
  get_node(kOwner).is_disk_failing = true;
  append_entry("t1", "value");
  run_until_idle();
  EXPECT_THAT(change_replicas({"d"}), HasSubstr("disk is full"));
  EXPECT_EQ(change_replicas({"a", "d"}), "");
}

TEST_F(RequestLogTest, FormerOnlyReplicaIsNoQuorumWhenItIsAddedAgain) {
  for (const Names& replicas : {Names{"a", "b"}, Names{"a"}, Names{"d"}}) {
    EXPECT_EQ(change_replicas(replicas), "");
  }
  commit_entry("t1");
  edit_configuration({"a", "d"});
  restart_node_on_disk(kOwner, {});
  run_until_idle();
  expect_committed_keys({"t1"});
}

TEST_F(RequestLogTest, FormerMajorityIsNoQuorumBesideASlowerSuccessor) {
  for (const char* name : {"a", "b"}) {
    drop_connection(name);
    get_node(name).is_paused = true;
  }
  run_until_idle();
  EXPECT_EQ(change_replicas({"d", "b", "c"}), "");
  EXPECT_EQ(change_replicas({"d", "e", "c"}), "");
  commit_entry("t1");

  get_node("a").is_paused = get_node("b").is_paused = false;
  get_node("d").is_paused = true;
  edit_configuration({"a", "b", "d"});
  restart_node_on_disk(kOwner, {});
  run_for(std::chrono::seconds(2));
  get_node("d").is_paused = false;
  run_for(std::chrono::seconds(4));
  EXPECT_THAT(get_write_error(), HasSubstr("the configuration lacks replicas c, e"));
  EXPECT_EQ(change_replicas({"d", "e", "c"}), "");
  expect_committed_keys({"t1"});
}

// The start cannot tell this from a return of "a" after "d" has replaced it.
TEST_F(RequestLogTest, PendingSecondReplicaCanBeWithdrawnAfterARestart) {
  commit_entry("t1");
  stop_node("d");
  for (const Names& replicas : {Names{"a", "b"}, Names{"a"}, Names{"a", "d"}}) {
    EXPECT_EQ(change_replicas(replicas), "");
  }
  restart_node(kOwner);
  run_for(std::chrono::seconds(4));
  EXPECT_THAT(get_write_error(), HasSubstr("waiting for replicas d"));
  EXPECT_EQ(change_replicas({"a"}), "");
  expect_committed_keys({"t1"});
}

TEST_F(RequestLogTest, OldOwnDiskAlonePermitsNoRemoval) {
  const StoredState snapshot = get_node(kOwner).disk;
  EXPECT_EQ(change_replicas({"a", "b", "d"}), "");
  restart_node_on_disk(kOwner, snapshot);
  EXPECT_THAT(change_replicas({"a", "b", "c"}), HasSubstr("d may hold the only copies"));
}

TEST_F(RequestLogTest, LateNoticeAtAReturningReplicaRaisesNoAlarm) {
  commit_entry("t1");
  EXPECT_EQ(change_replicas({"a", "b", "d"}), "");
  get_node("a").is_paused = true;
  EXPECT_EQ(change_replicas({"a", "b", "c"}), "");
  deliver_replica_set_notice("c");
  run_until_idle();
  EXPECT_THAT(list_alarm_codes(kOwner), testing::IsEmpty());
}

TEST_F(RequestLogTest, MissingReplicasArePutBackOneAtATime) {
  commit_entry("t1");
  edit_configuration({"a", "d", "e"});
  restart_and_settle(kOwner);
  EXPECT_EQ(change_replicas({"a", "d", "c"}), "");
  expect_committed_keys({"t1"});
}

TEST_F(RequestLogTest, RemovedReplicasTellAnOldProcessOfItsSuccessor) {
  LogNode other_process;
  swap_owner_process(other_process);
  restart_and_settle(kOwner);
  commit_entry("t1");
  EXPECT_EQ(change_replicas({"a", "d", "c"}), "");
  EXPECT_EQ(change_replicas({"a", "d", "e"}), "");
  deliver_replica_set_notice("b");
  deliver_replica_set_notice("c");
  stop_node("a");

  swap_owner_process(other_process);
  run_until_idle();
  EXPECT_THAT(get_write_error(), HasSubstr("is superseded"));
  EXPECT_FALSE(load_stored_copy("b").header.has_state());
}

TEST_F(RequestLogTest, TwoDeadReplicasAreReplacedInTurn) {
  stop_node("b");
  stop_node("c");
  append_entry("t1", "value");
  EXPECT_EQ(change_replicas({"a", "d", "c"}), "");
  EXPECT_THAT(get_write_error(), HasSubstr("has no quorum: waiting for replicas b (not connected), c"));
  EXPECT_EQ(change_replicas({"a", "d", "e"}), "");
  expect_committed_keys({"t1"});
}

TEST_F(RequestLogTest, RestoredReplicaSetDoesNotTrustItsOldMembers) {
  EXPECT_EQ(change_replicas({"a", "b", "d"}), "");
  get_node("b").is_paused = true;
  commit_entry("t1");
  get_connection("b").frames_to_replica.clear();

  // Only a holds t1 now, and c has never learned of its removal.
  edit_configuration({"a", "b", "c"});
  restart_node_on_disk(kOwner, {});
  get_node("a").is_paused = true;
  get_node("b").is_paused = false;
  run_until_idle();
  EXPECT_FALSE(get_owner().is_ready());

  get_node("a").is_paused = false;
  run_until_idle();
  expect_committed_keys({"t1"});
}

TEST_F(RequestLogTest, UnsafeReplicaChangesAreRefused) {
  EXPECT_THAT(change_replicas({"a", "b", "b"}), HasSubstr("distinct"));
  EXPECT_THAT(change_replicas({"a", "b", kOwner}), HasSubstr("other than owner"));
  EXPECT_THAT(change_replicas({"a", "d", "e"}), HasSubstr("one replica at a time"));
  stop_node("b");
  EXPECT_THAT(change_replicas({"a", "b", "d"}), HasSubstr("replicas b are not connected"));
  EXPECT_EQ(change_replicas({"c", "b", "a"}), "");

  stop_node("c");
  restart_and_settle(kOwner);
  EXPECT_THAT(change_replicas({"a", "b", "d"}), HasSubstr("may hold the only copies"));
}

TEST_F(RequestLogTest, ConfigurationWithoutAMajorityOfTheReplicasNeedsAnOperator) {
  commit_entry("t1");
  edit_configuration({"a", "d", "e"});
  restart_and_settle(kOwner);
  EXPECT_THAT(get_write_error(), HasSubstr("the configuration lacks replicas b, c"));

  recover_owner();
  expect_committed_keys({"t1"});
}

TEST_F(RequestLogTest, RecoveryAdoptsTheNewestReachableStateAndOutranksTheOthers) {
  commit_entry("t1");
  stop_node("a");
  commit_entry("t2");
  for (int restart = 0; restart < 3; ++restart) {
    restart_and_settle(kOwner);
  }
  stop_node("b");
  stop_node("c");
  get_node(kOwner).wall_time = UnixTime(std::chrono::hours(1));
  restart_node_on_disk(kOwner, {});
  restart_and_settle("a");
  recover_owner();
  expect_committed_keys({"t1"});
  EXPECT_THAT(get_write_error(), HasSubstr("no quorum"));

  restart_and_settle("b");
  commit_entry("t3");
  restart_node("c");
  restart_and_settle(kOwner);
  expect_committed_keys({"t1", "t3"});
}

}  // namespace
}  // namespace pomona

// What a forced recovery keeps, also after errors of the wall clock.
#include <set>

#include "request_log_fixture.h"

namespace pomona {
namespace {

class RecoveryTest : public RequestLogTest {
 protected:
  void stop_replicas() {
    for (const std::string& replica : get_replicas()) {
      stop_node(replica);
    }
  }

  // Leaves the owner on an empty disk, 3 s into a recovery without any replica.
  void begin_recovery() {
    commit_entry("t1");
    stop_replicas();
    restart_node_on_disk(kOwner, {});
    get_owner().recover_accepting_data_loss();
    finish_slice(kOwner);
    advance_time(std::chrono::seconds(3));
    run_until_idle();
  }

  void commit_with_clock_ahead(const std::string& key) {
    get_node(kOwner).wall_time = UnixTime(std::chrono::hours(24));
    restart_and_settle(kOwner);
    commit_entry(key);
    get_node(kOwner).wall_time = UnixTime(std::chrono::hours(1));
  }
};

TEST_F(RecoveryTest, WaitsForAReplicaThatIsStillBeingDialed) {
  begin_recovery();
  start_node("c");
  recover_owner();
  expect_committed_keys({"t1"});
}

TEST_F(RecoveryTest, WaitsAgainAfterABrokenFetch) {
  begin_recovery();
  start_node("c");
  exchange_hello("c");
  advance_time(std::chrono::seconds(1));
  drop_connection("c");
  recover_owner();
  expect_committed_keys({"t1"});
}

TEST_F(RecoveryTest, OutranksAnEpochFromAClockThatWasAhead) {
  commit_with_clock_ahead("abandoned");
  stop_replicas();
  for (const char* name : {kOwner, "a", "b"}) {
    restart_node_on_disk(name, {});
  }
  recover_owner();
  commit_entry("added");
  restart_and_settle("c");
  EXPECT_EQ(get_write_error(), "");
  restart_and_settle(kOwner);
  expect_committed_keys({"added"});
}

TEST_F(RecoveryTest, OutranksNoLaterWriteIfItReachedOnlyAMinority) {
  get_node("b").is_paused = get_node("c").is_paused = true;
  restart_and_settle(kOwner);
  recover_owner();
  stop_node("a");
  get_node("b").is_paused = get_node("c").is_paused = false;
  get_node(kOwner).wall_time = UnixTime(std::chrono::minutes(1));
  restart_node_on_disk(kOwner, {});
  run_until_idle();
  commit_entry("later");
  restart_and_settle("a");
  EXPECT_EQ(get_write_error(), "");
  restart_and_settle(kOwner);
  expect_committed_keys({"later"});
}

TEST_F(RecoveryTest, OutranksNoLaterWriteIfItReachedOnlyTheOwnDisk) {
  commit_entry("t1");
  stop_replicas();
  restart_and_settle(kOwner);
  recover_owner();
  const StoredState recovered_disk = get_node(kOwner).disk;
  restart_node_on_disk(kOwner, {});
  for (const std::string& replica : get_replicas()) {
    restart_and_settle(replica);
  }
  commit_entry("t2");
  restart_node_on_disk(kOwner, recovered_disk);
  run_until_idle();
  expect_committed_keys({"t1", "t2"});
}

TEST_F(RecoveryTest, ReturningDiskOverwritesNoLogThatWasRestoredFromSnapshots) {
  commit_entry("t1");
  std::map<std::string, StoredState> snapshots;
  for (const std::string& name : get_node_names()) {
    snapshots[name] = get_node(name).disk;
  }
  restart_node(kOwner);
  recover_owner();
  const StoredState recovered_disk = get_node(kOwner).disk;
  get_node(kOwner).wall_time = UnixTime(std::chrono::hours(1));
  for (const auto& [name, snapshot] : snapshots) {
    restart_node_on_disk(name, snapshot);
  }
  run_until_idle();
  commit_entry("t2");

  restart_node_on_disk(kOwner, recovered_disk);
  run_until_idle();
  EXPECT_THAT(get_write_error(), testing::HasSubstr("the own copy descends from a recovery"));
  recover_owner();
  expect_committed_keys({"t1", "t2"});
}

TEST_F(RecoveryTest, IsSupersededByWritesThatFollowIt) {
  stop_replicas();
  restart_node(kOwner);
  recover_owner();
  LogNode other_process{.wall_time = UnixTime(std::chrono::minutes(1))};
  swap_owner_process(other_process);
  for (const std::string& name : get_node_names()) {
    restart_and_settle(name);
  }
  commit_entry("t1");
  swap_owner_process(other_process);
  run_until_idle();
  EXPECT_THAT(get_write_error(), testing::HasSubstr("is superseded"));
  restart_and_settle(kOwner);
  expect_committed_keys({"t1"});
}

// The indexes of the other process continue from its first write, so they stay below the recovery's clock.
TEST_F(RecoveryTest, IsSupersededByLaterWritesWithLowerIndexes) {
  LogNode other_process{.disk = get_node(kOwner).disk, .wall_time = UnixTime(std::chrono::minutes(1))};
  restart_and_settle(kOwner);
  commit_entry("t1");
  swap_owner_process(other_process);
  for (const std::string& replica : get_replicas()) {
    get_node(replica).is_paused = true;
  }
  start_node(kOwner);
  recover_owner();
  swap_owner_process(other_process);
  for (const std::string& replica : get_replicas()) {
    get_node(replica).is_paused = false;
  }
  run_for(std::chrono::seconds(1));
  commit_entry("t2");
  swap_owner_process(other_process);
  advance_time(std::chrono::seconds(1));
  run_until_idle();
  EXPECT_THAT(get_write_error(), testing::HasSubstr("is superseded"));
  restart_and_settle(kOwner);
  expect_committed_keys({"t1", "t2"});
}

TEST_F(RecoveryTest, IsNotSupersededByEarlierWritesOnRunningReplicas) {
  restart_and_settle(kOwner);
  commit_entry("abandoned");
  for (const std::string& replica : get_replicas()) {
    get_node(replica).is_paused = true;
  }
  restart_node_on_disk(kOwner, {});
  get_node(kOwner).wall_time = UnixTime(std::chrono::minutes(1));
  recover_owner();
  for (const std::string& replica : get_replicas()) {
    get_node(replica).is_paused = false;
  }
  run_for(std::chrono::seconds(1));
  EXPECT_EQ(get_write_error(), "");
}

TEST_F(RecoveryTest, IsNotSupersededByAnAppendThatWaitedForPausedReplicas) {
  restart_and_settle(kOwner);
  for (const std::string& replica : get_replicas()) {
    get_node(replica).is_paused = true;
  }
  append_entry("unacknowledged", "value");
  restart_node_on_disk(kOwner, {});
  get_node(kOwner).wall_time = UnixTime(std::chrono::minutes(1));
  recover_owner();
  advance_time(std::chrono::seconds(1));
  for (const std::string& replica : get_replicas()) {
    get_node(replica).is_paused = false;
    while (deliver_to_replica(replica)) {
    }
  }
  run_until_idle();
  EXPECT_EQ(get_write_error(), "");
}

TEST_F(RecoveryTest, IsNotSupersededByAbandonedWritesOfItsEpoch) {
  get_node(kOwner).wall_time = UnixTime(std::chrono::seconds(1));
  restart_and_settle(kOwner);
  const StoredState snapshot = get_node(kOwner).disk;
  commit_entry("abandoned");
  stop_replicas();
  get_node(kOwner).wall_time = {};
  restart_node_on_disk(kOwner, snapshot);
  recover_owner();
  restart_node("a");
  restart_and_settle("b");
  EXPECT_EQ(get_write_error(), "");
}

TEST_F(RecoveryTest, ReusesNoIndexFromAClockThatWasAhead) {
  commit_with_clock_ahead("t1");
  const StoredState snapshot = get_node(kOwner).disk;
  std::set<std::uint64_t> indexes;
  for (int attempt = 0; attempt < 3; ++attempt) {
    commit_entry("t1");
    EXPECT_TRUE(indexes.insert(get_owner().get_commit_index()).second);
    stop_replicas();
    get_node(kOwner).wall_time += std::chrono::minutes(1);
    restart_node_on_disk(kOwner, snapshot);
    recover_owner();
    for (const std::string& replica : get_replicas()) {
      restart_and_settle(replica);
    }
  }
}

}  // namespace
}  // namespace pomona

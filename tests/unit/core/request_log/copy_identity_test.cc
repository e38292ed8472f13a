// Damaged and foreign copies, generations, and the migration of format 1.
#include <ranges>

#include "core/request_log/legacy_copy_adoption.h"
#include "core/request_log/log_codec.h"
#include "core/request_log/replica_session.h"
#include "request_log_fixture.h"

namespace pomona {
namespace {

using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::Key;
using testing::Optional;

const Names copy_holders = {kOwner, "a", "b", "c"};

class CopyIdentityTest : public RequestLogTest {
 protected:
  // Commits t1, and leaves in `old_disks` a state that also has the entry "deleted".
  CopyIdentityTest() {
    commit_entry("deleted");
    commit_entry("t1", "old");
    for (const std::string& name : copy_holders) {
      old_disks[name] = get_node(name).disk;
    }
    commit_entry("deleted", std::nullopt);
    commit_entry("t1", "new");
  }

  void restore_stale_entries(const std::string& name) {
    get_node(name).disk["log/owner"] = old_disks[name]["log/owner"];
  }

  void edit_header(const std::string& name, const std::function<void(wire::LogHeader&)>& edit) {
    std::string& row = get_node(name).disk["log_state"][kOwner];
    wire::LogHeader header;
    ASSERT_TRUE(header.ParseFromString(row));
    edit(header);
    row = header.SerializeAsString();
  }

  void convert_to_format_1(const std::string& name) {
    edit_header(name, [](wire::LogHeader& header) {
      header.clear_format_version();
      header.clear_digest();
      header.clear_network_id();
      header.clear_holder();
      header.clear_origin_epoch();
    });
  }

  void restart_all(const std::string& network_id = "production") {
    for (const std::string& name : get_node_names()) {
      get_node(name).network_id = network_id;
      restart_node(name);
    }
    run_until_idle();
  }

  // Returns the owner's disk in another network, whose epoch is higher.
  static StoredState make_staging_disk(const std::string& network_id) {
    LogCluster staging;
    staging.get_node(kOwner).network_id = network_id;
    staging.get_node(kOwner).wall_time = UnixTime(std::chrono::hours(1));
    staging.restart_node(kOwner);
    staging.run_until_idle();
    staging.append_entry("staging", "value");
    staging.run_until_idle();
    return staging.get_node(kOwner).disk;
  }

  void expect_intact_copies() {
    ASSERT_EQ(get_write_error(), "");
    for (const std::string& name : copy_holders) {
      const LogCopy copy = load_stored_copy(name);
      EXPECT_EQ(copy.entries, (LogEntries{{"t1", {"new", 4}}})) << name;
      EXPECT_TRUE(copy.header.has_state()) << name;
      EXPECT_EQ(copy.header.format_version, kLogFormatVersion) << name;
      EXPECT_EQ(copy.header.network_id, get_node(name).network_id) << name;
    }
  }

  std::map<std::string, StoredState> old_disks;
};

TEST_F(CopyIdentityTest, StaleEntriesUnderACurrentHeaderAreRefilled) {
  restore_stale_entries(kOwner);
  restore_stale_entries("a");
  restart_all();
  expect_intact_copies();
  EXPECT_THAT(list_alarm_codes(kOwner), ElementsAre("log_copy_corrupt", "log_copy_repaired"));
  EXPECT_THAT(list_alarm_codes("a"), ElementsAre("log_copy_corrupt"));
}

TEST_F(CopyIdentityTest, DamagedLastCopyIsKeptForTheOperator) {
  restore_stale_entries(kOwner);
  edit_configuration({});
  restart_all();
  restart_all();
  EXPECT_THAT(get_write_error(), HasSubstr("a copy is damaged, and no other has a state"));
  EXPECT_EQ(get_owner().find_state_digest(), std::nullopt);
  recover_owner();
  expect_committed_keys({"deleted", "t1"});
}

TEST_F(CopyIdentityTest, DirectoryOfAnotherNetworkOrRouterIsRefused) {
  restart_all();
  const StoredState& disk = get_node(kOwner).disk;
  EXPECT_EQ(find_directory_conflict(make_settings(kOwner), disk), std::nullopt);
  EXPECT_EQ(find_directory_conflict({.name = kOwner}, disk), std::nullopt);
  EXPECT_THAT(find_directory_conflict(make_settings(kOwner), make_staging_disk("staging")),
              Optional(HasSubstr("belongs to router owner of network staging")));
  EXPECT_THAT(find_directory_conflict(make_settings("a"), disk),
              Optional(HasSubstr("belongs to router owner of network production, but this is router a")));

  convert_to_format_1(kOwner);
  EXPECT_THAT(find_directory_conflict(make_settings("e"), disk),
              Optional(HasSubstr("belongs to router owner")));
  edit_header(kOwner, [](wire::LogHeader& header) { header.set_format_version(3); });
  EXPECT_THAT(find_directory_conflict(make_settings(kOwner), disk), Optional(HasSubstr("of format 3")));
}

TEST_F(CopyIdentityTest, ForeignCopyOverwritesNothingWhenOnlyOneNetworkHasAnId) {
  for (const auto& [network_id, staging_id] : {std::pair("", "staging"), std::pair("production", "")}) {
    restart_all(network_id);
    get_node(kOwner).disk = make_staging_disk(staging_id);
    restart_all(network_id);
    EXPECT_THAT(get_write_error(), HasSubstr("data directory"));
    get_node(kOwner).disk = {};
    restart_all(network_id);
    expect_intact_copies();
  }
}

TEST_F(CopyIdentityTest, ForeignOwnCopyOverwritesNothingWhenNoNetworkHasAnId) {
  const StoredState own_disk = std::exchange(get_node(kOwner).disk, make_staging_disk(""));
  restart_all("");
  EXPECT_THAT(get_write_error(), HasSubstr("the own copy does not continue the log of the copy on a"));

  // Earlier releases stored no origin_epoch.
  for (const std::string& name : copy_holders) {
    edit_header(name, [](wire::LogHeader& header) { header.clear_origin_epoch(); });
  }
  restart_all("");
  EXPECT_THAT(get_write_error(), HasSubstr("the own copy does not continue the log of the copy on a"));

  get_node(kOwner).disk = own_disk;
  restart_all("");
  expect_intact_copies();
}

TEST_F(CopyIdentityTest, ForeignCopyOnAReplicaOverwritesNothingWhenNoNetworkHasAnId) {
  const StoredState replica_disk = get_node("a").disk;
  restart_node_on_disk("a", make_staging_disk(""));
  run_until_idle();
  EXPECT_EQ(get_write_error(), "");
  EXPECT_THAT(get_owner_status().replicas[0].failure, HasSubstr("another network"));

  restart_all("");
  EXPECT_THAT(get_write_error(), HasSubstr("the copy on a does not continue the log of the own copy"));
  restart_node_on_disk("a", replica_disk);
  run_until_idle();
  expect_intact_copies();
}

TEST_F(CopyIdentityTest, ReplicaOfAnotherNetworkRefusesUntilItIsCorrected) {
  restart_all();
  get_node("c").network_id = "staging";
  restart_node_on_disk("c", {});
  commit_entry("t2");
  EXPECT_EQ(get_owner_status().replicas[2].failure, "belongs to network staging");
  EXPECT_THAT(list_alarm_codes("c"), ElementsAre("replica_session_refused"));
  EXPECT_FALSE(load_stored_copy("c").header.has_state());

  get_node("c").log->reconfigure({.name = "c", .network_id = "production"});
  advance_time(kProbeInterval);
  run_until_idle();
  EXPECT_TRUE(get_owner_status().replicas[2].is_caught_up);
}

TEST_F(CopyIdentityTest, ReloadAdoptsANetworkIdButCannotChangeIt) {
  for (const std::string& name : copy_holders) {
    get_node(name).network_id = "production";
  }
  EXPECT_EQ(change_replicas(get_replicas()), "");
  expect_intact_copies();
  get_node(kOwner).network_id = "staging";
  EXPECT_THAT(change_replicas(get_replicas()), HasSubstr("belongs to network production"));
}

// A router that is killed before it has recorded the verdict of a reload starts with its previous settings.
TEST_F(CopyIdentityTest, NetworkIdThatReachedOnlyANewReplicaOutranksNoLaterWrite) {
  LogNode& owner = get_node(kOwner);
  owner.network_id = "production";
  owner.is_disk_stalled = true;
  EXPECT_EQ(change_replicas({"a", "b", "d"}), "");
  get_node("a").is_paused = get_node("b").is_paused = true;
  owner.is_disk_stalled = false;
  run_until_idle();
  ASSERT_EQ(load_stored_copy("d").header.network_id, "production");

  owner.network_id = "";
  edit_configuration({"a", "b", "c"});
  for (const std::string& name : copy_holders) {
    restart_node(name);
  }
  run_until_idle();
  commit_entry("t2");

  edit_configuration({"a", "b", "d"});
  restart_all();
  EXPECT_EQ(get_write_error(), "");
  recover_owner();
  expect_committed_keys({"t1", "t2"});
}

class RebuildTest : public CopyIdentityTest {
 protected:
  void restart_all_at(std::chrono::hours wall_time) {
    get_node(kOwner).wall_time = UnixTime(wall_time);
    restart_all();
  }

  void rebuild_log(std::chrono::hours wall_time) {
    for (const std::string& name : copy_holders) {
      old_disks[name] = std::exchange(get_node(name).disk, {});
    }
    restart_all_at(wall_time);
  }

  void roll_back_disks(const Names& names) {
    for (const std::string& name : names) {
      restart_node_on_disk(name, old_disks[name]);
    }
    restart_and_settle(kOwner);
  }

  // A recovery decides only if the old disks are fewer than the others.
  void expect_added_entry_to_survive(const Names& old_names) {
    const bool is_tie = old_names.size() == 2;
    EXPECT_THAT(get_write_error(), HasSubstr(is_tie ? "from before the rebuild" : "so its disk may be old"));
    recover_owner();
    if (is_tie) {
      EXPECT_FALSE(get_owner().is_ready());
      // The refused recovery does not go on when the tie ends.
      stop_node("b");
      run_for(std::chrono::seconds(4));
      EXPECT_FALSE(get_owner().is_ready());
      // Nor does another one overwrite the last current copy that it reaches.
      recover_owner();
      EXPECT_FALSE(get_owner().is_ready());
      start_node("b");
      old_disks.clear();
      roll_back_disks(old_names);
    }
    expect_committed_keys({"added"});
  }
};

TEST_F(RebuildTest, DisksFromAClockThatWasAheadOverwriteNoRebuiltLog) {
  for (const Names& old_names : {Names{kOwner}, Names{"a"}, Names{kOwner, "a"}}) {
    for (const bool has_recovery : {false, true}) {
      rebuild_log(std::chrono::hours(1));
      restart_all_at(std::chrono::hours(9));
      commit_entry("old");
      if (has_recovery) {
        restart_node(kOwner);
        recover_owner();
      }
      rebuild_log(std::chrono::hours(2));
      commit_entry("added");
      restart_node("b");
      restart_node("c");
      stop_node(kOwner);
      roll_back_disks(old_names);
      expect_added_entry_to_survive(old_names);
    }
  }
}

TEST_F(RebuildTest, LogThatBeganUnderAClockThatWasAheadOverwritesNoRebuiltLog) {
  for (const Names& old_names : {Names{kOwner}, Names{kOwner, "a"}}) {
    rebuild_log(std::chrono::hours(9));
    commit_entry("old");
    rebuild_log(std::chrono::hours(2));
    commit_entry("added");
    roll_back_disks(old_names);
    expect_added_entry_to_survive(old_names);
  }
}

TEST_F(RebuildTest, LogThatWasRebuiltUnderAClockThatWasBehindIsNotOverwritten) {
  rebuild_log(std::chrono::hours(2));
  commit_entry("old");
  rebuild_log(std::chrono::hours(1));
  restart_all_at(std::chrono::hours(3));
  commit_entry("added");
  roll_back_disks({kOwner, "a"});
  expect_added_entry_to_survive({kOwner, "a"});
}

TEST_F(RebuildTest, TwoOldDisksWithHigherIndexesAreRefilled) {
  rebuild_log(std::chrono::hours(1));
  get_node(kOwner).wall_time = UnixTime(std::chrono::hours(9));
  advance_time({});
  commit_entry("old");
  rebuild_log(std::chrono::hours(2));
  commit_entry("added");
  roll_back_disks({kOwner, "a"});
  expect_committed_keys({"added"});
}

// Release 0.2.0 stores no origin.
TEST_F(RebuildTest, RebuiltLogWithoutAnOriginRefillsTwoOldDisks) {
  rebuild_log(std::chrono::hours(1));
  commit_entry("old");
  rebuild_log(std::chrono::hours(2));
  commit_entry("added");
  for (const std::string& name : copy_holders) {
    edit_header(name, [](wire::LogHeader& header) { header.clear_origin_epoch(); });
  }
  restart_all();
  roll_back_disks({kOwner, "a"});
  expect_committed_keys({"added"});
}

TEST_F(RebuildTest, TwoDisksFromBeforeARebuildAreRefilled) {
  for (const Names& replicas : {Names{"a", "b", "c"}, Names{"a", "b"}}) {
    edit_configuration(replicas);
    rebuild_log(std::chrono::hours(1));
    commit_entry("old");
    rebuild_log(std::chrono::hours(2));
    roll_back_disks({kOwner, "a"});
    expect_committed_keys({});
    commit_entry("added");
    roll_back_disks({kOwner, "a"});
    expect_committed_keys({"added"});
  }
}

TEST_F(RebuildTest, LastCopyOfARebuiltLogIsSavedBeforeThreeOldDisksOverwriteIt) {
  for (const std::string& survivor : copy_holders) {
    rebuild_log(std::chrono::hours(9));
    commit_entry("old");
    rebuild_log(std::chrono::hours(2));
    commit_entry("added");
    get_node(survivor).overwritten_entries.clear();
    stop_node(kOwner);
    restart_node(survivor);
    roll_back_disks(subtract_names(copy_holders, {survivor}));
    recover_owner();
    expect_committed_keys({"old"});
    EXPECT_THAT(get_node(survivor).overwritten_entries,
                ElementsAre(Field(&OverwrittenEntries::values, StoredTable{{"added", "value"}})))
        << survivor;
  }
}

// Release 0.2.0 has begun a log under a clock that was 7 h ahead, and has rebuilt it. It stores no origin.
class RebuildWithoutOriginTest : public RebuildTest {
 protected:
  RebuildWithoutOriginTest() {
    rebuild_log(std::chrono::hours(9));
    commit_entry("old");
    commit_entry("changed", "old");
    commit_entry("equal");
    clear_origins();
    rebuild_log(std::chrono::hours(2));
    commit_entry("added");
    commit_entry("changed", "new");
    commit_entry("equal");
    commit_entry("path/added");
    clear_origins();
    restart_all();
  }

  void clear_origins() {
    for (const std::string& name : copy_holders) {
      edit_header(name, [](wire::LogHeader& header) { header.clear_origin_epoch(); });
    }
  }

  void expect_saved_entries(const Names& holders) {
    for (const std::string& name : copy_holders) {
      const std::size_t expected_count = std::ranges::count(holders, name);
      EXPECT_EQ(std::ranges::count(list_alarm_codes(name), "log_entries_overwritten"), expected_count)
          << name;
      ASSERT_EQ(get_node(name).overwritten_entries.size(), expected_count) << name;
      for (const OverwrittenEntries& entries : get_node(name).overwritten_entries) {
        EXPECT_EQ(entries.owner, kOwner);
        EXPECT_EQ(entries.values, (StoredTable{{"added", "value"}, {"changed", "new"}}));
      }
    }
  }
};

TEST_F(RebuildWithoutOriginTest, FutureEpochBlocksTheStartUntilTheOldDisksAreMovedAway) {
  for (const Names& old_names : {Names{kOwner}, Names{"a"}, Names{kOwner, "a"}, Names{"a", "b"}}) {
    stop_node(kOwner);
    std::ranges::for_each(get_replicas(), [this](const std::string& name) { restart_node(name); });
    roll_back_disks(old_names);
    for (const std::string& name : old_names) {
      EXPECT_THAT(get_write_error(), HasSubstr("s ahead of this router's clock"));
      restart_node_on_disk(name, {});
      run_until_idle();
    }
    expect_committed_keys({"added", "changed", "equal", "path/added"});
  }
  expect_saved_entries({});
}

TEST_F(RebuildWithoutOriginTest, RecoverySavesTheEntriesThatItOverwrites) {
  roll_back_disks({kOwner, "a"});
  ASSERT_FALSE(get_owner().is_ready());
  recover_owner();
  expect_committed_keys({"changed", "equal", "old"});
  expect_saved_entries({"b", "c"});
}

TEST_F(RebuildWithoutOriginTest, StartAfterTheWrongTimeSavesTheEntriesThatItOverwrites) {
  stop_node(kOwner);
  get_node("a").disk = old_disks["a"];
  restart_all_at(std::chrono::hours(10));
  expect_committed_keys({"changed", "equal", "old"});
  expect_saved_entries({kOwner, "b", "c"});
}

TEST_F(RebuildWithoutOriginTest, ReplicaThatLagsInTheSameLogSavesNothingAndBlocksNoStart) {
  for (const bool restarts_owner : {false, true}) {
    commit_entry("deleted");
    stop_node("c");
    commit_entry("deleted", std::nullopt);
    if (restarts_owner) {
      get_node(kOwner).wall_time = UnixTime(std::chrono::hours(1));
      restart_node(kOwner);
    }
    start_node("c");
    run_until_idle();
    EXPECT_EQ(get_write_error(), "");
    EXPECT_FALSE(load_stored_copy("c").entries.contains("deleted"));
  }
  expect_saved_entries({});
}

TEST_F(RebuildWithoutOriginTest, ReplicaThatMissedSeveralStartsSavesNothing) {
  commit_entry("deleted");
  stop_node("c");
  commit_entry("deleted", std::nullopt);
  for (std::size_t count = 0; count < kMaxAncestorCount; ++count) {
    restart_and_settle(kOwner);
  }
  restart_and_settle("c");
  EXPECT_FALSE(load_stored_copy("c").entries.contains("deleted"));
  expect_saved_entries({});
}

TEST_F(RebuildWithoutOriginTest, OwnDiskThatIsSeveralStartsOldSavesNothing) {
  commit_entry("deleted");
  const StoredState old_disk = get_node(kOwner).disk;
  commit_entry("deleted", std::nullopt);
  restart_all();
  restart_all();
  restart_node_on_disk(kOwner, old_disk);
  run_until_idle();
  expect_committed_keys({"added", "changed", "equal", "path/added"});
  expect_saved_entries({});
}

TEST_F(RebuildWithoutOriginTest, CopyOlderThanEveryRecordedAncestorIsSaved) {
  stop_node("c");
  commit_entry("added", std::nullopt);
  commit_entry("changed", "newer");
  for (std::size_t count = 0; count <= kMaxAncestorCount; ++count) {
    restart_and_settle(kOwner);
  }
  restart_and_settle("c");
  EXPECT_EQ(load_stored_copy("c").header.ancestors.size(), kMaxAncestorCount);
  expect_saved_entries({"c"});
}

TEST_F(RebuildWithoutOriginTest, EntriesThatARecoveryAbandonedAreSavedSeveralStartsLater) {
  commit_entry("added", std::nullopt);
  commit_entry("changed", "old");
  stop_node("a");
  const StoredState old_disk = get_node(kOwner).disk;
  commit_entry("added");
  commit_entry("changed", "new");
  stop_node("c");
  restart_node_on_disk(kOwner, old_disk);
  restart_node_on_disk("b", {});
  start_node("a");
  recover_owner();
  restart_and_settle(kOwner);
  restart_and_settle("c");
  expect_committed_keys({"changed", "equal", "path/added"});
  expect_saved_entries({"c"});
}

TEST_F(RebuildWithoutOriginTest, StateRecoveredFromADamagedCopyHasNoAncestors) {
  const StoredState intact_disk = get_node("c").disk;
  restart_all();
  for (const std::string& name : copy_holders) {
    crash_node(name);
    get_node(name).disk["log/owner"].erase("added");
    get_node(name).disk["log/owner"].erase("changed");
  }
  for (const char* name : {kOwner, "a", "b"}) {
    start_node(name);
  }
  recover_owner();
  restart_node_on_disk("c", intact_disk);
  run_until_idle();
  expect_committed_keys({"equal", "path/added"});
  expect_saved_entries({"c"});
}

// The history of a log and of its predecessor.
struct RebuildHistory {
  Names replicas;
  std::string network_id;
  bool is_old_clock_ahead;
  bool is_old_log_recovered;
  std::string log_without_origin;  // "old", "added" or neither. Release 0.2.0 stores no origin.
  bool is_new_log_empty;
};

class RebuildModelTest : public RebuildTest {
 protected:
  using Disks = std::map<std::string, StoredState>;

  void start_on_disks(Disks disks, std::chrono::hours wall_time) {
    get_node(kOwner).wall_time = UnixTime(wall_time);
    for (const std::string& name : copy_holders) {
      restart_node_on_disk(name, disks[name]);
    }
    run_until_idle();
  }

  // Returns the disks of a new log whose only entry, if any, is `key`.
  Disks create_log(const RebuildHistory& history, const std::string& key) {
    const bool is_old = key == "old";
    start_on_disks({}, std::chrono::hours(!is_old ? 2 : history.is_old_clock_ahead ? 9 : 1));
    if (is_old && history.is_old_log_recovered) {
      restart_node(kOwner);
      recover_owner();
    }
    if (is_old || !history.is_new_log_empty) {
      commit_entry(key);
    }
    run_for(std::chrono::seconds(1));
    Disks disks;
    for (const std::string& name : list_holders()) {
      if (history.log_without_origin == key) {
        edit_header(name, [](wire::LogHeader& header) { header.clear_origin_epoch(); });
      }
      disks[name] = get_node(name).disk;
    }
    return disks;
  }

  Names list_holders() {
    Names holders = get_replicas();
    holders.emplace_back(kOwner);
    return holders;
  }

  // Returns each choice of at most `max_count` lost disks. The value says whether the disk is old, or empty.
  std::vector<std::map<std::string, bool>> list_disk_losses(std::size_t max_count) {
    std::vector<std::map<std::string, bool>> losses(1);
    for (const std::string& name : list_holders()) {
      for (auto loss : std::vector(losses)) {
        if (loss.size() < max_count) {
          for (const bool is_old : {false, true}) {
            loss[name] = is_old;
            losses.push_back(loss);
          }
        }
      }
    }
    return losses;
  }

  void expect_no_other_state() {
    if (get_owner().is_ready()) {
      expect_committed_keys(expected_keys);
    }
  }

  void check_disk_loss(const std::map<std::string, bool>& loss, bool restarts_all, bool recovers) {
    SCOPED_TRACE(testing::PrintToString(std::tuple(loss, restarts_all, recovers)));
    stop_node(kOwner);
    for (const std::string& name : list_holders()) {
      if (const auto lost = loss.find(name); lost != loss.end()) {
        restart_node_on_disk(name, lost->second ? old_disks[name] : StoredState());
      } else if (restarts_all || name == kOwner) {
        restart_node(name);
      }
    }
    run_until_idle();
    expect_no_other_state();
    if (recovers) {
      recover_owner();
      expect_no_other_state();
    }
    // The remedy that the message names. The own directory goes first, so an old state may be staged.
    for (const auto& [name, is_old] : loss | std::views::reverse) {
      if (is_old && !get_owner().is_ready()) {
        restart_node_on_disk(name, {});
        run_until_idle();
        expect_no_other_state();
      }
    }
    expect_committed_keys(expected_keys);
  }

  void check_history(const RebuildHistory& history) {
    SCOPED_TRACE(testing::PrintToString(std::tuple(history.replicas, history.network_id,
                                                   history.is_old_clock_ahead, history.is_old_log_recovered,
                                                   history.log_without_origin, history.is_new_log_empty)));
    expected_keys = history.is_new_log_empty ? Names() : Names{"added"};
    edit_configuration(history.replicas);
    for (const std::string& name : copy_holders) {
      get_node(name).network_id = history.network_id;
    }
    old_disks = create_log(history, "old");
    const Disks new_disks = create_log(history, "added");
    for (const auto& loss : list_disk_losses(std::min<std::size_t>(history.replicas.size(), 2))) {
      for (const int flags : {0, 1, 2, 3}) {
        start_on_disks(new_disks, std::chrono::hours(3));
        check_disk_loss(loss, (flags & 1) != 0, (flags & 2) != 0);
      }
    }
  }

  Names expected_keys;
};

TEST_F(RebuildModelTest, NoToleratedLossOfDisksUndoesAWriteWhateverTheClocksWere) {
  // A log without a network_id gets an origin at its next start.
  const std::vector<std::pair<std::string, std::string>> identities = {
      {"production", ""}, {"production", "old"}, {"production", "added"}, {"", ""}, {"", "old"}};
  for (const Names& replicas : {Names{"a"}, Names{"a", "b"}, Names{"a", "b", "c"}}) {
    for (const auto& [network_id, log_without_origin] : identities) {
      for (int flags = 0; flags < 8; ++flags) {
        check_history(
            {replicas, network_id, (flags & 1) != 0, (flags & 2) != 0, log_without_origin, (flags & 4) != 0});
      }
    }
  }
}

TEST_F(CopyIdentityTest, LowerGenerationLeavesTheSessionsToItsSuccessor) {
  get_node(kOwner).generation = 1;
  restart_and_settle(kOwner);
  get_node(kOwner).generation = 0;
  restart_node_on_disk(kOwner, old_disks[kOwner]);
  run_until_idle();
  EXPECT_THAT(get_owner().get_replica_names(), testing::IsEmpty());
}

TEST_F(CopyIdentityTest, HigherGenerationStartsEmptyAndEndsTheLowerOne) {
  get_node(kOwner).generation = 1;
  edit_configuration({"c", "d", "e"});
  restart_and_settle(kOwner);
  expect_committed_keys({});
  EXPECT_THAT(list_alarm_codes(kOwner), ElementsAre("log_generation_ended"));

  get_node(kOwner).generation = 0;
  EXPECT_THAT(find_directory_conflict(make_settings(kOwner), get_node(kOwner).disk),
              Optional(HasSubstr("belongs to generation 1")));
  edit_configuration({"a", "b", "c"});
  restart_node("a");
  restart_node_on_disk(kOwner, {});
  run_until_idle();
  EXPECT_THAT(get_write_error(), HasSubstr("replica c holds generation 1"));
}

TEST_F(CopyIdentityTest, UnknownHeaderFieldsSurviveWritesAndTransfers) {
  const std::string unknown_field("\xa0\x06\x07", 3);  // Field 100, with the value 7.
  for (const std::string& name : copy_holders) {
    get_node(name).disk["log_state"][kOwner] += unknown_field;
  }
  get_node(kOwner).disk = get_node("a").disk = {};
  restart_all();
  commit_entry("t2");
  for (const std::string& name : copy_holders) {
    EXPECT_EQ(load_stored_copy(name).header.unknown_fields, unknown_field) << name;
  }
}

class MigrationTest : public CopyIdentityTest {
 protected:
  MigrationTest() {
    std::ranges::for_each(copy_holders, [this](const std::string& name) { convert_to_format_1(name); });
  }
};

TEST_F(MigrationTest, EmptyAndRolledBackCopiesAreRefilled) {
  get_node(kOwner).disk = {};
  get_node("a").disk = old_disks["a"];
  convert_to_format_1("a");
  restart_all();
  expect_intact_copies();
}

TEST_F(MigrationTest, CopyWithAStalePageLosesAgainstTheOthers) {
  std::map<std::string, StoredState> intact_disks;
  for (const std::string& name : copy_holders) {
    intact_disks[name] = get_node(name).disk;
  }
  for (const std::string& damaged_name : copy_holders) {
    for (const std::string& name : copy_holders) {
      get_node(name).disk = intact_disks[name];
    }
    restore_stale_entries(damaged_name);
    restart_all();
    expect_intact_copies();
  }
}

TEST_F(MigrationTest, CopiesThatDifferWithoutAMajorityNeedAnOperator) {
  restore_stale_entries(kOwner);
  get_node("b").disk = get_node("c").disk = {};
  restart_all();
  EXPECT_THAT(get_write_error(), HasSubstr("no majority shows which is intact"));
}

TEST_F(MigrationTest, CopyKeepsItsFormatUntilTheOthersAreRead) {
  get_node("c").is_disk_stalled = get_node("b").is_disk_stalled = true;
  restart_all();
  EXPECT_FALSE(get_owner().is_ready());
  for (const std::string& name : copy_holders) {
    EXPECT_EQ(load_stored_copy(name).header.format_version, 1U);
    EXPECT_EQ(load_stored_copy(name).header.network_id, "");
  }
  EXPECT_THAT(get_owner().get_entries(), ElementsAre(Key("t1")));
}

TEST_F(MigrationTest, ReplicasOnTheirLastDisksBeforeTheUpgradeAreRefilledWithoutANetworkId) {
  std::map<std::string, StoredState> format_1_disks;
  for (const std::string& name : get_replicas()) {
    format_1_disks[name] = get_node(name).disk;
  }
  restart_all("");
  for (const auto& [name, disk] : format_1_disks) {
    get_node(name).disk = disk;
  }
  restart_all("");
  expect_intact_copies();
}

TEST_F(MigrationTest, ReplicasOnEarlierDisksAreNotBlamedOnAnotherNetworkAlone) {
  restart_all("");
  for (const std::string& name : get_replicas()) {
    get_node(name).disk = old_disks[name];
    convert_to_format_1(name);
  }
  edit_header(kOwner, [](wire::LogHeader& header) { header.set_origin_epoch(header.epoch()); });
  restart_all("");
  EXPECT_THAT(get_write_error(),
              HasSubstr("another network, or the second is an old disk from before an upgrade"));
}

TEST_F(MigrationTest, ReplicaThatReturnsTwoStartsAfterTheUpgradeSavesNothing) {
  const StoredState format_1_disk = get_node("c").disk;
  restart_all("");
  commit_entry("t1", std::nullopt);
  restart_all("");
  restart_node_on_disk("c", format_1_disk);
  run_until_idle();
  EXPECT_THAT(load_stored_copy("c").entries, testing::IsEmpty());
  EXPECT_THAT(get_node("c").overwritten_entries, testing::IsEmpty());
}

TEST_F(MigrationTest, ConfigurationNeedsNoNetworkId) {
  restart_all("");
  expect_intact_copies();
  EXPECT_THAT(get_owner_status().replicas, Each(Field(&ReplicaView::is_caught_up, true)));
  EXPECT_THAT(list_alarm_codes(kOwner), testing::Not(Contains("log_copy_repaired")));
}

}  // namespace
}  // namespace pomona

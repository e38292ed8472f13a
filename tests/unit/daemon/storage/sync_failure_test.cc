#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

#include "daemon/storage/snapshot.h"
#include "storage_fixture.h"

namespace {

std::atomic<bool> is_sync_failing = false;

int run_sync(long system_call, int descriptor) {
  if (is_sync_failing) {
    errno = EIO;
    return -1;
  }
  return static_cast<int>(syscall(system_call, descriptor));
}

}  // namespace

// These take precedence over the C library's definitions in this test program, also for SQLite.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  return run_sync(SYS_fsync, descriptor);
}

extern "C" int fdatasync(int descriptor) {
  return run_sync(SYS_fdatasync, descriptor);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

namespace pomona {
namespace {

namespace fs = std::filesystem;

using SyncFailureTest = StorageFixture;

TEST_F(SyncFailureTest, CommitFailsAndItsRetryWritesTheDataAgain) {
  const fs::path wal_path = get_wal_path(database_path);
  const std::vector<StorageMutation> mutations = {{"table", "second", std::string(20'000, 'x')}};
  Store store = open_store(data_directory);
  ASSERT_TRUE(commit_mutations(store, {{"table", "first", "value"}}));
  const std::uintmax_t synced_bytes = fs::file_size(wal_path);

  is_sync_failing = true;
  const auto result = commit_mutations(store, mutations);
  is_sync_failing = false;
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error(), testing::HasSubstr("disk I/O error"));

  // The kernel may discard the pages that it could not write.
  ASSERT_GT(fs::file_size(wal_path), synced_bytes);
  fs::resize_file(wal_path, synced_bytes);

  ASSERT_TRUE(commit_mutations(store, mutations));
  ASSERT_TRUE(save_snapshot(data_directory, root_directory / "copy"));
  EXPECT_TRUE(load_directory(root_directory / "copy") ==
              (StoredState{{"table", {{"first", "value"}, {"second", *mutations[0].value}}}}));
}

TEST_F(SyncFailureTest, ACommitAfterARestartDoesNotDependOnUnsyncedFrames) {
  const fs::path restarted_directory = root_directory / "restarted";
  const fs::path restarted_database = restarted_directory / kDatabaseFileName;
  Store crashed_store = open_store(data_directory);
  is_sync_failing = true;
  ASSERT_FALSE(commit_mutations(crashed_store, {{"table", "unsynced", "value"}}));
  is_sync_failing = false;
  ASSERT_TRUE(save_snapshot(data_directory, restarted_directory));

  Store store = open_store(restarted_directory);
  const StoredState recovered_state{{"table", {{"unsynced", "value"}}}};
  ASSERT_TRUE(store.load_state() == recovered_state);
  ASSERT_TRUE(commit_mutations(store, {{"table", "acknowledged", "value"}}));

  // The database file alone holds what was recovered, so no frame of the old WAL is needed.
  fs::create_directory(root_directory / "copy");
  fs::copy_file(restarted_database, root_directory / "copy" / kDatabaseFileName);
  EXPECT_TRUE(load_directory(root_directory / "copy") == recovered_state);
}

TEST_F(SyncFailureTest, NewDataDirectoryMustBeDurable) {
  is_sync_failing = true;
  const auto store = Store::open(data_directory);
  is_sync_failing = false;
  ASSERT_FALSE(store);
  EXPECT_THAT(store.error(), testing::HasSubstr("fsync: Input/output error"));
}

}  // namespace
}  // namespace pomona

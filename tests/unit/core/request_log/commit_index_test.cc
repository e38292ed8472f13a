// When the owner stores its commit index.
#include "request_log_fixture.h"

namespace pomona {
namespace {

TEST_F(RequestLogTest, SequentialWritesTakeOneSyncEach) {
  constexpr Duration kSyncDuration = std::chrono::milliseconds(100);
  for (const char* key : {"t1", "t2", "t3"}) {
    append_entry(key, "value");
    EXPECT_EQ(get_node(kOwner).unsynced_writes.size(), 1U);
    advance_time(kSyncDuration);
    get_node(kOwner).is_disk_stalled = true;
    run_until_idle();
    get_node(kOwner).is_disk_stalled = false;
    sync_oldest_write(kOwner);
    advance_time(kSyncDuration / 10);
  }
  expect_committed_keys({"t1", "t2", "t3"});
  run_for(kSyncDuration);
  EXPECT_EQ(load_stored_copy(kOwner).header.commit_index, get_owner().get_commit_index());
}

TEST_F(RequestLogTest, EntryThatHasWaitedForItsQuorumCommitsOnlyOnceTheDiskTrustsItAgain) {
  get_node("b").is_disk_stalled = get_node("c").is_disk_stalled = true;
  append_entry("t1", "value");
  run_for(std::chrono::milliseconds(900));
  EXPECT_TRUE(load_stored_copy(kOwner).header.is_tail_trusted);
  run_for(std::chrono::milliseconds(200));
  EXPECT_FALSE(load_stored_copy(kOwner).header.is_tail_trusted);

  get_node(kOwner).is_disk_stalled = true;
  get_node("b").is_disk_stalled = false;
  run_until_idle();
  expect_committed_keys({});
  get_node(kOwner).is_disk_stalled = false;
  sync_oldest_write(kOwner);
  expect_committed_keys({"t1"});
  EXPECT_TRUE(load_stored_copy(kOwner).header.is_tail_trusted);
  EXPECT_FALSE(load_stored_copy("a").header.is_tail_trusted);
}

}  // namespace
}  // namespace pomona

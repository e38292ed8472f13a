// The erasure of a retired owner's copy.
#include "request_log_fixture.h"

namespace pomona {
namespace {

TEST_F(RequestLogTest, CopyOfAConnectedOwnerIsNotErased) {
  commit_entry("t1");
  get_node("a").log->erase_hosted_copy(RequestId{1}, kOwner);
  EXPECT_THAT(get_node("a").context->output.storage_writes, testing::IsEmpty());
}

TEST_F(RequestLogTest, OwnerThatHungDuringTheErasureRefillsItsReplicas) {
  commit_entry("t1");
  append_entry("t2", "value");
  get_node(kOwner).is_paused = true;
  for (const std::string& replica : get_replicas()) {
    drop_connection(replica);
    get_node(replica).log->erase_hosted_copy(RequestId{1}, kOwner);
    finish_slice(replica);
  }
  run_until_idle();
  ASSERT_THAT(load_stored_copy("a").entries, testing::IsEmpty());
  get_node(kOwner).is_paused = false;
  run_until_idle();
  restart_node_on_disk(kOwner, {});
  run_until_idle();
  expect_committed_keys({"t1", "t2"});
}

TEST_F(RequestLogTest, ErasedCopiesAreNoFirstStart) {
  commit_entry("t1");
  stop_node(kOwner);
  for (const std::string& replica : get_replicas()) {
    get_node(replica).log->erase_hosted_copy(RequestId{1}, kOwner);
    finish_slice(replica);
  }
  const StoredState own_disk = get_node(kOwner).disk;
  restart_node_on_disk(kOwner, {});
  run_until_idle();
  EXPECT_THAT(get_write_error(), testing::HasSubstr("no other has a state"));
  restart_node_on_disk(kOwner, own_disk);
  run_until_idle();
  expect_committed_keys({"t1"});
}

}  // namespace
}  // namespace pomona

#include "core/request_log/change_log.h"

#include "core/wire/saved_requests.pb.h"
#include "request_log_fixture.h"

namespace pomona {
namespace {

class ChangeLogTest : public RequestLogTest {
 protected:
  void append_changes(int first_number, int count) {
    for (int number = first_number; number < first_number + count; ++number) {
      const std::string name = std::to_string(number);
      get_owner().append_change("tunnel/" + name, "value",
                                {.user = "ops", .name = name, .after = std::string(200, 'x')});
    }
    finish_slice(kOwner);
  }

  static Names list_changed_names(const LogEntries& entries) {
    Names names;
    for (const std::string& bytes : copy_change_segments(entries).segments) {
      wire::SavedChanges segment;
      EXPECT_TRUE(segment.ParseFromString(bytes));
      std::ranges::transform(segment.changes(), std::back_inserter(names),
                             [](const wire::SavedChange& change) { return change.name(); });
    }
    return names;
  }
};

TEST_F(ChangeLogTest, ChangesSurviveTheOwnersDiskAndContinue) {
  append_changes(0, 2);
  run_until_idle();
  restart_node_on_disk(kOwner, {});
  run_until_idle();
  append_changes(2, 3);
  run_until_idle();

  EXPECT_EQ(list_changed_names(get_owner().get_entries()), (Names{"0", "1", "2", "3", "4"}));
  EXPECT_TRUE(get_owner().was_disk_outdated());
}

TEST_F(ChangeLogTest, NoCopyHasAWriteWithoutItsRecordOrTheReverse) {
  append_changes(0, 1000);
  ASSERT_GT(get_connection("a").frames_to_replica.size(), 3);

  while (deliver_to_replica("a") && sync_oldest_write("a")) {
    const LogEntries entries = load_stored_copy("a").entries;
    EXPECT_EQ(std::ssize(list_changed_names(entries)), std::ranges::count_if(entries, [](const auto& entry) {
                return entry.first.starts_with("tunnel/");
              }));
  }
  EXPECT_EQ(list_changed_names(load_stored_copy("a").entries).size(), 1000);
}

TEST_F(ChangeLogTest, OldestChangesLeaveAtTheSizeLimit) {
  append_changes(0, 6000);
  run_until_idle();

  const ChangeSegments saved = copy_change_segments(load_stored_copy("b").entries);
  std::size_t byte_count = 0;
  for (const std::string& segment : saved.segments) {
    byte_count += segment.size();
  }
  EXPECT_NEAR(byte_count, RouterSettings().max_change_bytes - 500, 500);
  EXPECT_TRUE(saved.has_dropped_segments);
  EXPECT_EQ(list_changed_names(get_owner().get_entries()).back(), "5999");
}

TEST_F(ChangeLogTest, CrashDuringAWriteDoesNotMakeTheDiskOutdated) {
  append_changes(0, 1);
  for (const char* replica : {"a", "b", "c"}) {
    ASSERT_TRUE(deliver_to_replica(replica) && sync_oldest_write(replica));
  }
  restart_and_settle(kOwner);

  EXPECT_EQ(list_changed_names(get_owner().get_entries()), Names{"0"});
  EXPECT_FALSE(get_owner().was_disk_outdated());
}

TEST_F(ChangeLogTest, DiskFromBeforeAnotherStartIsOutdated) {
  const StoredState snapshot = get_node(kOwner).disk;
  restart_and_settle(kOwner);
  restart_node_on_disk(kOwner, snapshot);
  run_until_idle();

  EXPECT_TRUE(get_owner().was_disk_outdated());
}

}  // namespace
}  // namespace pomona

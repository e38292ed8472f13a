#include <numeric>

#include "core/request_log/replica_session.h"
#include "request_log_fixture.h"

namespace pomona {
namespace {

std::size_t count_bytes(const std::deque<std::string>& frames) {
  return std::accumulate(frames.begin(), frames.end(), std::size_t{0},
                         [](std::size_t sum, const std::string& frame) { return sum + frame.size(); });
}

class StateTransferTest : public RequestLogTest {
 protected:
  static constexpr std::size_t kStateBytes = 2'000'000;

  StateTransferTest() {
    for (std::size_t number = 0; number < kStateBytes / 1000; ++number) {
      get_owner().append(fmt::format("t{}", number), std::string(1000, 'x'));
    }
    commit_entry("last");
  }

  // Delivers one frame of the session with "a" at a time, and calls `after_frame` after each. Returns the
  // bytes of both directions.
  std::size_t run_session(const std::function<void()>& after_frame = [] {}) {
    const LogConnection& connection = get_connection("a");
    std::size_t byte_count = 0;
    while (deliver_to_owner("a") || deliver_to_replica("a")) {
    }
    connect_replica("a");
    while (sync_oldest_write("a") || sync_oldest_write(kOwner) || !connection.frames_to_replica.empty() ||
           !connection.frames_to_owner.empty()) {
      EXPECT_LT(count_bytes(connection.frames_to_replica) + count_bytes(connection.frames_to_owner),
                kTransferWindowBytes + kMaxLogEntryBytes);
      if (!connection.frames_to_owner.empty()) {
        byte_count += connection.frames_to_owner.front().size();
        EXPECT_TRUE(deliver_to_owner("a"));
      } else if (!connection.frames_to_replica.empty()) {
        byte_count += connection.frames_to_replica.front().size();
        deliver_to_replica("a");
        after_frame();
      }
      if (HasFailure()) {
        break;
      }
    }
    return byte_count;
  }
};

TEST_F(StateTransferTest, CurrentCopyReceivesOnlyAHeader) {
  restart_node("a");
  EXPECT_LT(run_session(), 200U);
  EXPECT_TRUE(get_owner_status().replicas[0].is_caught_up);
}

TEST_F(StateTransferTest, OutdatedCopyReceivesOnlyTheBucketsThatDiffer) {
  stop_node("a");
  commit_entry("t7", std::nullopt);
  commit_entry("t8");
  start_node("a");
  EXPECT_LT(run_session(), kStateBytes / 50);
  EXPECT_TRUE(load_stored_copy("a").entries == get_owner().get_entries());
}

TEST_F(StateTransferTest, OwnerFetchesOnlyTheBucketsThatDiffer) {
  const StoredState snapshot = get_node(kOwner).disk;
  commit_entry("t7", std::nullopt);
  restart_node_on_disk(kOwner, snapshot);
  EXPECT_LT(run_session(), kStateBytes / 50);
  EXPECT_TRUE(load_stored_copy("a").entries == get_owner().get_entries());
}

TEST_F(StateTransferTest, OwnerFetchesOneWindowAtATime) {
  restart_node_on_disk(kOwner, {});
  EXPECT_GT(run_session(), kStateBytes);
  EXPECT_TRUE(load_stored_copy("a").entries == get_owner().get_entries());
}

TEST_F(StateTransferTest, SlowSourceGivesWayToAnEqualCopy) {
  const LogEntries expected_entries = get_owner().get_entries();
  restart_node_on_disk(kOwner, {});
  exchange_hello("a");
  ASSERT_TRUE(deliver_to_replica("a"));
  EXPECT_LT(count_bytes(get_connection("a").frames_to_owner), 20'000U);
  get_node("a").is_paused = true;
  run_until_idle();
  advance_time(std::chrono::milliseconds(500));
  run_until_idle();
  EXPECT_EQ(get_write_error(), "");
  EXPECT_TRUE(get_owner().get_entries() == expected_entries);

  get_node("a").is_paused = false;
  run_until_idle();
  EXPECT_THAT(list_alarm_codes(kOwner), testing::ElementsAre("log_copy_repaired"));
}

TEST_F(StateTransferTest, SlowSourceGivesWayToANewerCopyAtOnce) {
  stop_node("a");
  commit_entry("newer");
  start_node("a");
  restart_node_on_disk(kOwner, {});
  exchange_hello("a");
  get_node("a").is_paused = true;
  run_until_idle();
  EXPECT_EQ(get_write_error(), "");
}

TEST_F(StateTransferTest, SlowTransferCompletesWhileTheLogChanges) {
  stop_node("b");
  stop_node("c");
  restart_node_on_disk("a", {});
  int frame_count = 0;
  run_session([&] {
    advance_time(kInitialResponseTimeout / 4);
    if (++frame_count < 100) {
      append_entry(fmt::format("t{}", frame_count * 17),
                   frame_count % 2 == 0 ? std::optional("changed") : std::nullopt);
    }
  });
  EXPECT_GT(frame_count, 100);
  EXPECT_EQ(get_owner_status().counters["log_unresponsive_replicas"], 0U);
  EXPECT_TRUE(get_owner_status().replicas[0].is_caught_up);
  run_until_idle();
  const LogEntries replica_entries = load_stored_copy("a").entries;
  EXPECT_TRUE(replica_entries == load_stored_copy(kOwner).entries);
}

}  // namespace
}  // namespace pomona

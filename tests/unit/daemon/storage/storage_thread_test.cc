#include "daemon/storage/storage_thread.h"

#include <future>

#include "daemon/storage/snapshot.h"
#include "storage_fixture.h"

namespace pomona {
namespace {

class StorageThreadTest : public StorageFixture {
 protected:
  StorageCallbacks make_callbacks() {
    return {
        .on_synced =
            [this](std::uint64_t sequence) { record_result([&] { synced_sequences.push_back(sequence); }); },
        .on_failed =
            [this](std::string message) { record_result([&] { failures.push_back(std::move(message)); }); }};
  }

  void record_result(const std::function<void()>& record) {
    const std::scoped_lock lock(mutex);
    record();
    result_recorded.notify_all();
  }

  // The timeout only ends a test that would hang.
  bool wait_until(const std::function<bool()>& predicate) {
    std::unique_lock lock(mutex);
    return result_recorded.wait_for(lock, std::chrono::minutes(1), predicate);
  }

  bool wait_until_synced(std::uint64_t sequence) {
    return wait_until([&] { return !synced_sequences.empty() && synced_sequences.back() == sequence; });
  }

  std::mutex mutex;
  std::condition_variable result_recorded;
  std::vector<std::uint64_t> synced_sequences;
  std::vector<std::string> failures;
};

TEST_F(StorageThreadTest, WritesThatArriveDuringACommitShareTheNextOne) {
  std::promise<void> writes_submitted;
  StorageCallbacks callbacks = make_callbacks();
  callbacks.on_synced = [record = callbacks.on_synced,
                         submitted = writes_submitted.get_future().share()](std::uint64_t sequence) {
    record(sequence);
    submitted.wait();
  };
  StorageThread thread(open_store(data_directory), callbacks);
  for (std::uint64_t sequence = 1; sequence <= 100; ++sequence) {
    thread.submit_writes({{sequence, {{"table", "key", std::to_string(sequence)}}}});
    EXPECT_TRUE(wait_until_synced(1));
  }
  writes_submitted.set_value();
  ASSERT_TRUE(wait_until_synced(100));
  EXPECT_THAT(synced_sequences, testing::ElementsAre(1, 100));

  ASSERT_TRUE(save_snapshot(data_directory, root_directory / "copy"));
  EXPECT_EQ(load_directory(root_directory / "copy"), (StoredState{{"table", {{"key", "100"}}}}));
}

TEST_F(StorageThreadTest, FailedWriteIsRetriedAndNeverOvertaken) {
  const std::string padding(100'000, 'x');
  std::optional<StorageThread> thread(std::in_place, open_store(data_directory), make_callbacks());
  {
    const FileSizeLimit limit(65'536);
    thread->submit_writes({{1, {{"table", "key", "first"}, {"padding", "", padding}}}});
    ASSERT_TRUE(wait_until([&] { return !failures.empty(); }));
    thread->submit_writes({{2, {{"table", "key", "second"}}}});
    ASSERT_TRUE(wait_until([&] { return failures.size() >= 3 || !synced_sequences.empty(); }));
  }
  ASSERT_TRUE(wait_until_synced(2));
  thread.reset();
  EXPECT_THAT(synced_sequences, testing::ElementsAre(2));
  EXPECT_EQ(load_directory(data_directory),
            (StoredState{{"padding", {{"", padding}}}, {"table", {{"key", "second"}}}}));
}

TEST_F(StorageThreadTest, CommitIsReportedBeforeItsCheckpoint) {
  constexpr std::size_t kValueBytes = std::size_t{2} << 20U;
  std::vector<bool> checkpoint_states;
  StorageCallbacks callbacks = make_callbacks();
  callbacks.on_synced = [&, record = callbacks.on_synced](std::uint64_t sequence) {
    checkpoint_states.push_back(std::filesystem::file_size(data_directory / kDatabaseFileName) > kValueBytes);
    record(sequence);
  };
  StorageThread thread(open_store(data_directory), callbacks);
  thread.submit_writes({{7, {{"table", "key", std::string(kValueBytes, 'x')}}}});
  ASSERT_TRUE(wait_until([&] { return synced_sequences.size() == 2; }));
  EXPECT_THAT(synced_sequences, testing::ElementsAre(7, 7));
  EXPECT_THAT(checkpoint_states, testing::ElementsAre(false, true));
}

TEST_F(StorageThreadTest, DestructorCommitsTheQueuedWrites) {
  StorageThread(open_store(data_directory), make_callbacks())
      .submit_writes({{1, {{"table", "key", "value"}}}});
  EXPECT_EQ(load_directory(data_directory), (StoredState{{"table", {{"key", "value"}}}}));
}

TEST_F(StorageThreadTest, IdleDiskReportsItsRecovery) {
  StorageThread thread(open_store(data_directory), make_callbacks());
  thread.submit_writes({{7, {{"table", "key", "value"}}}});
  ASSERT_TRUE(wait_until_synced(7));
  std::filesystem::rename(data_directory, root_directory / "moved");
  ASSERT_TRUE(wait_until([&] { return !failures.empty(); }));
  std::filesystem::rename(root_directory / "moved", data_directory);
  ASSERT_TRUE(wait_until([&] { return synced_sequences.size() == 2; }));
  EXPECT_THAT(synced_sequences, testing::ElementsAre(7, 7));
}

}  // namespace
}  // namespace pomona

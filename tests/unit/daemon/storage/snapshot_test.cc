#include "daemon/storage/snapshot.h"

#include <atomic>
#include <thread>

#include "storage_fixture.h"

namespace pomona {
namespace {

using SnapshotTest = StorageFixture;

TEST_F(SnapshotTest, CopyOfABusyStoreHoldsWholeTransactionsAndEveryEarlierCommit) {
  constexpr int kRowCount = 8;
  const auto make_value = [](int number) { return std::to_string(number) + std::string(3000, ' '); };
  Store store = open_store(data_directory);
  std::atomic<int> committed_number = 0;
  const std::jthread writer([&](const std::stop_token& stop_token) {
    for (int number = 1; !stop_token.stop_requested(); ++number) {
      std::vector<StorageMutation> mutations(kRowCount, {"table", "", make_value(number)});
      for (int row = 0; row < kRowCount; ++row) {
        mutations[row].key = std::to_string(row);
      }
      EXPECT_TRUE(commit_mutations(store, mutations));
      committed_number = number;
      committed_number.notify_all();
    }
  });

  committed_number.wait(0);
  // The WAL starts over about every 25 commits.
  for (int earlier_number = 0; earlier_number < 300;) {
    earlier_number = committed_number;
    const auto result = save_snapshot(data_directory, root_directory / "copy");
    ASSERT_TRUE(result) << result.error();
    const auto state = load_directory(root_directory / "copy");
    ASSERT_TRUE(state) << state.error();
    const StoredTable& rows = state->at("table");
    const int number = std::stoi(rows.at("0"));
    ASSERT_GE(number, earlier_number);
    ASSERT_THAT(rows, testing::AllOf(testing::SizeIs(kRowCount),
                                     testing::Each(testing::Pair(testing::_, make_value(number)))));
  }
}

TEST_F(SnapshotTest, RestoringRemovesTheNewerWriteAheadLog) {
  {
    Store store = open_store(data_directory);
    ASSERT_TRUE(commit_mutations(store, {{"table", "key", "old"}}));
  }
  ASSERT_TRUE(save_snapshot(data_directory, root_directory / "old"));
  Store store = open_store(data_directory);
  ASSERT_TRUE(commit_mutations(store, {{"table", "key", "new"}}));
  ASSERT_TRUE(save_snapshot(data_directory, root_directory / "crashed"));

  ASSERT_TRUE(save_snapshot(root_directory / "old", root_directory / "crashed"));
  EXPECT_EQ(load_directory(root_directory / "crashed"), (StoredState{{"table", {{"key", "old"}}}}));
}

TEST_F(SnapshotTest, CopyOfALinkedDatabaseIncludesItsWriteAheadLog) {
  ASSERT_TRUE(load_directory(data_directory));
  const std::filesystem::path target = replace_database_by_link();
  Store store = open_store(data_directory);
  ASSERT_TRUE(commit_mutations(store, {{"table", "key", "value"}}));
  ASSERT_TRUE(save_snapshot(data_directory, root_directory / "copy"));
  EXPECT_EQ(load_directory(root_directory / "copy"), (StoredState{{"table", {{"key", "value"}}}}));

  EXPECT_FALSE(save_snapshot(data_directory, target.parent_path()));
  EXPECT_TRUE(exists(target));
}

TEST_F(SnapshotTest, MissingDatabaseGivesAnEmptyCopy) {
  ASSERT_TRUE(load_directory(root_directory / "copy"));
  ASSERT_TRUE(save_snapshot(data_directory, root_directory / "copy"));
  EXPECT_TRUE(std::filesystem::is_empty(root_directory / "copy"));
}

TEST_F(SnapshotTest, CopyOntoItselfIsRefused) {
  ASSERT_TRUE(load_directory(data_directory));
  EXPECT_FALSE(save_snapshot(data_directory, data_directory / "."));
  EXPECT_TRUE(std::filesystem::exists(database_path));
}

}  // namespace
}  // namespace pomona

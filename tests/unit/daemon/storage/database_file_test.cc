// The size of the database file, and damage to its header.
#include <fstream>

#include "daemon/storage/sqlite_connection.h"
#include "daemon/storage/storage_thread.h"
#include "storage_fixture.h"

namespace pomona {
namespace {

class DatabaseFileTest : public StorageFixture {
 protected:
  static constexpr std::uintmax_t kSmallFileBytes = 1'000'000;

  // Stores `kept_state`, and 4 MB in the table "large".
  void fill_database() {
    std::vector<StorageMutation> mutations{{"kept", "key", kept_state.at("kept").at("key")}};
    for (int number = 0; number < 100; ++number) {
      mutations.push_back({"large", std::to_string(number), std::string(40'000, 'x')});
    }
    Store store = open_store(data_directory);
    ASSERT_TRUE(commit_mutations(store, std::move(mutations)));
  }

  void make_sparse_database_of_earlier_release() {
    fill_database();
    SqliteConnection(database_path)
        .execute_script("PRAGMA auto_vacuum = NONE; VACUUM; DELETE FROM rows WHERE length(value) = 40000");
    ASSERT_GT(file_size(database_path), kSmallFileBytes);
  }

  const StoredState kept_state{{"kept", {{"key", std::string(200'000, 'x')}}}};
};

TEST_F(DatabaseFileTest, DeletionShrinksTheOpenDatabase) {
  fill_database();
  Store store = open_store(data_directory);
  ASSERT_TRUE(commit_mutations(store, {{.table = "large"}}));
  store.release_free_space();
  EXPECT_LT(file_size(database_path), kSmallFileBytes);
  EXPECT_TRUE(store.load_state() == kept_state);
}

TEST_F(DatabaseFileTest, FirstWriteShrinksTheDatabaseOfAnEarlierRelease) {
  make_sparse_database_of_earlier_release();
  StorageThread(open_store(data_directory), {.on_synced = [](std::uint64_t /*sequence*/) {}})
      .submit_writes({{.sequence = 1}});
  EXPECT_LT(file_size(database_path), kSmallFileBytes);
  EXPECT_TRUE(load_directory(data_directory) == kept_state);
}

TEST_F(DatabaseFileTest, RewriteThatLacksSpaceLosesNothing) {
  make_sparse_database_of_earlier_release();
  Store store = open_store(data_directory);
  const FileSizeLimit limit(65'536);
  store.release_free_space();
  EXPECT_GT(file_size(database_path), kSmallFileBytes);
  EXPECT_EQ(file_size(get_wal_path(database_path)), 0U);
  EXPECT_TRUE(store.load_state() == kept_state);
  EXPECT_TRUE(commit_mutations(store, {{"table", "key", "value"}}));
}

TEST_F(DatabaseFileTest, EveryDamagedHeaderBitIsRefusedOrHarmless) {
  constexpr std::size_t kHeaderBytes = 100;
  {
    Store store = open_store(data_directory);
    ASSERT_TRUE(commit_mutations(store, {{"table", "key", "value"}}));
  }
  std::ifstream intact_file(database_path, std::ios::binary);
  const std::string intact_bytes(std::istreambuf_iterator<char>(intact_file), {});
  for (std::size_t bit_index = 0; bit_index < 8 * kHeaderBytes; ++bit_index) {
    std::string bytes = intact_bytes;
    bytes[bit_index / 8] = static_cast<char>(bytes[bit_index / 8] ^ (1 << (bit_index % 8)));
    std::filesystem::remove(get_wal_path(database_path));
    std::ofstream(database_path, std::ios::binary) << bytes;
    auto store = Store::open(data_directory);
    if (const auto state = store ? store->load_state() : tl::unexpected(store.error())) {
      EXPECT_EQ(*state, (StoredState{{"table", {{"key", "value"}}}})) << "bit " << bit_index;
      EXPECT_TRUE(commit_mutations(*store, {{"table", "key"}})) << "bit " << bit_index;
    }
  }
}

}  // namespace
}  // namespace pomona

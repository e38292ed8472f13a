#include <fstream>
#include <random>

#include "core/tunnels/saved_tunnel.h"
#include "daemon/storage/sqlite_connection.h"
#include "formats/backup/backup.h"
#include "storage_fixture.h"

namespace pomona {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;

class StoreTest : public StorageFixture {
 protected:
  void create_database() {
    Store store = open_store(data_directory);
    ASSERT_TRUE(commit_mutations(store, {{"table", "key", "recognizable value"}}));
  }

  void overwrite_bytes(std::size_t offset, const std::string& bytes) {
    std::fstream(database_path, std::ios::in | std::ios::out | std::ios::binary).seekp(std::streamoff(offset))
        << bytes;
  }

  std::string read_database() {
    std::ostringstream content;
    content << std::ifstream(database_path, std::ios::binary).rdbuf();
    return content.str();
  }

  std::string get_load_error() {
    const auto state = load_directory(data_directory);
    return state ? "" : state.error();
  }
};

TEST_F(StoreTest, AgreesWithTheInMemoryStateAfterReopening) {
  const std::vector<std::string> texts = {
      "", "a", "A", std::string("\0\xff", 2), "'; --", std::string(9000, 'x')};
  std::mt19937 random(1);
  const auto draw_text = [&] { return texts[random() % texts.size()]; };
  const auto draw_optional_text = [&](unsigned odds) {
    return random() % odds == 0 ? std::nullopt : std::optional(draw_text());
  };
  StoredState expected_state;
  for (int round = 0; round < 10; ++round) {
    std::vector<StorageWrite> writes(20);
    for (StorageWrite& write : writes) {
      write.mutations = {{draw_text(), draw_optional_text(20), draw_optional_text(4)}};
      apply_storage_write(expected_state, write);
    }
    ASSERT_TRUE(open_store(data_directory).commit_writes(writes));
    ASSERT_EQ(load_directory(data_directory), expected_state);
  }
}

TEST_F(StoreTest, FilesAreReadableOnlyByTheirOwner) {
  Store store = open_store(data_directory);
  ASSERT_TRUE(commit_mutations(store, {{"table", "key", "value"}}));
  std::vector<std::string> file_names;
  for (const fs::directory_entry& file : fs::directory_iterator(data_directory)) {
    file_names.push_back(file.path().filename());
    EXPECT_EQ(file.status().permissions(), fs::perms::owner_read | fs::perms::owner_write) << file;
  }
  EXPECT_THAT(file_names, testing::UnorderedElementsAre("state.db", "state.db-wal"));
}

TEST_F(StoreTest, SecondUserOfADataDirectoryIsRefused) {
  std::optional<Store> store = open_store(data_directory);
  EXPECT_THAT(get_load_error(), HasSubstr("another process is using this data directory"));
  store.reset();
  EXPECT_EQ(get_load_error(), "");
}

TEST_F(StoreTest, FileInPlaceOfTheDirectoryIsNamed) {
  std::ofstream(root_directory / "routers") << "text";
  EXPECT_THAT(get_load_error(), AllOf(HasSubstr(data_directory), HasSubstr("Not a directory")));
}

TEST_F(StoreTest, NewerFormatIsRefusedAndLeftUnchanged) {
  create_database();
  SqliteConnection(database_path).execute_script("PRAGMA user_version = 3");
  const std::string content = read_database();
  EXPECT_THAT(get_load_error(), HasSubstr("format version is 3"));
  EXPECT_TRUE(read_database() == content);
}

TEST_F(StoreTest, NewerFormatInTheWriteAheadLogIsRefusedAndLeftUnchanged) {
  create_database();
  {
    SqliteConnection crashed_program(database_path);
    crashed_program.set_checkpoint_on_close(false);
    crashed_program.execute_script("PRAGMA user_version = 3");
  }
  const std::string content = read_database();
  EXPECT_THAT(get_load_error(), HasSubstr("format version is 3"));
  EXPECT_TRUE(read_database() == content);
  EXPECT_TRUE(fs::exists(get_wal_path(database_path)));
}

TEST_F(StoreTest, FirstWriteUpgradesAnOlderFormat) {
  const auto read_version = [&] {
    return SqliteConnection(database_path).query_value("PRAGMA user_version");
  };
  create_database();
  SqliteConnection(database_path).execute_script("PRAGMA user_version = 1");
  ASSERT_TRUE(load_directory(data_directory));
  EXPECT_EQ(read_version(), "1");
  create_database();
  EXPECT_EQ(read_version(), "2");
}

TEST_F(StoreTest, WriteToADeletedFileFails) {
  for (const fs::path& path : {get_wal_path(database_path), database_path}) {
    Store store = open_store(data_directory);
    ASSERT_TRUE(commit_mutations(store, {{"table", "key", "before"}}));
    ASSERT_TRUE(fs::remove(path));
    EXPECT_THAT(store.check_files().error(), HasSubstr("was deleted or replaced"));
    EXPECT_FALSE(commit_mutations(store, {{"table", "key", "after"}}));
  }
}

TEST_F(StoreTest, WriteToTheDeletedWalOfALinkedDatabaseFails) {
  create_database();
  const fs::path target = replace_database_by_link();
  Store store = open_store(data_directory);
  ASSERT_TRUE(commit_mutations(store, {{"table", "key", "before"}}));
  ASSERT_TRUE(fs::remove(target.string() + "-wal"));
  EXPECT_FALSE(commit_mutations(store, {{"table", "key", "after"}}));
}

// The next start would look for the WAL beside the target.
TEST_F(StoreTest, WriteFailsOnceTheOpenDatabaseIsMovedAndLinked) {
  Store store = open_store(data_directory);
  ASSERT_TRUE(commit_mutations(store, {{"table", "key", "before"}}));
  replace_database_by_link();
  EXPECT_FALSE(commit_mutations(store, {{"table", "key", "after"}}));
}

TEST_F(StoreTest, OverwrittenEntriesBecomeABackupBeforeTheirRowsChange) {
  const TunnelSpec spec{.tail_end = "b", .bandwidth_mbps = 10, .constraints = {.exclude_srlgs = {"river"}}};
  const std::array writes{
      StorageWrite{.overwritten_entries = OverwrittenEntries{"a",
                                                             "overwritten",
                                                             {{"tunnel/video", encode_saved_tunnel(spec)},
                                                              {"drain/srlg/river", ""}}}},
      StorageWrite{.mutations = {{"table", "key", "new"}}}};
  Store store = open_store(data_directory);
  std::ofstream(data_directory / "overwritten").flush();
  EXPECT_FALSE(store.commit_writes(writes));
  EXPECT_EQ(store.load_state(), StoredState());

  fs::remove(data_directory / "overwritten");
  ASSERT_TRUE(store.commit_writes(writes));
  ASSERT_TRUE(store.commit_writes(writes));  // As after a failed transaction.
  const auto backup = read_backup_requests(data_directory / "overwritten");
  ASSERT_TRUE(backup) << backup.error();
  ASSERT_EQ(backup->tunnels.rows.size(), 1U);
  EXPECT_EQ(backup->tunnels.rows[0].request, (TunnelRequest{"video", "a", spec}));
  EXPECT_EQ(backup->drains, (std::set{Drain{DrainKind::kSrlg, "river"}}));
  EXPECT_FALSE(backup->missing_routers.empty());  // So that `apply --prune` refuses it.
}

TEST_F(StoreTest, DatabaseOfAnotherProgramIsRefused) {
  fs::create_directories(data_directory);
  std::ofstream(database_path).flush();
  SqliteConnection(database_path).execute_script("CREATE TABLE other (value)");
  EXPECT_THAT(get_load_error(), HasSubstr("not a Pomona database"));
}

TEST_F(StoreTest, DamagedValueIsDetected) {
  create_database();
  overwrite_bytes(read_database().find("recognizable"), "R");
  EXPECT_THAT(get_load_error(), AllOf(HasSubstr("checksum"), HasSubstr("move its data directory away")));
}

TEST_F(StoreTest, DamagedStructureIsDetected) {
  create_database();
  overwrite_bytes(4096, std::string(16, '\x7f'));
  EXPECT_THAT(get_load_error(), HasSubstr("the database is corrupt"));
  overwrite_bytes(0, "no database header");
  EXPECT_THAT(get_load_error(), HasSubstr("the database is corrupt"));
}

TEST_F(StoreTest, TruncatedFileIsDetected) {
  create_database();
  fs::resize_file(database_path, 4096);
  EXPECT_THAT(get_load_error(), HasSubstr("the database is corrupt"));
}

TEST_F(StoreTest, FullDiskFailsAWriteCompletelyUntilSpaceReturns) {
  // The larger value overflows the page cache, so it fails before the commit.
  for (const std::size_t value_bytes : {80'000, 2'000'000}) {
    fs::remove_all(data_directory);
    const std::string value(value_bytes, 'x');
    const std::vector<StorageMutation> mutations = {{"table", "small", "value"}, {"table", "large", value}};
    Store store = open_store(data_directory);
    {
      const FileSizeLimit limit(65'536);
      for (int attempt = 0; attempt < 2; ++attempt) {
        const auto result = commit_mutations(store, mutations);
        ASSERT_FALSE(result);
        EXPECT_THAT(result.error(), AllOf(HasSubstr(database_path), HasSubstr("free space")));
      }
      EXPECT_EQ(store.load_state(), StoredState());
    }
    ASSERT_TRUE(commit_mutations(store, mutations));
    EXPECT_TRUE(store.load_state() == (StoredState{{"table", {{"small", "value"}, {"large", value}}}}));
  }
}

TEST_F(StoreTest, DiskUseStaysFlatUnderChurn) {
  Store store = open_store(data_directory);
  ASSERT_TRUE(commit_mutations(store, {{"table", "0", std::string(8'000'000, 'x')}}));
  std::uintmax_t database_bytes = 0;
  for (int number = 1; number <= 200; ++number) {
    ASSERT_TRUE(commit_mutations(store, {{"table", std::to_string(number), std::string(100'000, 'x')},
                                         {"table", std::to_string(number - 1)}}));
    database_bytes = number == 20 ? fs::file_size(database_path) : database_bytes;
  }
  EXPECT_EQ(fs::file_size(database_path), database_bytes);
  EXPECT_LE(fs::file_size(data_directory / "state.db-wal"), 2U << 20U);
}

}  // namespace
}  // namespace pomona

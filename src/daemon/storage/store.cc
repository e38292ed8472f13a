#include "daemon/storage/store.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sqlite3.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <tuple>
#include <utility>

#include "daemon/storage/overwritten_entries.h"
#include "daemon/storage/sqlite_connection.h"
#include "formats/files/file_descriptor.h"

namespace pomona {
namespace {

namespace fs = std::filesystem;

constexpr int kApplicationId = 0x506f6d6f;  // "Pomo"

// Exclusive locking keeps the WAL index in the heap, which saves the shared-memory file and the locking calls
// of each transaction. The cache is 128 KiB. The systemd unit makes
// every temporary directory read-only.
constexpr const char* kConnectionSettings = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA synchronous = FULL;
  PRAGMA cache_size = -128;
  PRAGMA temp_store = MEMORY;
  PRAGMA cell_size_check = ON;
  PRAGMA journal_size_limit = 2097152;
)";

constexpr int kCheckpointPageCount = 256;  // The WAL starts over after 1 MiB.

// Each transaction then returns its free pages. It takes effect in a new database, or with a VACUUM.
constexpr const char* kEnableAutoVacuum = "PRAGMA auto_vacuum = FULL";
constexpr std::uintmax_t kMinReleasedBytes = std::uintmax_t{256} << 10U;

constexpr const char* kSchema = R"(
  CREATE TABLE rows (
    table_name BLOB NOT NULL, key BLOB NOT NULL, value BLOB NOT NULL, checksum INTEGER NOT NULL,
    PRIMARY KEY (table_name, key)) WITHOUT ROWID;
)";

FileDescriptor open_file(const fs::path& path, int flags) {
  FileDescriptor file(::open(path.c_str(), flags | O_CLOEXEC, 0600));
  if (!file.is_open()) {
    throw std::system_error(errno, std::generic_category(), "open " + path.string());
  }
  return file;
}

void sync_file(const FileDescriptor& file) {
  if (::fsync(file.get()) != 0) {
    throw std::system_error(errno, std::generic_category(), "fsync");
  }
}

// The kernel releases the lock when the process ends.
void lock_directory(const FileDescriptor& directory) {
  if (::flock(directory.get(), LOCK_EX | LOCK_NB) == 0) {
    return;
  }
  if (errno == EWOULDBLOCK) {
    throw std::runtime_error("another process is using this data directory");
  }
  throw std::system_error(errno, std::generic_category(), "flock");
}

// Syncs the parent of each new directory, because a power loss would otherwise take the database with it.
void create_durable_directory(const fs::path& directory) {
  if (fs::exists(directory)) {
    return;
  }
  create_durable_directory(directory.parent_path());
  if (fs::create_directory(directory)) {
    sync_file(open_file(directory.parent_path(), O_DIRECTORY));
  }
}

// Returns the locked directory, with a database file of mode 0600 in it. SQLite gives the WAL the same mode.
FileDescriptor prepare_data_directory(const fs::path& database_path) {
  create_durable_directory(database_path.parent_path());
  FileDescriptor directory = open_file(database_path.parent_path(), O_DIRECTORY);
  lock_directory(directory);
  if (!fs::exists(database_path)) {
    open_file(database_path, O_WRONLY | O_CREAT);
    sync_file(open_file(resolve_database_path(database_path).parent_path(), O_DIRECTORY));
  }
  return directory;
}

[[noreturn]] void throw_corruption(const std::string& message) {
  throw SqliteError(SQLITE_CORRUPT, message);
}

void create_schema(SqliteConnection& connection) {
  connection.execute_script(
      fmt::format("BEGIN; {} PRAGMA application_id = {}; PRAGMA user_version = {}; COMMIT", kSchema,
                  kApplicationId, kStoredFormatVersion));
}

// Changes nothing in a database that it refuses.
SqliteConnection open_database(const fs::path& database_path) {
  SqliteConnection connection(database_path);
  connection.set_checkpoint_on_close(false);
  connection.execute_script(kConnectionSettings);
  const bool is_new = connection.query_value("SELECT count(*) FROM sqlite_schema") == "0";
  const int version = std::stoi(connection.query_value("PRAGMA user_version"));
  if (!is_new && std::stoi(connection.query_value("PRAGMA application_id")) != kApplicationId) {
    throw std::runtime_error("the file is not a Pomona database");
  }
  if (version > kStoredFormatVersion) {
    throw std::runtime_error(
        fmt::format("its format version is {}, and this program supports versions up to {}; upgrade pomonad",
                    version, kStoredFormatVersion));
  }
  if (connection.is_read_only() && ::access(database_path.c_str(), W_OK) == 0) {
    throw_corruption("its header forbids writes");
  }
  if (is_new) {
    connection.execute_script(kEnableAutoVacuum);
  }
  if (connection.query_value("PRAGMA journal_mode = WAL") != "wal") {
    throw std::runtime_error("SQLite cannot enable write-ahead logging for it");
  }
  if (is_new) {
    create_schema(connection);
  }
  connection.set_checkpoint_on_close(true);
  return connection;
}

// SQLite detects damaged structure, but not damaged content.
std::int64_t compute_checksum(std::string_view table, std::string_view key, std::string_view value) {
  XXH64_hash_t hash = 0;
  for (const std::string_view part : {table, key, value}) {
    hash = XXH3_64bits_withSeed(part.data(), part.size(), hash);
  }
  return static_cast<std::int64_t>(hash);
}

// Returns the inode of `path`, or 0 if it is missing. An inode is not reused while SQLite has its file open.
ino_t read_inode(const fs::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0 && errno != ENOENT) {
    throw SqliteError(SQLITE_IOERR, "stat: " + std::generic_category().message(errno));
  }
  return status.st_ino;
}

bool is_mostly_unused(std::uintmax_t total_bytes, std::uintmax_t used_bytes) {
  return total_bytes > 2 * used_bytes + kMinReleasedBytes;
}

std::string describe_remedy(const std::exception& error) {
  const auto* sqlite_error = dynamic_cast<const SqliteError*>(&error);
  switch (sqlite_error == nullptr ? SQLITE_ERROR : sqlite_error->get_primary_code()) {
    case SQLITE_CORRUPT:
    case SQLITE_NOTADB:
      return "; the database is corrupt: stop the router, move its data directory away and start it again, "
             "and it recovers its saved requests from its replicas";
    case SQLITE_FULL:
    case SQLITE_IOERR:
      return "; free space on the disk or repair it";
    case SQLITE_READONLY:
      return "; make its files and their file system writable, and restart the router";
    default:
      return "";
  }
}

// Runs `operation`, and converts an exception into an error message.
template <typename Operation>
auto run_guarded(std::string_view verb, const fs::path& database_path, Operation operation)
    -> decltype(operation()) {
  try {
    return operation();
  } catch (const std::runtime_error& error) {
    return tl::unexpected(fmt::format("cannot {} {}: {}{}", verb, database_path.string(), error.what(),
                                      describe_remedy(error)));
  }
}

}  // namespace

// Each commit calls it, and resolving takes a system call for each directory.
fs::path get_wal_path(const fs::path& database_path) {
  std::error_code error;
  fs::path path = fs::is_symlink(database_path, error) ? resolve_database_path(database_path) : database_path;
  return path += "-wal";
}

class Store::Implementation {
 public:
  explicit Implementation(fs::path database_path)
      : database_path_(std::move(database_path)),
        locked_directory_(prepare_data_directory(database_path_)),
        has_recovered_frames_(fs::exists(get_wal_path(database_path_))),
        connection_(open_database(database_path_)) {
    connection_.track_wal_length(wal_page_count_);
  }

  [[nodiscard]] const fs::path& get_path() const { return database_path_; }

  StoredState load_state() {
    if (const std::string finding = connection_.query_value("PRAGMA integrity_check(1)"); finding != "ok") {
      throw_corruption("the integrity check failed: " + finding);
    }
    StoredState state;
    SqliteStatement rows = connection_.prepare_statement("SELECT table_name, key, value, checksum FROM rows");
    while (rows.read_next_row()) {
      if (compute_checksum(rows.get_bytes(0), rows.get_bytes(1), rows.get_bytes(2)) != rows.get_integer(3)) {
        throw_corruption("a row does not match its checksum");
      }
      state[std::string(rows.get_bytes(0))].emplace(rows.get_bytes(1), rows.get_bytes(2));
    }
    return state;
  }

  // After a failed fsync the kernel may mark the pages clean without having written them, so a second fsync
  // proves nothing. A retry is safe because it writes every frame of the transaction again: SQLite advances
  // the end of the WAL only after a successful sync, and a failed checkpoint leaves the WAL in force.
  void commit_writes(std::span<const StorageWrite> writes) {
    connection_.roll_back_transaction();
    run_due_checkpoint();
    for (const StorageWrite& write : writes) {
      if (write.overwritten_entries) {
        save_overwritten_entries(*write.overwritten_entries);
      }
    }
    begin_.execute_with({});
    // Opening needs no write, so that a router starts on a full disk. Earlier releases refuse the file from
    // here on.
    if (is_format_outdated_) {
      connection_.execute_script(fmt::format("PRAGMA user_version = {}", kStoredFormatVersion));
    }
    for (const StorageWrite& write : writes) {
      for (const StorageMutation& mutation : write.mutations) {
        apply_mutation(mutation);
      }
    }
    commit_.execute_with({});
    is_format_outdated_ = false;
    check_files();
  }

  bool run_due_checkpoint() {
    if (has_recovered_frames_) {
      checkpoint_recovered_frames();
      return true;
    }
    if (std::exchange(wal_page_count_, 0) < kCheckpointPageCount) {
      return false;
    }
    try {
      connection_.execute_script("PRAGMA wal_checkpoint(PASSIVE)");
    } catch (const SqliteError&) {
      return false;  // The WAL stays in force, and the next commit makes the checkpoint due again.
    }
    return true;
  }

  void release_free_space() {
    if (!std::exchange(may_have_free_space_, false)) {
      return;
    }
    const auto query_number = [&](const char* sql) { return std::stoull(connection_.query_value(sql)); };
    const std::uintmax_t page_bytes = query_number("PRAGMA page_size");
    const std::uintmax_t total_bytes = query_number("PRAGMA page_count") * page_bytes;
    const std::uintmax_t used_bytes = total_bytes - query_number("PRAGMA freelist_count") * page_bytes;
    // Only a database of an earlier release has free pages. Its rewrite needs disk space, so it is tried
    // once.
    if (is_mostly_unused(total_bytes, used_bytes) && !std::exchange(has_tried_vacuum_, true)) {
      try {
        connection_.execute_script(fmt::format("{}; VACUUM", kEnableAutoVacuum));
      } catch (const SqliteError&) {
        // The unfinished rewrite in the WAL may hold all the space that was free.
        connection_.execute_script("PRAGMA wal_checkpoint(TRUNCATE)");
        return;
      }
    }
    if (is_mostly_unused(fs::file_size(database_path_), used_bytes)) {
      connection_.execute_script("PRAGMA wal_checkpoint(RESTART)");
    }
  }

  // Writes to a deleted file succeed, and are lost when the process ends. Both paths are resolved anew, as
  // the next start will resolve them.
  void check_files() const {
    if (read_inode(database_path_) != database_inode_ ||
        read_inode(get_wal_path(database_path_)) != wal_inode_) {
      throw std::runtime_error(
          "the file or its write-ahead log was deleted or replaced; stop the router, move the rest of its "
          "data "
          "directory away and start it again, and it recovers its saved requests from its replicas");
    }
  }

 private:
  // Recovery accepts every valid frame in the page cache, also one whose fsync failed or never ran in the
  // previous process. A power loss could drop that frame, and with it every later commit in the same WAL. The
  // checkpoint syncs its content to the database file, and the next commit starts a new WAL.
  void checkpoint_recovered_frames() {
    // The pragma reports an incomplete checkpoint in its first column, and not as an error.
    if (connection_.query_value("PRAGMA wal_checkpoint(RESTART)") != "0") {
      throw SqliteError(SQLITE_BUSY, "the checkpoint of the write-ahead log was blocked");
    }
    has_recovered_frames_ = false;
  }

  void save_overwritten_entries(const OverwrittenEntries& entries) const {
    const fs::path directory = database_path_.parent_path() / entries.directory_name;
    fs::create_directory(directory);
    fs::permissions(directory, fs::perms::owner_all);
    if (const auto result = write_overwritten_entries(entries, directory); !result) {
      throw std::runtime_error(result.error());
    }
    sync_file(locked_directory_);
  }

  void apply_mutation(const StorageMutation& mutation) {
    const auto& [table, key, value] = mutation;
    may_have_free_space_ = may_have_free_space_ || !value;
    if (!key) {
      delete_table_.execute_with({table});
    } else if (!value) {
      delete_row_.execute_with({table, *key});
    } else {
      put_row_.execute_with({table, *key, *value, compute_checksum(table, *key, *value)});
    }
  }

  fs::path database_path_;
  FileDescriptor locked_directory_;
  bool has_recovered_frames_;
  bool may_have_free_space_ = true;
  bool has_tried_vacuum_ = false;
  int wal_page_count_ = 0;
  SqliteConnection connection_;
  SqliteStatement begin_ = connection_.prepare_statement("BEGIN IMMEDIATE");
  SqliteStatement commit_ = connection_.prepare_statement("COMMIT");
  SqliteStatement put_row_ = connection_.prepare_statement("REPLACE INTO rows VALUES (?, ?, ?, ?)");
  SqliteStatement delete_row_ =
      connection_.prepare_statement("DELETE FROM rows WHERE table_name = ? AND key = ?");
  SqliteStatement delete_table_ = connection_.prepare_statement("DELETE FROM rows WHERE table_name = ?");
  bool is_format_outdated_ = std::stoi(connection_.query_value("PRAGMA user_version")) < kStoredFormatVersion;
  // The query above has opened the write-ahead log.
  ino_t database_inode_ = read_inode(database_path_);
  ino_t wal_inode_ = read_inode(get_wal_path(database_path_));
};

Store::Store(std::unique_ptr<Implementation> implementation) : implementation_(std::move(implementation)) {}
Store::Store(Store&& other) noexcept = default;
Store& Store::operator=(Store&& other) noexcept = default;
Store::~Store() = default;

tl::expected<Store, std::string> Store::open(const fs::path& data_directory) {
  const fs::path database_path = data_directory / kDatabaseFileName;
  return run_guarded("open", database_path, [&]() -> tl::expected<Store, std::string> {
    return Store(std::make_unique<Implementation>(fs::absolute(database_path)));
  });
}

tl::expected<StoredState, std::string> Store::load_state() {
  return run_guarded("read", implementation_->get_path(), [&]() -> tl::expected<StoredState, std::string> {
    return implementation_->load_state();
  });
}

tl::expected<void, std::string> Store::commit_writes(std::span<const StorageWrite> writes) {
  return run_guarded("write", implementation_->get_path(), [&]() -> tl::expected<void, std::string> {
    implementation_->commit_writes(writes);
    return {};
  });
}

tl::expected<void, std::string> Store::check_files() {
  return run_guarded("write", implementation_->get_path(), [&]() -> tl::expected<void, std::string> {
    implementation_->check_files();
    return {};
  });
}

bool Store::run_due_checkpoint() {
  return run_guarded(
             "write", implementation_->get_path(),
             [&]() -> tl::expected<bool, std::string> { return implementation_->run_due_checkpoint(); })
      .value_or(false);
}

void Store::release_free_space() {
  std::ignore = run_guarded("shrink", implementation_->get_path(), [&]() -> tl::expected<void, std::string> {
    implementation_->release_free_space();
    return {};
  });
}

}  // namespace pomona

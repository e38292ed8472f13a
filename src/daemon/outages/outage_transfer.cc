#include "daemon/outages/outage_transfer.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sqlite3.h>

#include "formats/files/files.h"

namespace pomona {
namespace {

// Beside the target of a symbolic link, so that a rename stays on one file system.
std::filesystem::path get_staging_path(const std::filesystem::path& path) {
  return resolve_database_path(path) += ".partial";
}

void check_system_call(bool has_succeeded, std::string_view action) {
  if (!has_succeeded) {
    throw std::system_error(errno, std::generic_category(), std::string(action));
  }
}

FileDescriptor open_staging_file(const std::filesystem::path& path, int flags) {
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC | flags, 0600));
  check_system_call(file.is_open(), "open " + path.string());
  return file;
}

SqliteConnection open_cancelable(const std::filesystem::path& path, const std::atomic<bool>& is_canceled) {
  SqliteConnection connection(path);
  connection.execute_script("PRAGMA busy_timeout = 1000; PRAGMA temp_store = MEMORY");
  constexpr int kInstructionCount = 1000;
  sqlite3_progress_handler(
      connection.get_handle(), kInstructionCount,
      [](void* flag) { return static_cast<const std::atomic<bool>*>(flag)->load() ? 1 : 0; },
      const_cast<std::atomic<bool>*>(&is_canceled));  // NOLINT(cppcoreguidelines-pro-type-const-cast)
  return connection;
}

}  // namespace

wire::OutagePosition encode_outage_position(OutagePosition position) {
  wire::OutagePosition encoded;
  encoded.set_epoch(position.epoch);
  encoded.set_transaction_count(position.transaction_count);
  return encoded;
}

OutagePosition decode_outage_position(const wire::OutagePosition& position) {
  return {position.epoch(), position.transaction_count()};
}

OutagePosition read_outage_position(const std::filesystem::path& path) {
  if (!exists(path)) {
    return {};
  }
  SqliteConnection connection(path);
  connection.execute_script("PRAGMA busy_timeout = 1000");
  return read_outage_position(connection);
}

OutagePosition read_outage_position(SqliteConnection& connection) {
  if (connection.query_value("SELECT count(*) FROM sqlite_schema") == "0") {
    return {};
  }
  // The migration of a file of 0.3.0 gives it that epoch.
  SqliteStatement row = connection.prepare_statement(
      connection.query_value("SELECT 1 FROM pragma_table_info('progress') WHERE name = 'epoch'").empty()
          ? "SELECT recorded_until, transaction_count FROM progress"
          : "SELECT epoch, transaction_count FROM progress");
  if (!row.read_next_row()) {
    throw SqliteError(SQLITE_CORRUPT, "the table progress is empty");
  }
  return {row.get_integer(0), row.get_integer(1)};
}

void check_free_space(const std::filesystem::path& path, std::uintmax_t byte_count) {
  constexpr std::uintmax_t kReservedBytes = std::uintmax_t{256} << 20U;
  constexpr std::uintmax_t kMaxReservedDivisor = 10;
  const std::filesystem::space_info disk = space(resolve_database_path(path).parent_path());
  if (disk.available < byte_count + std::min(kReservedBytes, disk.capacity / kMaxReservedDivisor)) {
    throw std::runtime_error(fmt::format("the disk of {} is nearly full", path.string()));
  }
}

OutageFileSnapshot take_outage_snapshot(const std::filesystem::path& path,
                                        const std::atomic<bool>& is_canceled) {
  check_free_space(path, file_size(path));
  const std::filesystem::path staging_path = get_staging_path(path);
  OutageFileSnapshot snapshot{.file = open_staging_file(staging_path, O_CREAT | O_TRUNC)};
  const std::unique_ptr<const char, int (*)(const char*)> name(staging_path.c_str(), ::unlink);
  SqliteConnection connection = open_cancelable(path, is_canceled);
  connection.execute_script("PRAGMA synchronous = OFF");
  connection.prepare_statement("VACUUM INTO CAST(? AS TEXT)").execute_with({staging_path.native()});
  snapshot.position = read_outage_position(staging_path);
  snapshot.byte_count = static_cast<std::int64_t>(file_size(staging_path));
  return snapshot;
}

wire::OutageChunk read_outage_chunk(const FileDescriptor& file, std::int64_t offset, std::size_t max_bytes) {
  wire::OutageChunk chunk;
  std::string& data = *chunk.mutable_data();
  data.resize(std::min(max_bytes, kMaxOutageChunkBytes));
  const ssize_t size = ::pread(file.get(), data.data(), data.size(), offset);
  check_system_call(size >= 0, "read an outage file");
  data.resize(static_cast<std::size_t>(size));
  chunk.set_offset(offset);
  chunk.set_is_last(offset + size >= ::lseek(file.get(), 0, SEEK_END));
  return chunk;
}

void write_outage_chunk(const std::filesystem::path& path, const wire::OutageChunk& chunk,
                        const std::atomic<bool>& is_canceled) {
  const std::filesystem::path staging_path = get_staging_path(path);
  std::unique_ptr<const char, int (*)(const char*)> incomplete_name(staging_path.c_str(), ::unlink);
  const FileDescriptor file = open_staging_file(staging_path, chunk.offset() == 0 ? O_CREAT | O_TRUNC : 0);
  check_free_space(path, chunk.data().size());
  if (const off_t size = ::lseek(file.get(), 0, SEEK_END); size != chunk.offset()) {
    throw std::runtime_error(fmt::format("a chunk has offset {}, expected {}", chunk.offset(), size));
  }
  // A restart waits for the running job, so no single sync covers the whole file.
  check_system_call(
      ::write(file.get(), chunk.data().data(), chunk.data().size()) == std::ssize(chunk.data()) &&
          ::fdatasync(file.get()) == 0,
      "write " + staging_path.string());
  if (chunk.is_last()) {
    SqliteConnection connection = open_cancelable(staging_path, is_canceled);
    if (connection.query_value("PRAGMA integrity_check(1)") != "ok" ||
        read_outage_position(connection) == OutagePosition()) {
      throw SqliteError(SQLITE_CORRUPT, "the received outage file is corrupt");
    }
  }
  std::ignore = incomplete_name.release();
}

void install_staging_file(const std::filesystem::path& path) {
  const std::filesystem::path target = resolve_database_path(path);
  // SQLite would apply them to the new file.
  for (const char* suffix : {"-wal", "-shm", "-journal"}) {
    std::filesystem::remove(target.string() + suffix);
  }
  rename(get_staging_path(path), target);
  if (const auto result = sync_file(target.parent_path()); !result) {
    throw std::runtime_error(result.error());
  }
}

bool is_corruption(const std::exception& error) {
  const auto* sqlite_error = dynamic_cast<const SqliteError*>(&error);
  return sqlite_error != nullptr && (sqlite_error->get_primary_code() == SQLITE_CORRUPT ||
                                     sqlite_error->get_primary_code() == SQLITE_NOTADB);
}

}  // namespace pomona

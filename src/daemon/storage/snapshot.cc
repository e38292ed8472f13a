#include "daemon/storage/snapshot.h"

#include <fmt/core.h>

#include <fstream>

#include "daemon/storage/sqlite_connection.h"
#include "daemon/storage/store.h"

namespace pomona {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kWalHeaderBytes = 32;
constexpr int kMaxCopyAttempts = 100;

// Returns a value that changes whenever the write-ahead log (WAL) starts over. Until then, every page that a
// checkpoint writes to the database file is also in the WAL, so recovery repairs a copy of the database file
// that was taken during a checkpoint. Without a WAL header, any write to the database file changes the value.
std::string read_wal_generation(const fs::path& database_path) {
  std::string header(kWalHeaderBytes, '\0');
  if (std::ifstream(get_wal_path(database_path), std::ios::binary).read(header.data(), kWalHeaderBytes)) {
    return header;
  }
  std::error_code missing_file;
  return std::to_string(fs::last_write_time(database_path, missing_file).time_since_epoch().count());
}

std::error_code replace_file(const fs::path& source, const fs::path& target) {
  std::error_code error;
  fs::remove(target, error);
  if (!error) {
    fs::copy_file(source, target, error);
  }
  return error == std::errc::no_such_file_or_directory ? std::error_code() : error;
}

}  // namespace

tl::expected<void, std::string> save_snapshot(const fs::path& data_directory,
                                              const fs::path& output_directory) {
  const fs::path source = data_directory / kDatabaseFileName;
  const fs::path target = output_directory / kDatabaseFileName;
  const auto make_failure = [&](std::string_view cause) {
    return tl::unexpected(
        fmt::format("cannot copy {} to {}: {}", data_directory.string(), output_directory.string(), cause));
  };

  std::error_code error;
  if (fs::equivalent(data_directory, output_directory, error)) {
    return make_failure("they are the same directory");
  }
  if (resolve_database_path(source) == resolve_database_path(target)) {
    return make_failure("a symbolic link gives both the same database");
  }
  if (fs::create_directories(output_directory, error)) {
    fs::permissions(output_directory, fs::perms::owner_all, error);
  }
  for (int attempt = 0; !error && attempt < kMaxCopyAttempts; ++attempt) {
    const std::string generation = read_wal_generation(source);
    // The WAL is copied last, so that it holds every page that was checkpointed during the first copy.
    error = replace_file(source, target);
    if (!error) {
      error = replace_file(get_wal_path(source), get_wal_path(target));
    }
    if (!error && read_wal_generation(source) == generation) {
      return {};
    }
  }
  return make_failure(error ? error.message() : "the write-ahead log started over during every attempt");
}

}  // namespace pomona

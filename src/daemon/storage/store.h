// A router's StoredState in one SQLite database. docs/protocol/saved-requests.md describes the format.
#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <tl/expected.hpp>

#include "core/model/storage.h"

namespace pomona {

inline constexpr int kStoredFormatVersion = 2;
inline constexpr std::string_view kDatabaseFileName = "state.db";

// Returns the path of the write-ahead log (WAL) that SQLite keeps for a database. If `database_path` is a
// symbolic link, the WAL is beside the link's present target.
std::filesystem::path get_wal_path(const std::filesystem::path& database_path);

// One thread at a time may use a Store. Error messages name the file, the cause and the remedy.
class Store {
 public:
  // Creates `data_directory` and the database if they are missing, and locks them for this object's lifetime.
  // Fails if another process holds the lock, or if the database has a newer format.
  static tl::expected<Store, std::string> open(const std::filesystem::path& data_directory);

  Store(Store&& other) noexcept;
  Store& operator=(Store&& other) noexcept;
  ~Store();

  // Reads and verifies every row. Fails if the database is corrupt.
  tl::expected<StoredState, std::string> load_state();

  // Applies `writes` in one transaction, which is durable on success. After a failure the transaction may or
  // may not be on disk, and the next call must start with the same writes. It first saves their
  // overwritten entries, and includes check_files().
  tl::expected<void, std::string> commit_writes(std::span<const StorageWrite> writes);

  // Moves a long or recovered write-ahead log into the database, which otherwise delays the next commit.
  // Returns whether it has done so.
  bool run_due_checkpoint();

  // Fails if the database or its write-ahead log was deleted or replaced since it was opened.
  tl::expected<void, std::string> check_files();

  // Shrinks the files if most of their space is unused. A failure leaves them as they are.
  void release_free_space();

 private:
  class Implementation;
  explicit Store(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace pomona

// The changes of an outage file's transactions, as patchsets of SQLite's session extension. They cover only
// tables with a primary key, and no change of the schema.
#pragma once

#include <optional>
#include <vector>

#include "daemon/storage/sqlite_connection.h"

struct sqlite3_session;

namespace pomona {

inline constexpr std::size_t kMaxPatchsetBytes = std::size_t{512} << 10U;

// Records the changes of `connection` during its own lifetime, which must end first.
class PatchRecorder {
 public:
  explicit PatchRecorder(SqliteConnection& connection);
  ~PatchRecorder();
  PatchRecorder(const PatchRecorder&) = delete;
  PatchRecorder& operator=(const PatchRecorder&) = delete;

  // Returns nullopt if the changes exceed kMaxPatchsetBytes.
  [[nodiscard]] std::optional<std::string> make_patchset() const;

 private:
  sqlite3* connection_;
  sqlite3_session* session_ = nullptr;
};

// Throws an SqliteError, with SQLITE_CORRUPT if the rows are not those that the first one was recorded on.
void apply_patchsets(SqliteConnection& connection, std::vector<std::string> patchsets);

}  // namespace pomona

#include "daemon/outages/outage_patch.h"

#include <sqlite3.h>

namespace pomona {
namespace {

void check_session_result(int code) {
  if (code != SQLITE_OK) {
    throw SqliteError(code, sqlite3_errstr(code));
  }
}

// One statement can change every row of the file.
int limit_session_memory(void* argument) {
  constexpr sqlite3_int64 kMaxSessionBytes = 8 * kMaxPatchsetBytes;
  if (auto* session = static_cast<sqlite3_session*>(argument);
      sqlite3session_memory_used(session) > kMaxSessionBytes) {
    sqlite3session_enable(session, 0);
  }
  return 0;
}

}  // namespace

PatchRecorder::PatchRecorder(SqliteConnection& connection) : connection_(connection.get_handle()) {
  check_session_result(sqlite3session_create(connection_, "main", &session_));
  sqlite3session_attach(session_, nullptr);
  constexpr int kInstructionCount = 10'000;
  sqlite3_progress_handler(connection_, kInstructionCount, limit_session_memory, session_);
}

PatchRecorder::~PatchRecorder() {
  sqlite3_progress_handler(connection_, 0, nullptr, nullptr);
  sqlite3session_delete(session_);
}

std::optional<std::string> PatchRecorder::make_patchset() const {
  if (sqlite3session_enable(session_, -1) == 0) {
    return std::nullopt;
  }
  int size = 0;
  void* data = nullptr;
  check_session_result(sqlite3session_patchset(session_, &size, &data));
  const std::unique_ptr<void, void (*)(void*)> owner(data, sqlite3_free);
  const std::string_view bytes(static_cast<const char*>(data), static_cast<std::size_t>(size));
  return bytes.size() <= kMaxPatchsetBytes ? std::optional(std::string(bytes)) : std::nullopt;
}

// Each application prepares its statements anew, which costs more than merging the patchsets.
void apply_patchsets(SqliteConnection& connection, std::vector<std::string> patchsets) {
  sqlite3_changegroup* group = nullptr;
  check_session_result(sqlite3changegroup_new(&group));
  const std::unique_ptr<sqlite3_changegroup, void (*)(sqlite3_changegroup*)> group_owner(
      group, sqlite3changegroup_delete);
  for (std::string& patchset : patchsets) {
    check_session_result(sqlite3changegroup_add(group, static_cast<int>(patchset.size()), patchset.data()));
  }
  int size = 0;
  void* data = nullptr;
  check_session_result(sqlite3changegroup_output(group, &size, &data));
  const std::unique_ptr<void, void (*)(void*)> data_owner(data, sqlite3_free);
  const auto abort_on_conflict = [](void* /*context*/, int /*conflict*/, sqlite3_changeset_iter* /*change*/) {
    return SQLITE_CHANGESET_ABORT;
  };
  const int code =
      sqlite3changeset_apply(connection.get_handle(), size, data, nullptr, abort_on_conflict, nullptr);
  check_session_result(code == SQLITE_ABORT ? SQLITE_CORRUPT : code);
}

}  // namespace pomona

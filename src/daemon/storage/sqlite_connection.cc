#include "daemon/storage/sqlite_connection.h"

#include <sqlite3.h>

#include <system_error>

#include "core/model/overloaded.h"

namespace pomona {
namespace {

void check_result(sqlite3* connection, int code) {
  if (code == SQLITE_OK || code == SQLITE_ROW || code == SQLITE_DONE) {
    return;
  }
  std::string message = sqlite3_errmsg(connection);
  const int system_error = sqlite3_system_errno(connection);
  if ((code == SQLITE_IOERR || code == SQLITE_CANTOPEN) && system_error != 0) {
    message += " (" + std::generic_category().message(system_error) + ")";
  }
  throw SqliteError(code, message);
}

}  // namespace

std::filesystem::path resolve_database_path(const std::filesystem::path& database_path) {
  sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
  std::string resolved(static_cast<std::size_t>(vfs->mxPathname) + 1, '\0');
  const int code = vfs->xFullPathname(vfs, database_path.c_str(), vfs->mxPathname + 1, resolved.data());
  return code == SQLITE_OK || code == SQLITE_OK_SYMLINK ? resolved.c_str() : database_path.c_str();
}

SqliteStatement::SqliteStatement(sqlite3* connection, const char* sql)
    : statement_(nullptr, sqlite3_finalize) {
  sqlite3_stmt* statement = nullptr;
  check_result(connection, sqlite3_prepare_v2(connection, sql, -1, &statement, nullptr));
  statement_.reset(statement);
}

void SqliteStatement::execute_with(std::initializer_list<Parameter> parameters) {
  // SQLITE_STATIC requires the bytes to outlive their binding, also if the statement fails.
  const std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> bindings(statement_.get(),
                                                                       sqlite3_clear_bindings);
  reset_and_bind(parameters, /*copies_bytes=*/false);
  while (read_next_row()) {
  }
}

void SqliteStatement::bind_parameters(std::initializer_list<Parameter> parameters) {
  reset_and_bind(parameters, /*copies_bytes=*/true);
}

void SqliteStatement::reset_and_bind(std::initializer_list<Parameter> parameters, bool copies_bytes) {
  sqlite3_stmt* statement = statement_.get();
  sqlite3_reset(statement);  // Its result repeats the previous error, which was already thrown.
  int number = 0;
  for (const Parameter& parameter : parameters) {
    ++number;
    const auto bind_bytes = [&](std::string_view bytes) {
      // A null pointer would bind NULL instead of an empty BLOB.
      return sqlite3_bind_blob64(statement, number, bytes.empty() ? "" : bytes.data(), bytes.size(),
                                 copies_bytes ? SQLITE_TRANSIENT : SQLITE_STATIC);
    };
    const auto bind_integer = [&](std::int64_t value) {
      return sqlite3_bind_int64(statement, number, value);
    };
    check_result(sqlite3_db_handle(statement), std::visit(Overloaded{bind_bytes, bind_integer}, parameter));
  }
}

bool SqliteStatement::read_next_row() {
  const int code = sqlite3_step(statement_.get());
  check_result(sqlite3_db_handle(statement_.get()), code);
  return code == SQLITE_ROW;
}

std::string_view SqliteStatement::get_bytes(int column) const {
  // sqlite3_column_blob() must precede sqlite3_column_bytes(), because it may convert the value.
  const auto* data = static_cast<const char*>(sqlite3_column_blob(statement_.get(), column));
  return {data, static_cast<std::size_t>(sqlite3_column_bytes(statement_.get(), column))};
}

std::int64_t SqliteStatement::get_integer(int column) const {
  return sqlite3_column_int64(statement_.get(), column);
}

SqliteConnection::SqliteConnection(const std::filesystem::path& database_path)
    : connection_(nullptr, sqlite3_close_v2) {
  sqlite3* connection = nullptr;
  const int code = sqlite3_open_v2(database_path.c_str(), &connection,
                                   SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOMUTEX, nullptr);
  connection_.reset(connection);
  check_result(connection, code);
}

void SqliteConnection::execute_script(const std::string& sql) {
  check_result(connection_.get(), sqlite3_exec(connection_.get(), sql.c_str(), nullptr, nullptr, nullptr));
}

std::string SqliteConnection::query_value(const char* sql) {
  SqliteStatement statement = prepare_statement(sql);
  return std::string(statement.read_next_row() ? statement.get_bytes(0) : "");
}

std::int64_t SqliteConnection::get_last_row_id() const {
  return sqlite3_last_insert_rowid(connection_.get());
}

bool SqliteConnection::is_read_only() const {
  return sqlite3_db_readonly(connection_.get(), "main") != 0;
}

void SqliteConnection::set_checkpoint_on_close(bool is_enabled) {
  check_result(connection_.get(), sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE,
                                                    is_enabled ? 0 : 1, static_cast<int*>(nullptr)));
}

void SqliteConnection::track_wal_length(int& page_count) {
  const auto store_count = [](void* target, sqlite3* /*connection*/, const char* /*schema*/, int count) {
    *static_cast<int*>(target) = count;
    return SQLITE_OK;
  };
  sqlite3_wal_hook(connection_.get(), store_count, &page_count);
}

void SqliteConnection::roll_back_transaction() {
  if (sqlite3_get_autocommit(connection_.get()) == 0) {
    execute_script("ROLLBACK");
  }
}

}  // namespace pomona

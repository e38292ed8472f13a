// Owns an SQLite connection and its prepared statements, and turns result codes into exceptions.
#pragma once

#include <filesystem>
#include <initializer_list>
#include <memory>
#include <stdexcept>
#include <string_view>
#include <variant>

struct sqlite3;
struct sqlite3_stmt;

namespace pomona {

class SqliteError : public std::runtime_error {
 public:
  SqliteError(int primary_code, const std::string& message)
      : std::runtime_error(message), primary_code_(primary_code) {}

  [[nodiscard]] int get_primary_code() const { return primary_code_; }

 private:
  int primary_code_;
};

// Returns the path under which SQLite opens `database_path`: absolute, and with its symbolic links resolved.
// The file need not exist. A path that SQLite cannot resolve, and hence cannot open, is returned as it is.
std::filesystem::path resolve_database_path(const std::filesystem::path& database_path);

class SqliteStatement {
 public:
  using Parameter = std::variant<std::string_view, std::int64_t>;  // Bytes are bound as a BLOB.

  SqliteStatement(sqlite3* connection, const char* sql);

  // Runs the statement to completion.
  void execute_with(std::initializer_list<Parameter> parameters);
  // Restarts the statement for read_next_row(). It copies `parameters`.
  void bind_parameters(std::initializer_list<Parameter> parameters);
  // Returns false after the last row.
  bool read_next_row();
  // The bytes are valid until the next call of read_next_row().
  [[nodiscard]] std::string_view get_bytes(int column) const;
  [[nodiscard]] std::int64_t get_integer(int column) const;

 private:
  void reset_and_bind(std::initializer_list<Parameter> parameters, bool copies_bytes);

  std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_;
};

class SqliteConnection {
 public:
  explicit SqliteConnection(const std::filesystem::path& database_path);

  void execute_script(const std::string& sql);
  [[nodiscard]] SqliteStatement prepare_statement(const char* sql) { return {connection_.get(), sql}; }
  // Returns the first column of the first row as text.
  std::string query_value(const char* sql);
  [[nodiscard]] std::int64_t get_last_row_id() const;
  [[nodiscard]] sqlite3* get_handle() const { return connection_.get(); }
  [[nodiscard]] bool is_read_only() const;
  // By default, closing the connection moves the write-ahead log into the database file, and deletes it.
  void set_checkpoint_on_close(bool is_enabled);
  // Disables automatic checkpoints. Each commit sets `page_count` to the length of the write-ahead log.
  void track_wal_length(int& page_count);
  // Ends the open transaction, if SQLite has not done so after an error.
  void roll_back_transaction();

 private:
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
};

}  // namespace pomona

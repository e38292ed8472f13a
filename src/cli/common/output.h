// Terminal output. A command builds one JSON document, and prints it or renders it as text.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "core/model/commands.h"
#include "formats/api/json.h"

namespace pomona {

// Replaces control characters with visible escapes, so that users' text cannot drive the terminal.
std::string escape_for_terminal(std::string_view text);

// Print `text` and a newline. Every control character but the newline is escaped.
void print_line(std::string_view text);
void print_error_line(std::string_view text);

void print_json(const Json& document);

// Prints `document` as JSON if `is_json`, and otherwise calls `print_text` with it.
void print_document(bool is_json, const Json& document, const std::function<void(const Json&)>& print_text);

// Formats a field by the unit in its key: 2500 as "2.5G" for *_mbps, *_unix_us as ISO 8601, *_us in ms.
std::string format_field(std::string_view key, const Json& value);

struct Column {
  std::string title;
  std::string pointer;  // A JSON pointer into each row, such as "/reason/code". A missing value prints "-".
  bool is_optional = false;  // A table omits the column if no row has a value.
};

// Prints the array `rows` in aligned columns.
void print_table(const Json& rows, const std::vector<Column>& columns);
// The same after an empty line. Prints nothing if `rows` is empty.
void print_table_unless_empty(const Json& rows, const std::vector<Column>& columns);
// Prints one "title: value" line for each field that `object` has.
void print_fields(const Json& object, const std::vector<Column>& fields);

// The bandwidth columns are included only if one of `links` blocks for its bandwidth.
std::vector<Column> choose_blocking_link_columns(const Json& links);

// Prints `error` with its blocking links and tunnels: as JSON on standard output, or as text on standard
// error.
void print_error(bool is_json, const CommandError& error);

}  // namespace pomona

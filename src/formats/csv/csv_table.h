// Tables as spreadsheets save them. The reader accepts UTF-8 with or without a byte order mark, any line
// ending, commas, semicolons or tabs, title rows, empty rows, and any order and spelling of the column names
// ("Head End" for head_end).
#pragma once

#include <array>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

#include "formats/csv/column_names.h"

namespace pomona {

struct CsvColumn {
  std::string_view name;
  bool is_required = false;    // The header must have the column, and each row a value in it.
  std::string_view aliases;    // Other accepted names, separated by spaces.
  bool is_user_title = false;  // The user has said that the file has this name.
  bool may_repeat = false;     // The header may have the same title a second time.
};

struct CsvRow {
  std::size_t number = 0;  // As a spreadsheet shows it, counted from 1.
  // One cell for each requested column, without surrounding spaces. It is empty if the file lacks the column.
  std::vector<std::string> cells;
  // Likewise, those under the second occurrence of each title. Empty if the header repeats no column.
  std::vector<std::string> repeated_cells;
};

// A row of several cells above the header. Its `cells` are those that it would have below the header.
struct SkippedCsvRow : CsvRow {
  std::string excerpt;  // The start of the whole row, in quotes.
};

struct CsvTable {
  std::vector<CsvRow> rows;
  // Titles, or the data of a sheet that was sorted together with its header. Show or refuse them.
  std::vector<SkippedCsvRow> skipped_rows;
  // For each requested column, the normalized name or alias that the header uses. Empty if it has none.
  std::vector<std::string> header_names;
  std::vector<std::string> header_titles;    // The same as the file spells them, for error messages.
  std::vector<std::string> ignored_columns;  // Not requested. Show them, since one may be a misspelling.
  std::vector<bool> is_repeated;             // By column, or empty if none is.
  // The titles above the two occurrences of the first repeated column, from the last row in which they
  // differ.
  std::array<std::string, 2> group_titles;
};

// Gets the table without `rows`, and one row. An error ends the parsing.
using CsvRowHandler = std::function<tl::expected<void, std::string>(const CsvTable& table, CsvRow& row)>;

inline constexpr std::size_t kMaxCsvRows = 2'000'000;
inline constexpr std::size_t kMaxCsvColumns = 16'384;
inline constexpr std::size_t kMaxCsvRowBytes = std::size_t{1} << 20U;

// Starts the error for a text in which no row is a header.
inline constexpr std::string_view kNoHeaderError = "found no header row";

// Returns the name of `column`, and then its aliases.
std::vector<std::string> list_column_names(const CsvColumn& column);

// The header is the first row that names every required column, unless it looks like data. An unknown column
// whose name resembles that of a missing one is an error. An error names the row.
// With `handle_row`, the result has no `rows`.
tl::expected<CsvTable, std::string> parse_csv_table(std::string_view text, std::span<const CsvColumn> columns,
                                                    const CsvRowHandler& handle_row = {});

// Splits a cell that holds several names, separated by spaces, commas, semicolons or "|".
std::vector<std::string> split_csv_list(std::string_view cell);

// Returns one line with its line feed. A cell that a spreadsheet would evaluate as a formula gets a leading
// apostrophe, and one that starts or ends with white space is enclosed in apostrophes. parse_csv_table
// removes them.
std::string format_csv_row(std::span<const std::string> cells);

}  // namespace pomona

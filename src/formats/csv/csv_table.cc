#include "formats/csv/csv_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <map>
#include <optional>
#include <set>

#include "formats/csv/csv_records.h"

namespace pomona {
namespace {

using Status = tl::expected<void, std::string>;

constexpr std::size_t kMaxTitleRows = 100;

bool is_word(const std::string& field) {
  return field.size() > 1;
}

// Returns whether `cell` starts like a formula, after any apostrophes.
bool is_formula(std::string_view cell) {
  const std::size_t start = cell.find_first_not_of('\'');
  return start != std::string_view::npos &&
         std::string_view("=+-@").find(cell[start]) != std::string_view::npos;
}

// Returns whether `cell` starts or ends with white space, inside any apostrophes.
bool has_outer_space(std::string_view cell) {
  const std::size_t start = cell.find_first_not_of('\'');
  return start != std::string_view::npos &&
         (absl::ascii_isspace(cell[start]) || absl::ascii_isspace(cell[cell.find_last_not_of('\'')]));
}

std::string escape_cell(const std::string& cell) {
  if (has_outer_space(cell)) {
    return "'" + cell + "'";
  }
  return is_formula(cell) ? "'" + cell : cell;
}

void unescape_cell(std::string& cell) {
  if (cell.starts_with('\'') && cell.ends_with('\'') && has_outer_space(cell)) {
    cell = cell.substr(1, cell.size() - 2);
  } else if (cell.starts_with('\'') && is_formula(cell)) {
    cell.erase(0, 1);
  }
}

// The conversion skips invalid bytes, also those of a character that the limit splits.
std::string format_excerpt(const std::vector<std::string>& fields) {
  return boost::locale::conv::utf_to_utf<char>(
      fmt::format("\"{:.200}\"", fmt::to_string(fmt::join(fields, ", "))));
}

// Builds a table from the records that one delimiter yields.
class TableBuilder {
 public:
  explicit TableBuilder(std::span<const CsvColumn> columns) : columns_(columns) {
    for (const CsvColumn& column : columns) {
      if (column.is_required) {
        missing_columns_.push_back(column.name);
      }
      for (const std::string& name : list_column_names(column)) {
        columns_by_name_.emplace(normalize_column_name(name), &column);
      }
    }
  }

  Status add_record(std::size_t row_number, std::vector<std::string>& fields) {
    for (std::string& field : fields) {
      absl::StripAsciiWhitespace(&field);
    }
    while (!fields.empty() && fields.back().empty()) {
      fields.pop_back();
    }
    if (row_number > (has_header() ? kMaxCsvRows : kMaxTitleRows)) {
      return tl::unexpected(fmt::format("the table exceeds the limit of {} rows", kMaxCsvRows));
    }
    if (fields.empty() || (fields == header_ && std::ranges::any_of(fields, is_word))) {
      return {};
    }
    return has_header() ? add_row(row_number, fields) : consider_header(row_number, fields);
  }

  [[nodiscard]] bool has_header() const { return !header_.empty(); }
  // Returns the required columns that the best candidate for a header lacked.
  [[nodiscard]] const std::vector<std::string_view>& get_missing_columns() const { return missing_columns_; }
  // Returns the first of the widest rows that were skipped, which is probably meant as the header.
  [[nodiscard]] const CsvRow& get_widest_title() const { return widest_title_; }
  CsvTable take_table() { return std::move(table_); }

 private:
  [[nodiscard]] const CsvColumn* find_column(const std::string& field) const {
    const auto column = columns_by_name_.find(normalize_column_name(field));
    return column == columns_by_name_.end() ? nullptr : column->second;
  }

  // Routers named A and B match the columns a and b. Such a row names no other column, and has numbers, or
  // the real header above it.
  [[nodiscard]] bool is_data_row(const std::vector<std::string>& fields) const {
    const auto is_letter = [](const std::string& field) { return field.size() == 1; };
    const auto is_number = [](const std::string& field) {
      return !field.empty() && absl::ascii_isdigit(field[0]);
    };
    const auto is_certain_title = [&](const std::string& field) {
      const CsvColumn* column = find_column(field);
      return column != nullptr && (is_word(field) || column->is_user_title);
    };
    return std::ranges::count_if(fields, is_letter) > 1 && std::ranges::none_of(fields, is_certain_title) &&
           (widest_title_.cells.size() >= fields.size() || std::ranges::any_of(fields, is_number));
  }

  Status consider_header(std::size_t row_number, const std::vector<std::string>& fields) {
    std::vector<std::string_view> missing;
    for (const CsvColumn& column : columns_) {
      const auto is_match = [&](const std::string& field) { return find_column(field) == &column; };
      if (column.is_required && std::ranges::none_of(fields, is_match)) {
        missing.push_back(column.name);
      }
    }
    if (missing.empty() && !is_data_row(fields)) {
      return adopt_header(fields);
    }
    if (missing.size() < missing_columns_.size() && !missing.empty() && !is_data_row(fields)) {
      missing_columns_ = missing;
    }
    if (fields.size() > widest_title_.cells.size()) {
      widest_title_ = {row_number, fields};
    }
    if (std::ssize(fields) - std::ranges::count(fields, "") > 1) {
      table_.skipped_rows.push_back({{row_number, fields}, format_excerpt(fields)});
    }
    return {};
  }

  Status adopt_header(const std::vector<std::string>& fields) {
    header_ = fields;
    field_indices_.resize(columns_.size());
    for (std::size_t field = 0; field < fields.size(); ++field) {
      const CsvColumn* column = find_column(fields[field]);
      if (column == nullptr) {
        table_.ignored_columns.push_back(fields[field]);
      } else if (std::exchange(field_indices_[column - columns_.data()], field)) {
        return tl::unexpected(fmt::format("the header has the column {} twice", column->name));
      }
    }
    std::erase(table_.ignored_columns, "");
    for (const std::optional<std::size_t>& field : field_indices_) {
      table_.header_names.push_back(field ? normalize_column_name(fields[*field]) : "");
      table_.header_titles.push_back(field ? fields[*field] : "");
    }
    for (SkippedCsvRow& row : table_.skipped_rows) {
      row.cells = select_cells(row.cells);
    }
    return check_ignored_columns();
  }

  // Moves the requested columns out of `fields`.
  std::vector<std::string> select_cells(std::vector<std::string>& fields) const {
    std::vector<std::string> cells;
    cells.reserve(columns_.size());
    for (const std::optional<std::size_t>& field : field_indices_) {
      cells.push_back(field && *field < fields.size() ? std::move(fields[*field]) : std::string());
    }
    return cells;
  }

  // Returns the names and aliases of missing columns that `field` resembles most.
  [[nodiscard]] std::vector<std::string> list_similar_names(const std::string& field) const {
    std::map<std::size_t, std::vector<std::string>> names_by_distance;
    for (std::size_t index = 0; index < columns_.size(); ++index) {
      for (const std::string& name : list_column_names(columns_[index])) {
        // Aliases need a closer match, since many are common words.
        const auto distance = find_misspelling_distance(field, name, name == columns_[index].name ? 4 : 7);
        if (distance && !field_indices_[index]) {
          names_by_distance[*distance].push_back(name);
        }
      }
    }
    return names_by_distance.empty() ? std::vector<std::string>() : names_by_distance.begin()->second;
  }

  // Skipping a misspelled column would replace its values, such as a constraint, with the default.
  [[nodiscard]] Status check_ignored_columns() const {
    for (const std::string& field : table_.ignored_columns) {
      if (const std::vector<std::string> names = list_similar_names(field); !names.empty()) {
        return tl::unexpected(
            fmt::format("the column \"{:.80}\" resembles {}; give it that name if it has that meaning and "
                        "unit, or an unrelated one to skip it",
                        field, fmt::join(names, " or ")));
      }
    }
    return {};
  }

  Status add_row(std::size_t row_number, std::vector<std::string>& fields) {
    if (fields.size() > header_.size()) {
      return tl::unexpected(
          fmt::format("the row has {} cells and the header {}; quote a cell that contains the separator",
                      fields.size(), header_.size()));
    }
    for (std::size_t field = 0; field < fields.size(); ++field) {
      if (header_[field].empty() && !fields[field].empty() && untitled_fields_.insert(field).second) {
        table_.ignored_columns.push_back(fmt::format("(number {}, without a title)", field + 1));
      }
    }
    CsvRow& row = table_.rows.emplace_back(CsvRow{row_number, select_cells(fields)});
    for (std::size_t column = 0; column < columns_.size(); ++column) {
      std::string& cell = row.cells[column];
      if (cell.empty() && columns_[column].is_required) {
        return tl::unexpected(fmt::format("{} is empty", table_.header_titles[column]));
      }
      // The conversion skips invalid bytes.
      if (boost::locale::conv::utf_to_utf<char>(cell) != cell) {
        return tl::unexpected(
            fmt::format("{} is not UTF-8; save the file as CSV UTF-8", table_.header_titles[column]));
      }
      unescape_cell(cell);
    }
    return {};
  }

  std::span<const CsvColumn> columns_;
  std::map<std::string, const CsvColumn*> columns_by_name_;  // By normalized name or alias.
  std::vector<std::string_view> missing_columns_;
  CsvRow widest_title_;
  std::vector<std::string> header_;
  std::vector<std::optional<std::size_t>> field_indices_;  // By column.
  std::set<std::size_t> untitled_fields_;                  // Those that have a value in some row.
  CsvTable table_;
};

std::string format_csv_cell(const std::string& cell) {
  std::string text = escape_cell(cell);
  if (text.find_first_of(",;\t\"\r\n") == std::string::npos) {
    return text;
  }
  std::string quoted(csv_write(nullptr, 0, text.data(), text.size()), '\0');
  csv_write(quoted.data(), quoted.size(), text.data(), text.size());
  return quoted;
}

}  // namespace

std::vector<std::string> list_column_names(const CsvColumn& column) {
  std::vector<std::string> names = split_csv_list(column.aliases);
  names.emplace(names.begin(), column.name);
  return names;
}

tl::expected<CsvTable, std::string> parse_csv_table(std::string_view text,
                                                    std::span<const CsvColumn> columns) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) {
    text.remove_prefix(kByteOrderMark.size());
  }
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    return tl::make_unexpected("the file is UTF-16; save it as CSV UTF-8");
  }
  std::vector<std::string_view> missing_columns;
  CsvRow widest_title;
  for (const char delimiter : {',', ';', '\t', '|'}) {
    TableBuilder builder(columns);
    const Status status =
        parse_csv_records(text, delimiter, std::bind_front(&TableBuilder::add_record, &builder),
                          std::bind_front(&TableBuilder::has_header, &builder));
    if (builder.has_header()) {
      return status.map([&] { return builder.take_table(); });
    }
    if (missing_columns.empty() || builder.get_missing_columns().size() < missing_columns.size()) {
      missing_columns = builder.get_missing_columns();
    }
    if (builder.get_widest_title().cells.size() > widest_title.cells.size()) {
      widest_title = builder.get_widest_title();
    }
  }
  return tl::unexpected(fmt::format(
      "{} with the column{} {} in the first {} rows of UTF-8 text{}", kNoHeaderError,
      missing_columns.size() == 1 ? "" : "s", fmt::join(missing_columns, ", "), kMaxTitleRows,
      widest_title.cells.empty()
          ? ""
          : fmt::format("; row {} is {}", widest_title.number, format_excerpt(widest_title.cells))));
}

std::vector<std::string> split_csv_list(std::string_view cell) {
  return absl::StrSplit(std::string(cell), absl::ByAnyChar(" ,;|\t\r\n"), absl::SkipEmpty());
}

std::string format_csv_row(std::span<const std::string> cells) {
  std::vector<std::string> fields(cells.size());
  std::ranges::transform(cells, fields.begin(), format_csv_cell);
  return fmt::format("{}\n", fmt::join(fields, ","));
}

}  // namespace pomona

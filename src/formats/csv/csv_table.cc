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
#include "formats/csv/foreign_formats.h"

namespace pomona {
namespace {

using Status = tl::expected<void, std::string>;

constexpr std::size_t kMaxTitleRows = 100;

bool is_word(const std::string& field) {
  return field.size() > 1;
}

// Markdown and text tables draw such a line below the header.
bool is_rule(const std::vector<std::string>& fields) {
  return std::ranges::all_of(fields, [](const std::string& field) {
    return field.empty() ||
           (field.find_first_not_of("-:+") == std::string::npos && field.find("---") != std::string::npos);
  });
}

// Returns the nearest cell at or before `index`, which is where a spreadsheet saves a merged cell.
std::string find_merged_cell(const std::vector<std::string>& fields, std::size_t index) {
  for (std::size_t count = std::min(index + 1, fields.size()); count > 0; --count) {
    if (!fields[count - 1].empty()) {
      return fields[count - 1];
    }
  }
  return "";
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
  TableBuilder(std::span<const CsvColumn> columns, CsvRowHandler handle_row)
      : columns_(columns), handle_row_(std::move(handle_row)) {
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
    if (!has_header() && row_number > kMaxTitleRows) {
      is_past_title_rows_ = true;
      return tl::make_unexpected("no header");
    }
    if (row_number > kMaxCsvRows) {
      return tl::unexpected(fmt::format("the table exceeds the limit of {} rows", kMaxCsvRows));
    }
    if (is_rule(fields) || (fields == header_ && std::ranges::any_of(fields, is_word))) {
      return {};
    }
    return has_header() ? add_row(row_number, fields) : consider_header(row_number, fields);
  }

  [[nodiscard]] bool has_header() const { return !header_.empty(); }
  [[nodiscard]] bool is_past_title_rows() const { return is_past_title_rows_; }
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
    title_rows_.push_back(fields);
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
      } else if (const std::size_t index = column - columns_.data(); !field_indices_[index]) {
        field_indices_[index] = field;
      } else if (Status status = add_repeated_column(index, field); !status) {
        return status;
      }
    }
    std::erase(table_.ignored_columns, "");
    for (const std::optional<std::size_t>& field : field_indices_) {
      table_.header_names.push_back(field ? normalize_column_name(fields[*field]) : "");
      table_.header_titles.push_back(field ? fields[*field] : "");
    }
    for (SkippedCsvRow& row : table_.skipped_rows) {
      row.cells = select_cells(row.cells, field_indices_);
    }
    return check_ignored_columns();
  }

  Status add_repeated_column(std::size_t column, std::size_t field) {
    const std::size_t first_field = *field_indices_[column];
    if (repeated_field_indices_.empty()) {
      repeated_field_indices_.resize(columns_.size());
      table_.is_repeated.resize(columns_.size());
      for (const std::vector<std::string>& row : title_rows_) {
        if (std::array titles{find_merged_cell(row, first_field), find_merged_cell(row, field)};
            titles[0] != titles[1]) {
          table_.group_titles = std::move(titles);
        }
      }
    }
    if (!columns_[column].may_repeat ||
        normalize_column_name(header_[first_field]) != normalize_column_name(header_[field]) ||
        std::exchange(repeated_field_indices_[column], field)) {
      return tl::unexpected(
          fmt::format("the header has the column {} twice, as \"{:.80}\" and \"{:.80}\"; remove one, or give "
                      "it an unrelated title",
                      columns_[column].name, header_[first_field], header_[field]));
    }
    table_.is_repeated[column] = true;
    return {};
  }

  // Moves the cells at `indices` out of `fields`.
  static std::vector<std::string> select_cells(std::vector<std::string>& fields,
                                               std::span<const std::optional<std::size_t>> indices) {
    std::vector<std::string> cells;
    cells.reserve(indices.size());
    for (const std::optional<std::size_t>& field : indices) {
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
    CsvRow row{row_number, select_cells(fields, field_indices_),
               select_cells(fields, repeated_field_indices_)};
    for (std::size_t column = 0; column < columns_.size(); ++column) {
      if (row.cells[column].empty() && columns_[column].is_required) {
        return tl::unexpected(fmt::format("{} is empty", table_.header_titles[column]));
      }
    }
    return decode_cells(row.cells).and_then([&] { return decode_cells(row.repeated_cells); }).and_then([&] {
      if (handle_row_) {
        return handle_row_(table_, row);
      }
      table_.rows.push_back(std::move(row));
      return Status();
    });
  }

  Status decode_cells(std::vector<std::string>& cells) const {
    for (std::size_t column = 0; column < cells.size(); ++column) {
      // The conversion skips invalid bytes.
      if (boost::locale::conv::utf_to_utf<char>(cells[column]) != cells[column]) {
        return tl::unexpected(
            fmt::format("{} is not UTF-8; save the file as CSV UTF-8", table_.header_titles[column]));
      }
      unescape_cell(cells[column]);
    }
    return {};
  }

  std::span<const CsvColumn> columns_;
  CsvRowHandler handle_row_;
  std::map<std::string, const CsvColumn*> columns_by_name_;  // By normalized name or alias.
  std::vector<std::string_view> missing_columns_;
  CsvRow widest_title_;
  std::vector<std::vector<std::string>> title_rows_;
  bool is_past_title_rows_ = false;
  std::vector<std::string> header_;
  std::vector<std::optional<std::size_t>> field_indices_;           // By column.
  std::vector<std::optional<std::size_t>> repeated_field_indices_;  // Likewise, or empty.
  std::set<std::size_t> untitled_fields_;                           // Those that have a value in some row.
  CsvTable table_;
};

Status parse_records(std::string_view text, char delimiter, TableBuilder& builder) {
  return parse_csv_records(text, delimiter, std::bind_front(&TableBuilder::add_record, &builder),
                           std::bind_front(&TableBuilder::has_header, &builder));
}

// For a text in which no separator yields a header.
std::optional<std::string> find_format_error(std::string_view text, std::span<const CsvColumn> columns) {
  if (auto error = find_text_format_error(text)) {
    return error;
  }
  // Such a table is not read, since its empty cells and the spaces in its cells are ambiguous.
  constexpr std::size_t kCheckedBytes = 10'000;
  const std::vector<std::string> words =
      absl::StrSplit(std::string(text.substr(0, kCheckedBytes)), ' ', absl::SkipEmpty());
  bool has_row = false;
  TableBuilder builder(columns, [&](const CsvTable& table, const CsvRow& row) {
    has_row = fmt::format("{}{}", fmt::join(table.header_titles, ""), fmt::join(row.cells, ""))
                  .find_first_of(",;\t|") == std::string::npos;
    return Status(tl::unexpect, "one row suffices");
  });
  std::ignore = parse_records(fmt::to_string(fmt::join(words, " ")), ' ', builder);
  if (has_row) {
    return "the columns of the file are separated by spaces; save it as CSV, with commas, semicolons or tabs";
  }
  return std::nullopt;
}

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

tl::expected<CsvTable, std::string> parse_csv_table(std::string_view text, std::span<const CsvColumn> columns,
                                                    const CsvRowHandler& handle_row) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) {
    text.remove_prefix(kByteOrderMark.size());
  }
  if (const auto error = find_binary_format_error(text)) {
    return tl::unexpected(*error);
  }
  std::optional<std::string> limit_error;
  std::vector<std::string_view> missing_columns;
  CsvRow widest_title;
  for (const char delimiter : {',', ';', '\t', '|'}) {
    TableBuilder builder(columns, handle_row);
    const Status status = parse_records(text, delimiter, builder);
    if (builder.has_header()) {
      return status.map([&] { return builder.take_table(); });
    }
    if (!status && !builder.is_past_title_rows() && !limit_error) {
      limit_error = status.error();
    }
    if (missing_columns.empty() || builder.get_missing_columns().size() < missing_columns.size()) {
      missing_columns = builder.get_missing_columns();
    }
    if (builder.get_widest_title().cells.size() > widest_title.cells.size()) {
      widest_title = builder.get_widest_title();
    }
  }
  if (text.find_first_not_of(" \t\r\n") == std::string_view::npos) {
    return tl::unexpected(fmt::format("the file is empty, so it has no header row with the columns {}",
                                      fmt::join(missing_columns, ", ")));
  }
  if (const auto error = find_format_error(text, columns); error || limit_error) {
    return tl::unexpected(error ? *error : *limit_error);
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

#include "cli/common/output.h"

#include <fmt/format.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "formats/api/bodies.h"
#include "formats/units/quantities.h"
#include "formats/units/times.h"

namespace pomona {
namespace {

constexpr std::string_view kAbsent = "-";

// Rewrites the C0 controls, DEL, and the C1 controls in UTF-8 as \u00XX, which is also their form in JSON.
std::string escape_controls(std::string_view text, bool keeps_newlines) {
  std::string escaped;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const auto byte = static_cast<unsigned char>(text[index]);
    const auto next_byte = static_cast<unsigned char>(index + 1 < text.size() ? text[index + 1] : 0);
    if (byte == 0xc2 && next_byte >= 0x80 && next_byte <= 0x9f) {
      escaped += fmt::format("\\u{:04x}", next_byte);
      ++index;
    } else if ((byte < 0x20 || byte == 0x7f) && (!keeps_newlines || byte != '\n')) {
      escaped += fmt::format("\\u{:04x}", byte);
    } else {
      escaped += text[index];
    }
  }
  return escaped;
}

std::string format_number(std::string_view key, const Json& number) {
  if (key.ends_with("_mbps")) {
    return format_bandwidth(number.get<Mbps>());
  }
  if (key.ends_with("_unix_us")) {
    return number == 0 ? std::string(kAbsent) : format_time(UnixTime(Duration(number.get<std::int64_t>())));
  }
  if (key.ends_with("_us")) {
    return fmt::format("{}ms", number.get<double>() / 1000);
  }
  return format_json(number);
}

// Reads one column of a row.
class CellReader {
 public:
  explicit CellReader(const Column& column) : pointer_(column.pointer) {
    // An array index has the unit of its array.
    for (Json::json_pointer rest = pointer_; !rest.empty() && key_.empty(); rest.pop_back()) {
      key_ = rest.back().find_first_not_of("0123456789") == std::string::npos ? "" : rest.back();
    }
  }

  [[nodiscard]] std::string format_cell(const Json& row) const {
    return row.contains(pointer_) ? escape_for_terminal(format_field(key_, row[pointer_]))
                                  : std::string(kAbsent);
  }

 private:
  Json::json_pointer pointer_;
  std::string key_;
};

void write_aligned(std::ostream& stream, const std::vector<std::vector<std::string>>& lines) {
  std::vector<std::size_t> widths;
  for (const auto& cells : lines) {
    widths.resize(cells.size());
    std::ranges::transform(widths, cells, widths.begin(), [](std::size_t width, const std::string& cell) {
      return std::max(width, cell.size());
    });
  }
  for (const auto& cells : lines) {
    std::string line;
    for (std::size_t index = 0; index + 1 < cells.size(); ++index) {
      line += fmt::format("{:<{}}  ", cells[index], widths[index]);
    }
    stream << line << cells.back() << '\n';
  }
  stream.flush();
}

void write_table(std::ostream& stream, const Json& rows, const std::vector<Column>& columns) {
  std::vector<std::vector<std::string>> lines(rows.size() + 1);
  for (const Column& column : columns) {
    const CellReader reader(column);
    if (column.is_optional &&
        std::ranges::all_of(rows, [&](const Json& row) { return reader.format_cell(row) == kAbsent; })) {
      continue;
    }
    lines.front().push_back(column.title);
    for (std::size_t index = 0; index < rows.size(); ++index) {
      lines[index + 1].push_back(reader.format_cell(rows[index]));
    }
  }
  write_aligned(stream, lines);
}

}  // namespace

std::string escape_for_terminal(std::string_view text) {
  return escape_controls(text, /*keeps_newlines=*/false);
}

void print_line(std::string_view text) {
  std::cout << escape_controls(text, /*keeps_newlines=*/true) << '\n' << std::flush;
}

void print_error_line(std::string_view text) {
  std::cerr << escape_controls(text, /*keeps_newlines=*/true) + '\n';
}

void print_json(const Json& document) {
  print_line(format_json(document, /*indent=*/2));
}

void print_document(bool is_json, const Json& document, const std::function<void(const Json&)>& print_text) {
  if (is_json) {
    print_json(document);
  } else {
    print_text(document);
  }
}

std::string format_field(std::string_view key, const Json& value) {
  if (value.empty() || (value.is_string() && value.get_ref<const std::string&>().empty())) {
    return std::string(kAbsent);
  }
  if (value.is_string()) {
    return value;
  }
  if (value.is_boolean()) {
    return value ? "yes" : "no";
  }
  if (value.is_number()) {
    return format_number(key, value);
  }
  std::vector<std::string> parts;
  for (const auto& item : value.items()) {
    parts.push_back(value.is_array() ? format_field(key, item.value())
                                     : item.key() + "=" + format_field(item.key(), item.value()));
  }
  return fmt::format("{}", fmt::join(parts, value.is_array() ? "," : " "));
}

void print_table(const Json& rows, const std::vector<Column>& columns) {
  write_table(std::cout, rows, columns);
}

void print_table_unless_empty(const Json& rows, const std::vector<Column>& columns) {
  if (!rows.empty()) {
    print_line("");
    print_table(rows, columns);
  }
}

void print_fields(const Json& object, const std::vector<Column>& fields) {
  std::vector<std::vector<std::string>> lines;
  for (const Column& field : fields) {
    if (std::string cell = CellReader(field).format_cell(object); cell != kAbsent) {
      lines.push_back({field.title + ":", std::move(cell)});
    }
  }
  write_aligned(std::cout, lines);
}

std::vector<Column> choose_blocking_link_columns(const Json& links) {
  const auto lacks_bandwidth = [](const Json& link) {
    return std::ranges::any_of(
        std::array{ReasonCode::kInsufficientBandwidth, ReasonCode::kExceedsCapacity, ReasonCode::kCongested,
                   ReasonCode::kPreempted},
        [&](ReasonCode code) { return link["constraint"].get<std::string>() == get_enum_name(code); });
  };
  std::vector<Column> columns = {
      {"BLOCKING LINK", "/link"}, {"FROM", "/from"}, {"CONSTRAINT", "/constraint"}};
  if (std::ranges::any_of(links, lacks_bandwidth)) {
    columns.insert(columns.end(), {{"REQUESTED", "/requested_mbps"}, {"AVAILABLE", "/available_mbps"}});
  }
  return columns;
}

void print_error(bool is_json, const CommandError& error) {
  const Json json = encode_error(error);
  if (is_json) {
    print_json({{"error", json}});
    return;
  }
  print_error_line(
      error.reason ? fmt::format("pomona: refused ({}): {}", get_enum_name(error.reason->code), error.message)
                   : "pomona: " + error.message);
  if (error.reason && !error.reason->blocking_links.empty()) {
    write_table(std::cerr, json["blocking_links"], choose_blocking_link_columns(json["blocking_links"]));
  }
  if (!error.blocking_tunnels.empty()) {
    write_table(std::cerr, json["blocking_tunnels"],
                {{"HEAD-END", "/head_end"}, {"BLOCKING TUNNEL", "/name"}});
  }
}

}  // namespace pomona

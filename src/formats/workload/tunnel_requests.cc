#include "formats/workload/tunnel_requests.h"

#include <fmt/format.h>

#include <map>

#include "core/model/field_checks.h"
#include "formats/csv/csv_table.h"
#include "formats/files/files.h"
#include "formats/units/quantities.h"

namespace pomona {
namespace {

using Status = tl::expected<void, std::string>;

struct Cell {
  std::string text;
  NumberFormat format;
};

// How one column is read into a request, and written from it. An empty cell stands for the default.
struct TunnelColumn {
  CsvColumn column;
  Status (*parse_cell)(const Cell& cell, TunnelRequest& request);
  std::string (*format_cell)(const TunnelRequest& request);
  void (*copy_field)(const TunnelRequest& source, TunnelRequest& request);
};

constexpr std::string_view kLooseSuffix = ":loose";

Status parse_cell_value(const Cell& cell, std::string& text) {
  text = cell.text;
  return {};
}

Status parse_cell_value(const Cell& cell, Mbps& bandwidth_mbps) {
  return parse_formatted_bandwidth(cell.text, cell.format).map([&](Mbps value) { bandwidth_mbps = value; });
}

Status parse_cell_value(const Cell& cell, std::uint32_t& number) {
  return parse_whole_number(cell.text).and_then([&](std::int64_t value) -> Status {
    if (!std::in_range<std::uint32_t>(value)) {
      return tl::unexpected(fmt::format("{} is out of range", value));
    }
    number = static_cast<std::uint32_t>(value);
    return {};
  });
}

Status parse_cell_value(const Cell& cell, std::optional<std::uint32_t>& number) {
  return parse_cell_value(cell, number.emplace());
}

Status parse_cell_value(const Cell& cell, std::optional<Duration>& duration) {
  return parse_delay(cell.text, cell.format).map([&](Duration value) { duration = value; });
}

Status parse_cell_value(const Cell& cell, std::vector<std::string>& names) {
  names = split_csv_list(cell.text);
  return {};
}

Status parse_cell_value(const Cell& cell, std::vector<ExplicitHop>& hops) {
  for (const std::string& hop : split_csv_list(cell.text)) {
    hops.push_back(parse_explicit_hop(hop));
  }
  return {};
}

template <typename Enum>
  requires std::is_enum_v<Enum>
Status parse_cell_value(const Cell& cell, Enum& value) {
  const std::optional<Enum> parsed = parse_enum<Enum>(normalize_column_name(cell.text));
  if (!parsed) {
    return tl::unexpected(
        fmt::format("is \"{:.80}\"; expected {}", cell.text, fmt::join(get_enum_names(value), " or ")));
  }
  value = *parsed;
  return {};
}

template <typename Value>
std::string format_cell_value(const Value& value) {
  if constexpr (std::is_enum_v<Value>) {
    return value == Value{} ? "" : std::string(get_enum_name(value));
  } else {
    return fmt::to_string(value);
  }
}

std::string format_cell_value(const std::optional<std::uint32_t>& number) {
  return number ? fmt::to_string(*number) : "";
}

std::string format_cell_value(const std::optional<Duration>& duration) {
  return duration ? fmt::to_string(duration->count()) : "";
}

std::string format_cell_value(const std::vector<std::string>& names) {
  return fmt::to_string(fmt::join(names, " "));
}

std::string format_cell_value(const std::vector<ExplicitHop>& hops) {
  std::vector<std::string> names(hops.size());
  std::ranges::transform(hops, names.begin(), format_explicit_hop);
  return format_cell_value(names);
}

// `Members` is the chain of pointers to members that leads from a request to the column's field.
template <auto... Members>
constexpr TunnelColumn make_column(CsvColumn column) {
  return {column,
          [](const Cell& cell, TunnelRequest& request) {
            return parse_cell_value(cell, (request.*....*Members));
          },
          [](const TunnelRequest& request) { return format_cell_value((request.*....*Members)); },
          [](const TunnelRequest& source, TunnelRequest& request) {
            (request.*....*Members) = (source.*....*Members);
          }};
}

template <auto Member>
constexpr TunnelColumn make_constraint_column(std::string_view name, std::string_view aliases = "") {
  return make_column<&TunnelRequest::spec, &TunnelSpec::constraints, Member>({name, false, aliases});
}

constexpr std::array kTunnelColumns{
    make_column<&TunnelRequest::name>({"name", true, "tunnel tunnel_name"}),
    make_column<&TunnelRequest::head_end>({"head_end", true, "from a_end"}),
    make_column<&TunnelRequest::spec, &TunnelSpec::tail_end>({"tail_end", true, "to z_end"}),
    make_column<&TunnelRequest::spec, &TunnelSpec::bandwidth_mbps>(
        {"bandwidth_mbps", true, "bandwidth bandwidth_gbps"}),
    make_column<&TunnelRequest::spec, &TunnelSpec::priority>({"priority"}),
    make_constraint_column<&Constraints::max_delay>(
        "max_delay_us", "max_delay_ms max_delay max_latency_us max_latency_ms max_latency"),
    make_constraint_column<&Constraints::max_hops>("max_hops"),
    make_constraint_column<&Constraints::include_admin_groups>("include_admin_groups"),
    make_constraint_column<&Constraints::exclude_admin_groups>("exclude_admin_groups"),
    make_constraint_column<&Constraints::exclude_srlgs>("exclude_srlgs"),
    make_constraint_column<&Constraints::explicit_hops>("explicit_hops"),
    make_constraint_column<&Constraints::diverse_from>("diverse_from"),
    make_column<&TunnelRequest::spec, &TunnelSpec::description>({"description"}),
    make_column<&TunnelRequest::spec, &TunnelSpec::prefixes>({"prefixes", false, "prefix"}),
    make_column<&TunnelRequest::spec, &TunnelSpec::customer>({"customer", false, "customer_name"}),
    make_constraint_column<&Constraints::diversity>("diversity"),
    make_column<&TunnelRequest::spec, &TunnelSpec::protection>({"protection"}),
};

constexpr std::size_t kHeadEndColumnIndex = 1;
constexpr std::size_t kBandwidthColumnIndex = 3;
static_assert(kTunnelColumns[kBandwidthColumnIndex].column.name == "bandwidth_mbps");
static_assert(kTunnelColumns[kHeadEndColumnIndex].column.name == "head_end" &&
              kTunnelColumns[kHeadEndColumnIndex + 1].column.name == "tail_end");

// Returns the unit that ends a normalized column name. Mbit/s needs no entry, since it is the default.
std::string_view find_header_unit(std::string_view header_name) {
  for (const auto& [suffix, unit] : {std::pair("gbps", "G"), std::pair("ms", "ms"), std::pair("us", "us")}) {
    if (header_name.ends_with(suffix)) {
      return unit;
    }
  }
  return "";
}

// `formats` and `titles` have one entry for each of `cells`. With `may_have_saved_partner`, the caller checks
// the diversity.
tl::expected<TunnelRequest, std::string> parse_tunnel_request(const std::vector<std::string>& cells,
                                                              std::span<const NumberFormat> formats,
                                                              std::span<const std::string> titles,
                                                              bool may_have_saved_partner) {
  TunnelRequest request;
  for (std::size_t index = 0; index < cells.size(); ++index) {
    const TunnelColumn& column = kTunnelColumns.at(index);
    if (const Status status =
            cells[index].empty() ? Status() : column.parse_cell({cells[index], formats[index]}, request);
        !status) {
      return tl::unexpected(fmt::format("{} {}", titles[index], status.error()));
    }
  }
  if (auto error = find_name_error("head_end", request.head_end)) {
    return tl::unexpected(std::move(*error));
  }
  TunnelSpec checked_spec = request.spec;
  if (may_have_saved_partner) {
    checked_spec.constraints.diversity = Diversity::kLink;
  }
  if (auto error = find_spec_error(request.head_end, request.name, checked_spec)) {
    return tl::unexpected(std::move(*error));
  }
  return request;
}

// A mistake in an optional cell must not turn a tunnel into a title, so only the required cells count.
bool has_tunnel_cells(std::span<const std::string> cells, std::string_view bandwidth_unit) {
  const auto has_bandwidth = [&](char decimal_mark) {
    return parse_formatted_bandwidth(cells[kBandwidthColumnIndex], {decimal_mark, bandwidth_unit})
        .has_value();
  };
  return is_valid_name(cells.front()) && std::ranges::count(cells.subspan(kHeadEndColumnIndex, 2), "") == 0 &&
         (has_bandwidth('.') || has_bandwidth(','));
}

// Text from a web page or an e-mail may have no-break and zero-width spaces around it.
void strip_pasted_spaces(std::string& cell) {
  constexpr std::array<std::string_view, 6> kPastedSpaces{"\u00a0", "\u2007", "\u2009",
                                                          "\u200b", "\u202f", "\u3000"};
  std::string_view text = cell;
  const auto strip_space = [&text](std::string_view space) {
    const std::size_t old_size = text.size();
    text.remove_prefix(text.starts_with(space) ? space.size() : 0);
    text.remove_suffix(text.ends_with(space) ? space.size() : 0);
    return text.size() < old_size;
  };
  if (std::ranges::any_of(kPastedSpaces, strip_space)) {
    while (strip_space(" ") || std::ranges::any_of(kPastedSpaces, strip_space)) {
    }
    cell = std::string(text);
  }
}

// Converts the rows while they are read, and keeps none after an invalid one.
class TableConverter {
 public:
  TableConverter(std::optional<char> decimal_mark, RouterNamer make_router_name)
      : decimal_mark_(decimal_mark), make_router_name_(make_router_name) {}

  Status add_row(const CsvTable& header, CsvRow& row) {
    for (std::size_t index = formats_.size(); index < header.header_names.size(); ++index) {
      formats_.push_back({decimal_mark_, find_header_unit(header.header_names[index])});
    }
    // A backup keeps every character of a saved value.
    const bool is_written_by_person = make_router_name_ != nullptr;
    if (is_written_by_person) {
      std::ranges::for_each(row.cells, strip_pasted_spaces);
    }
    for (std::string& router : std::span(row.cells).subspan(kHeadEndColumnIndex, 2)) {
      if (is_written_by_person && !is_valid_name(router)) {
        router = table_.router_names.emplace(router, make_router_name_(router)).first->second;
      }
    }
    const auto partner_column = std::ranges::find(
        kTunnelColumns, "diverse_from", [](const TunnelColumn& column) { return column.column.name; });
    const bool has_partner_column =
        !header.header_names[static_cast<std::size_t>(partner_column - kTunnelColumns.begin())].empty();
    auto request = parse_tunnel_request(row.cells, formats_, header.header_titles,
                                        is_written_by_person && !has_partner_column);
    if (!request) {
      errors_.push_back(fmt::format("row {}: {}", row.number, request.error()));
    } else if (const auto [first, is_new] =
                   row_numbers_.emplace(TunnelName{request->head_end, request->name}, row.number);
               !is_new) {
      errors_.push_back(fmt::format("row {}: the tunnel {}/{} is already in row {}", row.number,
                                    request->head_end, request->name, first->second));
    } else if (errors_.empty()) {
      table_.rows.push_back({row.number, std::move(*request)});
    }
    if (errors_.size() < kMaxInvalidRowCount) {
      return {};
    }
    return tl::unexpected(
        fmt::format("reading ends here, at the limit of {} invalid rows", kMaxInvalidRowCount));
  }

  tl::expected<TunnelRequestTable, std::string> take_table(tl::expected<CsvTable, std::string> header) {
    if (!header) {
      return tl::unexpected(errors_.empty() ? header.error()
                                            : join_row_errors(errors_) + "\n" + header.error());
    }
    table_.ignored_columns = std::move(header->ignored_columns);
    for (std::size_t index = 0; index < kTunnelColumns.size(); ++index) {
      if (!header->header_names[index].empty()) {
        table_.columns.insert(kTunnelColumns.at(index).column.name);
      }
    }
    std::vector<std::string> errors = add_skipped_rows(*header);
    errors.insert(errors.end(), errors_.begin(), errors_.end());
    if (!errors.empty()) {
      return tl::unexpected(join_row_errors(errors));
    }
    return std::move(table_);
  }

 private:
  // Returns the errors.
  std::vector<std::string> add_skipped_rows(const CsvTable& header) {
    std::vector<std::string> errors;
    for (const SkippedCsvRow& row : header.skipped_rows) {
      const std::string& label = row.cells[kHeadEndColumnIndex];
      const bool is_name = make_router_name_ == nullptr || label.empty() || is_valid_name(label);
      table_.skipped_rows.push_back(
          {row.number,
           row.excerpt,
           {is_name ? label : make_router_name_(label), row.cells.front()},
           has_tunnel_cells(row.cells, find_header_unit(header.header_names[kBandwidthColumnIndex]))});
      if (table_.skipped_rows.back().has_tunnel_cells && make_router_name_ == nullptr) {
        errors.push_back(format_misplaced_row_error(table_.skipped_rows.back()));
      }
    }
    return errors;
  }

  std::optional<char> decimal_mark_;
  RouterNamer make_router_name_;
  std::vector<NumberFormat> formats_;  // By column.
  TunnelRequestTable table_;
  std::map<TunnelName, std::size_t> row_numbers_;
  std::vector<std::string> errors_;
};

}  // namespace

ExplicitHop parse_explicit_hop(const std::string& text) {
  const bool is_loose = text.ends_with(kLooseSuffix);
  return {text.substr(0, text.size() - (is_loose ? kLooseSuffix.size() : 0)), !is_loose};
}

std::string format_explicit_hop(const ExplicitHop& hop) {
  return fmt::format("{}{}", hop.router, hop.strict ? "" : kLooseSuffix);
}

tl::expected<TunnelRequestTable, std::string> parse_tunnel_table(std::string_view text,
                                                                 std::optional<char> decimal_mark,
                                                                 RouterNamer make_router_name) {
  std::array<CsvColumn, kTunnelColumns.size()> columns;
  std::ranges::transform(kTunnelColumns, columns.begin(), &TunnelColumn::column);
  TableConverter converter(decimal_mark, make_router_name);
  return converter.take_table(
      parse_csv_table(text, columns, std::bind_front(&TableConverter::add_row, &converter)));
}

tl::expected<TunnelRequestTable, std::string> read_tunnel_table(const std::filesystem::path& path,
                                                                std::optional<char> decimal_mark,
                                                                RouterNamer make_router_name) {
  return parse_file(
      path, [&](std::string_view text) { return parse_tunnel_table(text, decimal_mark, make_router_name); });
}

TunnelColumnSet list_all_tunnel_columns() {
  TunnelColumnSet names;
  for (const TunnelColumn& column : kTunnelColumns) {
    names.insert(column.column.name);
  }
  return names;
}

TunnelRequest keep_absent_fields(TunnelRequest request, const TunnelColumnSet& columns,
                                 const TunnelSpec& saved) {
  const TunnelRequest source{request.name, request.head_end, saved};
  for (const TunnelColumn& column : kTunnelColumns) {
    if (!columns.contains(column.column.name)) {
      column.copy_field(source, request);
    }
  }
  if (request.spec.constraints.diverse_from.empty() && !columns.contains("diversity")) {
    request.spec.constraints.diversity = Diversity::kLink;
  }
  return request;
}

std::string format_tunnel_requests(std::span<const TunnelRequest> requests) {
  TunnelColumnSet names;
  for (const TunnelColumn& column : kTunnelColumns) {
    const auto has_value = [&](const TunnelRequest& request) { return !column.format_cell(request).empty(); };
    if (column.column.is_required || std::ranges::any_of(requests, has_value)) {
      names.insert(column.column.name);
    }
  }
  return format_tunnel_columns(requests, names);
}

std::string format_tunnel_columns(std::span<const TunnelRequest> requests,
                                  const TunnelColumnSet& column_names,
                                  std::span<const ExtraColumn> extra_columns) {
  std::vector<TunnelColumn> columns;
  std::ranges::copy_if(kTunnelColumns, std::back_inserter(columns),
                       [&](const TunnelColumn& column) { return column_names.contains(column.column.name); });
  std::vector<std::string> cells(columns.size() + extra_columns.size());
  const auto first_extra_cell =
      std::ranges::transform(columns, cells.begin(), [](const TunnelColumn& column) {
        return column.column.name;
      }).out;
  std::ranges::transform(extra_columns, first_extra_cell, &ExtraColumn::name);
  std::string text = format_csv_row(cells);
  for (std::size_t index = 0; index < requests.size(); ++index) {
    std::ranges::transform(columns, cells.begin(),
                           [&](const TunnelColumn& column) { return column.format_cell(requests[index]); });
    std::ranges::transform(extra_columns, first_extra_cell,
                           [&](const ExtraColumn& column) { return column.cells.at(index); });
    text += format_csv_row(cells);
  }
  return text;
}

std::string format_misplaced_row_error(const SkippedTunnelRow& row) {
  return fmt::format("row {}: the tunnel {} is above the header; move the header to the top", row.row_number,
                     row.excerpt);
}

std::string join_row_errors(std::span<const std::string> errors) {
  constexpr std::size_t kMaxShownCount = 50;
  const auto shown = errors.first(std::min(errors.size(), kMaxShownCount));
  return fmt::format(
      "{}{}", fmt::join(shown, "\n"),
      shown.size() < errors.size() ? fmt::format("\nand {} more", errors.size() - shown.size()) : "");
}

}  // namespace pomona

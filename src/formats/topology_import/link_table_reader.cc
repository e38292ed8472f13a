// A spreadsheet with one link a row. Its routers are the names that the rows mention.
#include <fmt/core.h>

#include <set>

#include "formats/topology_import/link_values.h"
#include "formats/topology_import/names.h"

namespace pomona {
namespace {

constexpr std::string_view kNearEndAliases =
    "source from src router_a node_a a_end device_a local_node local_router";
constexpr std::string_view kFarEndAliases =
    "target to dest destination router_b node_b b_end z z_end device_b remote_node remote_router";
// Beside another title for the far end, these describe its equipment.
constexpr std::string_view kSecondaryFarEndAliases = "node_z router_z device_z";

// `keys` has the attribute that each of `columns` becomes.
struct LinkColumns {
  std::vector<CsvColumn> columns;
  std::vector<std::string_view> keys;
};

// A column that `titles` names comes first, since a header cell belongs to the first column that it matches.
LinkColumns choose_columns(const ColumnTitles& titles, std::string_view far_end_aliases) {
  LinkColumns chosen;
  std::set<std::string> replaced_names;
  for (const auto& [key, title] : titles) {
    chosen.columns.push_back({.name = title, .is_required = key == "a" || key == "b", .is_user_title = true});
    chosen.keys.emplace_back(key);
    replaced_names.insert({normalize_column_name(key), normalize_column_name(title)});
  }
  std::vector<CsvColumn> columns = list_link_attributes();
  columns.insert(columns.begin(), {{"a", true, kNearEndAliases}, {"b", true, far_end_aliases}});
  for (const CsvColumn& column : columns) {
    if (!replaced_names.contains(normalize_column_name(column.name))) {
      chosen.columns.push_back(column);
      chosen.keys.push_back(column.name);
    }
  }
  return chosen;
}

tl::expected<CsvTable, std::string> parse_link_cells(std::string_view text, const ColumnTitles& titles) {
  std::optional<std::string> first_error;
  for (const std::string_view aliases : {kFarEndAliases, kSecondaryFarEndAliases}) {
    auto table = parse_csv_table(text, choose_columns(titles, aliases).columns);
    if (table || !table.error().starts_with(kNoHeaderError)) {
      return table;
    }
    first_error = first_error.value_or(table.error());
  }
  return tl::unexpected(*first_error + "; for other titles, pass --column a=TITLE --column b=TITLE");
}

// A row above the header that has two ends, one of which other rows name too, is a link.
ParsedGraph add_skipped_rows(SourceGraph graph, const CsvTable& table, std::span<const CsvColumn> columns,
                             const std::set<std::string>& routers) {
  for (const SkippedCsvRow& row : table.skipped_rows) {
    bool has_both_ends = true;
    bool has_known_end = false;
    for (std::size_t index = 0; index < columns.size(); ++index) {
      if (columns[index].is_required) {
        has_both_ends = has_both_ends && !row.cells[index].empty();
        has_known_end = has_known_end || routers.contains(normalize_text(row.cells[index]));
      }
    }
    if (has_both_ends && has_known_end) {
      return tl::unexpected(fmt::format("row {}: the link {} is above the header; move the header to the top",
                                        row.number, row.excerpt));
    }
    graph.ignored_rows.push_back(fmt::format("row {} {}", row.number, row.excerpt));
  }
  return graph;
}

}  // namespace

ParsedGraph parse_link_table(std::string_view text, const ColumnTitles& titles) {
  const auto [columns, keys] = choose_columns(titles, kFarEndAliases);
  auto table = parse_link_cells(text, titles);
  if (!table) {
    return tl::unexpected(table.error());
  }
  for (std::size_t index = 0; index < titles.size(); ++index) {
    if (table->header_titles[index].empty()) {
      return tl::unexpected(fmt::format("the header has no column \"{:.80}\"", columns[index].name));
    }
  }
  SourceGraph graph{.ignored_columns = std::move(table->ignored_columns)};
  std::set<std::string> routers;
  SpellingChecker spellings("router");
  for (const CsvRow& row : table->rows) {
    SourceElement& edge = graph.edges.emplace_back(fmt::format("row {}", row.number));
    for (std::size_t index = 0; index < keys.size(); ++index) {
      edge.set_attribute(keys[index], row.cells[index]);
    }
    for (const auto& [column, attribute] : {std::pair("a", "source"), std::pair("b", "target")}) {
      edge.rename_attribute(column, attribute);
      const std::string& router = edge.get_attribute(attribute);
      if (!routers.insert(router).second) {
        continue;
      }
      if (const auto error = spellings.add_label(router)) {
        return tl::unexpected(fmt::format("row {}: {}", row.number, *error));
      }
      if (is_placeholder(router) && router != "NAN") {  // Programs write NaN or nan, and this is a site code.
        return tl::unexpected(
            fmt::format("row {}: the end \"{}\" is a placeholder; name its router, or remove the row",
                        row.number, router));
      }
      graph.nodes.emplace_back(edge.get_location()).set_attribute("id", router);
    }
  }
  return add_skipped_rows(std::move(graph), *table, columns, routers);
}

}  // namespace pomona

// A spreadsheet with one link a row. Its routers are the names that the rows mention.
#include <fmt/core.h>

#include <regex>
#include <set>

#include "formats/topology_import/link_values.h"
#include "formats/topology_import/names.h"

namespace pomona {
namespace {

using Status = tl::expected<void, std::string>;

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
  for (CsvColumn& column : chosen.columns) {
    column.may_repeat = true;
  }
  return chosen;
}

tl::expected<CsvTable, std::string> parse_link_cells(std::string_view text, const ColumnTitles& titles,
                                                     const CsvRowHandler& handle_row) {
  std::optional<std::string> first_error;
  for (const std::string_view aliases : {kFarEndAliases, kSecondaryFarEndAliases}) {
    auto table = parse_csv_table(text, choose_columns(titles, aliases).columns, handle_row);
    if (table || !table.error().starts_with(kNoHeaderError)) {
      return table;
    }
    first_error = first_error.value_or(table.error());
  }
  return tl::unexpected(*first_error + "; for other titles, pass --column a=TITLE --column b=TITLE");
}

// A row above the header that has two ends, one of which other rows name too, is a link.
ParsedGraph add_skipped_rows(SourceGraph graph, const CsvTable& table, std::span<const CsvColumn> columns,
                             const std::map<std::string, std::size_t>& routers) {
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

// Returns whether a title above repeated columns says that they are those from b to a.
bool names_reverse_direction(const std::string& title) {
  static const std::regex pattern(
      R"((^|[^A-Za-z])([BZbz] *(to|To|TO|-+>?|>|→) *[Aa]|[BZ]A|[Rr]everse|REVERSE)($|[^A-Za-z]))");
  constexpr std::size_t kMaxTitleBytes = 100;  // std::regex recurses once for each character.
  return std::regex_search(title.substr(0, kMaxTitleBytes), pattern);
}

// Checks each row before it reads the next, so that an invalid table needs little memory.
class LinkTableBuilder {
 public:
  LinkTableBuilder(std::span<const std::string_view> keys, const ImportOptions& options)
      : keys_(keys), options_(options) {}

  Status add_row(const CsvTable& table, const CsvRow& row) {
    if (graph_.edges.empty()) {
      const bool is_second_reverse = names_reverse_direction(table.group_titles[1]);
      graph_.has_named_directions = names_reverse_direction(table.group_titles[0]) != is_second_reverse;
      is_first_reverse_ = graph_.has_named_directions && !is_second_reverse;
    }
    SourceElement edge(fmt::format("row {}", row.number));
    set_attributes(edge, row.cells);
    edge.rename_attribute("a", "source");
    edge.rename_attribute("b", "target");
    return add_end(edge, "source")
        .and_then([&] { return add_end(edge, "target"); })
        .and_then([&] { return add_reverse_edge(table, row, edge); })
        .and_then([&] { return add_edge(std::move(edge)); });
  }

  [[nodiscard]] const std::map<std::string, std::size_t>& get_routers() const { return edge_counts_; }
  SourceGraph take_graph() { return std::move(graph_); }

 private:
  void set_attributes(SourceElement& edge, std::span<const std::string> cells) const {
    for (std::size_t index = 0; index < cells.size(); ++index) {
      edge.set_attribute(keys_[index], cells[index]);
    }
  }

  Status add_end(const SourceElement& edge, const char* attribute) {
    const std::string& router = edge.get_attribute(attribute);
    const auto [entry, is_new] = edge_counts_.try_emplace(router);
    entry->second += edge.get_attribute("source") != edge.get_attribute("target") ? 1 : 0;
    if (entry->second > 2 * kMaxLinkCount) {
      return tl::unexpected(fmt::format("{:.80} has more than {} links", router, kMaxLinkCount));
    }
    if (!is_new) {
      return {};
    }
    if (const auto error = spellings_.add_label(router)) {
      return tl::unexpected(*error);
    }
    if (is_placeholder(router) && router != "NAN") {  // Programs write NaN or nan, and this is a site code.
      return tl::unexpected(
          fmt::format("the end \"{}\" is a placeholder; name its router, or remove the row", router));
    }
    graph_.nodes.emplace_back(edge.get_location()).set_attribute("id", router);
    const auto error = find_graph_size_error(graph_.nodes.size(), 0);
    return error ? tl::unexpected(*error) : Status();
  }

  // An empty cell in a repeated column stands for the value in the first one.
  Status add_reverse_edge(const CsvTable& table, const CsvRow& row, SourceElement& edge) {
    std::vector<std::string> cells = row.repeated_cells;
    bool has_other_value = false;
    bool lacks_value = false;
    for (std::size_t index = 0; index < cells.size(); ++index) {
      if (keys_[index] == "a" || keys_[index] == "b") {
        if (const std::string end = normalize_text(std::exchange(cells[index], ""));
            !end.empty() && end != edge.get_attribute("source") && end != edge.get_attribute("target")) {
          return tl::unexpected(fmt::format(
              "the second column \"{}\" names a third router, \"{:.80}\"; give each link a row of its own",
              table.header_titles[index], end));
        }
      }
      lacks_value = lacks_value || (table.is_repeated[index] && row.repeated_cells[index].empty() &&
                                    !row.cells[index].empty() && keys_[index] != "a" && keys_[index] != "b");
      has_other_value = has_other_value || (!cells[index].empty() && cells[index] != row.cells[index]);
    }
    if (lacks_value) {
      graph_.rows_with_copied_cells.push_back(edge.get_location());
    }
    if (has_other_value) {
      SourceElement& reverse = graph_.reverse_edges.emplace(graph_.edges.size(), edge).first->second;
      set_attributes(is_first_reverse_ ? edge : reverse, cells);
    }
    return {};
  }

  Status add_edge(SourceElement edge) {
    Assumptions ignored;
    const auto values = read_link_values(edge, options_, ignored);
    if (!values) {
      return tl::unexpected(
          values.error().substr(edge.get_location().size() + 2));  // The caller adds the row.
    }
    graph_.edges.push_back(std::move(edge));
    return {};
  }

  std::span<const std::string_view> keys_;
  const ImportOptions& options_;
  SourceGraph graph_;
  bool is_first_reverse_ = false;
  std::map<std::string, std::size_t> edge_counts_;  // By router.
  SpellingChecker spellings_{"router"};
};

}  // namespace

ParsedGraph parse_link_table(std::string_view text, const ImportOptions& options) {
  const ColumnTitles& titles = options.column_titles;
  const auto [columns, keys] = choose_columns(titles, kFarEndAliases);
  LinkTableBuilder builder(keys, options);
  auto table = parse_link_cells(text, titles, std::bind_front(&LinkTableBuilder::add_row, &builder));
  if (!table) {
    return tl::unexpected(table.error());
  }
  for (std::size_t index = 0; index < titles.size(); ++index) {
    if (table->header_titles[index].empty()) {
      return tl::unexpected(fmt::format("the header has no column \"{:.80}\"", columns[index].name));
    }
  }
  SourceGraph graph = builder.take_graph();
  graph.ignored_columns = std::move(table->ignored_columns);
  return add_skipped_rows(std::move(graph), *table, columns, builder.get_routers());
}

}  // namespace pomona

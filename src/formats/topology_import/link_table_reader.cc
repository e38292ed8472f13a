// A spreadsheet with one link a row. Its routers are the names that the rows mention.
#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "formats/csv/csv_table.h"
#include "formats/topology_import/link_values.h"

namespace pomona {

ParsedGraph parse_link_table(std::string_view text) {
  std::vector<CsvColumn> columns{{"a", true, "source from src router_a node_a a_end"},
                                 {"b", true, "target to dest destination router_b node_b b_end z z_end"},
                                 {"name", false, "link link_name link_id"},
                                 {"srlgs", false, "srlg conduits conduit"},
                                 {"admin_groups", false, "admin_group"}};
  for (const std::string_view key : list_numeric_link_keys()) {
    columns.push_back({key});
  }
  auto table = parse_csv_table(text, columns);
  if (!table) {
    return tl::unexpected(table.error());
  }
  SourceGraph graph{.ignored_columns = std::move(table->ignored_columns)};
  std::map<std::string, std::string> spellings;
  for (const CsvRow& row : table->rows) {
    SourceElement& edge = graph.edges.emplace_back(fmt::format("row {}", row.number));
    for (std::size_t index = 0; index < columns.size(); ++index) {
      edge.set_attribute(columns[index].name, row.cells[index]);
    }
    for (const auto& [column, attribute] : {std::pair("a", "source"), std::pair("b", "target")}) {
      const std::string& router = edge.get_attribute(column);
      edge.set_attribute(attribute, router);
      const auto [first, is_new] = spellings.emplace(absl::AsciiStrToLower(router), router);
      if (is_new) {
        graph.nodes.emplace_back(edge.get_location()).set_attribute("id", router);
      } else if (first->second != router) {
        return tl::unexpected(
            fmt::format("row {}: \"{:.80}\" and the earlier \"{:.80}\" may be one router or two; spell them "
                        "alike, or rename one",
                        row.number, router, first->second));
      }
    }
  }
  return graph;
}

}  // namespace pomona

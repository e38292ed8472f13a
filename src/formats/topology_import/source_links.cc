#include "formats/topology_import/source_links.h"

#include <fmt/core.h>

#include "formats/topology_import/group_names.h"

namespace pomona {
namespace {

std::string read_link_name(const SourceElement& edge, Assumptions& assumptions) {
  for (const CsvColumn& attribute : {kLinkNameAttribute, kCircuitAttribute}) {
    for (const std::string& key : list_column_names(attribute)) {
      if (const std::string& name = edge.use_attribute(key);
          !name.empty() && !skip_placeholder(name, edge.get_location(), assumptions)) {
        return name;
      }
    }
  }
  return "";
}

std::vector<std::string> read_group_labels(const SourceElement& edge, const CsvColumn& attribute) {
  std::string text;
  for (const std::string& key : list_column_names(attribute)) {
    text += edge.use_attribute(key) + ",";
  }
  return split_group_labels(text);
}

}  // namespace

tl::expected<std::vector<SourceLink>, std::string> read_edges(
    const SourceGraph& graph, const std::map<std::string, std::string>& router_names,
    const ImportOptions& options, Assumptions& assumptions) {
  std::vector<SourceLink> links;
  for (const SourceElement& edge : graph.edges) {
    for (const char* end : {"source", "target"}) {
      if (!router_names.contains(edge.use_attribute(end))) {
        return tl::unexpected(fmt::format("{}: {} \"{:.80}\" is not a node", edge.get_location(), end,
                                          edge.get_attribute(end)));
      }
    }
    const auto values = read_link_values(edge, options, assumptions);
    if (!values) {
      return tl::unexpected(values.error());
    }
    SourceLink link{.location = edge.get_location(),
                    .name = read_link_name(edge, assumptions),
                    .a = router_names.at(edge.get_attribute("source")),
                    .b = router_names.at(edge.get_attribute("target")),
                    .values = *values,
                    .srlgs = read_group_labels(edge, kSrlgsAttribute),
                    .admin_groups = read_group_labels(edge, kAdminGroupsAttribute)};
    if (link.a == link.b) {
      assumptions.add_case("Edges from a router to itself are left out", link.a);
    } else {
      links.push_back(std::move(link));
    }
  }
  return resolve_group_names(links, options, assumptions).map([&] { return std::move(links); });
}

}  // namespace pomona

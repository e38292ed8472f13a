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

tl::expected<std::vector<std::string>, std::string> read_group_labels(const SourceElement& edge,
                                                                      const CsvColumn& attribute,
                                                                      std::string_view kind,
                                                                      const ImportOptions& options) {
  std::string text;
  for (const std::string& key : list_column_names(attribute)) {
    text += edge.use_attribute(key) + ",";
  }
  return split_group_labels(text, kind, options).map_error([&](const std::string& error) {
    return fmt::format("{}: {}", edge.get_location(), error);
  });
}

tl::expected<SourceLink, std::string> read_edge(const SourceElement& edge,
                                                const std::map<std::string, std::string>& router_names,
                                                const ImportOptions& options, Assumptions& assumptions) {
  for (const char* end : {"source", "target"}) {
    if (!router_names.contains(edge.use_attribute(end))) {
      return tl::unexpected(
          fmt::format("{}: {} \"{:.80}\" is not a node", edge.get_location(), end, edge.get_attribute(end)));
    }
  }
  const auto values = read_link_values(edge, options, assumptions);
  if (!values) {
    return tl::unexpected(values.error());
  }
  auto srlgs = read_group_labels(edge, kSrlgsAttribute, kSrlgKind, options);
  auto admin_groups = read_group_labels(edge, kAdminGroupsAttribute, kAdminGroupKind, options);
  if (!srlgs || !admin_groups) {
    return tl::unexpected(srlgs ? admin_groups.error() : srlgs.error());
  }
  return SourceLink{.location = edge.get_location(),
                    .name = read_link_name(edge, assumptions),
                    .a = router_names.at(edge.get_attribute("source")),
                    .b = router_names.at(edge.get_attribute("target")),
                    .values = *values,
                    .srlgs = std::move(*srlgs),
                    .admin_groups = std::move(*admin_groups)};
}

}  // namespace

tl::expected<std::vector<SourceLink>, std::string> read_edges(
    const SourceGraph& graph, const std::map<std::string, std::string>& router_names,
    const ImportOptions& options, Assumptions& assumptions) {
  std::vector<SourceLink> links;
  for (std::size_t index = 0; index < graph.edges.size(); ++index) {
    auto link = read_edge(graph.edges[index], router_names, options, assumptions);
    if (!link) {
      return tl::unexpected(link.error());
    }
    if (link->a == link->b) {
      assumptions.add_case("Edges from a router to itself are left out", link->a);
      continue;
    }
    links.push_back(std::move(*link));
    if (const auto reverse = graph.reverse_edges.find(index); reverse != graph.reverse_edges.end()) {
      link = read_edge(reverse->second, router_names, options, assumptions);
      if (!link) {
        return tl::unexpected(link.error());
      }
      links.emplace_back(std::move(*link)).is_reverse_of_previous = true;
    }
  }
  return resolve_group_names(links, options, assumptions).map([&] { return std::move(links); });
}

}  // namespace pomona

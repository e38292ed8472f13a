#include "formats/topology_import/source_links.h"

#include <fmt/core.h>

#include <list>

#include "formats/csv/csv_table.h"

namespace pomona {
namespace {

using RouterPair = std::pair<std::string, std::string>;

void merge_groups(std::vector<std::string>& groups, const std::vector<std::string>& others) {
  for (const std::string& group : others) {
    if (std::ranges::count(groups, group) == 0) {
      groups.push_back(group);
    }
  }
}

// A topology has one set of values for both directions, so the link gets the less favorable of each.
void merge_reverse_edge(SourceLink& link, const SourceLink& reverse) {
  for (const auto member : {&LinkValues::capacity_mbps, &LinkValues::reservable_mbps}) {
    std::optional<double>& value = link.values.*member;
    const std::optional<double>& other = reverse.values.*member;
    value = value && other ? std::min(value, other) : std::max(value, other);
  }
  for (const auto member : {&LinkValues::metric, &LinkValues::delay_us, &LinkValues::length_km}) {
    link.values.*member = std::max(link.values.*member, reverse.values.*member);
  }
  merge_groups(link.srlgs, reverse.srlgs);
  merge_groups(link.admin_groups, reverse.admin_groups);
}

}  // namespace

tl::expected<std::vector<SourceLink>, std::string> read_edges(
    const SourceGraph& graph, const std::map<std::string, std::string>& router_names,
    const ImportOptions& options, Assumptions& assumptions) {
  std::vector<SourceLink> links;
  for (const SourceElement& edge : graph.edges) {
    for (const char* end : {"source", "target"}) {
      if (!router_names.contains(edge.get_attribute(end))) {
        return tl::unexpected(fmt::format("{}: {} \"{:.80}\" is not a node", edge.get_location(), end,
                                          edge.get_attribute(end)));
      }
    }
    const auto values = read_link_values(edge, options);
    if (!values) {
      return tl::unexpected(values.error());
    }
    SourceLink link{.location = edge.get_location(),
                    .name = edge.get_attribute("name"),
                    .a = router_names.at(edge.get_attribute("source")),
                    .b = router_names.at(edge.get_attribute("target")),
                    .values = *values,
                    .srlgs = split_csv_list(edge.get_attribute("srlgs") + " " + edge.get_attribute("srlg")),
                    .admin_groups = split_csv_list(edge.get_attribute("admin_groups"))};
    if (link.a == link.b) {
      assumptions.add_case("Edges from a router to itself are left out", link.a);
    } else {
      links.push_back(std::move(link));
    }
  }
  return links;
}

bool has_reverse_of_every_edge(std::span<const SourceLink> edges) {
  std::map<RouterPair, std::ptrdiff_t> surpluses;
  for (const SourceLink& edge : edges) {
    surpluses[std::minmax(edge.a, edge.b)] += edge.a < edge.b ? 1 : -1;
  }
  return !edges.empty() &&
         std::ranges::all_of(surpluses, [](const auto& entry) { return entry.second == 0; });
}

std::vector<SourceLink> join_directions(std::vector<SourceLink> edges, Assumptions& assumptions) {
  std::map<RouterPair, std::list<std::size_t>> unpaired;
  for (std::size_t index = 0; index < edges.size(); ++index) {
    unpaired[{edges[index].a, edges[index].b}].push_back(index);
  }
  std::vector<SourceLink> links;
  for (std::size_t index = 0; index < edges.size(); ++index) {
    if (unpaired[{edges[index].a, edges[index].b}].remove(index) == 0) {
      continue;
    }
    SourceLink& link = links.emplace_back(std::move(edges[index]));
    std::list<std::size_t>& candidates = unpaired[{link.b, link.a}];
    if (candidates.empty()) {
      assumptions.add_case("Directed edges without a reverse edge become full-duplex links", link.location);
      continue;
    }
    auto reverse =
        std::ranges::find(candidates, link.values, [&](std::size_t other) { return edges[other].values; });
    if (reverse == candidates.end()) {
      assumptions.add_case(
          "Links whose directions differ get the lower capacity and the higher metric and delay",
          link.location);
      reverse = candidates.begin();
    }
    merge_reverse_edge(link, edges[*reverse]);
    candidates.erase(reverse);
  }
  return links;
}

}  // namespace pomona

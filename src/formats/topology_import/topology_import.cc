#include "formats/topology_import/topology_import.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <cmath>

#include "formats/csv/foreign_formats.h"
#include "formats/topology_import/duplex_links.h"
#include "formats/topology_import/link_completion.h"
#include "formats/topology_import/names.h"

namespace pomona {
namespace {

using Status = tl::expected<void, std::string>;
using SourceLinks = tl::expected<std::vector<SourceLink>, std::string>;

// In the order of ImportFormat.
constexpr std::array kGraphParsers{parse_graphml, parse_gml, parse_repetita_graph};

ParsedGraph parse_source_graph(std::string_view text, const ImportOptions& options) {
  const std::vector<CsvColumn> attributes = list_link_attributes();
  for (const auto& [key, title] : options.column_titles) {
    if (key != "a" && key != "b" && std::ranges::count(attributes, key, &CsvColumn::name) == 0) {
      return tl::unexpected(
          fmt::format("--column names \"{:.80}\"; expected a, b, name, srlgs, admin_groups, or a quantity "
                      "such as capacity_gbps",
                      key));
    }
  }
  if (options.format == ImportFormat::kCsv) {
    return parse_link_table(text, options);
  }
  const auto choose_error = [&](const std::string& error) {
    return find_import_format_error(text).value_or(error);
  };
  return kGraphParsers.at(static_cast<std::size_t>(options.format))(text)
      .map_error(choose_error)
      .and_then([&](SourceGraph graph) -> ParsedGraph {
        for (const auto& [key, title] : options.column_titles) {
          bool is_found = false;
          for (SourceElement& edge : graph.edges) {
            is_found = edge.rename_attribute(title, key) || is_found;
          }
          if (!is_found) {
            return tl::unexpected(fmt::format("no edge has the attribute \"{:.80}\"", title));
          }
        }
        return graph;
      });
}

std::string get_node_label(const SourceElement& node) {
  const std::string& label = node.use_attribute(node.get_attribute("label").empty() ? "name" : "label");
  // The Internet Topology Zoo labels every junction of fibers "None".
  if (node.use_attribute("hyperedge") == "1") {
    return "junction-" + node.get_attribute("id");
  }
  return label.empty() ? node.get_attribute("id") : label;
}

void list_ignored_values(const SourceGraph& graph, const ImportOptions& options, Assumptions& assumptions) {
  const char* edge_statement = options.format == ImportFormat::kCsv ? "These columns are ignored"
                                                                    : "These edge attributes are ignored";
  for (const std::string& row : graph.ignored_rows) {
    assumptions.add_case("Rows above the header are ignored", row);
  }
  for (const std::string& row : graph.rows_with_copied_cells) {
    assumptions.add_case("Empty cells of repeated columns take the values of the other direction", row);
  }
  for (const std::string& column : graph.ignored_columns) {
    assumptions.add_name(edge_statement, column);
  }
  for (const auto& [elements, statement] : {std::pair(&graph.edges, edge_statement),
                                            std::pair(&graph.nodes, "These node attributes are ignored")}) {
    for (const SourceElement& element : *elements) {
      for (const std::string& key : element.list_unused_keys()) {
        assumptions.add_name(statement, key);
      }
    }
  }
}

// The coordinates of a drawing have no unit, also those that happen to be in the range of degrees.
void remove_planar_positions(std::span<TopologyRouter> routers, Assumptions& assumptions) {
  bool is_planar = false;
  for (const TopologyRouter& router : routers) {
    if (const auto error = find_position_error(router)) {
      assumptions.add_case("All coordinates are ignored, since some are not degrees", *error);
      is_planar = true;
    }
  }
  if (is_planar) {
    for (TopologyRouter& router : routers) {
      router.latitude = router.longitude = std::nullopt;
    }
  }
}

Status add_routers(const SourceGraph& graph, ImportedNetwork& network, Assumptions& assumptions) {
  if (graph.nodes.empty()) {
    return tl::unexpected(fmt::format("the file has 0 routers; expected 1 to {}", kMaxTopologyRouters));
  }
  std::vector<std::string> labels(graph.nodes.size());
  std::ranges::transform(graph.nodes, labels.begin(), get_node_label);
  const std::vector<std::string> names = make_distinct_names(labels);
  for (std::size_t index = 0; index < names.size(); ++index) {
    const SourceElement& node = graph.nodes[index];
    const std::string& id = node.use_attribute("id");
    if (id.empty() || !network.router_names.emplace(id, names[index]).second) {
      return tl::unexpected(
          fmt::format("{}: the ID \"{:.80}\" is empty or occurs twice", node.get_location(), id));
    }
    if (const auto error = find_label_error(labels[index])) {
      return tl::unexpected(fmt::format("{}: {}", node.get_location(), *error));
    }
    auto router = read_router_values(node, assumptions);
    if (!router) {
      return tl::unexpected(router.error());
    }
    network.topology.routers.emplace_back(std::move(*router)).name = names[index];
    if (names[index] != labels[index]) {
      assumptions.add_case(names[index] == make_valid_name(labels[index])
                               ? "Routers whose label is not a valid name are renamed"
                               : "Nodes with the same name are separate routers, and get a suffix",
                           fmt::format("\"{:.80}\" to {}", labels[index], names[index]));
    }
    if (node.use_attribute("internal") == "0" || node.get_attribute("hyperedge") == "1") {
      assumptions.add_case("Junctions and nodes of other networks become routers", names[index]);
    }
  }
  remove_planar_positions(network.topology.routers, assumptions);
  return {};
}

SourceLinks make_duplex_links(std::vector<SourceLink> edges, const SourceGraph& graph,
                              const ImportOptions& options, Assumptions& assumptions) {
  // Pairing at most halves the edges. The first check bounds the steps that compare all parallel edges.
  return check_link_counts(edges, 2)
      .and_then([&] {
        return options.format == ImportFormat::kCsv ? check_table_rows(edges, options, assumptions)
                                                    : Status();
      })
      .and_then([&] {
        if (options.is_directed.value_or(graph.is_directed)) {
          edges = join_directions(std::move(edges), assumptions);
        }
        return check_link_counts(edges, 1);
      })
      .map([&] { return std::move(edges); });
}

// The format specifies microseconds, but some published files hold milliseconds.
std::string describe_repetita_delays(const Topology& topology) {
  constexpr Duration kDelayOf20Km = std::chrono::microseconds(100);
  const bool is_local = std::ranges::all_of(
      topology.links, [&](const TopologyLink& link) { return link.delay < kDelayOf20Km; });
  return fmt::format("Delays are read as microseconds, as REPETITA specifies{}",
                     is_local ? ". That makes every link shorter than 20 km: if the file holds milliseconds, "
                                "pass --delay-unit ms"
                              : "");
}

tl::expected<ImportedNetwork, std::string> convert_graph(const SourceGraph& graph,
                                                         const ImportOptions& options) {
  ImportedNetwork network{.topology = {.name = graph.name}};
  Assumptions assumptions;
  auto links =
      add_routers(graph, network, assumptions)
          .and_then([&] { return read_edges(graph, network.router_names, options, assumptions); })
          .and_then([&](std::vector<SourceLink> edges) {
            return join_repeated_columns(
                std::move(edges), graph.has_named_directions || options.has_reverse_columns, assumptions);
          })
          .and_then([&](std::vector<SourceLink> edges) {
            return make_duplex_links(std::move(edges), graph, options, assumptions);
          })
          .and_then([&](const std::vector<SourceLink>& sources) {
            return complete_links(sources, network.topology.routers, options, assumptions);
          });
  if (!links) {
    return tl::unexpected(links.error());
  }
  network.topology.links = std::move(*links);
  if (const auto error = find_topology_error(network.topology)) {
    return tl::unexpected(*error);
  }
  list_ignored_values(graph, options, assumptions);
  network.assumptions = assumptions.format_sentences();
  return network;
}

void add_tunnels(std::span<const SourceLink> demands, std::vector<TunnelRequest>& tunnels,
                 Assumptions& assumptions) {
  constexpr double kDemandToleranceMbps = 1e-9;
  for (const SourceLink& demand : demands) {
    const double exact_mbps = demand.values.capacity_mbps.value_or(0);
    const Mbps bandwidth_mbps = std::llround(std::ceil(exact_mbps - kDemandToleranceMbps));
    if (bandwidth_mbps == 0) {
      assumptions.add_case("Demands of 0 are left out", demand.location);
      continue;
    }
    if (static_cast<double>(bandwidth_mbps) > exact_mbps + kDemandToleranceMbps) {
      assumptions.add_case("Demands are rounded up to whole Mbit/s", demand.location);
    }
    tunnels.push_back({.name = fmt::format("t{:06}", tunnels.size()),
                       .head_end = demand.a,
                       .spec = {.tail_end = demand.b, .bandwidth_mbps = bandwidth_mbps}});
  }
}

}  // namespace

std::optional<std::string> find_import_format_error(std::string_view content) {
  if (content.find("<graphml") != std::string_view::npos) {
    return std::nullopt;
  }
  const auto error = find_binary_format_error(content);
  return error ? error : find_text_format_error(content);
}

std::optional<ImportFormat> find_import_format(const std::filesystem::path& path) {
  static const std::map<std::string, ImportFormat> formats{
      {".graphml", ImportFormat::kGraphml}, {".xml", ImportFormat::kGraphml}, {".gml", ImportFormat::kGml},
      {".graph", ImportFormat::kRepetita},  {".csv", ImportFormat::kCsv},     {".tsv", ImportFormat::kCsv},
      {".txt", ImportFormat::kCsv}};
  const std::filesystem::path name = absl::AsciiStrToLower(path.filename().string());
  const auto format = formats.find((name.extension() == ".gz" ? name.stem() : name).extension());
  return format == formats.end() ? std::nullopt : std::optional(format->second);
}

tl::expected<ImportedNetwork, std::string> import_topology(std::string_view text, ImportOptions options) {
  if (options.format != ImportFormat::kCsv) {
    options.decimal_mark = options.decimal_mark.value_or('.');
  }
  const bool assumes_microseconds = options.format == ImportFormat::kRepetita && options.delay_unit.empty();
  if (assumes_microseconds) {
    options.delay_unit = "us";
  }
  auto network = parse_source_graph(text, options).and_then([&](const SourceGraph& graph) {
    return convert_graph(graph, options);
  });
  if (network && assumes_microseconds) {
    network->assumptions.push_back(describe_repetita_delays(network->topology));
  }
  return network;
}

Status import_demands(std::string_view text, ImportedNetwork& network) {
  Assumptions assumptions;
  return parse_repetita_demands(text)
      .and_then([&](const SourceGraph& graph) {
        return read_edges(graph, network.router_names, {.decimal_mark = '.'}, assumptions);
      })
      .map([&](const std::vector<SourceLink>& demands) {
        add_tunnels(demands, network.tunnels, assumptions);
        std::ranges::move(assumptions.format_sentences(), std::back_inserter(network.assumptions));
      });
}

}  // namespace pomona

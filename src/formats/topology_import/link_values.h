// Reads the numbers of a node or an edge, under their usual names and in any unit.
#pragma once

#include "formats/topology_import/source_graph.h"
#include "formats/topology_import/topology_import.h"

namespace pomona {

// nullopt: the file has no such value.
struct LinkValues {
  std::optional<double> capacity_mbps;
  std::optional<double> reservable_mbps;
  std::optional<double> metric;
  std::optional<double> delay_us;
  std::optional<double> length_km;

  bool operator==(const LinkValues&) const = default;
};

std::vector<std::string_view> list_numeric_link_keys();

tl::expected<LinkValues, std::string> read_link_values(const SourceElement& edge,
                                                       const ImportOptions& options);

// Returns the router with its site and position, and without its name.
tl::expected<TopologyRouter, std::string> read_router_values(const SourceElement& node);

}  // namespace pomona

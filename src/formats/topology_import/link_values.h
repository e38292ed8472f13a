// Reads the values of a node or an edge, under their usual names and in any unit.
#pragma once

#include "formats/csv/csv_table.h"
#include "formats/topology_import/assumptions.h"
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

inline constexpr CsvColumn kLinkNameAttribute{"name", false, "link link_name link_id"};
inline constexpr CsvColumn kCircuitAttribute{"circuit_id", false,
                                             "circuit"};  // The name, if there is no other.
inline constexpr CsvColumn kSrlgsAttribute{"srlgs", false, "srlg conduits conduit"};
inline constexpr CsvColumn kAdminGroupsAttribute{"admin_groups", false, "admin_group"};

// Returns the columns of a table, which are also the attributes of an edge, without the two ends.
std::vector<CsvColumn> list_link_attributes();

// Returns whether `text` is a placeholder such as "TBD" or "N/A".
bool is_placeholder(const std::string& text);
// The same, and if so it adds that to `assumptions`.
bool skip_placeholder(const std::string& text, const std::string& location, Assumptions& assumptions);

tl::expected<LinkValues, std::string> read_link_values(const SourceElement& edge,
                                                       const ImportOptions& options,
                                                       Assumptions& assumptions);

// Returns the router with its site and position, and without its name. The position may not be in degrees.
tl::expected<TopologyRouter, std::string> read_router_values(const SourceElement& node,
                                                             Assumptions& assumptions);

}  // namespace pomona

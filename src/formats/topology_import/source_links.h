// The edges of a file, before any missing value is filled in.
#pragma once

#include "formats/topology_import/assumptions.h"
#include "formats/topology_import/link_values.h"

namespace pomona {

struct SourceDirection {
  LinkValues values;
  std::vector<std::string> admin_groups;

  bool operator==(const SourceDirection&) const = default;
};

struct SourceLink {
  std::string location;
  std::string name;  // Empty if the file has none.
  std::string a;     // Router names.
  std::string b;
  LinkValues values;
  std::vector<std::string> srlgs;
  std::vector<std::string> admin_groups;
  std::optional<SourceDirection> b_to_a;  // Set if an edge of its own gives that direction other values.
  bool is_reverse_of_previous =
      false;  // It has the values of the repeated columns in the previous one's row.
};

// Returns one SourceLink for each edge between two routers, followed by that of its reverse edge.
// `router_names` is by node ID.
tl::expected<std::vector<SourceLink>, std::string> read_edges(
    const SourceGraph& graph, const std::map<std::string, std::string>& router_names,
    const ImportOptions& options, Assumptions& assumptions);

}  // namespace pomona

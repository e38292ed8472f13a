// The edges of a file as full-duplex links, before any missing value is filled in.
#pragma once

#include "formats/topology_import/assumptions.h"
#include "formats/topology_import/link_values.h"

namespace pomona {

struct SourceLink {
  std::string location;
  std::string name;  // Empty if the file has none.
  std::string a;     // Router names.
  std::string b;
  LinkValues values;
  std::vector<std::string> srlgs;
  std::vector<std::string> admin_groups;
};

// Returns one SourceLink for each edge between two routers. `router_names` is by node ID.
tl::expected<std::vector<SourceLink>, std::string> read_edges(
    const SourceGraph& graph, const std::map<std::string, std::string>& router_names,
    const ImportOptions& options, Assumptions& assumptions);

// Returns whether each edge has its own edge in the reverse direction.
bool has_reverse_of_every_edge(std::span<const SourceLink> edges);

// Makes one link of each edge and its reverse. Among parallel edges, those with equal values belong together.
std::vector<SourceLink> join_directions(std::vector<SourceLink> edges, Assumptions& assumptions);

}  // namespace pomona

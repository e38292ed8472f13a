// The parts of a network that can fail, ranked by the tunnels that their failure hits.
#pragma once

#include <set>

#include "testbed/generator/shortest_paths.h"

namespace pomona {

// A link without an SRLG is a conduit by itself, and a router without a site is a site by itself.
enum class ElementKind : std::uint8_t { kLink, kConduit, kRouter, kSite };

constexpr auto get_enum_names(ElementKind /*tag*/) {
  return std::to_array<std::string_view>({"link", "conduit", "router", "site"});
}

// What fails together.
struct NetworkElement {
  std::string name;
  std::set<verify::LinkIndex> links;  // For a site, those that leave it.
  std::set<verify::RouterIndex> routers;
  std::vector<CutTarget> cuts;  // Those that fail `links`. Empty for a router, which is killed instead.
};

// Returns the elements of `kind` in descending order of the `paths` on their links. `graph` must have a link.
std::vector<NetworkElement> rank_elements(const verify::NetworkGraph& graph, ElementKind kind,
                                          std::span<const verify::Path> paths);

// Returns whether one of `paths` uses a link of `element`, and neither starts nor ends at one of its routers.
bool has_transit_path(const verify::NetworkGraph& graph, const NetworkElement& element,
                      std::span<const verify::Path> paths);

// Returns whether the loss of `element` splits the rest of the network. No tunnel can be restored across a
// split.
bool splits_network(const verify::NetworkGraph& graph, const NetworkElement& element);

// An element whose loss splits the rest of the network is chosen only if every element of its kind does.
struct BusiestElements {
  std::vector<CutTarget> conduits;  // Up to ten, busiest first.
  CutTarget link;
  std::string router;
  std::vector<CutTarget> site_links;
};

// `graph` must have a link.
BusiestElements find_busiest_elements(const verify::NetworkGraph& graph, std::span<const verify::Path> paths);

}  // namespace pomona

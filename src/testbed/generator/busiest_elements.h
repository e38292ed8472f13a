// The parts of a network whose failure hits the most tunnels.
#pragma once

#include "testbed/generator/shortest_paths.h"

namespace pomona {

// An element whose loss splits the rest of the network is chosen only if every element of its kind does,
// since no router can restore a tunnel across the split.
struct BusiestElements {
  // Up to ten, busiest first. A link without an SRLG is a conduit by itself.
  std::vector<CutTarget> conduits;
  CutTarget link;
  std::string router;
  // The links that leave the busiest site. A router without a site is a site by itself.
  std::vector<CutTarget> site_links;
};

// `graph` must have a link.
BusiestElements find_busiest_elements(const verify::NetworkGraph& graph, std::span<const verify::Path> paths);

}  // namespace pomona

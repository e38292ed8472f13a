// Fills in what a file does not say about its links, and records each assumption.
#pragma once

#include "formats/topology_import/source_links.h"

namespace pomona {

// Returns one valid link for each of `links`, or an error with the location of the first invalid one.
tl::expected<std::vector<TopologyLink>, std::string> complete_links(std::span<const SourceLink> links,
                                                                    std::span<const TopologyRouter> routers,
                                                                    const ImportOptions& options,
                                                                    Assumptions& assumptions);

}  // namespace pomona

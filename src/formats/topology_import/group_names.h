// Turns the text that lists an edge's SRLGs or admin groups into names.
#pragma once

#include "formats/topology_import/source_links.h"

namespace pomona {

// Splits at every separator but the space, which may also be part of a label.
std::vector<std::string> split_group_labels(const std::string& text);

// Replaces the labels in the groups of `links` with valid names. It fails where a wrong guess would merge two
// groups or split one.
tl::expected<void, std::string> resolve_group_names(std::span<SourceLink> links, const ImportOptions& options,
                                                    Assumptions& assumptions);

}  // namespace pomona

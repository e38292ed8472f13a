// Decides whether an edge is a link or one direction of a link, and pairs the directions.
#pragma once

#include "formats/topology_import/source_links.h"

namespace pomona {

// Fails if a router has more links than it can have.
tl::expected<void, std::string> check_link_counts(std::span<const SourceLink> edges,
                                                  std::size_t edges_per_link);

// Merges each edge that `is_reverse_of_previous` into that one. Unless `are_directions`, their values must
// agree.
tl::expected<std::vector<SourceLink>, std::string> join_repeated_columns(std::vector<SourceLink> edges,
                                                                         bool are_directions,
                                                                         Assumptions& assumptions);

// Fails if the rows of a table may repeat a link, and `options` does not say whether they do.
tl::expected<void, std::string> check_table_rows(std::span<const SourceLink> rows,
                                                 const ImportOptions& options, Assumptions& assumptions);

// Makes one link of each edge and its reverse. Parallel edges are paired by their names, else by equal SRLGs
// and values, and else in the order of the file.
std::vector<SourceLink> join_directions(std::vector<SourceLink> edges, Assumptions& assumptions);

}  // namespace pomona

// Routes in plan messages, at about one byte for each link. With full link IDs, the inventory of a busy link
// in a network of long paths would not fit a message.
//
// A link is abbreviated to the low bits of its ID, unless another link of the same router shares them.
#pragma once

#include <google/protobuf/repeated_field.h>

#include "core/paths/path_query.h"

namespace pomona {

using CompactRoute = google::protobuf::RepeatedField<std::uint64_t>;

void encode_compact_route(const Graph& graph, std::span<const EdgeIndex> edges, CompactRoute& route);

// Returns no edges if `graph` lacks `source` or a link of `route`. If the sender's graph differed, the result
// may be another path.
EdgeList decode_compact_route(const Graph& graph, NodeIndex source, const CompactRoute& route);

}  // namespace pomona

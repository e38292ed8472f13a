// Reads a topology's JSON one router or link at a time. The tree of a whole file can be 20 times its size.
#pragma once

#include "formats/api/json.h"
#include "formats/workload/topology.h"

namespace pomona {

// Decodes a document that has at most one router or link.
using TopologyDecoder = Decoded<Topology> (*)(const Json& json);

// Checks the limits of the file and the types of its fields, but not the topology.
Decoded<Topology> parse_topology_json(std::string_view text, TopologyDecoder decode);

}  // namespace pomona

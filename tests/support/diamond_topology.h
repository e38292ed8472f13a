#pragma once

#include "formats/workload/topology.h"

namespace pomona {

// Returns the routers a, b, c and d with two paths from a to d. Each link has 1,000 Mbit/s.
//
//   upper path: ab, bd; each with metric 10, delay 3 ms, SRLG "north" and the administrative group "gold"
//   lower path: ac, cd; each with metric 20, delay 1 ms, SRLG "south" and the administrative group "silver"
inline Topology make_diamond_topology() {
  Topology topology{.name = "diamond", .routers = {{"a"}, {"b"}, {"c"}, {"d"}}};
  for (const std::string name : {"ab", "bd", "ac", "cd"}) {
    const bool is_upper = name.find('b') != std::string::npos;
    topology.links.push_back({.name = name,
                              .a = name.substr(0, 1),
                              .b = name.substr(1),
                              .capacity_mbps = 1000,
                              .reservable_mbps = 1000,
                              .metric = is_upper ? 10U : 20U,
                              .delay = std::chrono::milliseconds(is_upper ? 3 : 1),
                              .srlgs = {is_upper ? "north" : "south"},
                              .admin_groups = {is_upper ? "gold" : "silver"}});
  }
  return topology;
}

}  // namespace pomona

// What the routers of a network with faults must still agree on.
#pragma once

#include <span>

#include "core/model/views.h"

namespace pomona {

// Returns the name of a router that must have the topology of `status` but has another, or nullopt. `others`
// belong to the same connected topology of `router_count` routers. Two routers that together reach more than
// that are in one partition.
std::optional<std::string> find_disagreeing_router(const StatusView& status,
                                                   std::span<const StatusView* const> others,
                                                   std::size_t router_count);

}  // namespace pomona

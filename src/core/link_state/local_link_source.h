#pragma once

#include <functional>

#include "core/database/graph.h"

namespace pomona {

// The bandwidth figures of one own link direction, as its ledger holds them now.
struct LocalLinkState {
  Mbps reservable_mbps = 0;
  std::array<Mbps, kPriorityCount> unreserved_mbps{};
  Mbps load_mbps = 0;
};

// Called for the links of the current settings, whenever an own record is built.
using LocalLinkSource = std::function<LocalLinkState(LinkId)>;

}  // namespace pomona

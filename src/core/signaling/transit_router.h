// What signaling needs of the TED, whose module lies above it.
#pragma once

#include "core/signaling/messages.h"

namespace pomona {

class TransitRouter {
 public:
  virtual ~TransitRouter() = default;

  // Replaces path.explicit_route from path.hop_index on, whose link is down or full. Returns false if it
  // finds no route. This router is at the bottleneck, where the ledger is exact, and saves a round trip to
  // the head-end.
  virtual bool route_detour(PathMessage& path) = 0;
  // Of the direction of the own `link` that arrives here. Returns kMaxMbps if the TED lacks it.
  [[nodiscard]] virtual Mbps get_incoming_reservable_mbps(LinkId link) const = 0;
  // Of the whole route of `path`, by the declared delays.
  [[nodiscard]] virtual Duration estimate_round_trip(const PathMessage& path) const = 0;
};

}  // namespace pomona

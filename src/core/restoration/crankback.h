// Crankback (RFC 4920): a transit router whose next link is down or full routes the setup on to the tail-end
// itself. It stands at the bottleneck, where the ledger is exact, and saves a round trip to the head-end.
#pragma once

#include "core/feedback/te_database.h"
#include "core/signaling/signaling.h"

namespace pomona {

class Crankback : public CrankbackRouter {
 public:
  explicit Crankback(TeDatabase& network) : network_(network) {}

  bool replace_route(PathMessage& path) override;

 private:
  TeDatabase& network_;
};

}  // namespace pomona

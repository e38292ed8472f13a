// Answers the questions of core/signaling about routes from this router's TED.
#pragma once

#include "core/feedback/te_database.h"
#include "core/signaling/transit_router.h"

namespace pomona {

class TedTransitRouter : public TransitRouter {
 public:
  explicit TedTransitRouter(TeDatabase& ted) : ted_(ted) {}

  bool route_detour(PathMessage& path) override;
  [[nodiscard]] Mbps get_incoming_reservable_mbps(LinkId link) const override;
  [[nodiscard]] Duration estimate_round_trip(const PathMessage& path) const override;

 private:
  TeDatabase& ted_;
};

}  // namespace pomona

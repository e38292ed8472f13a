// Crankback (RFC 4920): a transit router whose next link is down or full routes the setup on to the tail-end
// itself. It stands at the bottleneck, where the ledger is exact, and saves a round trip to the head-end.
#pragma once

#include "core/feedback/te_database.h"
#include "core/paths/search_budget.h"
#include "core/signaling/signaling.h"

namespace pomona {

class Crankback : public CrankbackRouter {
 public:
  Crankback(const Context& context, TeDatabase& network) : context_(context), network_(network) {}

  bool replace_route(PathMessage& path) override;

 private:
  const Context& context_;
  TeDatabase& network_;
  TimePoint slice_time_ = kNever;
  std::optional<SearchBudget> search_budget_;  // For the slice at slice_time_.
};

}  // namespace pomona

#pragma once

#include "core/model/reason.h"
#include "core/paths/path_finder.h"

namespace pomona {

inline constexpr std::size_t kMaxBlockingLinks = 8;

// Returns why `query` has no path. It costs several searches, so call it when a reason is reported, not on
// each failed attempt. If the query does have a path, the reason is kInsufficientBandwidth, or kCongested at
// kUncongested.
Reason explain_failure(PathFinder& finder, const BandwidthView& view, const PathQuery& query);

struct ExplanationStep {
  std::optional<Reason> reason;
  std::size_t next_index = 0;  // Without a reason: the `step_index` to continue with.
};

// The same with one search for each call, for a caller that must stay responsive. The first `step_index` is
// 0.
ExplanationStep run_explanation_step(PathFinder& finder, const BandwidthView& view, const PathQuery& query,
                                     std::size_t step_index);

// Updates the available bandwidth in the `links` of an explanation at AdmissionLevel::kPreempt. Returns false
// if one of them no longer lacks bandwidth, so that the failure needs a new explanation.
bool update_blocking_links(const BandwidthView& view, Priority priority, std::vector<BlockingLink>& links);

// Returns whether a path would exist if no link had reservations, a drain or an avoided mark. One search.
bool can_ever_fit(PathFinder& finder, const BandwidthView& view, const PathQuery& query);

// The same if every link that is down came up. It may return true wrongly: it ignores explicit hops and the
// bounds on delay and hops.
bool may_fit_after_repairs(const BandwidthView& view, const PathQuery& query);

}  // namespace pomona

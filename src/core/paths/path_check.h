// Validation of given paths: hints, detours and the paths that tunnels already have.
#pragma once

#include "core/model/reason.h"
#include "core/paths/bandwidth_view.h"
#include "core/paths/path_query.h"

namespace pomona {

// Returns the first requirement of `query` that `edges` break, or nullopt. Edges that are not a simple path
// from the source to the destination (kNoEdge included) or that exceed `max_metric` give kUnreachable. To
// check the constraints alone, use AdmissionLevel::kIgnoreBandwidth.
std::optional<ReasonCode> check_path(const BandwidthView& view, const PathQuery& query,
                                     std::span<const EdgeIndex> edges);

// Returns `edges` with their totals and flags. Requires valid edge indexes.
Path describe_path(const BandwidthView& view, const PathQuery& query, std::span<const EdgeIndex> edges);

// Counts the edges on which `query` fits only by preemption.
std::ptrdiff_t count_preempting_edges(const BandwidthView& view, const PathQuery& query,
                                      std::span<const EdgeIndex> edges);

}  // namespace pomona

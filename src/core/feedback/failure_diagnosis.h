// Infers from the link failures of the last moments which conduit was cut, before its other links report.
//
// A link may run through several conduits, and may fail alone. So one failure proves nothing, and the SRLG
// that explains the most failures is the suspect, unless one router or one site at their far ends explains
// more. An end that reports a failure is alive.
#pragma once

#include "core/feedback/srlg_index.h"

namespace pomona {

// This many independent failures are the loss of a region, which no suspect explains.
inline constexpr std::size_t kMinRegionCauseCount = 8;
// The failures around a region are remembered until their topology records have arrived.
inline constexpr Duration kRegionFailureLifetime = std::chrono::seconds(1);

struct LinkFailure {
  EdgeIndex edge = kNoEdge;  // It leaves the router that has reported the failure.
  TimePoint time;
  bool has_both_reports = false;  // The far end has reported it too.
};

struct FailureDiagnosis {
  std::vector<GroupId> suspects;           // The most likely first.
  std::vector<GroupId> unconfirmed_srlgs;  // Only one of their links has failed so far.
  std::vector<NodeIndex> suspected_routers;
  // If a failure is unexplained or ambiguous: when the other failures of the same cut must have arrived.
  TimePoint evidence_deadline;
  bool is_region_loss = false;          // Nothing is suspect then.
  std::vector<NodeIndex> lost_routers;  // Only for the loss of a region. See find_lost_routers.
};

// Whether the far end of the link has reported `failure` too, in a notification or in its record.
bool is_answered(const Graph& graph, const LinkFailure& failure);

// Whether it finds `count` unanswered failures of which no two share their reporter, their far site or an
// SRLG.
bool has_independent_failures(const Graph& graph, SrlgIndex& srlg_index,
                              std::span<const LinkFailure> failures, std::size_t count);

// Returns, in ascending order, the routers that `failures` separate from `own_node`.
std::vector<NodeIndex> find_lost_routers(const Graph& graph, std::span<const LinkFailure> failures,
                                         NodeIndex own_node);

// `failures` has one entry for each link.
FailureDiagnosis diagnose_failures(const Graph& graph, SrlgIndex& srlg_index,
                                   std::span<const LinkFailure> failures, NodeIndex own_node);

}  // namespace pomona

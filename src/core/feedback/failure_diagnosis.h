// Infers from the link failures of the last moments which conduit was cut, before its other links report.
//
// A link may run through several conduits, and may fail alone. So one failure proves nothing, and the SRLG
// that explains the most failures is the suspect, unless one router or one site at their far ends explains
// more. An end that reports a failure is alive.
#pragma once

#include "core/feedback/srlg_index.h"

namespace pomona {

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
};

// `failures` has one entry for each link.
FailureDiagnosis diagnose_failures(const Graph& graph, SrlgIndex& srlg_index,
                                   std::span<const LinkFailure> failures, NodeIndex own_node);

}  // namespace pomona

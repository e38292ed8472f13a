// Infers from the link failures of the last moments which conduit was cut, before its other links report.
//
// A link may run through several conduits, and may fail alone. So one failure proves nothing, and the SRLG
// that explains the most failures is the suspect, unless one router or one site explains more.
#pragma once

#include "core/feedback/srlg_index.h"

namespace pomona {

struct LinkFailure {
  EdgeIndex edge = kNoEdge;  // Either direction.
  TimePoint time;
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
                                   std::vector<LinkFailure> failures, NodeIndex own_node = kNoNode);

}  // namespace pomona

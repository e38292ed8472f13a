#include "core/feedback/failure_diagnosis.h"

#include <algorithm>
#include <map>

namespace pomona {
namespace {

constexpr Duration kMinEvidenceWait = std::chrono::microseconds(1500);
constexpr Duration kMaxEvidenceWait = std::chrono::milliseconds(5);

struct Candidate {
  GroupId srlg;
  std::size_t failure_count;
  std::size_t link_count;

  [[nodiscard]] bool is_confirmed() const { return failure_count > 1 || link_count == 1; }
};

// Returns the SRLGs that contain the most of `failures`, those with the fewest other links first.
std::vector<Candidate> find_best_candidates(const Graph& graph, SrlgIndex& srlg_index,
                                            const std::vector<LinkFailure>& failures) {
  std::map<GroupId, std::size_t> failure_counts;
  std::size_t best_count = 0;
  for (const LinkFailure& failure : failures) {
    for (const GroupId srlg : graph.get_srlgs(failure.edge)) {
      best_count = std::max(best_count, ++failure_counts[srlg]);
    }
  }
  std::vector<Candidate> candidates;
  for (const auto& [srlg, failure_count] : failure_counts) {
    if (failure_count == best_count) {
      candidates.push_back({srlg, failure_count, srlg_index.find_edges(srlg).size() / 2});
    }
  }
  std::ranges::stable_sort(candidates, {}, &Candidate::link_count);
  return candidates;
}

// Returns the router at which more than `min_count` of `failures` end, and most of all, or kNoNode.
NodeIndex find_common_router(const Graph& graph, const std::vector<LinkFailure>& failures,
                             std::size_t min_count) {
  std::map<NodeIndex, std::size_t> failure_counts;
  NodeIndex router = kNoNode;
  for (const LinkFailure& failure : failures) {
    for (const NodeIndex end : {graph.get_edge(failure.edge).from, graph.get_edge(failure.edge).to}) {
      if (++failure_counts[end] > min_count) {
        min_count = failure_counts[end];
        router = end;
      }
    }
  }
  return router;
}

// The cut lies somewhere along the link, so the other links of its conduit end within about its delay.
TimePoint compute_evidence_deadline(const Graph& graph, const LinkFailure& failure) {
  return failure.time +
         std::min(kMinEvidenceWait + Duration(graph.get_edge(failure.edge).delay_us), kMaxEvidenceWait);
}

}  // namespace

FailureDiagnosis diagnose_failures(const Graph& graph, SrlgIndex& srlg_index,
                                   std::vector<LinkFailure> failures) {
  FailureDiagnosis diagnosis;
  while (true) {
    const std::vector<Candidate> candidates = find_best_candidates(graph, srlg_index, failures);
    const NodeIndex router =
        find_common_router(graph, failures, candidates.empty() ? 1 : candidates.front().failure_count);
    if (router != kNoNode) {
      diagnosis.suspected_routers.push_back(router);
      std::erase_if(failures, [&](const LinkFailure& failure) {
        return graph.get_edge(failure.edge).from == router || graph.get_edge(failure.edge).to == router;
      });
      continue;
    }
    if (candidates.empty()) {
      return diagnosis;
    }
    for (const Candidate& candidate : candidates) {
      (candidate.is_confirmed() ? diagnosis.suspects : diagnosis.unconfirmed_srlgs).push_back(candidate.srlg);
    }
    const bool is_certain = candidates.size() == 1 && candidates.front().is_confirmed();
    std::erase_if(failures, [&](const LinkFailure& failure) {
      const auto srlgs = graph.get_srlgs(failure.edge);
      const bool is_explained = std::ranges::any_of(candidates, [&](const Candidate& candidate) {
        return std::ranges::count(srlgs, candidate.srlg) > 0;
      });
      if (is_explained && !is_certain) {
        diagnosis.evidence_deadline =
            std::max(diagnosis.evidence_deadline, compute_evidence_deadline(graph, failure));
      }
      return is_explained;
    });
  }
}

}  // namespace pomona

#include "core/feedback/failure_diagnosis.h"

#include <algorithm>
#include <map>
#include <optional>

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

// Returns the element of `list_elements(edge)` that the most of `failures` share, if those are more than
// `best_count`, which it then raises.
template <typename Element, typename ListElements>
std::optional<Element> find_common_element(const std::vector<LinkFailure>& failures, std::size_t& best_count,
                                           const ListElements& list_elements) {
  std::map<Element, std::size_t> failure_counts;
  std::optional<Element> best;
  for (const LinkFailure& failure : failures) {
    for (const Element element : list_elements(failure.edge)) {
      if (++failure_counts[element] > best_count) {
        best_count = failure_counts[element];
        best = element;
      }
    }
  }
  return best;
}

// Suspects a router or a site that explains more than `best_count` of `failures`, and removes those. Returns
// false if there is none. A site must also explain more than any router.
bool suspect_router_or_site(const Graph& graph, SrlgIndex& srlg_index, NodeIndex own_node,
                            std::size_t best_count, std::vector<LinkFailure>& failures,
                            FailureDiagnosis& diagnosis) {
  const auto list_ends = [&](EdgeIndex edge) {
    absl::InlinedVector<NodeIndex, 2> ends;
    std::ranges::remove_copy(std::array{graph.get_edge(edge).from, graph.get_edge(edge).to},
                             std::back_inserter(ends), own_node);
    return ends;
  };
  const auto list_sites = [&](EdgeIndex edge) { return srlg_index.list_site_srlgs(edge); };
  const auto erase_explained = [&](const auto& list_elements, auto element) {
    std::erase_if(failures, [&](const LinkFailure& failure) {
      return std::ranges::count(list_elements(failure.edge), element) > 0;
    });
  };
  const auto router = find_common_element<NodeIndex>(failures, best_count, list_ends);
  const auto site = find_common_element<GroupId>(failures, best_count, list_sites);
  if (site) {
    diagnosis.suspects.push_back(*site);
    erase_explained(list_sites, *site);
  } else if (router) {
    diagnosis.suspected_routers.push_back(*router);
    erase_explained(list_ends, *router);
  }
  return site || router;
}

// The cut lies somewhere along the link, so the other links of its conduit end within about its delay.
TimePoint compute_evidence_deadline(const Graph& graph, const LinkFailure& failure) {
  return failure.time +
         std::min(kMinEvidenceWait + Duration(graph.get_edge(failure.edge).delay_us), kMaxEvidenceWait);
}

}  // namespace

FailureDiagnosis diagnose_failures(const Graph& graph, SrlgIndex& srlg_index,
                                   std::vector<LinkFailure> failures, NodeIndex own_node) {
  FailureDiagnosis diagnosis;
  while (true) {
    const std::vector<Candidate> candidates = find_best_candidates(graph, srlg_index, failures);
    if (suspect_router_or_site(graph, srlg_index, own_node,
                               candidates.empty() ? 1 : candidates.front().failure_count, failures,
                               diagnosis)) {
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

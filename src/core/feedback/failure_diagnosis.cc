#include "core/feedback/failure_diagnosis.h"

#include <algorithm>
#include <functional>
#include <map>
#include <optional>

namespace pomona {
namespace {

constexpr Duration kMinEvidenceWait = std::chrono::microseconds(1500);
constexpr Duration kMaxEvidenceWait = std::chrono::milliseconds(5);
// The other neighbors of a site are farther than the other end of a conduit, whose report ends the wait. See
// journal/failure-diagnosis.md.
constexpr Duration kSiteEvidenceWait = std::chrono::milliseconds(3);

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

// A router or a site, and the failures that its loss explains.
template <typename Element>
struct CommonElement {
  Element element{};
  std::size_t failure_count = 0;
};

// Returns the result of `find_element` that the most of `failures` share.
template <typename Element>
CommonElement<Element> find_common_element(const std::vector<LinkFailure>& failures,
                                           const auto& find_element) {
  std::map<Element, std::size_t> failure_counts;
  CommonElement<Element> best;
  for (const LinkFailure& failure : failures) {
    if (const std::optional<Element> element = find_element(failure);
        element && ++failure_counts[*element] > best.failure_count) {
      best = {*element, failure_counts[*element]};
    }
  }
  return best;
}

// Explains the failures greedily: each step takes the cause of the most that remain.
class Diagnoser {
 public:
  Diagnoser(const Graph& graph, SrlgIndex& srlg_index, std::span<const LinkFailure> failures,
            NodeIndex own_node)
      : graph_(graph),
        srlg_index_(srlg_index),
        own_node_(own_node),
        failures_(failures),
        unexplained_(failures.begin(), failures.end()) {}

  FailureDiagnosis run_diagnosis() && {
    while (explain_failures()) {
    }
    return std::move(diagnosis_);
  }

 private:
  // Returns false if the remaining failures have no common cause.
  bool explain_failures() {
    const std::vector<Candidate> candidates = find_best_candidates(graph_, srlg_index_, unexplained_);
    const std::size_t srlg_count = candidates.empty() ? 1 : candidates.front().failure_count;
    const auto find_router = std::bind_front(&Diagnoser::find_far_router, this);
    const auto find_site = std::bind_front(&Diagnoser::find_far_site, this);
    const auto find_own_site = std::bind_front(&Diagnoser::find_own_site, this);
    const auto router = find_common_element<NodeIndex>(unexplained_, find_router);
    const auto site = find_common_element<GroupId>(unexplained_, find_site);
    const auto own_site = find_common_element<GroupId>(unexplained_, find_own_site);
    const std::size_t best_count = std::max({srlg_count, router.failure_count, site.failure_count});
    const auto is_in_site = [&](NodeIndex node) { return srlg_index_.encloses(site.element, node); };
    const auto is_router = [&](NodeIndex node) { return node == router.element; };
    // A larger cause that explains as much has further links, whose notifications may be on their way.
    const bool is_site_rival = best_count > 1 && site.failure_count == best_count && !is_alive(is_in_site);

    if (own_site.failure_count > best_count && !has_report_from_other_site()) {
      diagnosis_.suspects.push_back(own_site.element);
      erase_explained(true, [&](const LinkFailure& failure) { return find_own_site(failure).has_value(); });
    } else if (site.failure_count > std::max(srlg_count, router.failure_count)) {
      diagnosis_.suspects.push_back(site.element);
      erase_explained(true, [&](const LinkFailure& failure) { return find_site(failure) == site.element; });
    } else if (router.failure_count > srlg_count) {
      diagnosis_.suspected_routers.push_back(router.element);
      erase_explained(!is_site_rival,
                      [&](const LinkFailure& failure) { return find_router(failure) == router.element; });
    } else if (!candidates.empty()) {
      const bool is_router_rival =
          best_count > 1 && router.failure_count == best_count && !is_alive(is_router);
      suspect_srlgs(candidates, is_site_rival || is_router_rival,
                    is_site_rival ? kSiteEvidenceWait : Duration{});
    } else {
      erase_explained(false, std::bind_front(&Diagnoser::may_be_local_router_loss, this));
      return false;
    }
    return true;
  }

  // The other routers of the own site would report that within a moment.
  [[nodiscard]] bool may_be_local_router_loss(const LinkFailure& failure) const {
    const Edge& failed = graph_.get_edge(failure.edge);
    return find_far_router(failure) && srlg_index_.share_site(failed.to, own_node_) &&
           std::ranges::any_of(graph_.get_node(failed.to).out_edges, [&](EdgeIndex edge) {
             const NodeIndex neighbor = graph_.get_edge(edge).to;
             return neighbor != failed.from && srlg_index_.share_site(neighbor, own_node_);
           });
  }

  void suspect_srlgs(const std::vector<Candidate>& candidates, bool has_rival, Duration added_wait) {
    for (const Candidate& candidate : candidates) {
      (candidate.is_confirmed() ? diagnosis_.suspects : diagnosis_.unconfirmed_srlgs)
          .push_back(candidate.srlg);
    }
    const bool is_certain = candidates.size() == 1 && candidates.front().is_confirmed() && !has_rival;
    erase_explained(
        is_certain,
        [&](const LinkFailure& failure) {
          return std::ranges::any_of(candidates, [&](const Candidate& candidate) {
            return std::ranges::count(graph_.get_srlgs(failure.edge), candidate.srlg) > 0;
          });
        },
        added_wait);
  }

  // The cut lies somewhere along the link, so the other failures of the same cause arrive within about its
  // delay.
  void erase_explained(bool is_certain, const std::function<bool(const LinkFailure&)>& is_explained,
                       Duration added_wait = {}) {
    for (const LinkFailure& failure : unexplained_) {
      if (!is_certain && is_explained(failure)) {
        const Duration wait = kMinEvidenceWait + Duration(graph_.get_edge(failure.edge).delay_us);
        diagnosis_.evidence_deadline = std::max(diagnosis_.evidence_deadline,
                                                failure.time + std::min(wait, kMaxEvidenceWait) + added_wait);
      }
    }
    std::erase_if(unexplained_, is_explained);
  }

  [[nodiscard]] std::optional<NodeIndex> find_far_router(const LinkFailure& failure) const {
    const NodeIndex router = graph_.get_edge(failure.edge).to;
    return failure.has_both_reports || router == own_node_ ? std::nullopt : std::optional(router);
  }

  [[nodiscard]] std::optional<GroupId> find_far_site(const LinkFailure& failure) const {
    const Edge& edge = graph_.get_edge(failure.edge);
    return failure.has_both_reports || srlg_index_.share_site(edge.to, own_node_)
               ? std::nullopt
               : find_crossed_site(failure, edge.to);
  }

  // The routers of a site that is cut off still hear each other.
  [[nodiscard]] std::optional<GroupId> find_own_site(const LinkFailure& failure) const {
    return find_crossed_site(failure, own_node_);
  }

  // Returns the site of `member` if the failed link leaves or enters it.
  [[nodiscard]] std::optional<GroupId> find_crossed_site(const LinkFailure& failure, NodeIndex member) const {
    for (const GroupId site : srlg_index_.list_site_srlgs(failure.edge)) {
      if (srlg_index_.encloses(site, member)) {
        return site;
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] bool has_report_from(const std::function<bool(NodeIndex)>& is_member) const {
    return std::ranges::any_of(failures_, [&](const LinkFailure& failure) {
      const Edge& edge = graph_.get_edge(failure.edge);
      return is_member(edge.from) || (failure.has_both_reports && is_member(edge.to));
    });
  }

  [[nodiscard]] bool has_report_from_other_site() const {
    return has_report_from([this](NodeIndex node) { return !srlg_index_.share_site(node, own_node_); });
  }

  // Whether a router for which `is_member` holds has reported a failure, or still has a link to this one.
  [[nodiscard]] bool is_alive(const std::function<bool(NodeIndex)>& is_member) const {
    return has_report_from(is_member) ||
           std::ranges::any_of(graph_.get_node(own_node_).out_edges, [&](EdgeIndex index) {
             const Edge& edge = graph_.get_edge(index);
             return edge.is_usable && is_member(edge.to) &&
                    std::ranges::count(failures_, index, &LinkFailure::edge) == 0;
           });
  }

  const Graph& graph_;
  SrlgIndex& srlg_index_;
  NodeIndex own_node_;
  std::span<const LinkFailure> failures_;
  std::vector<LinkFailure> unexplained_;
  FailureDiagnosis diagnosis_;
};

}  // namespace

bool is_answered(const Graph& graph, const LinkFailure& failure) {
  const EdgeIndex reverse = graph.get_edge(failure.edge).reverse;
  return failure.has_both_reports || reverse == kNoEdge || graph.get_details(reverse).adjacency_id == 0;
}

bool has_independent_failures(const Graph& graph, SrlgIndex& srlg_index,
                              std::span<const LinkFailure> failures, std::size_t count) {
  if (failures.size() < count) {
    return false;
  }
  std::vector<EdgeIndex> independent_edges;
  for (const LinkFailure& failure : failures) {
    const Edge& edge = graph.get_edge(failure.edge);
    const std::span<const GroupId> srlgs = graph.get_srlgs(failure.edge);
    const auto may_share_cause = [&](EdgeIndex other) {
      return graph.get_edge(other).from == edge.from ||
             srlg_index.share_site(graph.get_edge(other).to, edge.to) ||
             std::ranges::find_first_of(srlgs, graph.get_srlgs(other)) != srlgs.end();
    };
    if (!is_answered(graph, failure) && std::ranges::none_of(independent_edges, may_share_cause)) {
      independent_edges.push_back(failure.edge);
      if (independent_edges.size() == count) {
        return true;
      }
    }
  }
  return false;
}

// Each search starts at the far end of a failure, and ends at the first router that is known to be reachable.
// A reporter is not: the PathErr of an abandoned repair names the link from its lost end.
std::vector<NodeIndex> find_lost_routers(const Graph& graph, std::span<const LinkFailure> failures,
                                         NodeIndex own_node) {
  enum class Mark : std::uint8_t { kUnvisited, kReachable, kLost };
  std::vector<Mark> marks(graph.get_nodes().size());
  std::vector<bool> has_failed(graph.get_edges().size());
  marks[own_node] = Mark::kReachable;
  for (const LinkFailure& failure : failures) {
    const Edge& edge = graph.get_edge(failure.edge);
    if (edge.reverse != kNoEdge) {
      has_failed[failure.edge] = has_failed[edge.reverse] = true;
    }
  }
  std::vector<NodeIndex> lost_routers;
  for (const LinkFailure& failure : failures) {
    const NodeIndex far_end = graph.get_edge(failure.edge).to;
    if (marks[far_end] != Mark::kUnvisited || is_answered(graph, failure)) {
      continue;
    }
    std::vector<NodeIndex> nodes{far_end};
    marks[far_end] = Mark::kLost;
    bool is_reachable = false;
    for (std::size_t index = 0; index < nodes.size() && !is_reachable; ++index) {
      for (const EdgeIndex edge : graph.get_node(nodes[index]).out_edges) {
        const NodeIndex neighbor = graph.get_edge(edge).to;
        if (!graph.get_edge(edge).is_usable || has_failed[edge]) {
          continue;
        }
        is_reachable |= marks[neighbor] == Mark::kReachable;
        if (marks[neighbor] == Mark::kUnvisited) {
          marks[neighbor] = Mark::kLost;
          nodes.push_back(neighbor);
        }
      }
    }
    if (is_reachable) {
      std::ranges::for_each(nodes, [&](NodeIndex node) { marks[node] = Mark::kReachable; });
    } else {
      lost_routers.insert(lost_routers.end(), nodes.begin(), nodes.end());
    }
  }
  std::ranges::sort(lost_routers);
  return lost_routers;
}

FailureDiagnosis diagnose_failures(const Graph& graph, SrlgIndex& srlg_index,
                                   std::span<const LinkFailure> failures, NodeIndex own_node) {
  if (has_independent_failures(graph, srlg_index, failures, kMinRegionCauseCount)) {
    return {.is_region_loss = true, .lost_routers = find_lost_routers(graph, failures, own_node)};
  }
  return Diagnoser(graph, srlg_index, failures, own_node).run_diagnosis();
}

}  // namespace pomona

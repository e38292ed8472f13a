// The pruning predicate of a query. Searches, path checks and explanations all use it, so they cannot
// disagree.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bitset>

#include "core/model/reason.h"
#include "core/paths/bandwidth_view.h"
#include "core/paths/path_query.h"

namespace pomona {

struct EdgeVerdict {
  std::optional<ReasonCode> rejection;
  bool needs_preemption = false;
  bool is_drained = false;
  bool is_congested = false;
  bool has_two_drains = false;  // Both the link and the transit router that it enters are drained.
};

inline bool enters_drained_transit(const Graph& graph, const Edge& edge, NodeIndex destination) {
  return edge.to != destination && graph.get_node(edge.to).is_drained;
}

// Returns whether the usable `edge` is drained, or enters a drained router other than `destination`.
inline bool is_drained(const Graph& graph, const Edge& edge, NodeIndex destination) {
  return edge.is_drained || enters_drained_transit(graph, edge, destination);
}

// Returns the edges that would put a tunnel on `path` onto a drained link or router that it is not on yet.
std::vector<EdgeIndex> list_other_drained_edges(const Graph& graph, std::span<const EdgeIndex> path);

// Links, SRLGs and routers. The partners of one tunnel may have thousands.
class RiskSet {
 public:
  RiskSet() = default;
  RiskSet(std::span<const LinkId> links, std::span<const GroupId> srlgs,
          std::span<const NodeIndex> routers = {})
      : links_(links.begin(), links.end()),
        srlgs_(srlgs.begin(), srlgs.end()),
        routers_(routers.begin(), routers.end()) {}
  explicit RiskSet(const Risks& risks) : RiskSet(risks.links, risks.srlgs, risks.routers) {}

  [[nodiscard]] bool contains(LinkId link) const { return links_.contains(link); }
  [[nodiscard]] bool contains(GroupId srlg) const { return srlgs_.contains(srlg); }
  [[nodiscard]] bool contains(NodeIndex router) const { return routers_.contains(router); }
  // Returns whether `edge` is a direction of one of the links, lies in one of the SRLGs, or enters one of the
  // routers other than `destination`.
  [[nodiscard]] bool covers_edge(const Graph& graph, EdgeIndex edge, NodeIndex destination = kNoNode) const;

 private:
  absl::flat_hash_set<LinkId> links_;
  absl::flat_hash_set<GroupId> srlgs_;
  absl::flat_hash_set<NodeIndex> routers_;
};

class EdgeFilter {
 public:
  EdgeFilter(const BandwidthView& view, const PathQuery& query);

  [[nodiscard]] EdgeVerdict assess_edge(EdgeIndex index) const {
    const Edge& edge = graph_.get_edge(index);
    if (!edge.is_usable || (query_.honors_avoided && view_.is_avoided(index)) ||
        (may_be_listed(index) && std::ranges::count(query_.excluded_edges, index) > 0)) {
      return {ReasonCode::kLinkDown};
    }
    if (has_restrictions_) {
      if (const auto rejection = find_restriction(index)) {
        return {rejection};
      }
    }
    const Credit credit = merge_credits(index);
    // An optional move puts no tunnel on a link that keeps failing.
    if (edge.is_unstable && query_.level == AdmissionLevel::kUncongested && credit.bandwidth_mbps == 0) {
      return {ReasonCode::kLinkDown};
    }
    EdgeVerdict verdict = assess_bandwidth(index, credit);
    verdict.is_drained = is_drained(graph_, edge, query_.destination);
    if (verdict.is_drained) {
      const bool has_drained_transit = enters_drained_transit(graph_, edge, query_.destination);
      const bool is_credited = credit.bandwidth_mbps > 0 && !(has_drained_transit && credit.is_last_edge);
      verdict.has_two_drains = edge.is_drained && has_drained_transit;
      if (!query_.allows_drained && !(query_.allows_credited_drained && is_credited)) {
        verdict.rejection = ReasonCode::kDrained;
      }
    }
    return verdict;
  }

  // The largest bandwidth that the query's level admits on an edge, its credit included.
  [[nodiscard]] Mbps get_available_mbps(EdgeIndex index) const;
  // Returns the constraint or exclusion of the query that an edge breaks, whatever its state.
  [[nodiscard]] std::optional<ReasonCode> find_restriction(EdgeIndex index) const;

 private:
  [[nodiscard]] Mbps get_free_mbps(EdgeIndex index) const {
    return view_.get_free_mbps(index) + (query_.ignores_pending ? view_.get_pending_mbps(index) : 0);
  }

  [[nodiscard]] EdgeVerdict assess_bandwidth(EdgeIndex index, const Credit& credit) const {
    if (query_.level >= AdmissionLevel::kEmptyNetwork) {
      return get_available_mbps(index) < query_.bandwidth_mbps ? EdgeVerdict{ReasonCode::kExceedsCapacity}
                                                               : EdgeVerdict{};
    }
    const Mbps growth_mbps = query_.bandwidth_mbps - credit.bandwidth_mbps;
    const Mbps free_mbps = get_free_mbps(index);
    const Mbps offset_mbps = graph_.get_edge(index).congestion_offset_mbps;
    if (growth_mbps <= 0) {
      return {.is_congested = query_.leaves_congested_links && free_mbps + offset_mbps < 0};
    }
    // A preemption leaves the direction about full.
    EdgeVerdict verdict{.needs_preemption = growth_mbps > free_mbps,
                        .is_congested = std::min(growth_mbps, free_mbps) > free_mbps + offset_mbps};
    if (verdict.needs_preemption && (query_.level != AdmissionLevel::kPreempt ||
                                     growth_mbps > free_mbps + get_preemptible_mbps(index, credit))) {
      verdict.rejection = ReasonCode::kInsufficientBandwidth;
    } else if (verdict.is_congested && query_.level == AdmissionLevel::kUncongested) {
      verdict.rejection = ReasonCode::kCongested;
    }
    return verdict;
  }

  // The tunnel's own reservation is its credit, also if its priority is lower than the query's.
  [[nodiscard]] Mbps get_preemptible_mbps(EdgeIndex index, const Credit& credit) const {
    const Mbps own_mbps = credit.priority > query_.priority ? credit.bandwidth_mbps : credit.preemptible_mbps;
    return std::max<Mbps>(
        view_.get_unreserved_mbps(index, query_.priority) - view_.get_free_mbps(index) - own_mbps, 0);
  }

  // A ledger counts the LSPs of one tunnel once, at their largest bandwidth and best priority.
  [[nodiscard]] Credit merge_credits(EdgeIndex index) const {
    Credit merged{.edge = index, .priority = kLowestPriority, .is_last_edge = true};
    if (may_be_listed(index)) {
      for (const Credit& credit : query_.credits) {
        if (credit.edge == index) {
          merged.bandwidth_mbps = std::max(merged.bandwidth_mbps, credit.bandwidth_mbps);
          merged.priority = std::min(merged.priority, credit.priority);
          merged.preemptible_mbps = std::max(merged.preemptible_mbps, credit.preemptible_mbps);
          merged.is_last_edge = merged.is_last_edge && credit.is_last_edge;
        }
      }
    }
    return merged;
  }

  [[nodiscard]] bool may_be_listed(EdgeIndex index) const {
    return listed_edges_[index % listed_edges_.size()];
  }

  const Graph& graph_;
  const BandwidthView& view_;
  const PathQuery& query_;
  RiskSet diverse_risks_;
  std::bitset<1024> listed_edges_;  // A Bloom filter of the credited and the excluded edges.
  bool has_restrictions_ = false;   // Most queries have none, and then no search reads an edge's groups.
};

// The constraints of `query`, which are empty if it has none.
const ResolvedConstraints& get_constraints(const PathQuery& query);

}  // namespace pomona

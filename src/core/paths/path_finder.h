// Constrained shortest path first (CSPF). A router has one PathFinder, which keeps the memory and the
// distance bounds that its searches share. Results do not depend on the order of hash containers.
#pragma once

#include <functional>
#include <memory>

#include "core/model/work_budget.h"
#include "core/paths/bandwidth_view.h"
#include "core/paths/path_query.h"

namespace pomona {

class BlockingCuts;
class DistanceBounds;
class LabelSearch;
class RiskSet;

class PathFinder {
 public:
  // Searches from `home`, the router itself, are the fastest. Each search is charged to `budget`, unless that
  // is null.
  PathFinder(const Graph& graph, RouterId home, WorkBudget* budget = nullptr);
  ~PathFinder();
  PathFinder(const PathFinder&) = delete;
  PathFinder& operator=(const PathFinder&) = delete;

  // Computes the distance bounds of the home router and allocates the searches' memory, if the graph's
  // structure changed. It costs one SPF run; call it when idle. Searches are correct without it.
  void prepare_searches();
  // Computes the bounds for all other sources, after which no search depends on the earlier ones.
  void prepare_landmarks();

  // `is_reachable` tells whether usable edges connect a node to the home router. With it, a search across a
  // partition fails at once, and not after it has visited its whole side.
  void set_reachability_source(std::function<bool(NodeIndex)> is_reachable) {
    is_reachable_ = std::move(is_reachable);
  }
  // Without a source, only kNoNode is unreachable.
  [[nodiscard]] bool is_reachable(NodeIndex node) const { return node != kNoNode && is_reachable_(node); }

  // Returns the best simple path that meets `query`, in the order that AdmissionLevel states. An unknown
  // source or destination (kNoNode) has no path. Each edge with a `discouraged` risk costs as much as a
  // preemption.
  [[nodiscard]] std::optional<Path> find_path(const BandwidthView& view, const PathQuery& query,
                                              const RiskSet* discouraged = nullptr,
                                              std::uint64_t max_effort = kMaxSearchEffort);

  // Returns the edges of a cut at which an earlier search has failed, if `query` cannot cross it either. Or
  // else returns nullptr. The result is valid until the next search.
  [[nodiscard]] const std::vector<EdgeIndex>* find_blocking_cut(const BandwidthView& view,
                                                                const PathQuery& query);
  // Records the cut that blocks `query`, which is known to have no path.
  void record_blocking_cut(const BandwidthView& view, const PathQuery& query);

  // Returns a lower bound on the metric of every path from the home router to `node`, which may be kNoNode.
  [[nodiscard]] std::uint64_t get_least_metric(NodeIndex node);

  [[nodiscard]] std::uint64_t get_search_count() const { return search_count_; }
  // The number of labels that all searches have expanded: their cost, independent of the machine.
  [[nodiscard]] std::uint64_t get_expansion_count() const;
  [[nodiscard]] std::uint64_t get_effort() const;
  // Rises whenever a limit ends a part of a search. A failure that raised it does not prove that no path
  // exists.
  [[nodiscard]] std::uint64_t get_truncation_count() const;
  void record_truncation();
  // Charges a search that did not use this class.
  void record_other_search(std::uint64_t expansion_count);

 private:
  // Ignores PathQuery::preferably_diverse_routers.
  [[nodiscard]] std::optional<Path> find_best_path(const BandwidthView& view, const PathQuery& query,
                                                   const RiskSet* discouraged, std::uint64_t max_effort);
  void record_failed_search(const BandwidthView& view, const PathQuery& query, std::uint64_t expansion_count);
  void charge_new_expansions();

  RouterId home_;
  WorkBudget* budget_;
  std::function<bool(NodeIndex)> is_reachable_ = [](NodeIndex /*node*/) { return true; };
  std::unique_ptr<DistanceBounds> bounds_;
  std::unique_ptr<LabelSearch> search_;
  std::unique_ptr<BlockingCuts> cuts_;
  std::uint64_t search_count_ = 0;
  std::uint64_t charged_expansion_count_ = 0;
};

}  // namespace pomona

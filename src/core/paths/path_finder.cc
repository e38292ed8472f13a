#include "core/paths/path_finder.h"

#include "core/model/evidence_limits.h"
#include "core/paths/blocking_cuts.h"
#include "core/paths/explicit_route.h"
#include "core/paths/path_check.h"

namespace pomona {
namespace {

// A shorter search is as cheap as the test of a cut.
constexpr std::uint64_t kMinRecordedExpansionCount = 32;
constexpr std::size_t kEdgeTestsPerUnit = 4;

}  // namespace

PathFinder::PathFinder(const Graph& graph, RouterId home, WorkBudget* budget)
    : home_(home),
      budget_(budget),
      bounds_(std::make_unique<DistanceBounds>(graph, home)),
      search_(std::make_unique<LabelSearch>(graph, *bounds_)),
      cuts_(std::make_unique<BlockingCuts>()) {}

PathFinder::~PathFinder() = default;

void PathFinder::prepare_searches() {
  bounds_->prepare_home_distances();
  search_->allocate_memory();
  charge_new_expansions();
}

void PathFinder::prepare_landmarks() {
  bounds_->prepare_landmarks();
  charge_new_expansions();
}

std::optional<Path> PathFinder::find_path(const BandwidthView& view, const PathQuery& query,
                                          const RiskSet* discouraged, std::uint64_t max_effort) {
  std::optional<Path> path = find_best_path(view, query, discouraged, max_effort);
  const auto enters_shared_router = [&](EdgeIndex edge) {
    const NodeIndex router = view.get_graph().get_edge(edge).to;
    return router != query.destination && std::ranges::count(query.preferably_diverse_routers, router) > 0;
  };
  if (!path || query.preferably_diverse_routers.empty() ||
      std::ranges::none_of(path->edges, enters_shared_router)) {
    return path;
  }
  std::vector<NodeIndex> routers(query.diverse_routers.begin(), query.diverse_routers.end());
  std::ranges::copy(query.preferably_diverse_routers, std::back_inserter(routers));
  PathQuery diverse_query = query;
  diverse_query.diverse_routers = routers;
  std::optional<Path> diverse_path = find_best_path(view, diverse_query, discouraged, max_effort);
  const auto get_penalties = [](const Path& candidate) {
    return std::tuple(candidate.needs_preemption, candidate.is_drained, candidate.is_congested);
  };
  return diverse_path && get_penalties(*diverse_path) <= get_penalties(*path) ? diverse_path : path;
}

std::optional<Path> PathFinder::find_best_path(const BandwidthView& view, const PathQuery& query,
                                               const RiskSet* discouraged, std::uint64_t max_effort) {
  const auto waypoints = resolve_waypoints(view.get_graph(), query);
  if (query.source == kNoNode || !waypoints ||
      is_reachable(query.source) != is_reachable(query.destination) ||
      find_blocking_cut(view, query) != nullptr) {
    return std::nullopt;
  }
  // Pruning long paths needs several labels for each node, and few networks have such paths.
  for (const bool prunes_long_paths : {false, true}) {
    ++search_count_;
    const std::uint64_t earlier_expansion_count = get_expansion_count();
    const SearchRequest request{.view = view,
                                .query = query,
                                .waypoints = *waypoints,
                                .discouraged = discouraged,
                                .effort_limit = get_effort() + max_effort,
                                .prunes_long_paths = prunes_long_paths};
    const auto result =
        waypoints->size() == 1 ? search_->run_search(request) : find_explicit_route(*search_, request);
    charge_new_expansions();
    if (!result) {
      record_failed_search(view, query, get_expansion_count() - earlier_expansion_count);
      break;
    }
    Path path = describe_path(view, query, result->edges);
    // A search that has fallen back to the least delay no longer tracks the metric.
    if (query.max_metric && path.metric > *query.max_metric) {
      break;
    }
    if (!query.limits_path_length || path.delay <= get_max_path_delay(path.edges.size())) {
      return path;
    }
  }
  return std::nullopt;
}

const std::vector<EdgeIndex>* PathFinder::find_blocking_cut(const BandwidthView& view,
                                                            const PathQuery& query) {
  const std::vector<EdgeIndex>* edges =
      query.source == kNoNode || query.destination == kNoNode ? nullptr : cuts_->find_cut(view, query);
  record_other_search(edges != nullptr ? edges->size() / kEdgeTestsPerUnit : 0);
  return edges;
}

// The cut of a query with restrictions, or from another source, would rarely block a later one.
void PathFinder::record_failed_search(const BandwidthView& view, const PathQuery& query,
                                      std::uint64_t expansion_count) {
  if (expansion_count >= kMinRecordedExpansionCount && view.get_graph().get_node(query.source).id == home_ &&
      query.constraints == nullptr && query.diverse_links.empty() && query.excluded_nodes.empty() &&
      !query.max_metric) {
    record_blocking_cut(view, query);
  }
}

void PathFinder::record_blocking_cut(const BandwidthView& view, const PathQuery& query) {
  record_other_search(kNodeVisitUnits * cuts_->record_cut(view, query));
}

std::uint64_t PathFinder::get_least_metric(NodeIndex node) {
  return bounds_->get_home_distance(node);
}

std::uint64_t PathFinder::get_expansion_count() const {
  return search_->get_expansion_count();
}

std::uint64_t PathFinder::get_effort() const {
  return search_->get_effort();
}

std::uint64_t PathFinder::get_truncation_count() const {
  return search_->get_truncation_count();
}

void PathFinder::record_truncation() {
  search_->record_truncation();
}

void PathFinder::record_other_search(std::uint64_t expansion_count) {
  if (budget_ != nullptr) {
    budget_->charge(expansion_count);
  }
}

void PathFinder::charge_new_expansions() {
  const std::uint64_t expansion_count = get_expansion_count() + bounds_->get_table_expansion_count();
  record_other_search(expansion_count - std::exchange(charged_expansion_count_, expansion_count));
}

}  // namespace pomona

#include "core/paths/explicit_route.h"

#include <algorithm>
#include <array>

namespace pomona {
namespace {

// Branches are expanded in order of cost up to this count, and then depth-first, which reaches a simple path
// in fewer steps.
constexpr std::size_t kMaxBestFirstBranchCount = 64;
constexpr std::size_t kMaxRouteBranchCount = 256;
constexpr std::uint64_t kMaxBestFirstEffort = kMaxSearchEffort / 4;

struct RouteBranch {
  std::vector<SegmentBan> bans;
  SearchResult result;
};

// Returns the two visits of the first node that `edges` enter again.
std::optional<std::array<SegmentBan, 2>> find_repeated_node(const SearchRequest& request,
                                                            const EdgeList& edges) {
  std::vector<SegmentBan> visits;
  std::size_t segment = 0;
  for (const EdgeIndex edge : edges) {
    const SegmentBan visit{request.view.get_graph().get_edge(edge).to, segment};
    const auto earlier = std::ranges::find(visits, visit.node, &SegmentBan::node);
    if (earlier != visits.end()) {
      return std::array{*earlier, visit};
    }
    visits.push_back(visit);
    segment += visit.node == request.waypoints[segment].node ? 1 : 0;
  }
  return std::nullopt;
}

}  // namespace

std::optional<WaypointList> resolve_waypoints(const Graph& graph, const PathQuery& query) {
  const std::vector<ResolvedHop>& hops = get_constraints(query).explicit_hops;
  if (hops.size() > kMaxConstraintListSize) {
    return std::nullopt;
  }
  WaypointList waypoints;
  const auto append_waypoint = [&](NodeIndex node, bool is_strict) {
    const bool is_valid =
        node != kNoNode && node != query.source && std::ranges::count(waypoints, node, &Waypoint::node) == 0;
    waypoints.push_back({node, is_strict});
    return is_valid;
  };
  for (const ResolvedHop& hop : hops) {
    if (!append_waypoint(graph.find_node(hop.router), hop.is_strict)) {
      return std::nullopt;
    }
  }
  const bool ends_at_destination = !waypoints.empty() && waypoints.back().node == query.destination;
  if (!ends_at_destination && !append_waypoint(query.destination, false)) {
    return std::nullopt;
  }
  return waypoints;
}

// Conflict-based search: where two segments share a node, a simple path avoids it in one or in the other.
std::optional<SearchResult> find_explicit_route(LabelSearch& search, const SearchRequest& request) {
  std::vector<RouteBranch> branches;
  const auto add_branch = [&](std::vector<SegmentBan> bans) {
    SearchRequest restricted = request;
    restricted.bans = bans;
    if (auto result = search.run_search(restricted)) {
      branches.push_back({std::move(bans), std::move(*result)});
    }
  };
  const std::uint64_t first_effort = search.get_effort();
  add_branch({});

  for (std::size_t branch_count = 0; !branches.empty(); ++branch_count) {
    const bool is_best_first =
        branch_count < kMaxBestFirstBranchCount && search.get_effort() - first_effort < kMaxBestFirstEffort;
    const auto best = std::ranges::min_element(branches, {}, [&](const RouteBranch& branch) {
      return std::pair(is_best_first ? 0 : -std::ssize(branch.bans), branch.result.cost);
    });
    RouteBranch branch = std::move(*best);
    branches.erase(best);
    const auto visits = find_repeated_node(request, branch.result.edges);
    if (!visits) {
      return std::move(branch.result);
    }
    // Past the limits, the open branches are still examined, but get no children.
    if (branch_count < kMaxRouteBranchCount && search.get_effort() < request.effort_limit) {
      for (const SegmentBan& visit : *visits) {
        std::vector<SegmentBan> bans = branch.bans;
        bans.push_back(visit);
        add_branch(std::move(bans));
      }
    } else {
      search.record_truncation();
    }
  }
  return std::nullopt;
}

}  // namespace pomona

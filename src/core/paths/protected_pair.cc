#include "core/paths/protected_pair.h"

#include <fmt/format.h>

#include <deque>
#include <set>

#include "core/paths/diverse_pair.h"
#include "core/paths/edge_filter.h"
#include "core/paths/explicit_route.h"
#include "core/paths/failure_explanation.h"
#include "core/paths/path_check.h"
#include "core/paths/suurballe.h"

namespace pomona {
namespace {

// A query that also avoids further risks.
class RestrictedQuery : public PathQuery {
 public:
  RestrictedQuery(const PathQuery& query, Risks risks) : PathQuery(query), risks_(std::move(risks)) {
    std::ranges::copy(diverse_links, std::back_inserter(risks_.links));
    std::ranges::copy(diverse_srlgs, std::back_inserter(risks_.srlgs));
    std::ranges::copy(diverse_routers, std::back_inserter(risks_.routers));
    diverse_links = risks_.links;
    diverse_srlgs = risks_.srlgs;
    diverse_routers = risks_.routers;
  }
  RestrictedQuery(const RestrictedQuery&) = delete;
  RestrictedQuery& operator=(const RestrictedQuery&) = delete;

 private:
  Risks risks_;
};

// Returns one Risks for each element of `risks`.
std::vector<Risks> split_risks(const Risks& risks) {
  std::vector<Risks> elements;
  std::ranges::for_each(risks.routers, [&](NodeIndex router) { elements.push_back({.routers = {router}}); });
  std::ranges::for_each(risks.links, [&](LinkId link) { elements.push_back({.links = {link}}); });
  std::ranges::for_each(risks.srlgs, [&](GroupId srlg) { elements.push_back({.srlgs = {srlg}}); });
  return elements;
}

// Returns up to `max_count` elements of `candidates` without which `query` has no path.
std::vector<Risks> list_unavoidable_risks(PathFinder& finder, const BandwidthView& view,
                                          const PathQuery& query, const Risks& candidates,
                                          std::size_t max_count) {
  std::vector<Risks> risks;
  for (Risks& risk : split_risks(candidates)) {
    if (risks.size() < max_count && !finder.find_path(view, RestrictedQuery(query, risk))) {
      risks.push_back(std::move(risk));
    }
  }
  return risks;
}

// Returns what `path` shares with the path that overlaps it on the fewest links.
Risks find_least_overlap(PathFinder& finder, const BandwidthView& view, PathQuery query, const Path& path) {
  const RiskSet risks(collect_risks(view.get_graph(), path.edges, Diversity::kNode));
  query.preferably_diverse_routers = {};
  return list_shared_risks(view.get_graph(), path.edges,
                           finder.find_path(view, query, &risks).value_or(path).edges);
}

// Each step costs more than the one before, and few queries need it.
std::optional<std::pair<Path, Path>> search_pair(PathFinder& finder, const BandwidthView& view,
                                                 const PathQuery& query) {
  // Both paths would pass a transit router of explicit_hops.
  if (const auto waypoints = resolve_waypoints(view.get_graph(), query); waypoints && waypoints->size() > 1) {
    return std::nullopt;
  }
  std::optional<Path> best_path = finder.find_path(view, query);
  if (!best_path) {
    return std::nullopt;
  }
  if (std::optional<Path> second = find_disjoint_path(finder, view, query, best_path->edges)) {
    return std::pair(std::move(*best_path), std::move(*second));
  }
  finder.record_other_search(3 * view.get_graph().get_nodes().size());
  const auto paths = find_node_disjoint_paths(view, query);
  if (!paths) {
    return std::nullopt;
  }
  const auto& [first, second] = *paths;
  const Risks shared = list_shared_risks(view.get_graph(), first, second);
  if (shared.srlgs.empty() && shared.links.empty() && !check_path(view, query, first) &&
      !check_path(view, query, second)) {
    return std::pair(describe_path(view, query, first), describe_path(view, query, second));
  }
  if (!list_unavoidable_risks(finder, view, query, shared, 1).empty()) {
    return std::nullopt;
  }
  return find_diverse_pair(finder, view, query, query, Diversity::kNode);
}

// A pair that preempts on fewer edges lacks one of the edges on which `best_pair` does, so each branch
// excludes one.
void reduce_preemption(PathFinder& finder, const BandwidthView& view, const PathQuery& query,
                       std::pair<Path, Path>& best_pair) {
  constexpr std::size_t kMaxPreemptionBranches = 64;
  const EdgeFilter filter(view, query);
  const auto list_preempting_edges = [&](const std::pair<Path, Path>& pair) {
    std::vector<EdgeIndex> edges;
    for (const Path* path : {&pair.first, &pair.second}) {
      std::ranges::copy_if(path->edges, std::back_inserter(edges),
                           [&](EdgeIndex edge) { return filter.assess_edge(edge).needs_preemption; });
    }
    return edges;
  };
  std::deque<std::set<EdgeIndex>> branches;  // Appending keeps references valid.
  const auto add_branches = [&](const std::set<EdgeIndex>& parent, std::span<const EdgeIndex> edges) {
    for (const EdgeIndex edge : edges) {
      std::set<EdgeIndex> branch = parent;
      branch.insert(edge);
      if (branches.size() < kMaxPreemptionBranches && std::ranges::count(branches, branch) == 0) {
        branches.push_back(std::move(branch));
      }
    }
  };
  std::vector<EdgeIndex> best_edges = list_preempting_edges(best_pair);
  add_branches({}, best_edges);
  const std::uint64_t effort_limit = finder.get_effort() + kMaxSearchEffort;
  // The caller has found no pair without preemption.
  for (std::size_t index = 0;
       index < branches.size() && best_edges.size() > 1 && finder.get_effort() < effort_limit; ++index) {
    const std::set<EdgeIndex>& branch = branches[index];
    std::vector<EdgeIndex> excluded_edges(branch.begin(), branch.end());
    std::ranges::copy(query.excluded_edges, std::back_inserter(excluded_edges));
    PathQuery restricted = query;
    restricted.excluded_edges = excluded_edges;
    if (auto pair = search_pair(finder, view, restricted)) {
      std::vector<EdgeIndex> edges = list_preempting_edges(*pair);
      add_branches(branch, edges);
      if (edges.size() < best_edges.size()) {
        best_pair = std::move(*pair);
        best_edges = std::move(edges);
      }
    }
  }
}

std::string describe_risk(const Graph& graph, const Risks& risk, const Path& path,
                          const SrlgNamer& get_srlg_name) {
  if (!risk.routers.empty()) {
    return fmt::format("router {}", graph.get_router_name(risk.routers.front()));
  }
  const RiskSet set(risk);
  const EdgeIndex edge =
      *std::ranges::find_if(path.edges, [&](EdgeIndex own) { return set.covers_edge(graph, own); });
  return risk.links.empty() ? "SRLG " + get_srlg_name(edge, risk.srlgs.front())
                            : fmt::format("link {}", graph.get_link_name(edge));
}

}  // namespace

std::optional<Path> find_disjoint_path(PathFinder& finder, const BandwidthView& view, const PathQuery& query,
                                       std::span<const EdgeIndex> other) {
  return finder.find_path(view,
                          RestrictedQuery(query, collect_risks(view.get_graph(), other, Diversity::kNode)));
}

std::optional<ProtectedPair> find_protected_pair(PathFinder& finder, const BandwidthView& view,
                                                 const PathQuery& query) {
  auto pair = search_pair(finder, view, query);
  if (!pair) {
    return std::nullopt;
  }
  if (pair->first.is_drained || pair->second.is_drained) {
    PathQuery undrained = query;
    undrained.allows_drained = undrained.allows_credited_drained = false;
    pair = search_pair(finder, view, undrained).value_or(*pair);
  }
  if (query.level == AdmissionLevel::kPreempt) {
    reduce_preemption(finder, view, query, *pair);
  }
  return make_protected_pair(std::move(pair->first), std::move(pair->second));
}

ProtectedPair make_protected_pair(Path first, Path second) {
  const auto get_rank = [](const Path& path) {
    return std::tie(path.is_drained, path.is_congested, path.metric);
  };
  if (get_rank(second) < get_rank(first)) {
    std::swap(first, second);
  }
  return {std::move(first), std::move(second)};
}

std::optional<ProtectedPair> find_pair_for_optional_move(PathFinder& finder, const BandwidthView& view,
                                                         const PathQuery& query,
                                                         std::span<const EdgeIndex> standby_edges) {
  std::vector<EdgeIndex> excluded_edges;
  std::ranges::copy_if(standby_edges, std::back_inserter(excluded_edges), [&](EdgeIndex index) {
    const Edge& edge = view.get_graph().get_edge(index);
    // The record may not count the standby yet.
    const Mbps free_mbps =
        std::min<Mbps>(view.get_free_mbps(index),
                       view.get_graph().get_details(index).reservable_mbps - query.bandwidth_mbps);
    return edge.is_unstable || free_mbps + edge.congestion_offset_mbps < 0;
  });
  std::optional<ProtectedPair> pair = find_protected_pair(finder, view, query);
  if (!pair || std::ranges::find_first_of(pair->active.edges, excluded_edges) == pair->active.edges.end()) {
    return pair;
  }
  std::ranges::copy(query.excluded_edges, std::back_inserter(excluded_edges));
  PathQuery active_query = query;
  active_query.excluded_edges = excluded_edges;
  auto paths = find_diverse_pair(finder, view, active_query, query, Diversity::kNode);
  return paths ? std::optional(ProtectedPair{std::move(paths->first), std::move(paths->second)})
               : std::nullopt;
}

Risks find_unavoidable_risk(PathFinder& finder, const BandwidthView& view, const PathQuery& query) {
  const std::optional<Path> path = finder.find_path(view, query);
  std::vector<Risks> risks =
      path ? list_unavoidable_risks(finder, view, query, find_least_overlap(finder, view, query, *path), 1)
           : std::vector<Risks>();
  return risks.empty() ? Risks() : std::move(risks.front());
}

Reason explain_missing_pair(PathFinder& finder, const BandwidthView& view, PathQuery query,
                            const SrlgNamer& get_srlg_name) {
  const Graph& graph = view.get_graph();
  // If the topology alone rules out a pair, neither reservations nor drains are the reason.
  PathQuery empty_network = query;
  empty_network.level = AdmissionLevel::kEmptyNetwork;
  empty_network.allows_drained = true;
  if (finder.find_path(view, empty_network) && !search_pair(finder, view, empty_network)) {
    query = empty_network;
  }
  const std::optional<Path> path = finder.find_path(view, query);
  if (!path) {
    return explain_failure(finder, view, query);
  }
  const Risks overlap = find_least_overlap(finder, view, query, *path);
  std::vector<Risks> risks = list_unavoidable_risks(finder, view, query, overlap, kMaxBlockingLinks);
  // With SRLGs or bounds, every two paths may share something although no element is on all paths.
  const bool is_unavoidable = !risks.empty();
  Reason reason = explain_failure(
      finder, view,
      RestrictedQuery(query,
                      is_unavoidable ? risks.front() : collect_risks(graph, path->edges, Diversity::kNode)));
  if (!is_unavoidable) {
    risks = split_risks(overlap);
    risks.resize(std::min(risks.size(), kMaxBlockingLinks));
  }
  if (risks.empty()) {
    return reason;  // The TED has changed since the search.
  }
  std::vector<std::string> names(risks.size());
  std::ranges::transform(risks, names.begin(),
                         [&](const Risks& risk) { return describe_risk(graph, risk, *path, get_srlg_name); });
  const std::string detail = reason.code == ReasonCode::kDiversity ? "" : "; otherwise " + reason.message;
  reason.message = fmt::format("the active and the standby path from {} to {} would share {}{}{}",
                               graph.get_router_name(query.source), graph.get_router_name(query.destination),
                               fmt::join(names, ", "), is_unavoidable ? "" : ", or other elements", detail);
  return reason;
}

}  // namespace pomona

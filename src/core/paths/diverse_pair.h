// Paths that share no link and no SRLG, and on request no transit router.
#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "core/paths/path_finder.h"

namespace pomona {

// Includes the transit routers for Diversity::kNode.
Risks collect_risks(const Graph& graph, std::span<const EdgeIndex> edges,
                    Diversity diversity = Diversity::kLink);

// Returns the risks that both paths have, transit routers included, in the order of `first`.
Risks list_shared_risks(const Graph& graph, std::span<const EdgeIndex> first,
                        std::span<const EdgeIndex> second);

// Returns nullopt if the paths share a link or an SRLG.
std::optional<Diversity> assess_diversity(const Graph& graph, std::span<const EdgeIndex> first,
                                          std::span<const EdgeIndex> second);

// Returns a path for each query such that the two share no link and no SRLG, also where the best path of one
// leaves none for the other. With SRLGs the problem is NP-complete, so the number of searches is bounded.
std::optional<std::pair<Path, Path>> find_diverse_pair(PathFinder& finder, const BandwidthView& view,
                                                       const PathQuery& first, const PathQuery& second,
                                                       Diversity diversity = Diversity::kLink);

// How a partner of a diverse set searches for a new path.
struct PartnerQuery {
  PathQuery query;
  std::vector<std::size_t>
      diverse_indexes;  // The other partners from whose new paths its own must be diverse.
  std::vector<std::size_t> node_diverse_indexes;  // Those of them with which it may share no transit router.
  bool may_follow = false;  // It may move after other partners, onto the bandwidth that they release.
};

struct DiverseSet {
  Path first;
  std::vector<std::pair<std::size_t, Path>> partner_paths;  // By partner index, for the partners that move.
  std::size_t follower_count = 0;  // The last of `partner_paths`, which fit only once the others have moved.
  std::optional<Path> standby;     // Of the same tunnel as `first`.
};

// The same for any number of partners. Returns a path for `first`, and a new path for each partner whose
// entry in `present_paths` is empty or shares a risk with that path. The new paths fit their links together.
// The result of `make_query`, which takes a partner index, must stay valid until its next call.
// `diversities` has what each partner requires of the first path, or is empty for Diversity::kLink.
std::optional<DiverseSet> find_diverse_set(PathFinder& finder, const BandwidthView& view,
                                           const PathQuery& first,
                                           std::span<const std::span<const EdgeIndex>> present_paths,
                                           const std::function<PartnerQuery(std::size_t)>& make_query,
                                           std::span<const Diversity> diversities = {});

// The same for a protected tunnel: the partners keep clear of both `first` and `standby`.
std::optional<DiverseSet> find_protected_diverse_set(
    PathFinder& finder, const BandwidthView& view, const PathQuery& query,
    std::span<const std::span<const EdgeIndex>> present_paths,
    const std::function<PartnerQuery(std::size_t)>& make_query, std::span<const Diversity> diversities);

// Returns the end of the message of a refusal, if a diverse set exists only once the tunnel and its partners
// have released their present paths.
std::string describe_impossible_swap(std::string_view partner_name);

}  // namespace pomona

#include "core/paths/diverse_pair.h"

#include <algorithm>
#include <array>
#include <deque>

namespace pomona {
namespace {

constexpr std::size_t kMaxBranchCount = 128;
constexpr std::uint64_t kMaxExpansionCount = 150'000;

// The risks that each of the two paths must avoid.
using Branch = std::array<Risks, 2>;

template <typename Id>
std::optional<Id> find_common(std::span<const Id> first, std::span<const Id> second) {
  const auto common = std::ranges::find_first_of(first, second);
  return common == first.end() ? std::nullopt : std::optional(*common);
}

Risks copy_risks(const PathQuery& query) {
  return {{query.diverse_links.begin(), query.diverse_links.end()},
          {query.diverse_srlgs.begin(), query.diverse_srlgs.end()}};
}

PathQuery avoid_risks(PathQuery query, const Risks& risks) {
  query.diverse_links = risks.links;
  query.diverse_srlgs = risks.srlgs;
  return query;
}

}  // namespace

Risks collect_risks(const Graph& graph, std::span<const EdgeIndex> edges) {
  Risks risks;
  for (const EdgeIndex edge : edges) {
    risks.links.push_back(graph.get_details(edge).link);
    for (const GroupId srlg : graph.get_srlgs(edge)) {
      if (std::ranges::count(risks.srlgs, srlg) == 0) {
        risks.srlgs.push_back(srlg);
      }
    }
  }
  return risks;
}

// Conflict-based search. The second path shares as little as it can with the first, so a risk that it still
// shares is a real conflict, and every solution avoids that risk in one path or in the other.
std::optional<std::pair<Path, Path>> find_diverse_pair(PathFinder& finder, const BandwidthView& view,
                                                       const PathQuery& first, const PathQuery& second) {
  const Graph& graph = view.get_graph();
  const std::uint64_t expansion_limit = finder.get_expansion_count() + kMaxExpansionCount;
  std::deque<Branch> branches{{copy_risks(first), copy_risks(second)}};
  for (std::size_t branch_count = 0;
       !branches.empty() && branch_count < kMaxBranchCount && finder.get_expansion_count() < expansion_limit;
       ++branch_count) {
    const Branch branch = std::move(branches.front());
    branches.pop_front();
    auto first_path = finder.find_path(view, avoid_risks(first, branch[0]));
    if (!first_path) {
      continue;
    }
    const Risks first_risks = collect_risks(graph, first_path->edges);
    auto second_path = finder.find_path(view, avoid_risks(second, branch[1]), &first_risks);
    if (!second_path) {
      continue;
    }
    const Risks second_risks = collect_risks(graph, second_path->edges);
    const auto shared_srlg = find_common<GroupId>(first_risks.srlgs, second_risks.srlgs);
    const auto shared_link = find_common<LinkId>(first_risks.links, second_risks.links);
    if (!shared_srlg && !shared_link) {
      return std::pair(std::move(*first_path), std::move(*second_path));
    }
    for (std::size_t side = 0; side < branch.size(); ++side) {
      Risks& avoided = branches.emplace_back(branch)[side];
      if (shared_srlg) {
        avoided.srlgs.push_back(*shared_srlg);
      } else {
        avoided.links.push_back(*shared_link);
      }
    }
  }
  return std::nullopt;
}

}  // namespace pomona

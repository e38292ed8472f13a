#include "core/paths/diverse_pair.h"

#include <algorithm>
#include <array>
#include <deque>

#include "core/paths/edge_filter.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxBranchCount = 128;

// The risks that each of the two paths must avoid.
using Branch = std::array<Risks, 2>;

template <typename Id>
std::optional<Id> find_common(const std::vector<Id>& first, const RiskSet& second) {
  const auto common = std::ranges::find_if(first, [&](Id risk) { return second.contains(risk); });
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
  absl::flat_hash_set<GroupId> known_srlgs;
  for (const EdgeIndex edge : edges) {
    risks.links.push_back(graph.get_details(edge).link);
    for (const GroupId srlg : graph.get_srlgs(edge)) {
      if (known_srlgs.insert(srlg).second) {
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
  std::uint64_t effort_limit = finder.get_effort() + kMaxSearchEffort;
  const auto get_remaining_effort = [&] {
    return effort_limit - std::min(effort_limit, finder.get_effort());
  };
  const auto find_path = [&](const PathQuery& query, const Risks& avoided, const RiskSet* discouraged) {
    // Copying and hashing the risks counts too.
    effort_limit -=
        std::min(get_remaining_effort(), 2 * kEdgeEffort * (avoided.links.size() + avoided.srlgs.size()));
    return finder.find_path(view, avoid_risks(query, avoided), discouraged, get_remaining_effort());
  };
  std::deque<Branch> branches{{copy_risks(first), copy_risks(second)}};
  for (std::size_t branch_count = 0;
       !branches.empty() && branch_count < kMaxBranchCount && get_remaining_effort() > 0; ++branch_count) {
    const Branch branch = std::move(branches.front());
    branches.pop_front();
    auto first_path = find_path(first, branch[0], nullptr);
    if (!first_path) {
      continue;
    }
    const Risks first_risks = collect_risks(graph, first_path->edges);
    const RiskSet discouraged(first_risks.links, first_risks.srlgs);
    auto second_path = find_path(second, branch[1], &discouraged);
    if (!second_path) {
      continue;
    }
    const Risks second_risks = collect_risks(graph, second_path->edges);
    const RiskSet second_set(second_risks.links, second_risks.srlgs);
    const auto shared_srlg = find_common(first_risks.srlgs, second_set);
    const auto shared_link = find_common(first_risks.links, second_set);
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
  if (!branches.empty()) {
    finder.record_truncation();
  }
  return std::nullopt;
}

}  // namespace pomona

// Compares find_diverse_set with an enumeration of all paths, on small random networks.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "core/paths/diverse_pair.h"
#include "core/paths/edge_filter.h"
#include "test_network.h"

namespace pomona {
namespace {

constexpr NodeIndex kNodeCount = 5;

// Router 0 has the first tunnel, and partners of which the first two may be diverse from each other.
class DiverseSetCase {
 public:
  explicit DiverseSetCase(std::uint32_t seed) : random_(seed) {
    are_partners_diverse_ = draw(3) == 0;
    for (std::size_t index = 0; index < 4; ++index) {
      queries_.push_back(
          {.source = 0, .destination = 1 + draw(kNodeCount - 1), .bandwidth_mbps = 30 + 10 * draw(5)});
      list_paths(queries_.back(), {}, candidates_.emplace_back());
      if (index > 0) {
        present_paths_.emplace_back(candidates_.back()[draw(candidates_.back().size())]);
        std::vector<Credit>& credits = credits_[index];
        for (const EdgeIndex edge : present_paths_.back()) {
          credits.push_back({edge, queries_.back().bandwidth_mbps});
        }
        queries_.back().credits = credits;
      }
    }
  }

  // Returns whether a solution exists.
  bool check_search() {
    const std::vector<std::span<const EdgeIndex>> present_paths(present_paths_.begin(), present_paths_.end());
    const auto set =
        find_diverse_set(network_.finder, network_.view, queries_[0], present_paths, [&](std::size_t index) {
          return PartnerQuery{queries_[index + 1],
                              std::vector<std::size_t>(are_partners_diverse_ && index == 1 ? 1 : 0)};
        });
    if (!set) {
      const bool has_solution = can_complete({});
      EXPECT_TRUE(!has_solution || network_.finder.get_truncation_count() > 0);
      return has_solution;
    }
    std::vector<EdgeList> paths{set->first.edges};
    paths.insert(paths.end(), present_paths_.begin(), present_paths_.end());
    for (const auto& [index, path] : set->partner_paths) {
      paths[index + 1] = path.edges;
    }
    EXPECT_TRUE(is_valid(paths));
    return true;
  }

 private:
  std::uint32_t draw(std::size_t count) { return static_cast<std::uint32_t>(random_() % count); }

  std::vector<TestLink> draw_links() {
    std::vector<TestLink> links;
    for (NodeIndex index = 0; index < 8; ++index) {
      const NodeIndex node = index % kNodeCount;
      links.push_back({.a = node,
                       .b = (node + 1 + (index < kNodeCount ? 0 : draw(kNodeCount - 1))) % kNodeCount,
                       .metric = 1 + draw(9),
                       .srlgs = {"s" + std::to_string(draw(14))}});
    }
    return links;
  }

  void list_paths(const PathQuery& query, EdgeList path, std::vector<EdgeList>& paths) const {
    const Graph& graph = network_.graph;
    const NodeIndex node = path.empty() ? query.source : graph.get_edge(path.back()).to;
    if (node == query.destination) {
      paths.push_back(path);
    } else if (std::ranges::none_of(path,
                                    [&](EdgeIndex edge) { return graph.get_edge(edge).from == node; })) {
      path.emplace_back();
      for (const EdgeIndex edge : graph.get_node(node).out_edges) {
        path.back() = edge;
        list_paths(query, path, paths);
      }
    }
  }

  [[nodiscard]] bool shares_risk(const EdgeList& first, const EdgeList& second) const {
    const Risks risks = collect_risks(network_.graph, first);
    const RiskSet set(risks.links, risks.srlgs);
    return std::ranges::any_of(second, [&](EdgeIndex edge) { return set.covers_edge(network_.graph, edge); });
  }

  // `paths` are those of the first tunnels. A partner moves exactly if it is in the way.
  [[nodiscard]] bool is_valid(const std::vector<EdgeList>& paths) const {
    std::map<EdgeIndex, Mbps> added_mbps;
    const auto must_move = [&](std::size_t index) {
      return shares_risk(paths[0], present_paths_[index - 1]);
    };
    for (std::size_t index = 1; index < paths.size(); ++index) {
      const EdgeList& present = present_paths_[index - 1];
      if (shares_risk(paths[0], paths[index]) || (!must_move(index) && paths[index] != present)) {
        return false;
      }
      for (const EdgeIndex edge : paths[index]) {
        added_mbps[edge] += std::ranges::count(present, edge) == 0 ? queries_[index].bandwidth_mbps : 0;
      }
    }
    return std::ranges::all_of(added_mbps, [](const auto& entry) { return entry.second <= 100; }) &&
           !(are_partners_diverse_ && paths.size() > 2 && must_move(1) && must_move(2) &&
             shares_risk(paths[1], paths[2]));
  }

  [[nodiscard]] bool can_complete(std::vector<EdgeList> paths) const {
    const std::size_t index = paths.size();
    paths.emplace_back();
    return index == queries_.size() ||
           std::ranges::any_of(candidates_[index], [&](const EdgeList& candidate) {
             paths.back() = candidate;
             return is_valid(paths) && can_complete(paths);
           });
  }

  std::mt19937 random_;
  TestNetwork network_{kNodeCount, draw_links()};
  bool are_partners_diverse_ = false;
  std::array<std::vector<Credit>, 4> credits_;
  std::vector<PathQuery> queries_;
  std::vector<std::vector<EdgeList>> candidates_;
  std::vector<EdgeList> present_paths_;
};

TEST(DiverseSetTest, IsValidAndIsFoundWheneverOneExists) {
  constexpr std::uint32_t kSeedCount = 3000;
  std::uint32_t solvable_count = 0;
  for (std::uint32_t seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    solvable_count += DiverseSetCase(seed).check_search() ? 1 : 0;
  }
  EXPECT_GT(solvable_count, kSeedCount / 10);
  EXPECT_LT(solvable_count, kSeedCount - 100);
}

}  // namespace
}  // namespace pomona

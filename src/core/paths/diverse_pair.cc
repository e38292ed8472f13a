#include "core/paths/diverse_pair.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <deque>

#include "core/paths/edge_filter.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxBranchCount = 128;
// The cost of making the query of each partner after the first.
constexpr std::uint64_t kPartnerEffort = 100;
// Stands for the first path among the partner indexes.
constexpr std::size_t kFirstIndex = SIZE_MAX;

// By partner index, the risks that a path must avoid beyond those of its query.
using Branch = absl::btree_map<std::size_t, Risks>;

// A further path cannot use any of `risk` while the paths of `indexes` do.
struct Conflict {
  Risks risk;
  std::vector<std::size_t> indexes;
};

void append_risks(Risks& risks, std::span<const LinkId> links, std::span<const GroupId> srlgs) {
  risks.links.insert(risks.links.end(), links.begin(), links.end());
  risks.srlgs.insert(risks.srlgs.end(), srlgs.begin(), srlgs.end());
}

// Returns the first SRLG of `risks` that `other` has too, or else the first such link.
std::optional<Risks> find_shared_risk(const Risks& risks, const RiskSet& other) {
  const auto is_shared = [&](auto risk) { return other.contains(risk); };
  if (const auto srlg = std::ranges::find_if(risks.srlgs, is_shared); srlg != risks.srlgs.end()) {
    return Risks{.srlgs = {*srlg}};
  }
  const auto link = std::ranges::find_if(risks.links, is_shared);
  return link == risks.links.end() ? std::nullopt : std::optional(Risks{.links = {*link}});
}

// Returns the links that several of `paths` use.
RiskSet collect_shared_links(const Graph& graph, std::span<const std::span<const EdgeIndex>> paths) {
  absl::flat_hash_map<EdgeIndex, std::size_t> path_counts;
  std::vector<LinkId> links;
  for (const std::span<const EdgeIndex> path : paths) {
    for (const EdgeIndex edge : path) {
      if (++path_counts[edge] == 2) {
        links.push_back(graph.get_details(edge).link);
      }
    }
  }
  return {links, {}};
}

// Conflict-based search. Each partner's path shares as little as it can with the paths before it, so a risk
// that it still shares is a real conflict, and every solution avoids that risk in one of the conflicting
// paths.
class DiverseSetSearch {
 public:
  DiverseSetSearch(PathFinder& finder, const BandwidthView& view,
                   std::span<const std::span<const EdgeIndex>> present_paths,
                   const std::function<PartnerQuery(std::size_t)>& make_query)
      : finder_(finder),
        view_(view),
        graph_(view.get_graph()),
        present_paths_(present_paths),
        make_query_(make_query) {}

  std::optional<DiverseSet> find_set(const PathQuery& first) {
    // A link that several partners use takes several moves.
    const RiskSet shared_links = collect_shared_links(graph_, present_paths_);
    for (std::size_t count = 0; !branches_.empty() && count < kMaxBranchCount && get_remaining_effort() > 0;
         ++count) {
      branch_ = std::move(branches_.front());
      branches_.pop_front();
      std::optional<Path> path =
          find_path(kFirstIndex, first, present_paths_.size() > 1 ? &shared_links : nullptr);
      if (path && place_partners(path->edges)) {
        return DiverseSet{std::move(*path), {new_paths_.begin(), new_paths_.end()}};
      }
    }
    if (!branches_.empty() || get_remaining_effort() == 0) {
      finder_.record_truncation();
    }
    return std::nullopt;
  }

 private:
  // The partners whose new paths add a reservation to an edge.
  struct EdgeUse {
    Mbps added_mbps = 0;
    std::vector<std::size_t> indexes;
  };

  [[nodiscard]] std::uint64_t get_remaining_effort() const {
    return effort_limit_ - std::min(effort_limit_, finder_.get_effort());
  }
  void charge_effort(std::uint64_t effort) { effort_limit_ -= std::min(get_remaining_effort(), effort); }

  std::optional<Path> find_path(std::size_t index, PathQuery query, const RiskSet* discouraged) {
    Risks avoided;
    append_risks(avoided, query.diverse_links, query.diverse_srlgs);
    if (const auto entry = branch_.find(index); entry != branch_.end()) {
      append_risks(avoided, entry->second.links, entry->second.srlgs);
    }
    query.diverse_links = avoided.links;
    query.diverse_srlgs = avoided.srlgs;
    // Copying and hashing the risks counts too.
    charge_effort(2 * kEdgeEffort * (avoided.links.size() + avoided.srlgs.size()));
    return finder_.find_path(view_, query, discouraged, get_remaining_effort());
  }

  // Returns whether every partner has a path beside `first_path`. Otherwise it queues the branches that may.
  bool place_partners(std::span<const EdgeIndex> first_path) {
    new_paths_.clear();
    edge_uses_.clear();
    const Risks first_risks = collect_risks(graph_, first_path);
    const RiskSet first_set(first_risks.links, first_risks.srlgs);
    const auto is_shared = [&](EdgeIndex edge) { return first_set.covers_edge(graph_, edge); };
    for (std::size_t index = 0; index < present_paths_.size(); ++index) {
      charge_effort(present_paths_[index].size());
      if ((present_paths_[index].empty() || std::ranges::any_of(present_paths_[index], is_shared)) &&
          !place_partner(index, first_risks)) {
        return false;
      }
    }
    return true;
  }

  bool place_partner(std::size_t index, const Risks& first_risks) {
    charge_effort(new_paths_.empty() ? 0 : kPartnerEffort + edge_uses_.size());
    if (get_remaining_effort() == 0) {
      return false;
    }
    const PartnerQuery partner = make_query_(index);
    const std::vector<Conflict> obstacles = list_obstacles(partner, first_risks);
    Risks discouraged;
    for (const Conflict& obstacle : obstacles) {
      append_risks(discouraged, obstacle.risk.links, obstacle.risk.srlgs);
    }
    const RiskSet discouraged_set(discouraged.links, discouraged.srlgs);
    std::optional<Path> path = find_path(index, partner.query, &discouraged_set);
    if (!path) {
      return false;
    }
    const Risks risks = collect_risks(graph_, path->edges);
    const RiskSet risk_set(risks.links, risks.srlgs);
    for (const Conflict& obstacle : obstacles) {
      if (const std::optional<Risks> risk = find_shared_risk(obstacle.risk, risk_set)) {
        for (const std::size_t other : obstacle.indexes) {
          add_branch(other, *risk);
        }
        add_branch(index, *risk);
        return false;
      }
    }
    for (const EdgeIndex edge : path->edges) {
      if (std::ranges::count(present_paths_[index], edge) == 0) {
        edge_uses_[edge].added_mbps += partner.query.bandwidth_mbps;
        edge_uses_[edge].indexes.push_back(index);
      }
    }
    new_paths_.emplace(index, std::move(*path));
    return true;
  }

  // Returns the risks that the paths found so far deny to `partner`, each with the paths that could give way.
  [[nodiscard]] std::vector<Conflict> list_obstacles(const PartnerQuery& partner,
                                                     const Risks& first_risks) const {
    std::vector<Conflict> obstacles{{first_risks, {kFirstIndex}}};
    for (const std::size_t other : partner.diverse_indexes) {
      if (const auto path = new_paths_.find(other); path != new_paths_.end()) {
        obstacles.push_back({collect_risks(graph_, path->second.edges), {other}});
      }
    }
    if (edge_uses_.empty()) {
      return obstacles;
    }
    const EdgeFilter filter(view_, partner.query);
    for (const auto& [edge, use] : edge_uses_) {
      if (filter.get_available_mbps(edge) - use.added_mbps < partner.query.bandwidth_mbps) {
        obstacles.push_back({{.links = {graph_.get_details(edge).link}}, use.indexes});
      }
    }
    return obstacles;
  }

  void add_branch(std::size_t index, const Risks& risk) {
    if (branches_.size() <= kMaxBranchCount) {
      append_risks(branches_.emplace_back(branch_)[index], risk.links, risk.srlgs);
    }
  }

  PathFinder& finder_;
  const BandwidthView& view_;
  const Graph& graph_;
  const std::span<const std::span<const EdgeIndex>> present_paths_;
  const std::function<PartnerQuery(std::size_t)>& make_query_;
  std::uint64_t effort_limit_ = finder_.get_effort() + kMaxSearchEffort;
  std::deque<Branch> branches_{Branch()};
  Branch branch_;
  absl::btree_map<std::size_t, Path> new_paths_;
  absl::btree_map<EdgeIndex, EdgeUse> edge_uses_;
};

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

std::optional<std::pair<Path, Path>> find_diverse_pair(PathFinder& finder, const BandwidthView& view,
                                                       const PathQuery& first, const PathQuery& second) {
  const std::span<const EdgeIndex> no_path;
  auto set =
      find_diverse_set(finder, view, first, {&no_path, 1}, [&](std::size_t) { return PartnerQuery{second}; });
  if (!set) {
    return std::nullopt;
  }
  return std::pair(std::move(set->first), std::move(set->partner_paths.front().second));
}

std::optional<DiverseSet> find_diverse_set(PathFinder& finder, const BandwidthView& view,
                                           const PathQuery& first,
                                           std::span<const std::span<const EdgeIndex>> present_paths,
                                           const std::function<PartnerQuery(std::size_t)>& make_query) {
  return DiverseSetSearch(finder, view, present_paths, make_query).find_set(first);
}

}  // namespace pomona

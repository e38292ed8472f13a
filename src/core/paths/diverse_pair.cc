#include "core/paths/diverse_pair.h"

#include <absl/container/btree_map.h>
#include <fmt/core.h>

#include <algorithm>
#include <deque>

#include "core/paths/best_values.h"
#include "core/paths/edge_filter.h"
#include "core/paths/protected_pair.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxBranchCount = 1024;
// The cost of making the query of each partner after the first.
constexpr std::uint64_t kPartnerEffort = 100;
// Stands for the first path among the partner indexes.
constexpr std::size_t kFirstIndex = SIZE_MAX;

// What a path must avoid beyond its query.
struct Exclusions {
  Risks risks;
  std::vector<EdgeIndex> edges;
};

struct Branch {
  absl::btree_map<std::size_t, Exclusions> exclusions;  // By partner index.
  std::optional<Path> first_path;                       // That of the parent branch, if it still applies.
};

void append_risks(Risks& risks, std::span<const LinkId> links, std::span<const GroupId> srlgs,
                  std::span<const NodeIndex> routers = {}) {
  risks.routers.insert(risks.routers.end(), routers.begin(), routers.end());
  risks.links.insert(risks.links.end(), links.begin(), links.end());
  risks.srlgs.insert(risks.srlgs.end(), srlgs.begin(), srlgs.end());
}

// Returns the first SRLG of `risks` that `other` has too, or else the first such router or link.
std::optional<Risks> find_shared_risk(const Risks& risks, const RiskSet& other) {
  const auto is_shared = [&](auto risk) { return other.contains(risk); };
  if (const auto srlg = std::ranges::find_if(risks.srlgs, is_shared); srlg != risks.srlgs.end()) {
    return Risks{.srlgs = {*srlg}};
  }
  if (const auto router = std::ranges::find_if(risks.routers, is_shared); router != risks.routers.end()) {
    return Risks{.routers = {*router}};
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

// Returns how many paths without a common link join the ends of `query`, whatever their bandwidth, up to
// `max_count`.
std::size_t count_disjoint_paths(const Graph& graph, const PathQuery& query, std::size_t max_count) {
  absl::flat_hash_set<EdgeIndex> used_edges;
  std::size_t count = 0;
  for (std::vector<EdgeIndex> tree_edges; count < max_count; ++count) {
    const auto add_hop = [&](std::int64_t hop_count, EdgeIndex edge) {
      return graph.get_edge(edge).is_usable && !used_edges.contains(edge) ? hop_count + 1 : kNotReached;
    };
    if (compute_best_values(graph, query.source, 0, add_hop, &tree_edges)[query.destination] == kNotReached) {
      break;
    }
    for (NodeIndex node = query.destination; node != query.source;
         node = graph.get_edge(tree_edges[node]).from) {
      if (used_edges.erase(graph.get_edge(tree_edges[node]).reverse) == 0) {
        used_edges.insert(tree_edges[node]);
      }
    }
  }
  return count;
}

// Returns the size of a set of partners that all end where `query` does, and must be diverse from each other.
std::size_t count_mutual_partners(const PathQuery& query, std::size_t partner_count,
                                  const std::function<PartnerQuery(std::size_t)>& make_query) {
  constexpr std::size_t kMaxComparedPartners = 8;
  std::vector<std::size_t> members;
  for (std::size_t index = 0; index < std::min(partner_count, kMaxComparedPartners); ++index) {
    const PartnerQuery partner = make_query(index);
    const auto is_diverse = [&](std::size_t member) {
      return std::ranges::count(partner.diverse_indexes, member) > 0;
    };
    if (partner.query.destination == query.destination && std::ranges::all_of(members, is_diverse)) {
      members.push_back(index);
    }
  }
  return members.size();
}

// Conflict-based search. Each partner's path shares as little as it can with the paths before it, so a risk
// that it still shares is a real conflict, and every solution avoids that risk in one of the conflicting
// paths.
class DiverseSetSearch {
 public:
  // With `has_standby`, the partner at index 0 is a second path of the first one's tunnel.
  DiverseSetSearch(PathFinder& finder, const BandwidthView& view,
                   std::span<const std::span<const EdgeIndex>> present_paths,
                   const std::function<PartnerQuery(std::size_t)>& make_query,
                   std::span<const Diversity> diversities, bool has_standby)
      : finder_(finder),
        view_(view),
        graph_(view.get_graph()),
        present_paths_(present_paths),
        make_query_(make_query),
        diversities_(diversities),
        has_standby_(has_standby) {}

  std::optional<DiverseSet> find_set(const PathQuery& first) {
    // A link that several partners use takes several moves.
    const RiskSet shared_links = collect_shared_links(graph_, present_paths_);
    for (std::size_t count = 0; !branches_.empty() && count < kMaxBranchCount && get_remaining_effort() > 0;
         ++count) {
      branch_ = std::move(branches_.front());
      branches_.pop_front();
      std::optional<Path>& path = branch_.first_path;
      if (!path) {
        path = find_path(kFirstIndex, first, present_paths_.size() > 1 ? &shared_links : nullptr);
      }
      if (path && place_partners(path->edges)) {
        DiverseSet set{std::move(*path), {new_paths_.begin(), new_paths_.end()}, followers_.size()};
        std::ranges::stable_partition(set.partner_paths, [this](const auto& entry) {
          return !std::ranges::binary_search(followers_, entry.first);
        });
        return set;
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

  // A path of the first tunnel. The arrays are by Diversity.
  struct OwnPath {
    std::size_t index;
    std::array<Risks, 2> risks;
    std::array<RiskSet, 2> risk_sets{RiskSet(risks.front()), RiskSet(risks.back())};
  };

  void add_own_path(std::size_t index, std::span<const EdgeIndex> edges) {
    own_paths_.push_back(
        {index, {collect_risks(graph_, edges), collect_risks(graph_, edges, Diversity::kNode)}});
  }

  [[nodiscard]] std::uint64_t get_remaining_effort() const {
    return effort_limit_ - std::min(effort_limit_, finder_.get_effort());
  }
  [[nodiscard]] Diversity get_diversity(std::size_t index) const {
    return diversities_.empty() ? Diversity::kLink : diversities_[index];
  }

  void charge_effort(std::uint64_t effort) { effort_limit_ -= std::min(get_remaining_effort(), effort); }

  std::optional<Path> find_path(std::size_t index, PathQuery query, const RiskSet* discouraged) {
    Risks avoided;
    std::vector<EdgeIndex> excluded_edges(query.excluded_edges.begin(), query.excluded_edges.end());
    append_risks(avoided, query.diverse_links, query.diverse_srlgs, query.diverse_routers);
    if (const auto entry = branch_.exclusions.find(index); entry != branch_.exclusions.end()) {
      append_risks(avoided, entry->second.risks.links, entry->second.risks.srlgs,
                   entry->second.risks.routers);
      std::ranges::copy(entry->second.edges, std::back_inserter(excluded_edges));
    }
    query.excluded_edges = excluded_edges;
    query.diverse_links = avoided.links;
    query.diverse_srlgs = avoided.srlgs;
    query.diverse_routers = avoided.routers;
    query.preferably_diverse_routers = {};  // They would hide the paths that share the least.
    // Copying and hashing the risks counts too.
    charge_effort(2 * kEdgeEffort * (avoided.links.size() + avoided.srlgs.size()));
    return finder_.find_path(view_, query, discouraged, get_remaining_effort());
  }

  // Returns whether every partner has a path beside `first_path`. Otherwise it queues the branches that may.
  bool place_partners(std::span<const EdgeIndex> first_path) {
    new_paths_.clear();
    edge_uses_.clear();
    own_paths_.clear();
    followers_.clear();
    released_mbps_.clear();
    add_own_path(kFirstIndex, first_path);
    for (std::size_t index = 0; index < present_paths_.size(); ++index) {
      charge_effort(present_paths_[index].size());
      const auto level = static_cast<std::size_t>(get_diversity(index));
      const auto is_shared = [&](EdgeIndex edge) {
        return std::ranges::any_of(own_paths_, [&](const OwnPath& own) {
          return own.risk_sets[level].covers_edge(graph_, edge,
                                                  graph_.get_edge(present_paths_[index].back()).to);
        });
      };
      if ((present_paths_[index].empty() || std::ranges::any_of(present_paths_[index], is_shared)) &&
          !place_partner(index, /*is_follower=*/false)) {
        return false;
      }
      if (index == 0 && has_standby_) {
        add_own_path(index, new_paths_.at(index).edges);
      }
    }
    return std::ranges::all_of(
        followers_, [this](std::size_t index) { return place_partner(index, /*is_follower=*/true); });
  }

  // Whether `query` lacks bandwidth on the present path of another partner.
  bool lacks_partner_bandwidth(const PathQuery& query) {
    const EdgeFilter filter(view_, query);
    return std::ranges::any_of(present_paths_, [&](std::span<const EdgeIndex> path) {
      charge_effort(kEdgeEffort * path.size());
      return std::ranges::any_of(path, [&](EdgeIndex edge) {
        return filter.assess_edge(edge).rejection == ReasonCode::kInsufficientBandwidth;
      });
    });
  }

  // Returns the credits of `query`, together with what the partners that move first release.
  [[nodiscard]] std::vector<Credit> add_released_credits(const PathQuery& query) const {
    std::vector<Credit> credits(query.credits.begin(), query.credits.end());
    for (const auto& [edge, bandwidth_mbps] : released_mbps_) {
      if (!is_drained(graph_, graph_.get_edge(edge), query.destination)) {
        credits.push_back({edge, bandwidth_mbps, query.priority});
      }
    }
    return credits;
  }

  // In each new branch, a partner that moves also leaves an edge on which `follower_query` lacks bandwidth.
  void add_release_branches(const PathQuery& follower_query) {
    const EdgeFilter filter(view_, follower_query);
    for (const auto& [index, path] : new_paths_) {
      for (const EdgeIndex edge : path.edges) {
        if (std::ranges::count(present_paths_[index], edge) > 0 &&
            filter.assess_edge(edge).rejection == ReasonCode::kInsufficientBandwidth) {
          add_branches({}, index, {.edges = {edge}});
        }
      }
    }
  }

  // Returns true if the partner becomes a follower, because other moves may give it a path.
  bool handle_missing_path(std::size_t index, const PartnerQuery& partner, bool is_follower) {
    if (is_follower) {
      add_release_branches(partner.query);
    } else if (partner.may_follow && lacks_partner_bandwidth(partner.query)) {
      followers_.push_back(index);
      return true;
    }
    // The partner can only stay. With no other partner to move, the caller has tried that.
    if (present_paths_.size() > 1 && !present_paths_[index].empty()) {
      const Risks risks = collect_risks(graph_, present_paths_[index], get_diversity(index));
      if (has_standby_) {
        append_risks(branch_.exclusions[0].risks, risks.links, risks.srlgs, risks.routers);
      }
      add_branches({}, kFirstIndex, {.risks = risks});
    }
    return false;
  }

  bool place_partner(std::size_t index, bool is_follower) {
    charge_effort(new_paths_.empty() ? 0 : kPartnerEffort + edge_uses_.size());
    if (get_remaining_effort() == 0) {
      return false;
    }
    PartnerQuery partner = make_query_(index);
    const std::vector<Credit> credits =
        is_follower ? add_released_credits(partner.query) : std::vector<Credit>();
    partner.query.credits = is_follower ? credits : partner.query.credits;
    // The paths from which this one must be diverse, and the edges that the other new paths have filled.
    std::vector<std::pair<std::size_t, Risks>> obstacles;
    obstacles.reserve(own_paths_.size() + partner.diverse_indexes.size());
    for (const OwnPath& own : own_paths_) {
      obstacles.emplace_back(own.index, own.risks[static_cast<std::size_t>(get_diversity(index))]);
    }
    for (const std::size_t other : partner.diverse_indexes) {
      if (const auto path = new_paths_.find(other); path != new_paths_.end()) {
        const bool is_node_diverse = std::ranges::count(partner.node_diverse_indexes, other) > 0;
        obstacles.emplace_back(other, collect_risks(graph_, path->second.edges,
                                                    is_node_diverse ? Diversity::kNode : Diversity::kLink));
      }
    }
    Risks discouraged;
    for (const auto& [other, risks] : obstacles) {
      append_risks(discouraged, risks.links, risks.srlgs, risks.routers);
    }
    const std::vector<EdgeIndex> full_edges = list_full_edges(partner.query);
    append_risks(discouraged, collect_risks(graph_, full_edges).links, {});
    const RiskSet discouraged_set(discouraged);
    std::optional<Path> path = find_path(index, partner.query, &discouraged_set);
    if (!path) {
      return handle_missing_path(index, partner, is_follower);
    }
    const RiskSet risk_set(collect_risks(graph_, path->edges, Diversity::kNode));
    for (const auto& [other, other_risks] : obstacles) {
      if (const std::optional<Risks> risk = find_shared_risk(other_risks, risk_set)) {
        add_branches({other}, index, {.risks = *risk});
        return false;
      }
    }
    if (const auto edge = std::ranges::find_first_of(path->edges, full_edges); edge != path->edges.end()) {
      add_branches(edge_uses_[*edge].indexes, index, {.edges = {*edge}});
      return false;
    }
    for (const EdgeIndex edge : path->edges) {
      if (std::ranges::count(present_paths_[index], edge) == 0) {
        edge_uses_[edge].added_mbps += partner.query.bandwidth_mbps;
        edge_uses_[edge].indexes.push_back(index);
      }
    }
    for (const EdgeIndex edge : present_paths_[index]) {
      if (!is_follower && std::ranges::count(path->edges, edge) == 0) {
        released_mbps_[edge] += partner.query.bandwidth_mbps;
      }
    }
    new_paths_.emplace(index, std::move(*path));
    return true;
  }

  [[nodiscard]] std::vector<EdgeIndex> list_full_edges(const PathQuery& query) const {
    std::vector<EdgeIndex> edges;
    if (!edge_uses_.empty()) {
      const EdgeFilter filter(view_, query);
      for (const auto& [edge, use] : edge_uses_) {
        if (filter.get_available_mbps(edge) - use.added_mbps < query.bandwidth_mbps) {
          edges.push_back(edge);
        }
      }
    }
    return edges;
  }

  // In each new branch, one of `indexes` or `last_index` gives up the element in `conflict`.
  void add_branches(std::vector<std::size_t> indexes, std::size_t last_index, const Exclusions& conflict) {
    indexes.push_back(last_index);
    for (std::size_t count = 0; count < indexes.size() && branches_.size() <= kMaxBranchCount; ++count) {
      Branch& branch = branches_.emplace_back(branch_);
      if (indexes[count] == kFirstIndex) {
        branch.first_path.reset();
      }
      Exclusions& exclusions = branch.exclusions[indexes[count]];
      append_risks(exclusions.risks, conflict.risks.links, conflict.risks.srlgs, conflict.risks.routers);
      std::ranges::copy(conflict.edges, std::back_inserter(exclusions.edges));
    }
  }

  PathFinder& finder_;
  const BandwidthView& view_;
  const Graph& graph_;
  const std::span<const std::span<const EdgeIndex>> present_paths_;
  const std::function<PartnerQuery(std::size_t)>& make_query_;
  const std::span<const Diversity> diversities_;
  const bool has_standby_;
  std::uint64_t effort_limit_ = finder_.get_effort() + kMaxSearchEffort;
  std::deque<Branch> branches_{Branch()};
  Branch branch_;
  std::vector<OwnPath> own_paths_;
  absl::btree_map<std::size_t, Path> new_paths_;
  absl::btree_map<EdgeIndex, EdgeUse> edge_uses_;
  std::vector<std::size_t> followers_;              // In ascending order.
  absl::btree_map<EdgeIndex, Mbps> released_mbps_;  // By the other partners that move.
};

}  // namespace

Risks collect_risks(const Graph& graph, std::span<const EdgeIndex> edges, Diversity diversity) {
  Risks risks;
  absl::flat_hash_set<GroupId> known_srlgs;
  for (const EdgeIndex edge : edges) {
    risks.links.push_back(graph.get_details(edge).link);
    if (diversity == Diversity::kNode && edge != edges.back()) {
      risks.routers.push_back(graph.get_edge(edge).to);
    }
    for (const GroupId srlg : graph.get_srlgs(edge)) {
      if (known_srlgs.insert(srlg).second) {
        risks.srlgs.push_back(srlg);
      }
    }
  }
  return risks;
}

Risks list_shared_risks(const Graph& graph, std::span<const EdgeIndex> first,
                        std::span<const EdgeIndex> second) {
  Risks risks = collect_risks(graph, first, Diversity::kNode);
  const RiskSet other(collect_risks(graph, second, Diversity::kNode));
  const auto is_unshared = [&](auto risk) { return !other.contains(risk); };
  std::erase_if(risks.links, is_unshared);
  std::erase_if(risks.srlgs, is_unshared);
  std::erase_if(risks.routers, is_unshared);
  return risks;
}

std::optional<Diversity> assess_diversity(const Graph& graph, std::span<const EdgeIndex> first,
                                          std::span<const EdgeIndex> second) {
  const Risks shared = list_shared_risks(graph, first, second);
  if (!shared.links.empty() || !shared.srlgs.empty()) {
    return std::nullopt;
  }
  return shared.routers.empty() ? Diversity::kNode : Diversity::kLink;
}

std::optional<std::pair<Path, Path>> find_diverse_pair(PathFinder& finder, const BandwidthView& view,
                                                       const PathQuery& first, const PathQuery& second,
                                                       Diversity diversity) {
  const std::span<const EdgeIndex> no_path;
  auto set = find_diverse_set(finder, view, first, {&no_path, 1},
                              [&](std::size_t) { return PartnerQuery{second}; }, {&diversity, 1});
  if (!set) {
    return std::nullopt;
  }
  return std::pair(std::move(set->first), std::move(set->partner_paths.front().second));
}

std::optional<DiverseSet> find_diverse_set(PathFinder& finder, const BandwidthView& view,
                                           const PathQuery& first,
                                           std::span<const std::span<const EdgeIndex>> present_paths,
                                           const std::function<PartnerQuery(std::size_t)>& make_query,
                                           std::span<const Diversity> diversities) {
  return DiverseSetSearch(finder, view, present_paths, make_query, diversities, false).find_set(first);
}

std::optional<DiverseSet> find_protected_diverse_set(
    PathFinder& finder, const BandwidthView& view, const PathQuery& query,
    std::span<const std::span<const EdgeIndex>> present_paths,
    const std::function<PartnerQuery(std::size_t)>& make_query, std::span<const Diversity> diversities) {
  // The branches would end at their limit, where these searches prove that there is no solution.
  const std::size_t path_count = 2 + count_mutual_partners(query, present_paths.size(), make_query);
  finder.record_other_search(path_count * view.get_graph().get_nodes().size());
  if (!find_protected_pair(finder, view, query) ||
      count_disjoint_paths(view.get_graph(), query, path_count) < path_count) {
    return std::nullopt;
  }
  std::vector<std::span<const EdgeIndex>> all_paths(1);
  all_paths.insert(all_paths.end(), present_paths.begin(), present_paths.end());
  std::vector all_diversities{Diversity::kNode};
  all_diversities.insert(all_diversities.end(), diversities.begin(), diversities.end());
  const std::function make_shifted_query = [&](std::size_t index) {
    PartnerQuery partner = index == 0 ? PartnerQuery{query} : make_query(index - 1);
    for (auto* indexes : {&partner.diverse_indexes, &partner.node_diverse_indexes}) {
      std::ranges::for_each(*indexes, [](std::size_t& other) { ++other; });
    }
    return partner;
  };
  std::optional<DiverseSet> set =
      DiverseSetSearch(finder, view, all_paths, make_shifted_query, all_diversities, true).find_set(query);
  if (set) {
    ProtectedPair pair =
        make_protected_pair(std::move(set->first), std::move(set->partner_paths.front().second));
    set->first = std::move(pair.active);
    set->standby = std::move(pair.standby);
    set->partner_paths.erase(set->partner_paths.begin());
    std::ranges::for_each(set->partner_paths, [](auto& entry) { --entry.first; });
  }
  return set;
}

std::string describe_impossible_swap(std::string_view partner_name) {
  return fmt::format(
      "; it could swap paths with {}, but not without an interruption, because the links lack the bandwidth "
      "for "
      "both tunnels during the swap: first decrease or delete one of them",
      partner_name);
}

}  // namespace pomona

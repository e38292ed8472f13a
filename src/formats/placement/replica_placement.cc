#include "formats/placement/replica_placement.h"

#include <algorithm>
#include <limits>
#include <map>
#include <set>
#include <tuple>
#include <utility>

namespace pomona {
namespace {

// Each cost exceeds every possible sum of the smaller ones.
constexpr int kAvoidedRouterCost = 1;
constexpr int kOwnerPairCost = 10;
constexpr int kReplicaPairCost = 100;
constexpr int kThirdCopyCost = 1000;
constexpr int kExcludedRouterCost = 10'000;

// `get_domain(0)` is the domain of the owner, and the following indices are those of its replicas.
int compute_sharing_cost(std::size_t replica_count, const auto& get_domain) {
  int cost = 0;
  for (std::size_t copy = 1; copy <= replica_count; ++copy) {
    int shared_count = 0;
    for (std::size_t earlier = 0; earlier < copy; ++earlier) {
      if (get_domain(earlier) == get_domain(copy)) {
        cost += earlier == 0 ? kOwnerPairCost : kReplicaPairCost;
        cost += ++shared_count > 1 ? kThirdCopyCost : 0;
      }
    }
  }
  return cost;
}

class ReplicaPlacer {
 public:
  ReplicaPlacer(std::span<const FailureDomains> routers, const std::vector<ExistingReplicas>& existing)
      : routers_(routers), copy_counts_(routers.size()) {
    std::set<std::size_t> sites;
    std::set<std::size_t> hosts;
    for (std::size_t router = 0; router < routers.size(); ++router) {
      sites.insert(routers[router].site);
      hosts.insert(routers[router].host);
      candidates_.emplace(0, router);
    }
    site_count_ = sites.size();
    host_count_ = hosts.size();
    for (const ExistingReplicas& owner : existing) {
      std::ranges::for_each(owner.replicas, [&](std::size_t replica) { add_copy_count(replica, 1); });
    }
  }

  std::vector<std::size_t> choose_replicas(std::size_t owner, ExistingReplicas set) {
    const std::vector<std::size_t> previous = set.replicas;
    while (set.replicas.size() < std::min(kReplicaCount, routers_.size() - 1)) {
      set.replicas.push_back(find_best_choice(owner, set, set.replicas.size()).router);
      add_copy_count(set.replicas.back(), 1);
    }
    while (true) {
      Choice best{.cost = compute_cost(owner, set.replicas)};
      const int current_cost = best.cost;
      const auto is_previous = [&](std::size_t index) {
        return index < previous.size() && previous[index] == set.replicas[index];
      };
      for (std::size_t index = 0;
           index < set.replicas.size() && best.cost > compute_min_cost(set.replicas.size()); ++index) {
        if ((set.max_replacement_count > 0 && index < set.replaceable_count) || !is_previous(index)) {
          best = std::ranges::min(best, find_best_choice(owner, set, index), {}, &Choice::cost);
        }
      }
      if (best.cost == current_cost) {
        return std::move(set.replicas);
      }
      set.max_replacement_count -= is_previous(best.index) ? 1 : 0;
      add_copy_count(std::exchange(set.replicas[best.index], best.router), -1);
      add_copy_count(best.router, 1);
    }
  }

 private:
  struct Choice {
    int cost = std::numeric_limits<int>::max();
    std::size_t index = 0;  // Into the replica set.
    std::size_t router = 0;
  };

  [[nodiscard]] int compute_cost(std::size_t owner, const std::vector<std::size_t>& replicas) const {
    const auto get_router = [&](std::size_t copy) {
      return routers_[copy == 0 ? owner : replicas[copy - 1]];
    };
    return compute_sharing_cost(replicas.size(), [&](std::size_t copy) { return get_router(copy).site; }) +
           compute_sharing_cost(replicas.size(), [&](std::size_t copy) { return get_router(copy).host; });
  }

  // A round-robin assignment to the domains is the best that any network with so many of them allows.
  [[nodiscard]] int compute_min_cost(std::size_t replica_count) const {
    return compute_sharing_cost(replica_count, [&](std::size_t copy) { return copy % site_count_; }) +
           compute_sharing_cost(replica_count, [&](std::size_t copy) { return copy % host_count_; });
  }

  // Returns the best new member for `index` of the set, which may be its end.
  [[nodiscard]] Choice find_best_choice(std::size_t owner, const ExistingReplicas& set,
                                        std::size_t index) const {
    std::vector<std::size_t> trial = set.replicas;
    trial.resize(std::max(trial.size(), index + 1));
    const int min_cost = compute_min_cost(trial.size());
    Choice best;
    for (const auto& [copy_count, router] : candidates_) {
      if (router == owner || std::ranges::count(set.replicas, router) > 0) {
        continue;
      }
      trial[index] = router;
      const bool is_excluded = std::ranges::count(set.excluded_routers, router) > 0;
      const int cost = compute_cost(owner, trial) + (is_excluded ? kExcludedRouterCost : 0) +
                       (std::ranges::binary_search(set.avoided_routers, router) ? kAvoidedRouterCost : 0);
      best = std::ranges::min(best, Choice{cost, index, router}, {}, &Choice::cost);
      if (best.cost == min_cost) {
        break;
      }
    }
    return best;
  }

  void add_copy_count(std::size_t router, int difference) {
    candidates_.erase({copy_counts_[router], router});
    candidates_.emplace(copy_counts_[router] += difference, router);
  }

  std::span<const FailureDomains> routers_;
  std::size_t site_count_ = 0;
  std::size_t host_count_ = 0;
  std::vector<int> copy_counts_;                      // By router: the copies that it stores for others.
  std::set<std::pair<int, std::size_t>> candidates_;  // Each router, after its copy count.
};

class HostChooser {
 public:
  HostChooser(std::vector<std::size_t> hosts, const ReplicaSets& replicas)
      : hosts_(std::move(hosts)), replicas_(replicas), stored_logs_(hosts_.size()) {
    for (std::size_t owner = 0; owner < replicas.size(); ++owner) {
      stored_logs_[owner].push_back(owner);
      for (const std::size_t replica : replicas[owner]) {
        stored_logs_[replica].push_back(owner);
      }
    }
  }

  [[nodiscard]] const std::vector<std::size_t>& get_hosts() const { return hosts_; }

  // These two return whether they have kept the change.
  bool try_exchange(std::size_t first, std::size_t second) {
    const std::pair previous(hosts_[first], hosts_[second]);
    const int first_gain = move_router(first, previous.second);
    if (first_gain + move_router(second, previous.first) > 0) {
      return true;
    }
    std::tie(hosts_[first], hosts_[second]) = previous;
    return false;
  }

  // A move unbalances the hosts, so it must gain more than the separation of an owner from a replica does,
  // or separate all copies of the router's logs.
  bool try_move(std::size_t router, std::size_t host) {
    const std::size_t previous_host = hosts_[router];
    if (const int gain = move_router(router, host);
        gain > kReplicaPairCost / 2 || (gain > 0 && compute_cost(router) == 0)) {
      return true;
    }
    hosts_[router] = previous_host;
    return false;
  }

 private:
  [[nodiscard]] int compute_cost(std::size_t router) const {
    int cost = 0;
    for (const std::size_t owner : stored_logs_[router]) {
      cost += compute_sharing_cost(replicas_[owner].size(), [&](std::size_t copy) {
        return hosts_[copy == 0 ? owner : replicas_[owner][copy - 1]];
      });
    }
    return cost;
  }

  // Returns by how much the move lowers the cost of all logs.
  int move_router(std::size_t router, std::size_t host) {
    const int previous_cost = compute_cost(router);
    hosts_[router] = host;
    return previous_cost - compute_cost(router);
  }

  std::vector<std::size_t> hosts_;  // By router.
  const ReplicaSets& replicas_;
  std::vector<std::vector<std::size_t>> stored_logs_;  // By router: the owners.
};

// Gives each of `ungrouped` the set of a group's member on its host. Its log then has the hosts of that
// group.
ReplicaSets attach_to_groups(std::span<const FailureDomains> routers, const std::set<std::size_t>& ungrouped,
                             ReplicaSets replicas) {
  std::vector<int> copy_counts(routers.size());  // Of the logs of `ungrouped`.
  for (const std::size_t owner : ungrouped) {
    int least_count = std::numeric_limits<int>::max();
    for (std::size_t member = 0; member < routers.size(); ++member) {
      if (routers[member].host != routers[owner].host || ungrouped.contains(member)) {
        continue;
      }
      int count = 0;
      bool shares_site = false;
      for (const std::size_t replica : replicas[member]) {
        count += copy_counts[replica];
        shares_site |= routers[replica].site == routers[owner].site;
      }
      if (!shares_site && count < least_count) {
        least_count = count;
        replicas[owner] = replicas[member];
      }
    }
    for (const std::size_t replica : replicas[owner]) {
      ++copy_counts[replica];
    }
  }
  return replicas;
}

}  // namespace

std::vector<FailureDomains> list_failure_domains(const Topology& topology,
                                                 std::span<const std::size_t> hosts) {
  std::map<std::string_view, std::size_t> first_routers;  // By site.
  std::vector<FailureDomains> domains;
  for (std::size_t router = 0; router < topology.routers.size(); ++router) {
    const std::string& site = topology.routers[router].site;
    domains.push_back({.site = site.empty() ? router : first_routers.emplace(site, router).first->second,
                       .host = hosts.empty() ? 0 : hosts[router]});
  }
  return domains;
}

ReplicaSets place_replicas(std::span<const FailureDomains> routers, std::vector<ExistingReplicas> existing) {
  existing.resize(routers.size());
  ReplicaPlacer placer(routers, existing);
  ReplicaSets replicas;
  for (std::size_t owner = 0; owner < routers.size(); ++owner) {
    replicas.push_back(placer.choose_replicas(owner, std::move(existing[owner])));
  }
  return replicas;
}

ReplicaSets group_replicas(std::span<const FailureDomains> routers) {
  std::set<std::size_t> ungrouped;
  std::map<std::size_t, std::size_t> counts_by_host;  // These two count `ungrouped`.
  std::map<std::size_t, std::size_t> counts_by_site;
  for (std::size_t router = 0; router < routers.size(); ++router) {
    ungrouped.insert(router);
    ++counts_by_host[routers[router].host];
    ++counts_by_site[routers[router].site];
  }
  // The largest domains go first, so that the last routers still differ in theirs.
  const auto compute_rank = [&](std::size_t router) {
    return std::pair(counts_by_host.at(routers[router].host), counts_by_site.at(routers[router].site));
  };
  ReplicaSets replicas(routers.size());
  while (true) {
    std::vector<std::size_t> group;
    for (std::vector candidates(ungrouped.begin(), ungrouped.end()); group.size() <= kReplicaCount;) {
      if (candidates.empty()) {
        return attach_to_groups(routers, ungrouped, std::move(replicas));
      }
      const FailureDomains& chosen =
          routers[group.emplace_back(std::ranges::max(candidates, {}, compute_rank))];
      std::erase_if(candidates, [&](std::size_t router) {
        return routers[router].host == chosen.host || routers[router].site == chosen.site;
      });
    }
    for (const std::size_t member : group) {
      replicas[member] = group;
      std::erase(replicas[member], member);
      ungrouped.erase(member);
      --counts_by_host.at(routers[member].host);
      --counts_by_site.at(routers[member].site);
    }
  }
}

std::vector<std::size_t> spread_movable_routers(std::vector<std::size_t> hosts, std::size_t host_count,
                                                const ReplicaSets& replicas,
                                                std::span<const std::size_t> movable_routers) {
  HostChooser chooser(std::move(hosts), replicas);
  for (bool has_improved = true; std::exchange(has_improved, false);) {
    for (const std::size_t router : movable_routers) {
      for (const std::size_t other : movable_routers) {
        has_improved |= chooser.try_exchange(router, other);
      }
      for (std::size_t host = 0; host < host_count; ++host) {
        has_improved |= chooser.try_move(router, host);
      }
    }
  }
  return chooser.get_hosts();
}

}  // namespace pomona

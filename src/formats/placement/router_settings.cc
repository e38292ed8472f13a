#include "formats/placement/router_settings.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <tuple>

#include "formats/workload/topology_index.h"

namespace pomona {
namespace {

// The routers of each machine, ordered by the number of copies that they store so far.
using CopyCounts = std::map<std::size_t, std::set<std::pair<std::size_t, std::size_t>>>;

// Returns the next replica of `owner`, and counts the copy that it will store.
std::size_t choose_replica(CopyCounts& copy_counts, std::span<const std::size_t> machines, std::size_t owner,
                           const std::vector<std::size_t>& chosen) {
  // Chosen replicas on the machine, whether it is the owner's machine, stored copies, router index.
  using Rank = std::tuple<std::ptrdiff_t, bool, std::size_t, std::size_t>;
  std::optional<Rank> best;
  for (const auto& [machine, routers] : copy_counts) {
    const auto candidate = std::ranges::find_if(routers, [&](const auto& entry) {
      return entry.second != owner && std::ranges::find(chosen, entry.second) == chosen.end();
    });
    if (candidate == routers.end()) {
      continue;
    }
    const auto shared_count =
        std::ranges::count(chosen, machine, [&](std::size_t replica) { return machines[replica]; });
    const Rank rank{shared_count, machine == machines[owner], candidate->first, candidate->second};
    best = std::min(best.value_or(rank), rank);
  }
  const auto [shared_count, is_own_machine, copy_count, replica] = *best;
  auto& routers = copy_counts[machines[replica]];
  routers.erase({copy_count, replica});
  routers.emplace(copy_count + 1, replica);
  return replica;
}

}  // namespace

ReplicaSets place_replicas(std::span<const std::size_t> machines, ReplicaSets existing) {
  ReplicaSets replicas = std::move(existing);
  replicas.resize(machines.size());
  std::vector<std::size_t> existing_counts(machines.size());
  for (const std::size_t replica : replicas | std::views::join) {
    ++existing_counts[replica];
  }
  CopyCounts copy_counts;
  for (std::size_t router = 0; router < machines.size(); ++router) {
    copy_counts[machines[router]].emplace(existing_counts[router], router);
  }
  for (std::size_t owner = 0; owner < machines.size(); ++owner) {
    while (replicas[owner].size() < std::min(kReplicaCount, machines.size() - 1)) {
      replicas[owner].push_back(choose_replica(copy_counts, machines, owner, replicas[owner]));
    }
  }
  return replicas;
}

std::vector<RouterSettings> make_router_settings(const Topology& topology, const RouterSettings& defaults,
                                                 std::span<const std::size_t> machines) {
  const std::vector<std::size_t> one_machine(topology.routers.size());
  const auto replicas = place_replicas(machines.empty() ? std::span(one_machine) : machines);
  const TopologyIndex index(topology);
  std::vector<RouterSettings> all_settings(topology.routers.size(), defaults);
  for (std::size_t router = 0; router < all_settings.size(); ++router) {
    RouterSettings& settings = all_settings[router];
    settings.name = topology.routers[router].name;
    for (const std::size_t link : index.get_router_links(settings.name)) {
      settings.links.push_back(make_link_settings(topology.links[link], settings.name));
    }
    for (const std::size_t replica : replicas[router]) {
      settings.replicas.push_back(topology.routers[replica].name);
    }
  }
  return all_settings;
}

}  // namespace pomona

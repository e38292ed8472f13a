#include "cli/tunnel/restore_rounds.h"

#include <algorithm>

namespace pomona {
namespace {

constexpr std::size_t kLastRound = 32;  // Each round costs a commit for each priority.

// The change of a tunnel's reservation on each link direction.
using ReservationChanges = std::map<const LinkView*, Mbps>;

bool shares_risk(std::span<const LinkView* const> first, std::span<const LinkView* const> second) {
  return std::ranges::find_first_of(first, second, [](const LinkView* one, const LinkView* other) {
           return one->name == other->name ||
                  std::ranges::find_first_of(one->srlgs, other->srlgs) != one->srlgs.end();
         }) != first.end();
}

// Returns the link directions of a path from `router`. The result is empty if one is unknown or down.
std::vector<const LinkView*> resolve_live_path(const LinksByRouter& links, std::string router,
                                               std::span<const std::string> path) {
  std::vector<const LinkView*> directions;
  for (const std::string& name : path) {
    const auto own_links = links.find(router);
    if (own_links == links.end()) {
      return {};
    }
    const auto link = std::ranges::find(own_links->second, name, &LinkView::name);
    if (link == own_links->second.end() || !link->is_up) {
      return {};
    }
    router = directions.emplace_back(&*link)->neighbor;
  }
  return directions;
}

// Returns false if `path` has a link that is unknown or down.
bool add_path(const NetworkState& network, const std::string& head_end, std::span<const std::string> path,
              Mbps delta_mbps, ReservationChanges& changes) {
  const std::vector<const LinkView*> links = resolve_live_path(network.links, head_end, path);
  for (const LinkView* link : links) {
    changes[link] += delta_mbps;
  }
  return !links.empty();
}

void release_present_path(const NetworkState& network, const TunnelName& name, ReservationChanges& changes) {
  if (const auto saved = network.tunnels.find(name); saved != network.tunnels.end()) {
    add_path(network, name.head_end, saved->second.path, -saved->second.spec.bandwidth_mbps, changes);
    add_path(network, name.head_end, saved->second.standby_path, -saved->second.spec.bandwidth_mbps, changes);
  }
}

// Returns, by index, the restores of diverse partners whose present paths share a risk with its path.
std::vector<std::vector<std::size_t>> list_blocking_partners(const NetworkState& network,
                                                             std::span<const PathRestore> restores) {
  std::map<TunnelName, std::size_t> indexes;
  for (std::size_t index = 0; index < restores.size(); ++index) {
    indexes.emplace(restores[index].tunnel, index);
  }
  std::vector<std::vector<std::size_t>> blockers(restores.size());
  const auto add_if_blocking = [&](std::size_t blocked, std::size_t blocker) {
    const std::string& head_end = restores[blocked].tunnel.head_end;
    if (const auto saved = network.tunnels.find(restores[blocker].tunnel);
        saved != network.tunnels.end() &&
        shares_risk(resolve_live_path(network.links, head_end, saved->second.path),
                    resolve_live_path(network.links, head_end, restores[blocked].path))) {
      blockers[blocked].push_back(blocker);
    }
  };
  for (const auto& [name, index] : indexes) {
    if (const auto named = indexes.find({name.head_end, restores[index].diverse_from});
        named != indexes.end()) {
      add_if_blocking(index, named->second);
    }
    // A present path binds the tunnel that its saved diverse_from names.
    if (const auto saved = network.tunnels.find(name); saved != network.tunnels.end()) {
      if (const auto named = indexes.find({name.head_end, saved->second.spec.constraints.diverse_from});
          named != indexes.end()) {
        add_if_blocking(named->second, index);
      }
    }
  }
  return blockers;
}

}  // namespace

std::vector<std::size_t> assign_restore_rounds(const NetworkState& network,
                                               std::span<const TunnelName> deletions,
                                               std::span<const PathRestore> restores) {
  ReservationChanges totals;
  for (const TunnelName& name : deletions) {
    release_present_path(network, name, totals);
  }
  std::map<std::size_t, ReservationChanges> pending;
  for (std::size_t index = 0; index < restores.size(); ++index) {
    const PathRestore& restore = restores[index];
    if (ReservationChanges changes;
        add_path(network, restore.tunnel.head_end, restore.path, restore.bandwidth_mbps, changes)) {
      add_path(network, restore.tunnel.head_end, restore.standby_path, restore.bandwidth_mbps, changes);
      release_present_path(network, restore.tunnel, changes);
      pending.emplace(index, std::move(changes));
    }
  }
  const auto has_room = [&](const auto& change) {
    const auto& [link, delta_mbps] = change;
    return delta_mbps <= 0 || link->reserved_mbps + totals[link] + delta_mbps <= link->reservable_mbps;
  };
  const auto blockers = list_blocking_partners(network, restores);
  std::vector<std::size_t> rounds(restores.size(), kLastRound);
  for (std::size_t round = 0; round < kLastRound; ++round) {
    ReservationChanges releases;  // A change is make-before-break, so they serve only the next round.
    for (auto entry = pending.begin(); entry != pending.end();) {
      if (!std::ranges::all_of(entry->second, has_room) ||
          std::ranges::any_of(blockers[entry->first],
                              [&](std::size_t blocker) { return rounds[blocker] >= round; })) {
        ++entry;
        continue;
      }
      for (const auto& [link, delta_mbps] : entry->second) {
        (delta_mbps > 0 ? totals : releases)[link] += delta_mbps;
      }
      rounds[entry->first] = round;
      entry = pending.erase(entry);
    }
    if (releases.empty()) {
      break;
    }
    for (const auto& [link, delta_mbps] : releases) {
      totals[link] += delta_mbps;
    }
  }
  return rounds;
}

}  // namespace pomona

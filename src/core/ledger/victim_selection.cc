#include "core/ledger/victim_selection.h"

#include <algorithm>
#include <array>
#include <tuple>

namespace pomona {

std::vector<TunnelId> select_victims(std::vector<TunnelShare> candidates, Mbps missing_mbps) {
  // The sum of the shares with a strictly lower priority than the index.
  std::array<Mbps, kPriorityCount> lower_mbps{};
  Mbps total_mbps = 0;
  for (const TunnelShare& share : candidates) {
    total_mbps += share.bandwidth_mbps;
    for (Priority priority = 0; priority < share.priority; ++priority) {
      lower_mbps[priority] += share.bandwidth_mbps;
    }
  }
  if (total_mbps < missing_mbps) {
    return {};
  }

  std::ranges::sort(candidates, {}, [](const TunnelShare& share) {
    return std::tuple(share.priority, -share.bandwidth_mbps, share.tunnel);
  });
  std::vector<TunnelId> victims;
  for (auto share = candidates.begin(); missing_mbps > 0; ++share) {
    if (missing_mbps <= lower_mbps[share->priority]) {
      continue;
    }
    // The last victim is the smallest one of its priority that suffices.
    while (share + 1 != candidates.end() && share[1].priority == share->priority &&
           share[1].bandwidth_mbps >= missing_mbps) {
      ++share;
    }
    victims.push_back(share->tunnel);
    missing_mbps -= share->bandwidth_mbps;
  }
  return victims;
}

}  // namespace pomona

#include "core/ledger/victim_selection.h"

#include <limits>
#include <numeric>

namespace pomona {

VictimCandidates::Key VictimCandidates::make_key(const TunnelShare& share) {
  return {share.priority, static_cast<std::int32_t>(-share.bandwidth_mbps), share.tunnel};
}

void VictimCandidates::add(const TunnelShare& share) {
  shares_.insert(make_key(share));
  total_mbps_[share.priority] += share.bandwidth_mbps;
}

void VictimCandidates::remove(const TunnelShare& share) {
  shares_.erase(make_key(share));
  total_mbps_[share.priority] -= share.bandwidth_mbps;
}

std::vector<TunnelId> VictimCandidates::select_victims(Mbps missing_mbps, Priority best_priority,
                                                       std::size_t max_count) const {
  Mbps lower_mbps = std::accumulate(total_mbps_.begin() + best_priority, total_mbps_.end(), Mbps{0});
  if (lower_mbps < missing_mbps) {
    return {};
  }
  constexpr TunnelId kLastTunnel{std::numeric_limits<std::uint64_t>::max()};
  std::vector<TunnelId> victims;
  for (Priority priority = best_priority; priority < kPriorityCount; ++priority) {
    lower_mbps -= total_mbps_[priority];
    for (auto share = shares_.lower_bound(make_key({TunnelId{}, kMaxMbps, priority}));
         missing_mbps > lower_mbps; ++share) {
      if (victims.size() == max_count) {
        return {};
      }
      // The last victim is the smallest one of its priority that suffices.
      if (-std::get<1>(*share) >= missing_mbps) {
        share = std::prev(shares_.upper_bound(make_key({kLastTunnel, missing_mbps, priority})));
      }
      victims.push_back(std::get<TunnelId>(*share));
      missing_mbps += std::get<1>(*share);
    }
  }
  return victims;
}

std::vector<TunnelId> select_victims(const std::vector<TunnelShare>& candidates, Mbps missing_mbps) {
  VictimCandidates sorted;
  for (const TunnelShare& share : candidates) {
    sorted.add(share);
  }
  return sorted.select_victims(missing_mbps, 0, candidates.size());
}

}  // namespace pomona

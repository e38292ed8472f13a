#include "core/ledger/victim_selection.h"

#include <algorithm>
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

VictimSelection VictimCandidates::select_for_request(const ReserveRequest& request, Mbps missing_mbps,
                                                     ShareLookup find_share) {
  VictimSelection selection;
  std::vector<TunnelShare> preferred_shares;
  const auto take_preferred = [&](std::span<const TunnelId> tunnels) {
    for (const TunnelId tunnel : tunnels) {
      if (selection.total_mbps >= missing_mbps || preferred_shares.size() == kMaxVictimCount) {
        break;
      }
      if (const std::optional<TunnelShare> share = find_share(tunnel);
          share && share->priority > request.priority && shares_.contains(make_key(*share))) {
        remove(*share);
        preferred_shares.push_back(*share);
        selection.total_mbps += share->bandwidth_mbps;
      }
    }
  };
  take_preferred(request.downstream_victims);
  std::ranges::transform(preferred_shares, std::back_inserter(selection.victims), &TunnelShare::tunnel);
  take_preferred(request.upstream_victims);
  const auto upstream_shares = std::span(preferred_shares).subspan(selection.victims.size());

  const auto add_victim = [&](const TunnelShare& share) {
    selection.victims.push_back(share.tunnel);
    ++selection.added_counts[share.priority];
  };
  for (const TunnelId tunnel : select_victims(missing_mbps - selection.total_mbps, request.priority + 1,
                                              kMaxVictimCount - preferred_shares.size())) {
    const TunnelShare share = find_share(tunnel).value();
    add_victim(share);
    selection.total_mbps += share.bandwidth_mbps;
  }
  std::ranges::sort(upstream_shares, {}, [](const TunnelShare& share) {
    return std::tuple(share.priority, share.bandwidth_mbps, share.tunnel);
  });
  for (const TunnelShare& share : upstream_shares) {
    if (selection.total_mbps - share.bandwidth_mbps >= missing_mbps) {
      selection.total_mbps -= share.bandwidth_mbps;
    } else {
      add_victim(share);
    }
  }
  for (const TunnelShare& share : preferred_shares) {
    add(share);
  }
  return selection;
}

}  // namespace pomona

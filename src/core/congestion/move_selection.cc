#include "core/congestion/move_selection.h"

#include <algorithm>
#include <span>
#include <tuple>

namespace pomona {
namespace {

// One move that overshoots by this share of the excess is preferred to several moves that match it exactly.
constexpr Mbps kToleratedOvershootPercent = 5;

// Selects from `tier`, which is sorted largest first and exceeds `missing_mbps` in total. It takes the
// largest tunnels that fit, and stops at the step where one more tunnel covers the rest with the least
// overshoot.
std::vector<TunnelShare> cover_excess(std::span<const TunnelShare> tier, Mbps missing_mbps,
                                      Mbps tolerance_mbps) {
  std::vector<TunnelShare> selected;
  const TunnelShare* best_last = nullptr;
  std::size_t best_count = 0;
  Mbps best_overshoot_mbps = 0;
  for (const TunnelShare& share : tier) {
    const Mbps overshoot_mbps = share.bandwidth_mbps - missing_mbps;
    if (overshoot_mbps < 0) {
      if (best_last != nullptr && best_overshoot_mbps <= tolerance_mbps) {
        break;
      }
      selected.push_back(share);
      missing_mbps -= share.bandwidth_mbps;
    } else if (best_last == nullptr || overshoot_mbps < best_overshoot_mbps) {
      best_last = &share;
      best_count = selected.size();
      best_overshoot_mbps = overshoot_mbps;
    }
  }
  selected.resize(best_count);
  selected.push_back(*best_last);
  return selected;
}

}  // namespace

std::vector<TunnelShare> select_tunnels_to_move(std::vector<TunnelShare> candidates, Mbps excess_mbps) {
  std::ranges::sort(candidates, [](const TunnelShare& first, const TunnelShare& second) {
    return std::tie(second.priority, second.bandwidth_mbps, first.tunnel) <
           std::tie(first.priority, first.bandwidth_mbps, second.tunnel);
  });
  std::vector<TunnelShare> selected;
  Mbps missing_mbps = excess_mbps;
  for (auto tier_begin = candidates.begin(); tier_begin != candidates.end() && missing_mbps > 0;) {
    auto tier_end = tier_begin;
    Mbps tier_mbps = 0;
    for (; tier_end != candidates.end() && tier_end->priority == tier_begin->priority; ++tier_end) {
      tier_mbps += tier_end->bandwidth_mbps;
    }
    if (tier_mbps > missing_mbps) {
      const auto cover =
          cover_excess({tier_begin, tier_end}, missing_mbps, excess_mbps * kToleratedOvershootPercent / 100);
      selected.insert(selected.end(), cover.begin(), cover.end());
      break;
    }
    selected.insert(selected.end(), tier_begin, tier_end);
    missing_mbps -= tier_mbps;
    tier_begin = tier_end;
  }
  return selected;
}

}  // namespace pomona

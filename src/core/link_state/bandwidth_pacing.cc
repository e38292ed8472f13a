#include "core/link_state/bandwidth_pacing.h"

#include <algorithm>

#include "core/database/record_codec.h"
#include "core/model/link_state_timing.h"
#include "core/model/ticks.h"

namespace pomona {
namespace {

// A nearly full link is urgent when its free bandwidth halves or doubles, by more than a minimal step. A
// relative change keeps a link that hovers around one threshold from originating in every round.
constexpr Mbps kNearlyFullPercent = 10;
constexpr Mbps kMinStepPermille = 2;
constexpr Mbps kLoadStepPercent = 20;

constexpr std::size_t kMaxMinorRecordsPerTick = 2000;

bool is_urgent_change(const EdgeDetails& advertised, const LocalLinkState& current) {
  const auto [min_free_mbps, max_free_mbps] = std::minmax<Mbps>(
      {advertised.unreserved_mbps[kLowestPriority], current.unreserved_mbps[kLowestPriority]});
  const Mbps load_step_mbps = std::abs(current.load_mbps - advertised.load_mbps);
  return (100 * min_free_mbps < kNearlyFullPercent * current.reservable_mbps &&
          1000 * (max_free_mbps - 2 * min_free_mbps) > kMinStepPermille * current.reservable_mbps) ||
         100 * load_step_mbps > kLoadStepPercent * advertised.capacity_mbps;
}

// At no priority has the unreserved bandwidth risen, or fallen to under half.
bool is_minor_change(const EdgeDetails& advertised, const LocalLinkState& current) {
  return current.load_mbps == advertised.load_mbps &&
         std::ranges::equal(advertised.unreserved_mbps, current.unreserved_mbps,
                            [](Mbps advertised_mbps, Mbps current_mbps) {
                              return current_mbps <= advertised_mbps && 2 * current_mbps >= advertised_mbps;
                            });
}

}  // namespace

Urgency classify_change(const EdgeDetails& advertised, const LocalLinkState& current, bool is_usable) {
  if (current.reservable_mbps != advertised.reservable_mbps ||
      (is_usable && is_urgent_change(advertised, current))) {
    return Urgency::kUrgent;
  }
  return is_minor_change(advertised, current) ? Urgency::kMinor : Urgency::kOrdinary;
}

bool is_negligible_change(const EdgeDetails& advertised, const LocalLinkState& current, Mbps needed_mbps) {
  return current.reservable_mbps == advertised.reservable_mbps && current.load_mbps == advertised.load_mbps &&
         std::ranges::equal(advertised.unreserved_mbps, current.unreserved_mbps,
                            [needed_mbps](Mbps advertised_mbps, Mbps current_mbps) {
                              return is_within_threshold(advertised_mbps, current_mbps) &&
                                     (current_mbps <= advertised_mbps || advertised_mbps >= needed_mbps);
                            });
}

bool is_uncritical_change(const EdgeDetails& advertised, const LocalLinkState& current) {
  const auto [min_free_mbps, max_free_mbps] = std::minmax<Mbps>(
      {advertised.unreserved_mbps[kLowestPriority], current.unreserved_mbps[kLowestPriority]});
  const bool has_room = 100 * min_free_mbps >= kNearlyFullPercent * current.reservable_mbps &&
                        2 * min_free_mbps >= max_free_mbps;
  return current.reservable_mbps == advertised.reservable_mbps && current.load_mbps == advertised.load_mbps &&
         (has_room || std::ranges::equal(advertised.unreserved_mbps, current.unreserved_mbps));
}

TimePoint get_advertisement_time(Urgency urgency, Instant now, const Timers& timers, RouterId router,
                                 std::size_t router_count) {
  const Duration interval = timers.bandwidth_pacing_interval;
  if (urgency != Urgency::kMinor) {
    return get_next_tick(now, urgency == Urgency::kUrgent ? get_round_interval(timers) : interval);
  }
  const auto turn_count =
      std::min<Duration::rep>(static_cast<Duration::rep>((router_count - 1) / kMaxMinorRecordsPerTick) + 1,
                              kMaxConvergenceStep / interval);
  const auto own_turn = static_cast<Duration::rep>(to_integer(router) % turn_count);
  return get_next_tick({now.monotonic, now.wall + own_turn * interval}, turn_count * interval);
}

}  // namespace pomona

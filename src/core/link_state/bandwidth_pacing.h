// How long a change of a link's bandwidth may wait for its record. Every router installs every record, so
// their total cost grows with the square of the network. See journal/flooding.md.
#pragma once

#include "core/link_state/local_link_source.h"

namespace pomona {

// In ascending order.
enum class Urgency : std::uint8_t {
  kMinor,     // Slightly less bandwidth is free. The stale view refuses no request, and ledgers correct it.
  kOrdinary,  // It must arrive before a head-end gives up on a request that it would let through.
  kUrgent,    // Head-ends with the stale view would choose paths badly.
};

Urgency classify_change(const EdgeDetails& advertised, const LocalLinkState& current, bool is_usable);

// How long a change may wait while a large network keeps changing, or while its router is overloaded.
inline constexpr Duration kMaxPostponement = std::chrono::seconds(5);

// Whether the change is within the threshold at every priority, and frees nothing that a down tunnel of up to
// `needed_mbps` could lack.
bool is_negligible_change(const EdgeDetails& advertised, const LocalLinkState& current, Mbps needed_mbps);

// Whether the link was and is far from full, so that the stale view leads to nearly the same paths.
bool is_uncritical_change(const EdgeDetails& advertised, const LocalLinkState& current);

// Returns the first tick after `now` on which `router` advertises a change of `urgency`. In a large network,
// routers take turns with their minor changes, which bounds the size of a round.
TimePoint get_advertisement_time(Urgency urgency, Instant now, const Timers& timers, RouterId router,
                                 std::size_t router_count);

}  // namespace pomona

#pragma once

#include <vector>

#include "core/ledger/reservation.h"

namespace pomona {

// Returns tunnels whose shares add up to at least `missing_mbps`, or none if all `candidates` fall short.
// The result has the fewest tunnels of the best priority, then the fewest of the next, and so on.
std::vector<TunnelId> select_victims(std::vector<TunnelShare> candidates, Mbps missing_mbps);

}  // namespace pomona

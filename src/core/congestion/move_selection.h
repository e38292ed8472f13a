#pragma once

#include <vector>

#include "core/ledger/reservation.h"

namespace pomona {

// Returns tunnels whose shares add up to `excess_mbps` and little more, or all `candidates` if they fall
// short. A tunnel is chosen only after every candidate of a lower priority.
std::vector<TunnelShare> select_tunnels_to_move(std::vector<TunnelShare> candidates, Mbps excess_mbps);

}  // namespace pomona

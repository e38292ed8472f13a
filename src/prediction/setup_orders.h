// Head-ends do not coordinate their setups, so a prediction is exact only if their order does not matter.
#pragma once

#include "prediction/network_model.h"

namespace pomona {

using SetupOrder = std::vector<TunnelIndex>;

inline constexpr std::size_t kMaxPermutedSetupCount = 4;

// Returns every order of up to kMaxPermutedSetupCount setups, and otherwise `order` and its reverse.
std::vector<SetupOrder> list_setup_orders(SetupOrder order);

// Returns whether one of `tunnels` would have a better path in `outcome` if the others had no reservations.
// No path uses `failed_edges`.
bool has_contention(NetworkModel outcome, std::span<const TunnelIndex> tunnels,
                    std::span<const EdgeIndex> failed_edges = {});

// Returns whether one of `tunnels` has two equally good paths, of which its head-end may choose either.
bool has_equal_cost_paths(const NetworkModel& model, std::span<const TunnelIndex> tunnels,
                          std::span<const EdgeIndex> failed_edges = {});

}  // namespace pomona

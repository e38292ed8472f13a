#pragma once

#include <cstdint>

#include "core/model/identifiers.h"
#include "core/model/units.h"

namespace pomona {

// After this time a head-end ends a move whose attempts keep failing, and the owner of a link stops waiting
// for a head-end that has answered none of its requests.
inline constexpr Duration kMoveTimeout = std::chrono::milliseconds(1200);

// For this long after a move, noise in a load does not move the tunnel again.
inline constexpr Duration kMoveHoldTime = std::chrono::minutes(5);

// Why the owner of a link asks a tunnel to leave it, in ascending order of urgency.
enum class MoveCause : std::uint8_t {
  kLoadNoise,       // Like kCongestion, but the load has changed only by noise.
  kCongestion,      // Optional: the new path must leave every link uncongested.
  kCapacityChange,  // The link shrinks or is removed: any path with room will do.
};

// A head-end's answer that `tunnel` stays on `link`. A tunnel that does leave shows in the ledger.
struct MoveDecline {
  LinkId link{};
  TunnelId tunnel{};
};

}  // namespace pomona

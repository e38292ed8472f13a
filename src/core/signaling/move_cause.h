#pragma once

#include <cstdint>

#include "core/model/identifiers.h"

namespace pomona {

// Why the owner of a link asks a tunnel to leave it.
enum class MoveCause : std::uint8_t {
  kCongestion,      // Optional: the new path must leave every link uncongested.
  kCapacityChange,  // The link shrinks or is removed: any path with room will do.
};

// A head-end's answer that `tunnel` stays on `link`. A tunnel that does leave shows in the ledger.
struct MoveDecline {
  LinkId link{};
  TunnelId tunnel{};
};

}  // namespace pomona

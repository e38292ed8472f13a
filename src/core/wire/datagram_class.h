#pragma once

#include "core/wire/datagram.pb.h"

namespace pomona {

inline constexpr std::size_t kMaxSignalingPayloadBytes = 512;

// Whether `datagram` takes the send budget of signaling, and so waits for no fragments of a plan. A large one
// would block that budget.
inline bool counts_as_signaling(const wire::Datagram& datagram) {
  return datagram.is_urgent() && datagram.payload().size() <= kMaxSignalingPayloadBytes;
}

}  // namespace pomona

#pragma once

#include "core/wire/plans.pb.h"

namespace pomona {

inline constexpr std::size_t kMaxSignalingPayloadBytes = 512;

// Whether `message` takes the send budget of signaling, and so waits for no fragments of a plan. A large one
// would block that budget.
inline bool counts_as_signaling(const wire::PlanMessage& message) {
  return message.is_urgent() && message.payload().size() <= kMaxSignalingPayloadBytes;
}

}  // namespace pomona

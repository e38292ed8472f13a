// The durations of adjacencies, origination and flooding, and how they follow from the configured timers.
#pragma once

#include <algorithm>

#include "core/model/settings.h"

namespace pomona {

// Fast timers are for detecting a failure. A handshake costs far more CPU time than a keepalive, and the
// peer's timers are not known yet.
constexpr Duration get_handshake_timeout(const Timers& timers) {
  return std::max(timers.hold_time, Timers{}.hold_time);
}

// A record of an unreachable router that is older than this is not announced to a new neighbor.
constexpr Duration get_max_announced_age(Duration record_max_age) {
  return record_max_age / 2;
}

}  // namespace pomona
